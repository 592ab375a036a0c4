package adversary_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After a pause the members compare their timers, and those messages must not depend on the threshold.
func TestThresholdDoesNotShowAfterAMachinePause(t *testing.T) {
	// pauseDuration exceeds twice max_clock_error, so the clock samples prove the pause.
	const pauseDuration = time.Second
	for _, timing := range timings {
		for _, d := range []disturbance{
			{"member", func(r *run, plainMembers, _ []int) { r.PauseMachine(plainMembers[0], pauseDuration) }},
			{"relay", func(r *run, _, relays []int) { r.PauseMachine(relays[0], pauseDuration) }},
		} {
			t.Run(fmt.Sprint(timing, "/", d.name), func(t *testing.T) {
				t.Parallel()
				require.Empty(t, findLeak(t, newLayout(0, 10, 20*time.Second, timing), &d, newProductionEngine))
			})
		}
	}
}
