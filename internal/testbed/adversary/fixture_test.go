package adversary_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

type engineFactory = func(station int, now clock.Now, config engine.Config) (sim.Engine, error)

// thresholdSource makes protocol.DrawThreshold return its value, for up to 256 rounds.
type thresholdSource protocol.Level

func (s thresholdSource) Read(out []byte) (int, error) {
	for i := range out {
		out[i] = byte(s - 1)
	}
	return len(out), nil
}

func parseWorld(t *testing.T, text string) *scenario.World {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Expand()
}

type observedEvent struct {
	decision.Event
	at      time.Duration
	station int
}

// run is a simulation that follows one target decision, whose threshold the test chooses. Tests
// react to levels and to the spec, never to fixed times, so they hold for any tuning of the engine.
type run struct {
	*sim.Simulation
	t         *testing.T
	world     *scenario.World
	target    *scenario.Decision
	collector check.Collector
	// hooks are the test's own. It may set them at any time.
	hooks sim.Hooks
	// onSaved, if set, is called for each synced write of the target.
	onSaved func(station int, record *decision.Record)

	// spec and firstCutoff are set once a member writes them.
	spec        decision.Spec
	firstCutoff time.Duration
	events      []observedEvent
}

func newRun(t *testing.T, world *scenario.World, target *scenario.Decision, threshold protocol.Level, newEngine engineFactory) *run {
	t.Helper()
	r := &run{t: t, world: world, target: target}
	var err error
	r.Simulation, err = sim.New(sim.Config{
		World: world, Sink: r.collector.NewPart(t.Name()), NewEngine: newEngine,
		NewThresholdRandom: func(station int) io.Reader {
			if station == target.Initiator {
				return thresholdSource(threshold)
			}
			return scenario.NewSource(world.Scenario.Seed, "threshold", station)
		},
		Hooks: sim.Hooks{
			OnSend: func(now time.Duration, datagram sim.Datagram) sim.Verdict {
				if r.hooks.OnSend == nil {
					return sim.Verdict{}
				}
				return r.hooks.OnSend(now, datagram)
			},
			OnBatch: func(now time.Duration, station int, batch *decision.Batch) {
				if r.hooks.OnBatch != nil {
					r.hooks.OnBatch(now, station, batch)
				}
			},
			OnSync: func(_ time.Duration, station int, batch *decision.Batch, err error) {
				if _, isWritten := r.findLevel(batch); isWritten && err == nil {
					record, _ := r.ReadRecord(station, r.spec.ID)
					if station == target.Initiator && record.Threshold != threshold && record.Threshold != 0 {
						t.Fatalf("the target has threshold %d, expected %d", record.Threshold, threshold)
					}
					if r.onSaved != nil {
						r.onSaved(station, &record)
					}
				}
			},
			OnEvent: func(now time.Duration, station int, event *decision.Event) {
				if r.hooks.OnEvent != nil {
					r.hooks.OnEvent(now, station, event)
				}
				if event.View.Spec.Action == target.GetAction() {
					r.events = append(r.events, observedEvent{*event, now, station})
				}
			},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// findLevel returns the target's level in batch. It learns the spec from the target's first record.
func (r *run) findLevel(batch *decision.Batch) (level protocol.Level, isWritten bool) {
	for i := range batch.Records {
		if record := &batch.Records[i]; record.Spec.Action == r.target.GetAction() {
			if r.spec.Rounds == 0 {
				r.spec = record.Spec
			}
			r.firstCutoff = max(r.firstCutoff, record.FirstCutoff)
			return record.Level, true
		}
	}
	for _, update := range batch.Levels {
		if update.ID == r.spec.ID {
			return update.Level, true
		}
	}
	return 0, false
}

// toTime converts one of the spec's offsets to simulation time.
func (r *run) toTime(offset time.Duration) time.Duration {
	return r.spec.ID.CreatedAt().Sub(sim.Epoch) + offset
}

// getCloseTime returns when a member closes that holds level, and not more than the threshold.
func (r *run) getCloseTime(level protocol.Level) time.Duration {
	return r.toTime(r.spec.GetSchedule(r.firstCutoff).GetCloseTime(level, level))
}

func (r *run) readTarget(station int) decision.Record {
	record, _ := r.ReadRecord(station, r.spec.ID)
	return record
}

// getLevelRange returns the lowest and highest level of the target on its members' disks.
func (r *run) getLevelRange() (lowest, highest protocol.Level) {
	lowest = protocol.MaxRounds
	for _, member := range r.target.Members {
		level := r.readTarget(member).Level
		lowest, highest = min(lowest, level), max(highest, level)
	}
	return lowest, highest
}

// waitUntil advances the simulation in small steps until isDone, for up to ten simulated minutes.
func (r *run) waitUntil(description string, isDone func() bool) {
	r.t.Helper()
	for !isDone() {
		if r.Now() > 10*time.Minute {
			r.t.Fatalf("timeout while waiting until %s", description)
		}
		r.advanceTo(r.Now() + 5*time.Millisecond)
	}
}

func (r *run) waitForLevel(level protocol.Level) {
	r.t.Helper()
	r.waitUntil("every member has a YES and the level on disk", func() bool {
		for _, member := range r.target.Members {
			if record := r.readTarget(member); record.Vote != protocol.VoteYes || record.Level < level {
				return false
			}
		}
		return true
	})
}

func (r *run) advanceTo(at time.Duration) {
	r.t.Helper()
	if err := r.RunUntil(r.t.Context(), at); err != nil {
		r.t.Fatal(err)
	}
}

// callEngine runs call on a station now.
func (r *run) callEngine(station int, call func(now clock.Now, e sim.Engine)) {
	r.t.Helper()
	r.Call(r.Now(), station, func(now clock.Now, e sim.Engine) {
		if e == nil {
			r.t.Fatalf("station %d is not running", station)
		}
		call(now, e)
	})
	r.advanceTo(r.Now() + time.Microsecond)
}

// readEngine repeats read until the station has read its disk, and requires that it succeeds.
func (r *run) readEngine(station int, read func(now clock.Now, e sim.Engine) error) {
	r.t.Helper()
	var err error
	r.waitUntil("the station has read its disk", func() bool {
		r.callEngine(station, func(now clock.Now, e sim.Engine) { err = read(now, e) })
		return !errors.Is(err, decision.ErrPending)
	})
	if err != nil {
		r.t.Fatalf("read the target at station %d: %v", station, err)
	}
}

func (r *run) getView(station int) (view decision.View) {
	r.t.Helper()
	r.readEngine(station, func(now clock.Now, e sim.Engine) (err error) {
		view, err = e.Get(now, r.spec.ID)
		return err
	})
	return view
}

func (r *run) applyFault(kind scenario.FaultKind, duration time.Duration, stations ...int) {
	r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: kind, For: duration}, Stations: stations})
}

// dropInbound drops everything that is sent to station from now until the time end.
func (r *run) dropInbound(station int, end time.Duration) {
	var others []int
	for other := range r.GetFleet().Stations() {
		if other != station {
			others = append(others, other)
		}
	}
	r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultPartition, For: end - r.Now(), OneWay: true}, Stations: others})
}

// listMembers returns the target's members, other than its initiator, that are or are not relays.
func (r *run) listMembers(isRelay bool) (members []int) {
	for _, member := range r.target.Members {
		r.callEngine(member, func(now clock.Now, e sim.Engine) {
			if member != r.target.Initiator && e.GetStatus(now).IsRelay == isRelay {
				members = append(members, member)
			}
		})
	}
	return members
}

// finishRun runs to the end, and requires that the history breaks no promise.
func (r *run) finishRun() *check.Result {
	r.t.Helper()
	if err := r.Run(r.t.Context()); err != nil {
		r.t.Fatal(err)
	}
	result, err := r.collector.Check(check.Options{})
	if err != nil {
		r.t.Fatal(err)
	}
	for _, violation := range result.Violations {
		r.t.Error(violation)
	}
	return result
}

func (r *run) listEvents(eventType decision.EventType) (events []observedEvent) {
	for _, event := range r.events {
		if event.Type == eventType {
			events = append(events, event)
		}
	}
	return events
}
