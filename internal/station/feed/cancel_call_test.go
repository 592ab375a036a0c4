package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func (c *callTest) Cancel(clock.Now, decision.ID, string, string, decision.Cancellation) error {
	return c.refusal
}

func TestRefusalThatNamesAnAttemptWaitsForTheSyncOfTheCancellation(t *testing.T) {
	c, call := newCallTest(t), &Call{ID: 9, Operation: OperationCancel, Decision: testID}
	c.refusal = &decision.Error{Code: decision.CodeTooLate, Message: "another attempt may switch", Attempt: testID}
	require.Nil(t, c.deliverCall(call, time.Minute), "reply before the sync")
	c.station.ObserveAnswer(testID, nil)
	require.Equal(t, testID, c.deliverCall(call, time.Minute).Refusal.Attempt, "named attempt")
}
