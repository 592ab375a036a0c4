package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestActionRunsOnlyWithItsWholeGroup(t *testing.T) {
	t.Parallel()
	g := startStations(t, 3)
	for index, s := range g {
		text := fmt.Sprintf("equipment: {Q1: {simulated: {positions: [open, closed]}}}\nactions:\n  transfer: {members: [%s, %s, %s], set: {Q1: closed}}\n", g[0].name, g[1].name, g[2].name)
		if index > 0 {
			text += fmt.Sprintf("  isolate: {members: any, set: {Q1: open}}\n  pair: {members: [%s, %s], set: {Q1: open}}\n", g[0].name, g[1].name)
		}
		s.writeConfig(text)
		s.startController()
	}
	proposeTest := func(initiator *station, action string, vote client.Vote) client.Decision {
		request := g.buildRequest(action)
		request.Test, request.Vote = true, vote
		return initiator.openDecision(request)
	}
	g[1:].requireRefusal(g[1:].propose("transfer"), "lacks members of the action: "+g[0].name)
	g.requireRefusal(proposeTest(g[1], "isolate", ""), `no action "isolate"`)
	g.requireRefusal(proposeTest(g[0], "isolate", client.VoteYes), `no action "isolate"`)
	g.waitForGo(proposeTest(g[0], "commissioning", client.VoteYes))
	g.waitForGo(proposeTest(g[0], "transfer", ""))
	for _, s := range g {
		require.NoFileExists(t, s.getPath("Q1.log"))
	}
	g.requireConfirmation(g.propose("transfer"), client.ConfirmationCompleted)
	output, err := g[2].runCheck()
	require.Error(t, err)
	require.Contains(t, output, `action "pair": ERROR: its members lack this station`)
}
