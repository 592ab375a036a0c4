package clock

import "time"

// tickOrigin differs between processes, so that those of one machine do not all wake together.
var tickOrigin = time.Now()

// WaitForTick is time.After until the next multiple of interval since the start of the process. Periodic tasks
// whose intervals divide each other thus share a wake-up, which is most of what an idle station costs.
func WaitForTick(interval time.Duration) <-chan time.Time {
	return time.After(GetTimeToTick(interval))
}

// GetTimeToTick returns the delay of WaitForTick, which is above zero and at most interval.
func GetTimeToTick(interval time.Duration) time.Duration {
	return interval - time.Since(tickOrigin)%interval
}
