package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const testRounds = 50

// testFleet is a simulated fleet with no load, in which every controller votes YES. Stations are indexes.
type testFleet struct {
	*sim.Simulation
	t     *testing.T
	world *scenario.World
	// cells lists the other stations of each area relay, and relays the keys of cells in increasing order.
	cells  map[int][]int
	relays []int
	// isCut, if set, says whether a datagram is dropped.
	isCut func(from, to int) bool
	id    decision.ID
}

// lastRoundSource makes every threshold testRounds, so that a decision needs all of its levels.
type lastRoundSource struct{}

func (lastRoundSource) Read(buffer []byte) (int, error) {
	clear(buffer)
	buffer[len(buffer)-1] = testRounds - 1
	return len(buffer), nil
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startFleet(t *testing.T, seed int, fleetKeys string) *testFleet {
	t.Helper()
	parsed, err := scenario.Parse(fmt.Appendf(nil, "seed: %d\nduration: 1h\nfleet: {%s}\nnetwork: {loss: %v}\nload: {rate: 0}", seed, fleetKeys, float64(seed%2)/10))
	requireNoError(t, err)
	f := &testFleet{t: t, world: parsed.Expand(), cells: map[int][]int{}}
	f.Simulation, err = sim.New(sim.Config{
		World: f.world,
		NewEngine: func(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
			config.ThresholdRandom = lastRoundSource{}
			return engine.New(now, config)
		},
		Hooks: sim.Hooks{
			OnSend: func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
				return sim.Verdict{Drop: f.isCut != nil && f.isCut(datagram.From, datagram.To)}
			},
			OnEvent: f.castVote,
		},
	})
	requireNoError(t, err)
	for _, station := range f.GetFleet().Stations() {
		if station.RelayOnly {
			continue
		}
		index, relay := scenario.ToIndex(station.ID), scenario.ToIndex(planner.GetPlacement(f.GetFleet()).ListRelays(station.ID)[0].ID)
		if index == relay {
			f.relays = append(f.relays, relay)
		} else {
			f.cells[relay] = append(f.cells[relay], index)
		}
	}
	f.advance(5 * time.Second)
	return f
}

func (f *testFleet) castVote(at time.Duration, station int, event *decision.Event) {
	if id := event.View.Spec.ID; event.Type == decision.EventProposed {
		f.Call(at, station, func(now clock.Now, e sim.Engine) {
			if e != nil {
				_ = e.CastVote(now, id, protocol.VoteYes, "") // A refused vote shows in the outcome.
			}
		})
	}
}

func (f *testFleet) advance(duration time.Duration) {
	f.t.Helper()
	requireNoError(f.t, f.RunUntil(f.t.Context(), f.Now()+duration))
}

// listMembers returns count stations, none a relay, from each of the first cellCount cells.
func (f *testFleet) listMembers(cellCount, count int) (members []int) {
	for _, relay := range f.relays[:cellCount] {
		members = append(members, f.cells[relay][:count]...)
	}
	return members
}

// open starts a decision at members[0], and fails unless it is routed by topology.
func (f *testFleet) open(members []int, deadline time.Duration, topology planner.Topology) {
	f.t.Helper()
	request := decision.Request{Members: f.world.GetStationNames(members), Action: "close Q1", Vote: protocol.VoteYes, Rounds: testRounds, Deadline: deadline}
	// The levels start late, so the request must allow for the longest fault.
	request.RideThrough = 5 * time.Second
	f.Call(f.Now(), members[0], func(now clock.Now, e sim.Engine) {
		table, err := e.(*engine.Engine).Plan(now, request)
		requireNoError(f.t, err)
		if table.Chosen.Topology != string(topology) {
			f.t.Fatalf("topology %s, expected %s", table.Chosen.Topology, topology)
		}
		f.id, err = e.Open(now, request)
		requireNoError(f.t, err)
	})
	f.advance(time.Microsecond)
}

func (f *testFleet) readRecord(station int) decision.Record {
	record, _ := f.ReadRecord(station, f.id)
	return record
}

// waitForLevel returns once station has saved level.
func (f *testFleet) waitForLevel(station int, level protocol.Level) {
	f.t.Helper()
	for timeoutAt := f.Now() + testDeadline; f.readRecord(station).Level < level; f.advance(10 * time.Millisecond) {
		if f.Now() > timeoutAt {
			f.t.Fatalf("station %d has level %d, expected %d", station, f.readRecord(station).Level, level)
		}
	}
}

// requireGo runs past the deadline, and also checks that no station still relays the decision.
func (f *testFleet) requireGo(members []int) {
	f.t.Helper()
	f.advance(time.Second)
	spec := f.readRecord(members[0]).Spec
	f.advance(spec.ExecuteNotAfter().Sub(sim.Epoch) - f.Now())
	for _, member := range members {
		if record := f.readRecord(member); record.Outcome != protocol.OutcomeGo || record.Threshold != testRounds {
			f.t.Fatalf("station %d has outcome %q at level %d of %d", member, record.Outcome, record.Level, record.Threshold)
		}
	}
	for station := range f.world.Stations {
		f.Call(f.Now(), station, func(now clock.Now, e sim.Engine) {
			if e != nil && e.GetStatus(now).RelayedDecisions != 0 {
				f.t.Errorf("station %d still relays the decision", station)
			}
		})
	}
	f.advance(time.Microsecond)
}

func (f *testFleet) applyFault(station int, spec scenario.FaultSpec) {
	f.ApplyFault(scenario.Fault{FaultSpec: spec, Stations: []int{station}})
}

func (f *testFleet) kill(station int) { f.Kill(station, time.Hour, scenario.DiskKeep) }

func (f *testFleet) cutOneWay(source, destination int) {
	f.isCut = func(from, to int) bool { return from == source && to == destination }
}

// cutBothWays separates station from each of others.
func (f *testFleet) cutBothWays(station int, others ...int) {
	f.isCut = func(from, to int) bool {
		return from == station && slices.Contains(others, to) || to == station && slices.Contains(others, from)
	}
}
