package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A member that has missed the centre's call learns of the cancellation from a notice, which is dated before the retry.
func TestCancellationHoldsThroughAMemberThatHasOnlyItsNotice(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 6, func(f *virtualFleet) {
		group := f.stations[1:]
		initiator, notified, savers := group[4], group[3], group[:3]
		first := f.runVetoedDecision(initiator, buildOrder(group...))
		f.runFor(orderDuration)
		initiator.cutAfterOpening = 25 * time.Second
		automatic := buildOrder(group...)
		automatic.RetryOf = f.openDecision(initiator, buildExplicitRetry(first, group...))
		automatic.IdempotencyKey = decision.FormatAutomaticRetryKey(automatic.RetryOf.String())
		sibling := buildExplicitRetry(first, group...)
		sibling.IdempotencyKey = "order-7-c"
		cancelled := f.openDecision(savers[0], sibling)
		f.runFor(300 * time.Millisecond)
		notified.cutLink(8 * time.Second)
		require.NoError(f.t, f.tryCancel(f.centres[0], cancelled))
		for _, node := range []*virtualNode{f.stations[0], f.nodes[len(f.stations)]} {
			node.startProcess() // The relay and the centre drop the calls that they hold.
		}
		f.runFor(12 * time.Second)
		require.False(f.t, notified.disk.records[cancelled].CancelledAt.IsZero(), "the member has the notice")
		for _, station := range savers {
			station.replaceDisk()
		}
		f.requireExecutionCount(0)
		f.openDecision(initiator, automatic)
		f.requireExecutionCount(0)
	})
}
