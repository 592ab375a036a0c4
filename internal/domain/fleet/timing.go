package fleet

import "time"

// GetSendTime returns how long the link takes to serialize wireBytes.
func (l Link) GetSendTime(wireBytes int) time.Duration {
	return time.Duration(int64(wireBytes) * 8 * int64(time.Second) / int64(l.Rate))
}

// GetHopTime returns the nominal one-way time of wireBytes from this link to other.
func (l Link) GetHopTime(other Link, wireBytes int) time.Duration {
	return l.Delay + l.GetSendTime(wireBytes) + other.Delay + other.GetSendTime(wireBytes)
}
