package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestActionRunsOnlyWithinItsMaxSkew(t *testing.T) {
	t.Parallel()
	g := startStations(t, 3, "fleet.centres=1")
	centre := g.startCentre()
	for _, s := range g {
		s.writeConfig(`equipment: {Q1: {simulated: {positions: [open, closed]}}}
actions:
  transfer: {members: any, max_skew: 1500ms, set: {Q1: closed}}
  isolate: {members: any, set: {Q1: open}}
`)
		s.startController()
	}
	propose := func(action string, maxSkew time.Duration, vote client.Vote) client.Decision {
		request := g.buildRequest(action)
		request.Execution, request.MaxSkew, request.Vote = client.ExecutionEarliest, client.Duration(maxSkew), vote
		return g[0].openDecision(request)
	}
	g.requireRefusal(propose("isolate", time.Second, ""), "max_skew is 1s, and the action allows 0s")
	g.requireRefusal(propose("transfer", 2*time.Second, client.VoteYes), "max_skew is 2s, and the action allows 1.5s")
	opened := propose("transfer", 1500*time.Millisecond, "")
	g.requireConfirmation(opened, client.ConfirmationCompleted)

	var atCentre client.Decision
	waitUntil(t, "the centre has the confirmation", func() bool {
		atCentre, _ = centre.Get(t.Context(), opened.ID, 0)
		return atCentre.Confirmation == client.ConfirmationCompleted
	})
	require.Equal(t, opened.MaxSkew, atCentre.MaxSkew)
	for _, s := range g {
		skew := atCentre.ExecuteAt.Sub(s.waitForSavedOutcome(opened.ID).ExecuteAt)
		t.Logf("the window of %s opened %v before the latest time", s.name, skew)
		require.True(t, skew > 0 && skew <= time.Duration(opened.MaxSkew), "skew of %v at %s", skew, s.name)
		require.Equal(t, 1, strings.Count(readText(s.getPath("Q1.log")), "\n"), "commands at %s", s.name)
	}
}
