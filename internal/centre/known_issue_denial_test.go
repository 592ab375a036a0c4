package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Only the clocks order a retry and a denial that its initiator has not answered.
func TestKnownIssueRetryWithinTheClockMarginOfAMissedDenialIsRefused(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator, group := f.stations[2], f.stations[2:]
		first := f.runVetoedDecision(initiator, buildOrder(group...))
		initiator.cutLink(time.Hour)
		f.requireDenial(f.stations[3], first)
		initiator.cutLink(0)
		f.runFor(100 * time.Millisecond)
		id := f.openDecision(initiator, buildExplicitRetry(first, group...))
		var violation error
		if f.runFor(orderDuration); f.getView(initiator, id).Reason == decision.ReasonRefused {
			violation = errors.New("a retry that was requested after the denial was refused")
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}
