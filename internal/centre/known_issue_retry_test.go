package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// Only the asked node votes NO after its answer, and the retry leaves that out.
func TestKnownIssueDenialMissesASmallerRetryWhoseInitiatorIsCutOffAtItsOpening(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator := f.stations[2]
		first := f.runVetoedDecision(initiator, buildOrder(f.stations[2:]...))
		initiator.cutAfterOpening = 8 * time.Second
		f.openDecision(initiator, buildExplicitRetry(first, f.stations[1:3]...))
		other, err := f.findSwitchingAttempt(f.stations[3], first)
		var violation error
		if f.runFor(orderDuration); err == nil && other.IsZero() && len(f.executed) > 0 {
			violation = errors.New("a retry that was open before the denial has switched")
		}
		require.KnownIssue(f.t, violation)
	})
}
