package centre_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// The centre gives its request the earliest time that it can have had at the member.
func TestKnownIssueRetryAtASlowCentreRightAfterADenialIsRefused(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		for _, node := range f.nodes {
			node.clockOffset = 2 * time.Second
		}
		f.runFor(orderDuration)
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.requireDenial(f.centres[0], first)
		_, err := f.tryOpen(f.centres[0], buildExplicitRetry(first, f.stations[2:]...))
		testutil.RequireKnownIssue(f.t, err)
		f.requireCode(err, decision.CodeConflict)
	})
}
