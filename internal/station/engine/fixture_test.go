package engine_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const testDeadline = 10 * time.Second

// testFleet is a simulated fleet with no load and no loss, whose engines the test calls itself.
type testFleet struct {
	*sim.Simulation
	t     *testing.T
	world *scenario.World
	// hooks may be set at any time.
	hooks sim.Hooks
	// timing is that of buildRequest.
	timing decision.Timing
	// votes is each station's answer to a proposal. The default is YES.
	votes  map[int]protocol.Vote
	events map[int][]decision.Event
	// openings has the opening call of each decision of tryOpen.
	openings     map[decision.ID]*engine.Call
	centreEvents map[int][]rpc.Event
	executeTimes map[decision.ID][]time.Duration
}

// recordingEngine copies a centre's events to the test.
type recordingEngine struct {
	*engine.Engine
	fleet   *testFleet
	station int
}

func (e recordingEngine) Advance(now clock.Now) engine.Output {
	output := e.Engine.Advance(now)
	e.fleet.centreEvents[e.station] = append(e.fleet.centreEvents[e.station], output.CentreEvents...)
	return output
}

// constantSource fixes the threshold, whatever the number of rounds.
type constantSource []byte

func (s constantSource) Read(out []byte) (int, error) { return copy(out, s[len(s)-len(out):]), nil }

func fixThreshold(threshold protocol.Level) func(int, *engine.Config) {
	return func(_ int, config *engine.Config) {
		config.ThresholdRandom = constantSource{byte((threshold - 1) >> 8), byte(threshold - 1)}
	}
}

// startFleet returns a ready fleet. configure, if not nil, edits a station's configuration at each start.
func startFleet(t *testing.T, stationCount int, configure func(station int, config *engine.Config)) *testFleet {
	t.Helper()
	return startFleetFrom(t, fmt.Sprintf("stations: %d, towers: %d", stationCount, 1+stationCount/40), configure)
}

// startFleetFrom is startFleet for the keys of a scenario's fleet.
func startFleetFrom(t *testing.T, fleetKeys string, configure func(station int, config *engine.Config)) *testFleet {
	t.Helper()
	return startScenario(t, fmt.Sprintf("fleet: {%s}\nnetwork: {loss: 0}", fleetKeys), configure)
}

// startScenario is startFleet for a scenario that lacks only the duration and the load.
func startScenario(t *testing.T, text string, configure func(station int, config *engine.Config)) *testFleet {
	t.Helper()
	f := newTestFleet(t, text, configure)
	f.advance(3 * time.Second)
	return f
}

// newTestFleet is startScenario before the start of any station.
func newTestFleet(t *testing.T, text string, configure func(station int, config *engine.Config)) *testFleet {
	t.Helper()
	parsed, err := scenario.Parse([]byte("duration: 1h\nload: {rate: 0}\n" + text))
	require.NoError(t, err)
	f := &testFleet{
		t: t, world: parsed.Expand(), votes: map[int]protocol.Vote{}, events: map[int][]decision.Event{},
		openings: map[decision.ID]*engine.Call{}, centreEvents: map[int][]rpc.Event{}, executeTimes: map[decision.ID][]time.Duration{},
	}
	f.Simulation, err = sim.New(sim.Config{
		World: f.world,
		NewEngine: func(station int, now clock.Now, config engine.Config) (sim.Engine, error) {
			if configure != nil {
				configure(station, &config)
			}
			started, err := engine.New(now, config)
			return recordingEngine{started, f, station}, err
		},
		Hooks: sim.Hooks{
			OnSend: func(now time.Duration, datagram sim.Datagram) sim.Verdict {
				if f.hooks.OnSend == nil {
					return sim.Verdict{}
				}
				return f.hooks.OnSend(now, datagram)
			},
			OnEvent: f.handleEvent,
		},
	})
	require.NoError(t, err)
	return f
}

func (f *testFleet) handleEvent(at time.Duration, station int, event *decision.Event) {
	f.events[station] = append(f.events[station], *event)
	if f.hooks.OnEvent != nil {
		f.hooks.OnEvent(at, station, event)
	}
	if id := event.View.Spec.ID; event.Type == decision.EventExecute {
		f.executeTimes[id] = append(f.executeTimes[id], at)
	}
	vote, isSet := f.votes[station]
	if !isSet {
		vote = protocol.VoteYes
	}
	if id := event.View.Spec.ID; event.Type == decision.EventProposed && vote != protocol.VoteNone {
		f.Call(at, station, func(now clock.Now, e sim.Engine) {
			if e != nil {
				e.CastVote(now, id, decision.Ballot{Vote: vote}) // A refused vote shows in the outcome.
			}
		})
	}
}

func requireCode(t *testing.T, subject string, err error, expected decision.ErrorCode) decision.Error {
	t.Helper()
	refusal, ok := errors.AsType[*decision.Error](err)
	if !ok || refusal.Code != expected {
		t.Fatalf("%s returned %v, expected the code %s", subject, err, expected)
	}
	return *refusal
}

func (f *testFleet) advance(duration time.Duration) {
	f.t.Helper()
	require.NoError(f.t, f.RunUntil(f.t.Context(), f.Now()+duration))
}

func (f *testFleet) waitUntilReady(stations ...int) {
	f.t.Helper()
	timeoutAt := f.Now() + 15*time.Second
	for _, station := range stations {
		for status := f.getStatus(station); !status.Ready; status = f.getStatus(station) {
			if f.advance(100 * time.Millisecond); f.Now() > timeoutAt {
				f.t.Fatalf("station %d is not ready: %s", station, status.NotReadyReason)
			}
		}
	}
}

// advanceToDeadline stops at offset after the deadline of a decision.
func (f *testFleet) advanceToDeadline(id decision.ID, offset time.Duration) {
	f.t.Helper()
	record, _ := f.ReadRecord(scenario.ToIndex(id.Initiator()), id)
	offset -= f.waitForLead(id)
	f.advance(record.Spec.ExecuteAt().Sub(sim.Epoch) + offset - f.Now())
}

// advanceToCommit stops at offset after commit_at.
func (f *testFleet) advanceToCommit(id decision.ID, offset time.Duration) {
	f.t.Helper()
	record, _ := f.ReadRecord(scenario.ToIndex(id.Initiator()), id)
	f.advanceToDeadline(id, record.Spec.CommitAt-record.Spec.Deadline+offset)
}

func (f *testFleet) callEngine(station int, call func(now clock.Now, e *engine.Engine)) {
	f.t.Helper()
	f.Call(f.Now(), station, func(now clock.Now, e sim.Engine) {
		running, ok := e.(recordingEngine)
		if !ok {
			f.t.Fatalf("station %d is not running", station)
		}
		call(now, running.Engine)
	})
	f.advance(time.Microsecond)
}

func (f *testFleet) buildRequest(members ...int) decision.Request {
	return decision.Request{Members: f.world.GetStationNames(members), Action: "close Q1", Vote: protocol.VoteYes, Rounds: 10, Deadline: testDeadline, Timing: f.timing}
}

// tryOpen returns once the decision has an ID, or the call has failed.
func (f *testFleet) tryOpen(initiator int, request decision.Request) (decision.ID, error) {
	f.t.Helper()
	var call *engine.Call
	f.callEngine(initiator, func(now clock.Now, e *engine.Engine) { call = e.Open(now, request) })
	for call.ID.IsZero() && !call.IsDone {
		f.advance(time.Millisecond)
	}
	f.openings[call.ID] = call
	return call.ID, call.Err
}

// runCall returns the call that start makes, once that has ended.
func (f *testFleet) runCall(station int, start func(now clock.Now, e *engine.Engine) *engine.Call) (call *engine.Call) {
	f.t.Helper()
	f.callEngine(station, func(now clock.Now, e *engine.Engine) { call = start(now, e) })
	for timeoutAt := f.Now() + time.Minute; !call.IsDone; f.advance(time.Millisecond) {
		require.Less(f.t, f.Now(), timeoutAt, "the call has not ended")
	}
	return call
}

// open returns once the initiator has saved the decision.
func (f *testFleet) open(initiator int, request decision.Request) decision.ID {
	f.t.Helper()
	id, err := f.tryOpen(initiator, request)
	require.NoError(f.t, err)
	f.advance(10 * time.Millisecond)
	return id
}

// decide opens a decision at the first of members, and runs it to the end of its execution window.
func (f *testFleet) decide(members ...int) decision.ID {
	f.t.Helper()
	id := f.open(members[0], f.buildRequest(members...))
	f.advanceToDeadline(id, decision.ExecuteWindow)
	return id
}

// scheduleTraffic keeps the links of members busy for duration, with decisions that do not execute.
func (f *testFleet) scheduleTraffic(duration, interval time.Duration, members ...int) {
	request := f.buildRequest(members...)
	request.Test = true
	for at := f.Now(); interval > 0 && at < f.Now()+duration; at += interval {
		f.Call(at, members[0], func(now clock.Now, e sim.Engine) {
			if e != nil {
				e.Open(now, request) // A station under a fault may refuse.
			}
		})
	}
}

// waitForAnswer returns the error of the answer that ends an opening call.
func (f *testFleet) waitForAnswer(id decision.ID) error {
	f.t.Helper()
	for timeoutAt := f.Now() + 5*time.Second; f.Now() < timeoutAt; f.advance(10 * time.Millisecond) {
		if call := f.openings[id]; call.IsDone {
			return call.Err
		}
	}
	f.t.Fatalf("the opening call of %v got no answer", id)
	return nil
}

func (f *testFleet) castVote(station int, id decision.ID, vote protocol.Vote) (err error) {
	f.t.Helper()
	f.callEngine(station, func(now clock.Now, e *engine.Engine) { err = e.CastVote(now, id, decision.Ballot{Vote: vote}).Err })
	return err
}

func (f *testFleet) plan(station int, request decision.Request) decision.Plan {
	f.t.Helper()
	var table decision.PlanTable
	var err error
	f.callEngine(station, func(now clock.Now, e *engine.Engine) { table, err = e.Plan(now, request) })
	require.NoError(f.t, err)
	return table.Chosen
}

func (f *testFleet) setControllerConnected(station int, isConnected bool) {
	f.t.Helper()
	f.callEngine(station, func(now clock.Now, e *engine.Engine) { e.SetControllerConnected(now, isConnected) })
}

func (f *testFleet) getView(station int, id decision.ID) (view decision.View) {
	f.t.Helper()
	var err error
	f.callEngine(station, func(now clock.Now, e *engine.Engine) { view, err = e.Get(now, id) })
	require.NoError(f.t, err)
	return view
}

func (f *testFleet) getStatus(station int) (status engine.Status) {
	f.t.Helper()
	f.callEngine(station, func(now clock.Now, e *engine.Engine) { status = e.GetStatus(now) })
	return status
}

func (f *testFleet) applyFault(spec scenario.FaultSpec, station int) {
	f.ApplyFault(scenario.Fault{FaultSpec: spec, Stations: []int{station}})
	f.advance(time.Microsecond)
}

func (f *testFleet) stepClock(station int, offset time.Duration) {
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: time.Hour, Offset: offset}, station)
}

func (f *testFleet) countEvents(station int, id decision.ID, eventType decision.EventType) (count int) {
	for _, event := range f.events[station] {
		if event.View.Spec.ID == id && event.Type == eventType {
			count++
		}
	}
	return count
}

func (f *testFleet) requireExecuted(id decision.ID, members ...int) {
	f.t.Helper()
	for _, member := range members {
		if view := f.getView(member, id); view.Execution != decision.ExecutionExecuted || f.countEvents(member, id, decision.EventExecute) != 1 {
			f.t.Fatalf("station %d has status %s (%s) and execution %q, expected one execute", member, view.Status, view.Reason, view.Execution)
		}
	}
}

func toIndexes(stations []fleet.StationID) (indexes []int) {
	for _, station := range stations {
		indexes = append(indexes, scenario.ToIndex(station))
	}
	return indexes
}

// requireNoGo takes heldUpBy as station indexes.
func (f *testFleet) requireNoGo(station int, id decision.ID, reason decision.Reason, heldUpBy ...int) {
	f.t.Helper()
	view := f.getView(station, id)
	if view.Status != decision.StatusNoGo || view.Reason != reason || !slices.Equal(toIndexes(view.HeldUpBy), heldUpBy) {
		f.t.Fatalf("station %d has %s (%s), held up by IDs %v; expected no_go (%s), held up by indexes %v", station, view.Status, view.Reason, view.HeldUpBy, reason, heldUpBy)
	}
}

// splitByRole returns the stations that are and are not relays.
func (f *testFleet) splitByRole() (relays, others []int) {
	for station := range f.world.Stations {
		if f.getStatus(station).IsRelay {
			relays = append(relays, station)
		} else {
			others = append(others, station)
		}
	}
	return relays, others
}

func editFleet(t *testing.T, original *fleet.Fleet, edit func([]fleet.Station) []fleet.Station) *fleet.Fleet {
	t.Helper()
	edited, err := fleet.New(edit(slices.Clone(original.Stations())))
	require.NoError(t, err)
	return edited
}

func (f *testFleet) setFleet(replacement *fleet.Fleet, stations ...int) {
	f.t.Helper()
	for _, station := range stations {
		f.callEngine(station, func(now clock.Now, e *engine.Engine) {
			require.NoError(f.t, e.SetFleet(now, replacement, f.world.Stations[station].Key))
		})
	}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
