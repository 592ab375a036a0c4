package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func TestRepeatIsMarkedWhileItsDecisionIsBeingWritten(t *testing.T) {
	t.Parallel()
	stations := startReadyFleet(t, 2)
	request := decision.Request{Members: []string{"s0", "s1"}, Action: testAction, Rounds: 10, Deadline: testTimeout, IdempotencyKey: "order-1"}
	member := stations[0]
	first, isRepeat, err := member.driver.Open(t.Context(), request)
	require.NoError(t, err)
	require.False(t, isRepeat, "the first request is a repeat")
	member.armedFault.Store(&member.isStalled)
	require.NoError(t, member.driver.callEngine(func(now clock.Now) error {
		member.driver.engine.Cancel(now, engine.Subject{ID: first.Spec.ID}, "", "") // It votes NO, and waits for the other member.
		return nil
	}))
	testutil.WaitUntil(t, "the station writes its vote", member.isStalled.Load)
	result := make(chan bool, 1)
	go func() {
		_, isRepeat, err := member.driver.Open(t.Context(), request)
		result <- isRepeat && err == nil
	}()
	testutil.WaitUntil(t, "the second request waits for that write", func() bool {
		member.driver.mutex.Lock()
		defer member.driver.mutex.Unlock()
		return len(member.driver.calls) == 1
	})
	member.isStalled.Store(false)
	require.True(t, <-result, "the second request is a repeat")
}
