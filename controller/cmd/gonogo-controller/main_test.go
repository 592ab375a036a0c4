package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func (g group) requireOperations(expected ...client.Decision) {
	text := ""
	for _, decision := range expected {
		text += fmt.Sprintf("%s %q\n", decision.ID, decision.Action)
	}
	for _, s := range g {
		s.t.Helper()
		require.Equal(s.t, text, readText(s.getPath("operations.log")), s.name)
	}
}

func (g group) waitForVotes(opened client.Decision) {
	for _, s := range g {
		waitUntil(s.t, s.name+" has voted", func() bool {
			current, err := s.Get(s.t.Context(), opened.ID, 0)
			return err == nil && current.Vote == client.VoteYes
		})
	}
}

func TestLockoutStopsADecisionUntilCommitAt(t *testing.T) {
	g := startTrialGroup(t)
	request := g.buildRequest("close tie")
	request.Deadline = client.Duration(2 * time.Minute)
	accepted := g[0].openDecision(request)
	g.waitForVotes(accepted)
	writeText(t, g[0].getPath("lockout"), "")
	g.requireRefusal(accepted, "locked out")
	g.requireRefusal(g[0].openDecision(request), "locked out")
	request.Vote = client.VoteYes
	g.requireRefusal(g[0].openDecision(request), "locked out")
}

func TestStepsChainAndInterlockSurvivesKill(t *testing.T) {
	g := startTrialGroup(t)
	request := g.buildRequest("close tie")
	request.Deadline = client.Duration(20 * time.Second)
	first := g[0].openDecision(request)
	g.waitForVotes(first)
	for _, s := range g {
		s.controller.kill()
		s.startController()
	}
	g.requireRefusal(g.propose("open tie"), first.ID)
	g.requireConfirmation(first, client.ConfirmationCompleted)
	g[1].controller.kill()
	g[1].startController()
	second := g.propose("open breaker")
	g.requireConfirmation(second, client.ConfirmationCompleted)
	g.requireOperations(first, second)
}

func TestInterlockIsHeldAfterAFailureUntilReleased(t *testing.T) {
	g := startTrialGroup(t)
	failing := g.propose("close tie")
	g.waitForGo(failing)
	writeText(t, g[1].getPath("lockout"), "")
	g.requireConfirmation(failing, client.ConfirmationFailed, g[1].name)
	require.NoError(t, os.Remove(g[1].getPath("lockout")))
	g.requireRefusal(g.propose("too soon"), failing.ID)
	for _, s := range g {
		writeText(t, s.getPath("release"), "")
	}
	g.requireConfirmation(g.propose("repair"), client.ConfirmationCompleted)
}

func TestStandbyTakesOverTheInterlock(t *testing.T) {
	g := startTrialGroup(t)
	primary := g[1].controller
	for _, s := range g {
		s.startController()
		s.controller.waitForOutput(t, "on standby")
	}
	opened := g.propose("close tie")
	g.waitForGo(opened)
	primary.kill()
	g.requireConfirmation(opened, client.ConfirmationCompleted)
	g.requireOperations(opened)
}

func TestControllerThatMissedTheWindowOnlyReports(t *testing.T) {
	g := startTrialGroup(t)
	opened := g.propose("close tie")
	g.waitForGo(opened)
	g[1].controller.kill()
	g.requireConfirmation(opened, client.ConfirmationFailed, g[1].name)
	g[1].startController()
	g[1].controller.waitForOutput(t, "result=failed")
	g[1:].requireOperations()
}
