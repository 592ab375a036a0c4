package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// The retry's initiator lacks the cancellation, so only its time could prove that the retry is later.
func TestKnownIssueStationThatMissedAFastCentresCancellationCannotRetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		group := f.stations[2:]
		first := f.openDecision(group[0], buildOrder(group...))
		f.runFor(3 * time.Second)
		call := feed.Encode(&feed.Call{ID: 1, Operation: feed.OperationCancel, Decision: first, Note: cancellationNote, IssuedAt: time.Now().Add(time.Hour)})
		f.centres[0].SendMessages([]feed.Envelope{{Peer: group[0].row.ID, Payload: call, IsUrgent: true}})
		f.requireExecutionCount(0)
		retry := f.openDecision(group[2], buildExplicitRetry(first, group...))
		var violation error
		if f.runFor(orderDuration); f.getView(group[2], retry).Reason == decision.ReasonCancelled {
			violation = errors.New("a retry that was requested 30 s after the cancellation ended as cancelled")
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}
