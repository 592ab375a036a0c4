package adversary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func pauseMachines(r *run, duration time.Duration, stations ...int) {
	for _, station := range stations {
		r.PauseMachine(station, duration)
	}
}

// After a pause the members compare their timers, and those messages must not depend on the threshold.
func TestThresholdDoesNotShowAfterAMachinePause(t *testing.T) {
	testutil.SkipIfShort(t)
	// pauseDuration exceeds twice max_clock_error, so the clock samples prove the pause.
	const pauseDuration = time.Second
	pauseBesideRestart := func(r *run, plainMembers, relays []int) {
		pauseMachines(r, pauseDuration, plainMembers[len(plainMembers)-1])
		restartBesideCutMember(scenario.DiskKeep)(r, plainMembers, relays)
	}
	for _, timing := range timings {
		for _, d := range []disturbance{
			{"member", func(r *run, plainMembers, _ []int) { pauseMachines(r, pauseDuration, plainMembers[0]) }},
			{"relay", func(r *run, _, relays []int) { pauseMachines(r, pauseDuration, relays[0]) }},
			{"relays", func(r *run, _, relays []int) { pauseMachines(r, pauseDuration, relays...) }},
			{"relays and a member", func(r *run, plainMembers, relays []int) {
				pauseMachines(r, 3*pauseDuration/2, slices.Concat(relays, plainMembers[:1])...)
			}},
			{"member, and a restart", pauseBesideRestart},
			{"member, and a reboot", func(r *run, plainMembers, relays []int) {
				r.EndBoot(r.target.Initiator)
				pauseBesideRestart(r, plainMembers, relays)
			}},
		} {
			t.Run(fmt.Sprint(timing, "/", d.name), func(t *testing.T) {
				t.Parallel()
				require.Empty(t, findLeak(t, newLayout(0, 10, 20*time.Second, timing), &d, newProductionEngine))
			})
		}
	}
}
