package demo

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func newTestWorld(t *testing.T) *scenario.World {
	t.Helper()
	world, err := NewWorld()
	if err != nil {
		t.Fatal(err)
	}
	return world
}

func TestScenarioHasAVetoAndACrashInsideADecision(t *testing.T) {
	world := newTestWorld(t)
	kill := world.Faults[0]
	if !slices.ContainsFunc(world.Decisions, func(d scenario.Decision) bool {
		return d.NoVoter != scenario.NoStation && d.At < kill.At-2*time.Second
	}) {
		t.Error("no decision is vetoed before the crash")
	}
	if !slices.ContainsFunc(world.Decisions, func(d scenario.Decision) bool {
		age := kill.At - d.At
		return d.IsAllYes() && d.Initiator != kill.Stations[0] && slices.Contains(d.Members, kill.Stations[0]) && age > 500*time.Millisecond && age < 2*time.Second
	}) {
		t.Error("the killed station is in no decision that has just begun")
	}
}

func TestNarratorReportsTheOutcomesThatMembersGave(t *testing.T) {
	world := newTestWorld(t)
	var output strings.Builder
	narrator := NewNarrator(world, &output)
	for index, member := range world.Decisions[0].Members {
		if strings.Contains(output.String(), "on disk") {
			t.Fatalf("reported after %d members:\n%s", index, &output)
		}
		status := decision.StatusNoGo
		if index == 0 {
			status = decision.StatusGo
		}
		narrator.Append(&history.Entry{Kind: history.KindResult, Request: 1, Station: member, View: history.View{Status: status}})
	}
	if !strings.Contains(output.String(), "on disk: 1 GO, ") || !strings.Contains(output.String(), "SPLIT") {
		t.Errorf("the split is missing from:\n%s", &output)
	}
}
