package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// lightSender sends a tenth of its nominal capacity.
type lightSender struct {
	*Scheduler
	now time.Duration
}

// runUntilBurst records round trips that are longer by delay, for up to 2 s. It returns the frames of a requested burst, or zero.
func (s *lightSender) runUntilBurst(delay time.Duration) (frameCount int) {
	for end := s.now + 2*time.Second; s.now < end && frameCount == 0; s.now += 5 * time.Millisecond {
		s.RecordSent(s.now, FrameBytes, false)
		s.RecordDelay(usualRoundTrip+delay, delay, delayTolerance)
		s.Run(clock.Now{Mono: s.now})
		frameCount = s.TakeBurstRequest()
	}
	for range frameCount {
		s.RecordSent(s.now, FrameBytes, false)
	}
	return frameCount
}

func TestBurstUndoesADecreaseOnlyIfItMeetsNoBottleneck(t *testing.T) {
	const delay, duration = 200 * time.Millisecond, 7 * time.Millisecond
	for name, test := range map[string]struct {
		result   BurstResult
		isUndone bool
	}{
		"the same round trips":          {BurstResult{duration, 5 * time.Millisecond, 1}, true},
		"rising round trips":            {BurstResult{duration, burstQueue, 1}, false},
		"a queue that drains meanwhile": {BurstResult{duration, -burstQueue, 1}, false},
		"a full queue":                  {BurstResult{duration, 0, 0.5}, false},
		"no acknowledgement":            {BurstResult{}, false},
	} {
		s := &lightSender{Scheduler: New(Capacity{Link: nominalRate})}
		s.SetLoss(0)
		require.Positive(t, s.runUntilBurst(delay), name)
		require.Less(t, s.GetCapacityShare(), 0.2, "the capacity before the result of "+name)
		s.EndBurst()
		s.RecordBurst(s.now, test.result)
		require.Equal(t, test.isUndone, s.GetCapacityShare() == 1, name)
		if test.isUndone {
			require.Zero(t, s.runUntilBurst(delay*5/4), "a burst for a delay that is cleared")
			require.Positive(t, s.runUntilBurst(2*delay), "a burst for a higher delay")
			require.EqualValues(t, 1, s.GetCapacityShare(), "the capacity before the result of that burst")
		}
	}
}
