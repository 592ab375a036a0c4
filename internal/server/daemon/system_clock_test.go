package daemon

import (
	"testing"
	"time"
)

func TestPreemptionBetweenClockReadsMovesNoDeadline(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for preemptedRead := range 3 {
		var elapsed time.Duration
		readCount := 0
		readMono := func() time.Duration {
			if readCount++; readCount == preemptedRead+1 {
				elapsed += 8 * time.Millisecond
			}
			return elapsed
		}
		now := readClockPair(func() time.Time { return start.Add(readMono()) }, readMono)
		if deadline := now.ToMono(start.Add(time.Minute)); deadline != time.Minute {
			t.Errorf("with a preemption before read %d, the deadline is at %v, expected 1m", preemptedRead, deadline)
		}
	}
}
