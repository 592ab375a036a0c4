package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestAlarmOverridesExitCodeOfOutcome(t *testing.T) {
	completed := client.Decision{Outcome: client.OutcomeGo, Group: client.GroupAllGo, Confirmation: client.ConfirmationCompleted}
	late, conflicting := completed, completed
	late.MissedBy, conflicting.ConflictingResultBy = []string{"east"}, []string{"east"}
	switchedWithoutGo := client.Decision{Outcome: client.OutcomeNoGo, Group: client.GroupAllNoGo, ConflictingResultBy: []string{"east"}}
	for name, decision := range map[string]client.Decision{"late": late, "conflicting": conflicting, "switched without GO": switchedWithoutGo} {
		code, _ := classifyDecision(decision, true)
		require.Equal(t, exitCodeNotSwitched, code, name)
	}
}
