package main

import (
	"testing"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestManualFailureOverridesACompletedConfirmation(t *testing.T) {
	for result, expected := range map[client.Result]int{client.ResultFailed: exitCodeNotSwitched, client.ResultSwitched: 0} {
		code, _ := classifyDecision(client.Decision{
			Outcome: client.OutcomeGo, Group: client.GroupAllGo, Confirmation: client.ConfirmationCompleted,
			Resolution: &client.Resolution{Others: []client.Resolution{{ManualResults: []client.ManualResult{{Station: "east", Result: result}}}}},
		}, true)
		require.Equal(t, "exit code after a manual "+string(result), code, expected)
	}
}
