package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// The asked station has missed the attempt that added a member, so it sees no silent station and starts no denial round.
func TestKnownIssueDenialMissesTheRetryOfAnAddedMemberThatTheStationDoesNotKnow(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		added, asked, group := f.stations[1], f.stations[3], f.stations[1:]
		order := buildOrder(f.stations[2:]...)
		order.IdempotencyKey = ""
		first := f.runVetoedDecision(f.stations[2], order)
		asked.cutLink(2 * orderDuration)
		retry := buildExplicitRetry(first, group...)
		retry.IdempotencyKey = ""
		retry.RetryOf = f.openDecision(f.stations[2], retry)
		f.runFor(2*orderDuration + 5*time.Second)
		added.cutAfterOpening = 8 * time.Second
		f.openDecision(added, retry)
		other, err := f.findSwitchingAttempt(asked, first)
		var violation error
		if f.runFor(orderDuration); err == nil && other.IsZero() && len(f.executed) > 0 {
			violation = errors.New("a retry that was open before the denial has switched")
		}
		require.KnownIssue(f.t, violation)
	})
}
