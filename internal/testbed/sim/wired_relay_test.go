package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const wiredStormScenario = `
duration: 10s
fleet: {stations: 48, towers: 6, tower_rate: 800kbit, wired_relays: 2}
load: {rate: 8, group_size: {min: 4, max: 12}, rounds: 30, deadline: 16s}
`

// wiredStorm is a running simulation of wiredStormScenario.
type wiredStorm struct {
	*Simulation
	t     *testing.T
	world *scenario.World
}

func (s wiredStorm) getWiredRelay(rank int) int { return s.world.Scenario.Fleet.Stations + rank }

func (s wiredStorm) stepClocks(offset time.Duration, stations ...int) {
	s.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: time.Hour, Offset: offset}, Stations: stations})
}

// pauseMachines stops both clocks of stations, and corrects their wall clocks afterwards.
func (s wiredStorm) pauseMachines(duration time.Duration, stations ...int) {
	for _, station := range stations {
		s.PauseMachine(station, duration)
	}
	s.Schedule(s.Now()+duration, func() { s.stepClocks(duration, stations...) })
}

// moveAnchor gives the stations that isSelected a fleet file in which the first tower's anchor belongs to the second tower.
func (s wiredStorm) moveAnchor(isSelected func(station int) bool) {
	rows := slices.Clone(s.GetFleet().Stations())
	rows[slices.Min(s.world.Towers[0].Stations)].Tower = rows[s.world.Towers[1].Stations[0]].Tower
	revised, err := s.GetFleet().Revise(rows)
	require.NoError(s.t, err)
	s.setFleet(revised, isSelected)
}

func (s wiredStorm) setFleet(f *fleet.Fleet, isSelected func(station int) bool) {
	for station := range s.world.Stations {
		if isSelected(station) {
			s.Call(s.Now(), station, func(now clock.Now, e Engine) {
				require.NoError(s.t, e.(*engine.Engine).SetFleet(now, f, s.world.Stations[station].Key))
			})
		}
	}
}

const wiredFaultAt = 5 * time.Second

// runWiredStorm calls startFault at wiredFaultAt of the load.
func runWiredStorm(t *testing.T, startFault func(wiredStorm), overrides ...string) *check.Result {
	t.Helper()
	var err error
	var collector check.Collector
	s := wiredStorm{t: t, world: expandScenario(t, wiredStormScenario, overrides...)}
	s.Simulation, err = New(Config{World: s.world, Sink: collector.NewPart(t.Name()), Workers: 1})
	require.NoError(t, err)
	require.NoError(t, s.Start(t.Context()))
	require.NoError(t, s.RunUntil(t.Context(), s.GetLoadStart()+wiredFaultAt))
	startFault(s)
	require.NoError(t, s.Run(t.Context()))
	result, err := collector.Check(check.Options{})
	require.NoError(t, err)
	return result
}

func TestWiredRelayFaultsCostNoAdmittedDecisionAndMistimeNone(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const offset, pause = 5 * time.Second, 3 * time.Second
	for name, startFault := range map[string]func(wiredStorm){
		"relay ahead":                    func(s wiredStorm) { s.stepClocks(offset, s.getWiredRelay(0)) },
		"both relays behind":             func(s wiredStorm) { s.stepClocks(-offset, s.getWiredRelay(0), s.getWiredRelay(1)) },
		"relay's clocks stop":            func(s wiredStorm) { s.pauseMachines(pause, s.getWiredRelay(0)) },
		"tower ahead":                    func(s wiredStorm) { s.stepClocks(offset, s.world.Towers[0].Stations...) },
		"tower's clocks stop":            func(s wiredStorm) { s.pauseMachines(pause, s.world.Towers[0].Stations...) },
		"relay's clocks stop for longer": func(s wiredStorm) { s.pauseMachines(2*pause, s.getWiredRelay(0)) },
		"relay drains": func(s wiredStorm) {
			s.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Second}, Stations: []int{s.getWiredRelay(0)}})
		},
		"only relays reload":           func(s wiredStorm) { s.moveAnchor(func(station int) bool { return station >= s.getWiredRelay(0) }) },
		"only members reload":          func(s wiredStorm) { s.moveAnchor(func(station int) bool { return station < s.getWiredRelay(0) }) },
		"every second station reloads": func(s wiredStorm) { s.moveAnchor(func(station int) bool { return station%2 == 0 }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := report.New(runWiredStorm(t, startFault))
			require.Empty(t, r.ViolationsByRule, "violations")
			counts := r.GoCounts.Unaffected
			require.Greater(t, counts.Eligible, 30, "unaffected decisions")
			require.LessOrEqual(t, counts.Eligible-counts.Go, r.Busy+r.Infeasible, "unaffected decisions without GO, against the refused ones")
			require.GreaterOrEqual(t, *r.GoRateUnaffected, 0.95, "GO rate of the unaffected decisions")
		})
	}
}

// The members keep their links to the cell meanwhile.
func TestCellThatHasEndedServesAgain(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const returnAt = 160 * time.Second
	result := runWiredStorm(t, func(s wiredStorm) {
		isAny, original := func(int) bool { return true }, s.GetFleet()
		countCells := func() (count int) {
			for _, relay := range s.stations[s.getWiredRelay(0):] {
				count += relay.readStatus(s.Now()).Cells.CellCount
			}
			return count
		}
		assignedCount := countCells()
		s.moveAnchor(isAny)
		require.NoError(t, s.RunUntil(t.Context(), s.Now()+time.Second))
		require.Greater(t, countCells(), assignedCount, "cells after the change")
		require.NoError(t, s.RunUntil(t.Context(), s.GetLoadStart()+returnAt+wiredFaultAt))
		require.Equal(t, assignedCount, countCells(), "cells before the return")
		s.setFleet(original, isAny)
	}, "duration=180s", "load.rate=2", "fleet.wired_relays=1", "fleet.stations=24", "fleet.towers=3", "network.loss=0.02")
	require.Empty(t, result.ViolationsByRule, "violations")
	require.Greater(t, *report.New(result).GoRate, 0.99, "GO rate")
	require.Equal(t, 1.0, *report.New(result).GoRateAdmitted, "GO rate of the admitted decisions")
}

// The relay's own cutoffs pass early, which costs only the decisions that it has dated before its next clock samples.
func TestJumpOfWiredRelaysMonotonicClockMistimesNoSwitch(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const sampleTime = time.Second // A round trip and a retry on a radio link.
	result := runWiredStorm(t, func(s wiredStorm) { s.AdvanceOscillator(s.getWiredRelay(0), 3*time.Second) })
	require.Empty(t, result.ViolationsByRule, "violations")
	for index, d := range result.Decisions {
		require.True(t, d.Go || !d.Admitted || d.SubmittedAt < wiredFaultAt+sampleTime, "GO of admitted decision %d, submitted at %v", index, d.SubmittedAt)
	}
	require.Greater(t, *report.New(result).GoRate, 0.7, "GO rate")
}

// A member that has sent no frame between its execution and a pause cannot tell which came first. One that has corrected its
// timers knows its window only within a round trip. Nothing else may be late or raise an alarm.
func TestPausedTowerAffectsOnlyItsOwnDecisions(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const sampleTime, maxClockError = time.Second, 400 * time.Millisecond
	var world *scenario.World
	result := runWiredStorm(t, func(s wiredStorm) {
		world = s.world
		s.pauseMachines(3*time.Second, world.Towers[0].Stations...)
	})
	for _, violation := range result.Violations {
		d := result.Decisions[violation.Request-1]
		require.True(t, slices.ContainsFunc(d.Members, func(member int) bool { return world.Stations[member].Tower == 0 }), "paused member in %v", violation)
		if violation.Rule == check.RuleExecuteLate {
			require.LessOrEqual(t, d.ExecuteSkew, decision.ExecuteWindow+maxClockError, "time between the executions in %v", violation)
			continue
		}
		require.Equal(t, check.RuleFalseAlarm, violation.Rule, "rule of %v", violation)
		lead := wiredFaultAt - d.SubmittedAt - d.Wait
		require.True(t, d.Go && lead >= 0 && lead <= sampleTime, "the execution is %v before the pause in %v", lead, violation)
	}
	counts := report.New(result).GoCounts.Unaffected
	require.Greater(t, counts.Eligible, 30, "unaffected decisions")
	require.Equal(t, counts.Eligible, counts.Go, "unaffected decisions with GO")
}
