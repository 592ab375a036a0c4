package api_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/api/apitest"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueEarlierNoGoIgnoresARetryThatFailedEverywhere(t *testing.T) {
	t.Parallel()
	station, first := apitest.Start(t), apitest.NewView(time.Now(), 1, decision.StatusNoGo)
	station.Store(first)
	station.Store(newFailedView(t, 2, func(record *decision.Record) { record.Spec.RetryOf = first.Spec.ID }))
	state, err := station.Client.GetActionState(t.Context(), first.Spec.ID.String())
	require.NoError(t, err)
	var violation error
	if !state.MaySwitch {
		violation = errors.New("may_switch is false, although the retry may have moved some devices")
	}
	require.KnownIssue(t, violation)
}
