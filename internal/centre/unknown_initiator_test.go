package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestDenialCoversTheRetryOfAnAddedMemberThatTheCentreHasNoReportOf(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		added, group := f.stations[1], f.stations[1:]
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(orderDuration)
		f.dropReports()
		third := buildExplicitRetry(f.runVetoedDecision(f.stations[2], buildExplicitRetry(first, group...)), group...)
		third.IdempotencyKey, added.cutAfterOpening = "order-7-c", 8*time.Second
		f.openDecision(added, third)
		f.requireDenial(f.centres[0], first)
		f.requireExecutionCount(0)
	})
}

// No tag finds a refused attempt, so no answer names its members.
func TestDenialCoversTheRetryOfAMemberThatARefusedRetryHasAdded(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			added, group := f.stations[1], f.stations[1:]
			first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
			f.stations[2].cutAfterOpening = 8 * time.Second
			refused := f.openDecision(f.stations[2], buildExplicitRetry(first, group...))
			f.requireDenial(f.stations[3], first)
			f.runFor(orderDuration)
			require.Equal(f.t, decision.ReasonRefused, f.getView(added, refused).Reason, "reason")

			third := buildExplicitRetry(refused, group...)
			third.IdempotencyKey, added.cutAfterOpening = "order-7-c", 8*time.Second
			f.openDecision(added, third)
			f.requireDenial(map[bool]operatorAPI{true: f.centres[0], false: f.stations[3]}[isAtCentre], first)
			f.requireExecutionCount(0)
		})
	}
}

func TestObservingCentreAsksAnAddedMemberThatItHasNoReportOf(t *testing.T) {
	t.Parallel()
	for _, isRefused := range []bool{false, true} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			rows := slices.Clone(f.fleet.Stations())
			rows[len(f.stations)].CanOperate = false
			f.replaceFleet(rows, f.nodes)
			added, group := f.stations[1], f.stations[1:]
			first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
			f.runFor(orderDuration)
			var second decision.ID
			if isRefused {
				f.stations[2].cutAfterOpening = 8 * time.Second
				second = f.openDecision(f.stations[2], buildAutomaticRetryOf(first, group...))
				f.requireDenial(f.stations[3], first)
				f.runFor(orderDuration)
				require.Equal(f.t, decision.ReasonRefused, f.getView(added, second).Reason, "reason")
			} else {
				f.dropReports()
				second = f.runVetoedDecision(f.stations[2], buildExplicitRetry(first, group...))
			}
			f.requireDenial(f.centres[0], first)

			third := buildExplicitRetry(second, group...)
			third.IdempotencyKey, added.cutAfterOpening = "order-7-c", 8*time.Second
			f.runFor(time.Second)
			f.openDecision(added, third)
			_, err := f.findSwitchingAttempt(f.centres[0], first)
			f.requireCode(err, decision.CodeTimeout)
			f.requireExecutionCount(1)
		})
	}
}

func TestCentreNeedsItsDenialRoundForAnAddedMemberThatItHasNoReportOf(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		added, group := f.stations[1], f.stations[1:]
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(orderDuration)
		f.dropReports()
		third := buildExplicitRetry(f.runVetoedDecision(f.stations[2], buildExplicitRetry(first, group...)), group...)
		third.IdempotencyKey, added.cutAfterOpening = "order-7-c", 8*time.Second
		f.openDecision(added, third)
		f.observeCall = func(centre *virtualNode, _ feed.Envelope, call *feed.Call) {
			if len(call.Responders) > 0 {
				centre.cutLink(orderDuration)
			}
		}
		_, err := f.findSwitchingAttempt(f.centres[0], first)
		f.requireCode(err, decision.CodeTimeout)
		f.requireExecutionCount(1)
	})
}
