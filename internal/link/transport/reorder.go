package transport

import (
	"slices"
	"time"
)

const (
	// A reorder delay counts once it was reached in minReorderPeriods of the last reorderPeriodCount periods, which one
	// pause of the process or one change of the path cannot cause.
	reorderPeriod                         = 500 * time.Millisecond
	reorderPeriodCount, minReorderPeriods = 64, 2
	// reorderFrameCount is the number of frames that Link.arrived covers.
	reorderFrameCount = 64
)

// reorderMeter measures by how long frames are overtaken. A queue keeps their order, so that time is jitter.
type reorderMeter struct {
	// overtakenAt holds, by counter, when the first later frame arrived.
	overtakenAt [reorderFrameCount]time.Duration
	// maxDelays holds the longest delay of each period up to lastPeriod.
	maxDelays  [reorderPeriodCount]time.Duration
	lastPeriod int64
}

// recordNewest takes the arrival of the highest counter so far, which is distance above the previous one.
func (m *reorderMeter) recordNewest(now time.Duration, counter, distance uint64) {
	for age := uint64(1); age < min(distance, reorderFrameCount); age++ {
		m.overtakenAt[(counter-age)%reorderFrameCount] = now
	}
}

// recordOvertaken takes the arrival of a counter that is distance below the highest.
func (m *reorderMeter) recordOvertaken(now time.Duration, counter, distance uint64) {
	if distance < reorderFrameCount {
		m.expirePeriods(now)
		maxDelay := &m.maxDelays[m.lastPeriod%reorderPeriodCount]
		*maxDelay = max(*maxDelay, now-m.overtakenAt[counter%reorderFrameCount])
	}
}

func (m *reorderMeter) expirePeriods(now time.Duration) {
	period := int64(now / reorderPeriod)
	for expired := max(m.lastPeriod, period-reorderPeriodCount) + 1; expired <= period; expired++ {
		m.maxDelays[expired%reorderPeriodCount] = 0
	}
	m.lastPeriod = period
}

// GetReorderDelay returns by how long the peer's frames have repeatedly been overtaken in the last half minute. It is
// a lower bound of the range of their one-way delays, without any queue.
func (l *Link) GetReorderDelay(now time.Duration) time.Duration {
	l.reorder.expirePeriods(now)
	sorted := l.reorder.maxDelays
	slices.Sort(sorted[:])
	return sorted[reorderPeriodCount-minReorderPeriods]
}
