package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/pelham-grid/gonogo/scenarios"
)

func TestDrainExecutesWhatItHasClaimedAndRefusesTheRest(t *testing.T) {
	f := startFleet(t, 4, nil)
	voted := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(voted, -2*time.Second)
	uncommitted := f.open(0, f.buildRequest(0, 1, 2))
	f.advance(time.Second)
	f.votes[1] = protocol.VoteNone
	proposed := f.open(0, f.buildRequest(0, 1, 2))
	f.advance(time.Second)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Second}, 1)
	requireCode(t, "a YES during a drain", f.castVote(1, proposed, protocol.VoteYes), decision.CodeConflict)
	_, err := f.tryOpen(1, f.buildRequest(0, 1))
	requireCode(t, "an open during a drain", err, decision.CodeUnavailable)
	later := f.open(0, f.buildRequest(0, 1, 2))
	f.advance(2 * time.Second)
	for _, id := range []decision.ID{proposed, later} {
		f.requireNoGo(1, id, decision.ReasonDraining, 1)
		f.requireNoGo(2, id, decision.ReasonVetoed, 1)
	}
	f.requireNoGo(2, uncommitted, decision.ReasonVetoed, 1)
	f.advance(2 * testDeadline)
	f.requireExecuted(voted, 0, 1, 2)
	if status := f.getStatus(1); !status.Ready {
		t.Errorf("after the restart the station is not ready: %s", status.NotReadyReason)
	}
}

func TestDrainEndsDespiteFaultyDisk(t *testing.T) {
	for _, kind := range []scenario.FaultKind{scenario.FaultDiskFull, scenario.FaultDiskStall} {
		f := startFleet(t, 4, nil)
		f.applyFault(scenario.FaultSpec{Kind: kind, For: time.Hour}, 1)
		id := f.open(0, f.buildRequest(0, 1))
		f.advance(time.Second)
		f.callEngine(1, func(now clock.Now, e *engine.Engine) { e.Drain(now) })
		f.advanceToDeadline(id, overdueTime+time.Second)
		f.callEngine(1, func(_ clock.Now, e *engine.Engine) {
			if !e.IsDrained() {
				t.Errorf("%s: the station is not drained %v after the deadline", kind, overdueTime+time.Second)
			}
		})
	}
}

func TestDowntimeIsNoGoAfterDrainAndAbstainedAfterCrash(t *testing.T) {
	f := startFleet(t, 4, nil)
	for _, test := range []struct {
		kind     scenario.FaultKind
		expected decision.Status
	}{{scenario.FaultDrain, decision.StatusNoGo}, {scenario.FaultKill, decision.StatusAbstained}} {
		f.applyFault(scenario.FaultSpec{Kind: test.kind, For: 5 * time.Second}, 1)
		f.advance(time.Second)
		id := f.decide(0, 1, 2)
		f.getView(1, id)
		f.advance(5 * time.Second)
		if status := f.getView(1, id).Status; status != test.expected {
			t.Errorf("after a %s the status is %s, expected %s", test.kind, status, test.expected)
		}
	}
}

func runShippedScenario(t *testing.T, name string, seed uint64, hooks sim.Hooks) (*scenario.World, *check.Result) {
	t.Helper()
	text, err := scenarios.Files.ReadFile(name + ".yaml")
	require.NoError(t, err)
	parsed, err := scenario.Parse(text)
	require.NoError(t, err)
	parsed.Seed = seed
	world := parsed.Expand()
	var collector check.Collector
	simulation, err := sim.New(sim.Config{World: world, Sink: collector.NewPart(name), Hooks: hooks})
	require.NoError(t, err)
	require.NoError(t, simulation.Run(t.Context()))
	result, err := collector.Check(check.Options{})
	require.NoError(t, err)
	for _, violation := range result.Violations {
		t.Error(violation)
	}
	return world, result
}

func TestRollingRestartUnderLoad(t *testing.T) {
	testutil.SkipIfShort(t)
	readyTimes := map[int][]time.Duration{}
	world, result := runShippedScenario(t, "rolling-restart", 1, sim.Hooks{OnEntry: func(_ time.Duration, entry *history.Entry) {
		if entry.Kind == history.KindReady {
			readyTimes[entry.Station] = append(readyTimes[entry.Station], entry.Time)
		}
	}})
	if abstained, splits := result.Statuses[decision.StatusAbstained], result.Splits.Splits; abstained != 0 || splits != 0 || result.Statuses[decision.StatusGo] == 0 {
		t.Errorf("%d abstentions and %d splits, with the statuses %v", abstained, splits, result.Statuses)
	}
	// New proposals keep arriving, and must not prolong a drain beyond the decisions that it began with.
	const maxDrainTime = 16 * time.Second
	for _, fault := range world.Faults {
		for _, station := range fault.Stations {
			isOnTime := false
			for _, at := range readyTimes[station] {
				isOnTime = isOnTime || at > fault.At && at < fault.At+maxDrainTime
			}
			if !isOnTime {
				t.Errorf("station %d drained at %v and was ready at %v, expected within %v", station, fault.At, readyTimes[station], maxDrainTime)
			}
		}
	}
}

func TestMixedFaultsBreakNoPromise(t *testing.T) {
	testutil.SkipIfShort(t)
	if _, result := runShippedScenario(t, "mixed-faults", 92, sim.Hooks{}); result.Statuses[decision.StatusGo] == 0 {
		t.Errorf("no member decided GO: %v", result.Statuses)
	}
}
