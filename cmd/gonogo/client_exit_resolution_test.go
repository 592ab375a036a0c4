package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestManualFailureOverridesACompletedConfirmation(t *testing.T) {
	for result, expected := range map[client.Result]int{client.ResultFailed: exitCodeNotSwitched, client.ResultSwitched: 0} {
		code, _ := classifyDecision(client.Decision{
			Outcome: client.OutcomeGo, Group: client.GroupAllGo, Confirmation: client.ConfirmationCompleted,
			Resolution: &client.Resolution{Others: []client.Resolution{{ManualResults: []client.ManualResult{{Station: "east", Result: result}}}}},
		}, true)
		require.Equal(t, expected, code, "exit code after a manual "+string(result))
	}
}
