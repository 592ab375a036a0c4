package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestRefusedRepeatAtAMemberThatMissedTheProposalReturnsTheFirstDecision(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		leftOut, order := f.stations[2], buildOrder(f.stations...)
		order.ExecuteAt, order.Deadline = decision.TruncateTime(f.getNow().Wall.Add(order.Deadline)), 0
		leftOut.partition = 1
		first := f.openDecision(f.stations[0], order)
		f.requireExecutionCount(0)
		leftOut.partition = 0
		f.runFor(time.Minute)
		require.Equal(f.t, first, f.openDecision(leftOut, order), "decision of the repeat")
		f.runFor(5 * time.Second)
		require.Equal(f.t, decision.StatusNoGo, f.getView(leftOut, first).Status, "status")
	})
}
