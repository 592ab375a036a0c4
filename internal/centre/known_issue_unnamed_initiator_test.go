package centre_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueObservingCentreMissesTheRetryOfAnUnnamedInitiator(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		rows := slices.Clone(f.fleet.Stations())
		rows[len(f.stations)].CanOperate = false
		f.replaceFleet(rows, f.nodes)
		added, group := f.stations[1], f.stations[1:]
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(orderDuration)
		f.dropReports()
		third := buildExplicitRetry(f.runVetoedDecision(f.stations[2], buildExplicitRetry(first, group...)), group...)
		third.IdempotencyKey, added.cutAfterOpening = "order-7-c", 8*time.Second
		f.openDecision(added, third)
		other, err := f.findSwitchingAttempt(f.centres[0], first)
		var violation error
		if f.runFor(orderDuration); err == nil && other.IsZero() && len(f.executed) > 0 {
			violation = errors.New("a retry that was open before the denial has switched")
		}
		require.KnownIssue(f.t, violation)
	})
}
