package adversary_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// Rules 2 and 14: runs that differ only in one decision's threshold K are indistinguishable until level K+1
// exists or the first member closes. Each run is compared with a reference run, in which K = R.

const (
	traceRounds  = 20
	pollInterval = 250 * time.Millisecond
)

// layout is a fleet with a background load, and the target decision in it.
type layout struct {
	buildWorld func(*testing.T) *scenario.World
	// members starts with station 0, the initiator.
	members  []int
	deadline time.Duration
	timing   decision.Timing
	maxSkew  time.Duration
	// skipsActionCalls leaves only the target's traffic between the relays.
	skipsActionCalls bool
}

// newLayout returns a small fleet whose background load shares the target's links and batches.
func newLayout(wiredRelayCount, memberCount int, deadline time.Duration, timing decision.Timing) layout {
	members := make([]int, memberCount)
	for i := range members {
		members[i] = i
	}
	return layout{members: members, deadline: deadline, timing: timing, buildWorld: func(t *testing.T) *scenario.World {
		return parseWorld(t, fmt.Sprintf(`
duration: 8s
fleet: {stations: 14, towers: 2, centres: 1, wired_relays: %d}
network: {loss: 0.2, duplicate: 0.02}
load: {rate: 2, group_size: {min: 3, max: 6}, no_vote: 0.2, rounds: 10, deadline: 8s}`, wiredRelayCount))
	}}
}

// startRun returns a run just before the target opens.
func (l layout) startRun(t *testing.T, threshold protocol.Level, newEngine engineFactory) (*run, decision.Request) {
	world := l.buildWorld(t)
	// Every threshold that station 0 draws is the chosen one, so it opens nothing else.
	world.Decisions = slices.DeleteFunc(world.Decisions, func(other scenario.Decision) bool { return other.Initiator == 0 })
	for index := range world.Decisions {
		world.Decisions[index].Index = index
	}
	target := world.AddDecision(2*time.Second, 0, l.members, scenario.Terms{Rounds: traceRounds, Deadline: l.deadline, Timing: l.timing, MaxSkew: l.maxSkew})
	r := newRun(t, world, target, threshold, newEngine)
	r.advanceTo(0)
	r.advanceTo(r.GetLoadStart() + target.At - time.Millisecond)
	return r, world.BuildRequest(target)
}

// listLayouts returns a layout for each kind of route.
func listLayouts(t *testing.T, timing decision.Timing) map[string]layout {
	return map[string]layout{
		"field relays":  newLayout(0, 10, 20*time.Second, timing),
		"star":          findStarLayout(t, timing, 9*time.Second, -250*time.Millisecond),
		"a wired relay": newLayout(1, 5, 0, timing),
	}
}

// findStarLayout changes the deadline by step until only a star meets it, so that retuning the planner loses no coverage.
func findStarLayout(t *testing.T, timing decision.Timing, deadline, step time.Duration) layout {
	for ; deadline >= 3*time.Second && deadline <= 9*time.Second; deadline += step {
		l, isStar := newLayout(0, 6, deadline, timing), false
		r, request := l.startRun(t, traceRounds, nil)
		r.callEngine(r.target.Initiator, func(now clock.Now, e sim.Engine) {
			plans, err := e.(fullEngine).Plan(now, request)
			isStar = err == nil && plans.Chosen.Topology == "star"
		})
		if isStar {
			return l
		}
	}
	t.Fatal("the planner chose a star for no deadline")
	return layout{}
}

// disturbance applies faults once every member holds faultLevel-1. Later faults are timed from
// then, since a reaction to later levels would itself depend on K.
type disturbance struct {
	name  string
	apply func(r *run, plainMembers, relays []int)
}

var disturbances = []disturbance{
	{"loss only", func(*run, []int, []int) {}},
	{"restart", restartBesideCutMember(scenario.DiskKeep)},
	{"reboot", func(r *run, plainMembers, relays []int) {
		r.EndBoot(r.target.Initiator)
		restartBesideCutMember(scenario.DiskKeep)(r, plainMembers, relays)
	}},
	{"restart with an empty disk", restartBesideCutMember(scenario.DiskEmpty)},
	{"restart with a stale disk", restartBesideCutMember(scenario.DiskStale)},
	{"restart with a disk that is several levels old", func(r *run, plainMembers, _ []int) {
		r.ApplyFault(scenario.Fault{Stations: plainMembers[:1], FaultSpec: scenario.FaultSpec{
			Kind: scenario.FaultKill, At: r.Now() + 1200*time.Millisecond, For: 100 * time.Millisecond, Disk: scenario.DiskStale,
		}})
	}},
	{"relay failure", func(r *run, _, relays []int) {
		// A relay that is a member is only cut off, so that the decision can continue afterwards.
		for _, relay := range relays {
			if slices.Contains(r.target.Members, relay) {
				r.applyFault(scenario.FaultStationOutage, 2*time.Second, relay)
			} else {
				r.Kill(relay, 5*time.Second, scenario.DiskKeep)
			}
		}
	}},
	{"disk faults", func(r *run, plainMembers, _ []int) {
		r.applyFault(scenario.FaultDiskFull, time.Second, r.target.Initiator)
		r.applyFault(scenario.FaultDiskStall, longFault, plainMembers[0])
	}},
	{"controller outage", func(r *run, plainMembers, _ []int) {
		r.failController(r.target.Initiator, history.OutageDisconnect, 500*time.Millisecond)
		r.Schedule(r.Now()+time.Second, func() { r.failController(plainMembers[0], history.OutageDisconnect, longFault) })
	}},
	{"clock step and drain", func(r *run, plainMembers, _ []int) {
		r.applyFault(scenario.FaultDrain, time.Second, r.target.Initiator)
		r.ApplyFault(scenario.Fault{Stations: plainMembers[:1], FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: longFault, Offset: time.Minute}})
	}},
}

// restartBesideCutMember restarts a member that is one level ahead of another. Its side of K would
// tell the adversary whether to keep the other one cut off.
func restartBesideCutMember(disk scenario.Disk) func(*run, []int, []int) {
	return func(r *run, plainMembers, _ []int) {
		r.dropInbound(plainMembers[0], r.Now()+longFault)
		r.ApplyFault(scenario.Fault{Stations: []int{r.target.Initiator}, FaultSpec: scenario.FaultSpec{
			Kind: scenario.FaultKill, At: (2*r.Now() + r.getCloseTime(faultLevel-1)) / 3, For: 100 * time.Millisecond, Disk: disk,
		}})
	}
}

type traceLine struct {
	at   time.Duration
	text string
	// payload is the ciphertext of a datagram.
	payload string
}

// trace is everything that an outside observer or a relay of one run could see.
type trace struct {
	// call is the last of startActionCall.
	call              *engine.Call
	caller, callCount int
	calledAt          time.Duration
	lines             []traceLine
	// allSavedAt[L] is when the last member saved level L, and highestLevel is the highest saved anywhere.
	allSavedAt   map[protocol.Level]time.Duration
	highestLevel protocol.Level
	// closeAt is when the first member closes unless it hears of level K+1. It rises with the levels.
	closeAt time.Duration
	// reportCount is the number of entries about the target that have reached the centre.
	reportCount int
	// datagramCounts is indexed by sender and receiver.
	datagramCounts map[[2]int]int
	relays         []int
	seals          []wire.Seal
}

// tracedEngine adds the timers and the centre's input to a trace.
type tracedEngine struct {
	fullEngine
	observeOutput func(*engine.Output)
}

func (e tracedEngine) Advance(now clock.Now) engine.Output {
	output := e.fullEngine.Advance(now)
	e.observeOutput(&output)
	return output
}

func (tr *trace) addOutput(r *run, station int, output *engine.Output) {
	tr.addLine(r.Now(), "timer at %d: %v", station, output.WakeAt)
	for _, call := range output.Calls {
		tr.addLine(r.Now(), "call at %d: %v %v %v %v", station, call.View, call.Cancellation, call.Action, call.Err)
	}
	for _, received := range output.CentreEvents {
		tr.addLine(r.Now(), "feed from %d: %x", received.Peer, received.Body)
		if report, err := feed.DecodeReport(received.Body); received.Kind == rpc.KindReport && err == nil && slices.ContainsFunc(report.Entries, func(entry *feed.Entry) bool { return entry.ID == r.spec.ID }) {
			tr.reportCount++
		}
	}
}

// fullEngine is the production engine, or a wrapper of it.
type fullEngine interface {
	sim.Engine
	RPC() *rpc.Endpoint
	IsSaved(decision.ID) bool
	ReadAction(clock.Now, engine.Subject) *engine.Call
	Plan(clock.Now, decision.Request) (decision.PlanTable, error)
	Inspect(clock.Now, decision.ID) (decision.Inspection, error)
	Describe(clock.Now, *decision.Record) (decision.View, error)
}

func (tr *trace) addLine(at time.Duration, format string, args ...any) {
	tr.lines = append(tr.lines, traceLine{at: at, text: fmt.Sprintf(format, args...)})
}

func (tr *trace) attachHooks(r *run) {
	r.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) sim.Verdict {
		tr.addLine(now, "datagram %d to %d, %d bytes", datagram.From, datagram.To, len(datagram.Payload))
		tr.datagramCounts[[2]int{datagram.From, datagram.To}]++
		// A bundle between wired relays can split a seal, which differsOnlyInSeals rejects. Only its time and size are compared.
		if stations := r.GetFleet().Stations(); !stations[datagram.From].RelayOnly || !stations[datagram.To].RelayOnly {
			tr.lines[len(tr.lines)-1].payload = string(datagram.Payload)
		}
		return sim.Verdict{}
	}
	r.hooks.OnBatch = func(now time.Duration, station int, batch *decision.Batch) {
		records := slices.Clone(batch.Records)
		for i := range records {
			// The store writes K in a fixed width.
			records[i].Threshold = min(records[i].Threshold, 1)
		}
		tr.addLine(now, "batch at %d: %v %v %v %v", station, records, batch.Levels, batch.Actions, batch.LostBefore)
	}
	r.hooks.OnEvent = func(now time.Duration, station int, event *decision.Event) {
		tr.addLine(now, "event at %d: %v", station, *event)
	}
}

// startActionCall keeps one retry, cancellation or read in progress at a time, never twice in a row at one member. Each runs a round.
func (tr *trace) startActionCall(r *run, station int, now clock.Now, e fullEngine, request decision.Request) {
	// A call is lost if its station restarts.
	if tr.call != nil && (station == tr.caller || !tr.call.IsDone && r.Now() < tr.calledAt+action.OptionalReplyTimeout) {
		return
	}
	tr.caller, tr.calledAt = station, r.Now()
	switch tr.callCount++; tr.callCount % 3 {
	case 0:
		request.RetryOf, request.IdempotencyKey = r.spec.ID, ""
		tr.call = e.Open(now, request)
	case 1:
		tr.call = e.ReadAction(now, engine.Subject{ID: r.spec.ID})
	default:
		tr.call = e.Cancel(now, engine.Subject{ID: r.spec.ID}, "", "")
	}
}

// pollStations records the API's answers at every station, members or not.
func (tr *trace) pollStations(r *run, request decision.Request, skipsActionCalls bool) {
	for station := range r.GetFleet().Stations() {
		r.Call(r.Now(), station, func(now clock.Now, e sim.Engine) {
			if e == nil {
				return
			}
			tr.addLine(r.Now(), "status at %d: %v", station, e.GetStatus(now))
			view, getErr := e.Get(now, r.spec.ID)
			inspection, inspectErr := e.(fullEngine).Inspect(now, r.spec.ID)
			tr.addLine(r.Now(), "get at %d: %v %v, inspect %v %v, saved %v", station, view, getErr, inspection, inspectErr, e.(fullEngine).IsSaved(r.spec.ID))
			if record, found := r.ReadRecord(station, r.spec.ID); found {
				listed, err := e.(fullEngine).Describe(now, &record)
				tr.addLine(r.Now(), "list at %d: %v %v", station, listed, err)
			}
			// Until a member closes these calls are refused, and the refusal must not show the threshold.
			if record, _ := r.ReadRecord(station, r.spec.ID); record.Level > 0 && r.Now() < tr.closeAt && !skipsActionCalls {
				tr.startActionCall(r, station, now, e.(fullEngine), request)
				tr.addLine(r.Now(), "result at %d: %v", station, e.ReportResult(now, r.spec.ID, decision.ResultSwitched).Err)
			}
			if station == r.target.Initiator {
				plans, err := e.(fullEngine).Plan(now, request)
				tr.addLine(r.Now(), "plan at %d: %v %v", station, plans, err)
			}
		})
	}
}

// recordTrace runs until the time end, or if that is zero until just after the members close.
func recordTrace(t *testing.T, l layout, d *disturbance, threshold protocol.Level, newEngine engineFactory, end time.Duration) *trace {
	var r *run
	tr := &trace{allSavedAt: map[protocol.Level]time.Duration{}, datagramCounts: map[[2]int]int{}}
	r, request := l.startRun(t, threshold, func(station int, now clock.Now, config engine.Config) (sim.Engine, error) {
		inner, err := newEngine(station, now, config)
		return tracedEngine{inner.(fullEngine), func(output *engine.Output) {
			if r != nil {
				tr.addOutput(r, station, output)
			}
		}}, err
	})
	tr.attachHooks(r)
	plainMembers := r.listMembers(false)
	for station := range r.GetFleet().Stations() {
		r.callEngine(station, func(now clock.Now, e sim.Engine) {
			if status := e.GetStatus(now); status.IsRelay {
				tr.relays = append(tr.relays, station)
			}
		})
	}
	// A member's level counts even after its disk is replaced.
	levels := make([]protocol.Level, len(l.members))
	r.onSaved = func(station int, record *decision.Record) {
		index := slices.Index(l.members, station)
		levels[index] = max(levels[index], record.Level)
		lowest := slices.Min(levels)
		tr.highestLevel, tr.closeAt = slices.Max(levels), r.getCloseTime(min(lowest, threshold))
		if _, isKnown := tr.allSavedAt[lowest]; !isKnown {
			if tr.allSavedAt[lowest] = r.Now(); lowest == faultLevel-1 {
				d.apply(r, plainMembers, tr.relays)
			}
		}
	}
	r.waitUntil("the initiator has saved the target", func() bool { return r.spec.Rounds > 0 })
	tr.seals = r.computeSeals(threshold)
	for r.Now() < cmp.Or(end, tr.closeAt+pollInterval) {
		tr.pollStations(r, request, l.skipsActionCalls)
		r.advanceTo(r.Now() + pollInterval)
	}
	return tr
}

// getSecrecyEnd returns the time until which threshold must not show. Level K+1 is created after the
// last member has saved K, at a relay that the test cannot see.
func (tr *trace) getSecrecyEnd(threshold protocol.Level) time.Duration {
	if threshold < tr.highestLevel {
		return min(tr.allSavedAt[threshold], tr.closeAt)
	}
	return tr.closeAt
}

// findDifference returns the first line that is not the same in both traces, or false if one is a
// prefix of the other.
func (tr *trace) findDifference(other *trace) (difference traceLine, found bool) {
	sealDifferences := listSealDifferences(tr.seals, other.seals)
	for i := range min(len(tr.lines), len(other.lines)) {
		if a, b := tr.lines[i], other.lines[i]; a.at != b.at || a.text != b.text || !differsOnlyInSeals(a.payload, b.payload, sealDifferences) {
			text := fmt.Sprintf("\n  %v: %s %x\nversus\n  %v: %s %x", a.at, a.text, a.payload, b.at, b.text, b.payload)
			return traceLine{at: min(a.at, b.at), text: text}, true
		}
	}
	return traceLine{}, false
}

// findLeak compares the thresholds around the highest level, and an early one, with the reference run.
func findLeak(t *testing.T, l layout, d *disturbance, newEngine engineFactory) (leak string) {
	reference := recordTrace(t, l, d, traceRounds, newEngine, 0)
	if reference.highestLevel < faultLevel-1 {
		t.Fatalf("the reference run ended at level %d, before the disturbance", reference.highestLevel)
	}
	if reference.reportCount == 0 {
		t.Fatal("the centre got no entry about the target")
	}
	top := min(reference.highestLevel, traceRounds-2)
	for _, threshold := range slices.Compact([]protocol.Level{1, top - 1, top, top + 1}) {
		secrecyEnd := reference.getSecrecyEnd(threshold)
		// The extra time lets the runs diverge, which shows that the trace is sensitive to K.
		candidate := recordTrace(t, l, d, threshold, newEngine, min(secrecyEnd+5*time.Second, reference.closeAt+pollInterval))
		difference, found := reference.findDifference(candidate)
		if found && difference.at < secrecyEnd {
			return fmt.Sprintf("thresholds %d and %d differ before %v:%s", traceRounds, threshold, secrecyEnd, difference.text)
		}
		if !found && threshold == 1 {
			t.Errorf("thresholds %d and 1 never differ", traceRounds)
		}
	}
	return ""
}

func newProductionEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	config.Archive = nil // Reads then take time, as in the daemon.
	return engine.New(now, config)
}

func TestRules2And14ThresholdDoesNotShow(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, timing := range timings {
		for name, l := range listLayouts(t, timing) {
			for _, d := range disturbances {
				t.Run(fmt.Sprint(timing, "/", name, "/", d.name), func(t *testing.T) {
					t.Parallel()
					if leak := findLeak(t, l, &d, newProductionEngine); leak != "" {
						t.Error(leak)
					}
				})
			}
		}
	}
}

func TestTraceComparisonFindsLeaks(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		newEngine engineFactory
		timing    decision.Timing
	}{
		"stop at the threshold":                       {newStoppingEngine, decision.TimingFixed},
		"report at once after a restart":              {newEagerRestartEngine, decision.TimingFixed},
		"show the time of execution at the threshold": {newEarlyTimeEngine, decision.TimingEarliest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if findLeak(t, newLayout(0, 5, 20*time.Second, test.timing), &disturbances[1], test.newEngine) == "" {
				t.Error("no difference was found")
			}
		})
	}
}
