package centre_test

import (
	"slices"
	"testing"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// The centre does not ask a member that a retry has added, and then counts it as silent.
func TestKnownIssueObservingCentreTimesOutAfterARetryHasAddedAMember(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		rows := slices.Clone(f.fleet.Stations())
		rows[len(f.stations)].CanOperate = false
		f.replaceFleet(rows, f.nodes)
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.requireDenial(f.centres[0], first)
		f.runVetoedDecision(f.stations[2], buildExplicitRetry(first, f.stations[1:]...))
		f.runFor(orderDuration)
		_, err := f.findSwitchingAttempt(f.centres[0], first)
		require.KnownIssue(f.t, err)
		f.requireCode(err, decision.CodeTimeout)
	})
}
