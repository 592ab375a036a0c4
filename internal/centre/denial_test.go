package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestDenialHoldsForASmallerRetryWhoseInitiatorIsCutOffAtItsOpening(t *testing.T) {
	t.Parallel()
	// The first group has the stations 2 to 4, and each retry has the stations 1 and 2.
	for _, keptIndexes := range [][]int{{}, {4}} {
		for _, isAtCentre := range []bool{true, false} {
			for _, hasRestart := range []bool{true, false} {
				t.Run(fmt.Sprint(keptIndexes, isAtCentre, hasRestart), func(t *testing.T) {
					t.Parallel()
					runVirtualFleet(t, 5, func(f *virtualFleet) {
						initiator, group := f.stations[2], f.stations[1:3:3]
						for _, index := range keptIndexes {
							group = append(group, f.stations[index])
						}
						first := f.runVetoedDecision(initiator, buildOrder(f.stations[2:]...))
						initiator.cutAfterOpening = 8 * time.Second
						f.openDecision(initiator, buildExplicitRetry(first, group...))
						f.requireDenial(map[bool]operatorAPI{true: f.centres[0], false: f.stations[3]}[isAtCentre], first)
						if hasRestart {
							f.stations[3].startProcess()
							f.stations[4].startProcess()
						}
						f.requireExecutionCount(0)
						later := buildExplicitRetry(first, group...)
						later.IdempotencyKey = "order-7-c"
						f.openDecision(initiator, later)
						f.requireExecutionCount(1)
					})
				})
			}
		}
	}
}

func TestDenialHoldsForARetryOfACutOffStationOutsideTheFirstGroup(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			added, group := f.stations[1], f.stations[1:]
			first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
			second := f.runVetoedDecision(f.stations[2], buildExplicitRetry(first, group...))
			third := buildExplicitRetry(second, group...)
			third.IdempotencyKey, added.cutAfterOpening = "order-7-c", 8*time.Second
			f.openDecision(added, third)
			f.requireDenial(map[bool]operatorAPI{true: f.centres[0], false: f.stations[3]}[isAtCentre], first)
			f.requireExecutionCount(0)
		})
	}
}

func TestRetryWithoutADeadMemberRunsRightAfterADenial(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
			f.stations[2].stopProcess()
			f.requireDenial(map[bool]operatorAPI{true: f.centres[0], false: f.stations[4]}[isAtCentre], first)
			f.openDecision(f.stations[3], buildExplicitRetry(first, f.stations[1], f.stations[3]))
			f.requireExecutionCount(1)
		})
	}
}

func (f *virtualFleet) requireDenial(node operatorAPI, id decision.ID) {
	f.t.Helper()
	other, err := f.findSwitchingAttempt(node, id)
	require.NoError(f.t, err)
	require.Equal(f.t, decision.ID{}, other, "attempt that may switch")
}
