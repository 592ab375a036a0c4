package feed

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func (c *callTest) Cancel(clock.Now, decision.ID, string, string, decision.Cancellation) error {
	return c.refusal
}

func TestRefusalThatNamesAnAttemptWaitsForTheSyncOfTheCancellation(t *testing.T) {
	c, call := newCallTest(t), &Call{ID: 9, Operation: OperationCancel, Decision: testID}
	c.refusal = &decision.Error{Code: decision.CodeTooLate, Message: "another attempt may switch", Attempt: testID}
	require.Equal(t, "reply before the sync", c.deliverCall(call, time.Minute), nil)
	c.station.ObserveAnswer(testID, nil)
	require.Equal(t, "named attempt", c.deliverCall(call, time.Minute).Refusal.Attempt, testID)
}
