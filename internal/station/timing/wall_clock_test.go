package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
)

// The standby shares the member's error, so no majority is against the member's clock.
func TestStandbyWithSameErrorDoesNotConfirmClock(t *testing.T) {
	e, now := &Monitor{clocks: &clockoffset.Estimator{}, maxError: 400 * time.Millisecond}, clock.Now{Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	relay := clockoffset.Sample{UnixMillis: now.Wall.Add(2 * time.Second).UnixMilli(), MinOffsetMillis: -50, MaxOffsetMillis: 50}
	e.clocks.AddSample(now, 1, relay, 100*time.Millisecond)
	e.clocks.AddSample(now, 2, clockoffset.Sample{UnixMillis: now.Wall.UnixMilli()}, 100*time.Millisecond)
	state, _ := e.ClassifyClock(now)
	require.Equal(t, ClockDisputed, state, "clock state")
}
