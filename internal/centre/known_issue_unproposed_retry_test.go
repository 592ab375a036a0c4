package centre_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A retry's initiator needs the spec of retry_of, and asks only stations for it.
func TestKnownIssueAttemptThatOnlyADeadInitiatorHoldsCannotBeRetried(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator := f.stations[4]
		initiator.cutAfterOpening = orderDuration
		id := f.openDecision(initiator, buildOrder(f.stations...))
		f.runFor(2 * orderDuration)
		require.Equal(t, protocol.GroupAllNoGo, f.getView(f.centres[0], id).Group)
		initiator.stopProcess()
		_, err := f.tryOpen(f.centres[0], buildExplicitRetry(id, f.stations[:4]...))
		testutil.RequireKnownIssue(t, err)
	})
}
