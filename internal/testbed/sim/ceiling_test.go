package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// refusingEngine leaves the ceiling with no plan and no threshold, so that it is an exact mean.
type refusingEngine struct{ Engine }

func (refusingEngine) Advance(clock.Now) engine.Output        { return engine.Output{WakeAt: clock.Never} }
func (refusingEngine) SetControllerConnected(clock.Now, bool) {}
func (refusingEngine) GetStatus(clock.Now) engine.Status      { return engine.Status{Ready: true} }

func (refusingEngine) Open(clock.Now, decision.Request) *engine.Call {
	return &engine.Call{IsDone: true, Err: decision.NewError(decision.CodeBusy, "", "always busy")}
}

type ceilingSink struct{ ceilings []float64 }

func (s *ceilingSink) Append(entry *history.Entry) {
	if entry.Kind == history.KindCeiling {
		s.ceilings = append(s.ceilings, entry.Ceiling)
	}
}

func computeCeilings(t *testing.T, world *scenario.World) []float64 {
	t.Helper()
	var sink ceilingSink
	_, err := Run(t.Context(), Config{World: world, Sink: &sink, NewEngine: func(int, clock.Now, engine.Config) (Engine, error) { return refusingEngine{}, nil }})
	require.NoError(t, err)
	return sink.ceilings
}

// A hop takes 100 ms. After the proposal's hop, a deadline of 5.1 s has room for 50 of 100 levels.
const ceilingScenario = "{duration: 0s, fleet: {stations: 3, towers: 1, links: [{delay: 50ms}]}, network: {loss: 0.3}}"

var ceilingTerms = scenario.Terms{Rounds: 100, Deadline: 5100 * time.Millisecond}

func TestCeilingWaitsOnlyForOutagesAndCrashes(t *testing.T) {
	for name, test := range map[string]struct {
		kind        scenario.FaultKind
		station     int
		start, span time.Duration
		expected    float64
	}{
		"independent loss":          {scenario.FaultDiskStall, 1, 0, time.Hour, 0.5},
		"cut pairs":                 {scenario.FaultLinkCut, 1, 0, time.Hour, 0.5},
		"outage of 1 s":             {scenario.FaultStationOutage, 1, time.Second, time.Second, 0.4},
		"partition of 1 s":          {scenario.FaultPartition, 1, time.Second, time.Second, 0.4},
		"crash of 2 s":              {scenario.FaultKill, 1, time.Second, 2 * time.Second, 0.3},
		"outage to the end":         {scenario.FaultStationOutage, 1, 2100 * time.Millisecond, time.Hour, 0.2},
		"outage of another station": {scenario.FaultStationOutage, 2, 0, time.Hour, 0.5},
		"crash across the window":   {scenario.FaultKill, 1, 5 * time.Second, time.Hour, 0},
		"initiator down":            {scenario.FaultKill, 0, 0, time.Millisecond, 0},
	} {
		world := expandScenario(t, ceilingScenario)
		world.AddDecision(0, 0, []int{0, 1}, ceilingTerms)
		world.Faults = []scenario.Fault{{FaultSpec: scenario.FaultSpec{Kind: test.kind, At: test.start, For: test.span, Share: 1}, Stations: []int{test.station}}}
		if actual := computeCeilings(t, world)[0]; actual != test.expected {
			t.Errorf("%s: the ceiling is %g, expected %g", name, actual, test.expected)
		}
	}
}

func TestCeilingWaitsForFades(t *testing.T) {
	world := expandScenario(t, ceilingScenario, "network.burst=300ms")
	const decisionCount = 200
	for index := range decisionCount {
		world.AddDecision(time.Duration(index)*10*time.Second, 0, []int{0, 1}, ceilingTerms)
	}
	var mean float64
	for _, ceiling := range computeCeilings(t, world) {
		mean += ceiling / decisionCount
	}
	// Each link is in a fade for 16% of the time, and both must work.
	require.InDelta(t, 0.5*0.7, mean, 0.04, "mean ceiling")
}
