package demo

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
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

func TestSimulatedDemoShowsGoVetoAndCrash(t *testing.T) {
	world := newTestWorld(t)
	var output strings.Builder
	_, err := sim.Run(t.Context(), sim.Config{World: world, Sink: NewNarrator(world, &output), Workers: 1})
	require.NoError(t, err)
	for _, expected := range []string{
		`on disk: \d+ GO\.\n(?s:.*)told to EXECUTE(?s:.*)COMPLETED`,
		`VETO(?s:.*)on disk: \d+ NO-GO\.\n`,
		`CRASH(?s:.*)had voted YES(?s:.*)on disk: \d+ NO-GO, 1 ABSTAINED\.\n`,
	} {
		if !regexp.MustCompile(expected).MatchString(output.String()) {
			t.Errorf("the narration does not match %s:\n%s", expected, &output)
		}
	}
}

func TestNarratorReportsExecutionSplitOfAnyDecision(t *testing.T) {
	world := newTestWorld(t)
	var output strings.Builder
	narrator := NewNarrator(world, &output)
	request := len(world.Decisions)
	members := world.Decisions[request-1].Members
	// The last member never executes, and the others get each event twice.
	for _, event := range []decision.EventType{decision.EventExecute, decision.EventUnconfirmed} {
		for _, member := range slices.Repeat(members[:len(members)-1], 2) {
			narrator.Append(&history.Entry{Kind: history.KindEvent, Request: request, Station: member, Event: event})
		}
	}
	narrator.Append(&history.Entry{Kind: history.KindEnd})
	require.Equal(t, []string{"ALARM", fmt.Sprintf("EXECUTION SPLIT: only %d of %d", len(members)-1, len(members))}, regexp.MustCompile(`ALARM|EXECUTE|EXECUTION SPLIT: only \d+ of \d+`).FindAllString(output.String(), -1), "the narration")
}
