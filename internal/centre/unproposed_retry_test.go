package centre_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func (n *virtualNode) FindSpec(id decision.ID) (*decision.Spec, error) { return n.centre.FindSpec(id) }

// A retry's initiator needs the spec of retry_of, which only the centres have.
func TestAttemptThatOnlyADeadInitiatorHoldsCanBeRetried(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator := f.stations[4]
		initiator.cutAfterOpening = orderDuration
		id := f.openDecision(initiator, buildOrder(f.stations...))
		f.runFor(2 * orderDuration)
		require.Equal(t, protocol.GroupAllNoGo, f.getView(f.centres[0], id).Group)
		initiator.stopProcess()
		_, err := f.tryOpen(f.centres[0], buildExplicitRetry(id, f.stations[:4]...))
		require.NoError(t, err)
		f.requireExecutionCount(1)
	})
}
