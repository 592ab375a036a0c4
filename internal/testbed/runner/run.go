package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// maxQueuedEntries is about a second of a storm's history. When the queue is full, controllers wait.
	maxQueuedEntries = 1 << 15
	// maxSubmitDelay is how late a decision may be submitted. Later ones fell into a pause of the host.
	maxSubmitDelay = 2 * time.Second
	// assumedDeadline is how long a host assumes that other hosts' planner-chosen deadlines can be.
	assumedDeadline = time.Minute
)

// ErrInterrupted means that the context of Run ended first.
var ErrInterrupted = errors.New("the run was interrupted")

// Options configure Run.
type Options struct {
	Config
	Sink history.Sink
	// EarlierParts are the history files that this host wrote before it rejoined the run.
	EarlierParts []string
	// OnlyReadDisks records what the stations of a crashed host have on disk, and starts none of them.
	OnlyReadDisks bool
	// Quiet omits progress lines, and keeps warnings.
	Quiet bool
}

// run is one host's execution of a scenario.
type run struct {
	*Testbed
	world *scenario.World
	// entries feeds the one goroutine that calls the sink, so that controllers never contend for it.
	entries       chan history.Entry
	showsProgress bool
	// fail ends the run with an error of the test harness itself.
	fail context.CancelCauseFunc
	// controllers is indexed by station, and is nil at the stations of other hosts.
	controllers []*controller
	tasks       sync.WaitGroup
	progress    progress
	// audit tells when a centre has caught up with this host's stations.
	audit audit.Audit

	// startAt is when the load starts. It and joinedAt are set before isRecording is closed.
	startAt time.Time
	// joinedAt is when this host began to record; it is positive for a host that rejoins.
	joinedAt    time.Duration
	isRecording chan struct{}

	mutex sync.Mutex
	// seenDecisions holds the decisions that addDecision has handled.
	seenDecisions map[decision.ID]struct{}
	// lastWindowEnd is the latest execute_not_after seen.
	lastWindowEnd time.Time
	// alarmsDue holds, for each execution with no confirmation event, the time by which an alarm is due.
	alarmsDue map[execution]time.Duration
}

type execution struct {
	station int
	id      decision.ID
}

// Run executes the scenario and appends its history to options.Sink. No process outlives it. It
// returns an error if the harness failed or a station exited by itself; promises are the checker's job.
func Run(ctx context.Context, options Options) error {
	testbed, err := openTestbed(options.Config, options.OnlyReadDisks)
	if err != nil {
		return err
	}
	defer testbed.Close()
	testbed.hasScenario = true
	runCtx, fail := context.WithCancelCause(ctx)
	r := &run{
		Testbed: testbed, world: options.World, entries: make(chan history.Entry, maxQueuedEntries), showsProgress: !options.Quiet, fail: fail,
		controllers: make([]*controller, len(options.World.Stations)), isRecording: make(chan struct{}),
		seenDecisions: map[decision.ID]struct{}{}, alarmsDue: map[execution]time.Duration{},
	}
	for _, station := range r.stations {
		r.controllers[station.Index] = &controller{Station: station, run: r, known: map[decision.ID]int{}}
	}
	options.Sink = history.Tee{options.Sink, &r.audit}
	var recording sync.WaitGroup
	recording.Go(func() {
		var entry history.Entry
		for entry = range r.entries {
			r.progress.countEntry(&entry)
			options.Sink.Append(&entry)
		}
	})
	if options.OnlyReadDisks {
		fail(r.recordOnlyDisks(runCtx, &options))
	} else {
		fail(r.execute(runCtx, &options))
	}
	// A stopped station's crash handler can record no more.
	r.stopStations()
	close(r.entries)
	recording.Wait()
	switch cause := context.Cause(runCtx); {
	case ctx.Err() != nil:
		return ErrInterrupted
	case !errors.Is(cause, context.Canceled):
		return cause
	case r.crashCount.Load() > 0:
		return fmt.Errorf("station processes exited unexpectedly %d times; their logs are above", r.crashCount.Load())
	}
	return nil
}

func (r *run) execute(ctx context.Context, options *Options) error {
	tasksCtx, cancelTasks := context.WithCancel(ctx)
	stopTasks := sync.OnceFunc(func() {
		cancelTasks()
		r.onCrash.Store(nil)
		r.tasks.Wait()
	})
	defer stopTasks()
	if err := r.start(tasksCtx, options); err != nil {
		return err
	}
	monitor := &monitor{run: r}
	r.tasks.Go(func() { monitor.sampleUntil(tasksCtx) })

	var applyingFaults sync.WaitGroup
	faultsCtx, cancelFaults := context.WithCancel(tasksCtx)
	r.scheduleFaults(faultsCtx, &applyingFaults)
	r.submitLoad(tasksCtx)
	r.waitForLastDeadline(ctx)
	for r.isAwaitingAlarm() && sleepFor(ctx, pollInterval) {
	}
	// Faults in force stay in force: the stations that they keep down have their disks read.
	cancelFaults()
	applyingFaults.Wait()
	r.queryFinalResults(ctx)
	if r.config.Hosts == nil {
		r.recordCentres(ctx, r.getElapsed()+audit.Timeout)
	} else {
		// A host cannot see whether its centre has caught up with the other hosts' stations.
		r.sleepUntil(ctx, r.getCommonEnd())
		r.recordCentres(ctx, 0)
	}
	stopTasks()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	r.stopStations()
	r.record(&history.Entry{Kind: history.KindEnd})
	if r.showsProgress {
		r.logf("%s", monitor.formatResourceUsage())
	}
	return nil
}

// start brings the stations and their controllers up, fixes the start time and writes the header.
func (r *run) start(ctx context.Context, options *Options) error {
	defer close(r.isRecording)
	if r.showsProgress {
		r.logf("starting %d stations in %s (memory file system: %t; proxy workers: %d)",
			len(r.stations), r.directory.path, isMemoryFileSystem(r.directory.path), r.proxy.GetWorkerCount())
	}
	earlier, err := r.recoverEarlierState(ctx, options.EarlierParts)
	if err != nil {
		return err
	}
	if err := r.StartStations(ctx); err != nil {
		return err
	}
	for _, station := range r.stations {
		r.tasks.Go(func() { r.controllers[station.Index].listen(ctx) })
	}
	if r.config.Hosts != nil {
		r.setCommonStart()
		r.waitUntilReadyOrStart(ctx)
	} else {
		if err := r.WaitUntilReady(ctx); err != nil {
			return err
		}
		r.startAt = time.Now()
	}
	r.writeHeader(false)
	r.writeEarlierState(earlier)
	onCrash := func(s *Station, isExcused bool) {
		r.controllers[s.Index].record(&history.Entry{Kind: history.KindFault, Fault: &history.Fault{
			Kind: history.FaultKill, End: r.getElapsed() + crashRestartDelay, Stations: []int{s.Index}, IsCrash: !isExcused,
		}})
	}
	r.onCrash.Store(&onCrash)
	for _, station := range r.stations {
		if station.crashCount.Load() > 0 {
			r.tasks.Go(func() { onCrash(station, false) }) // It exited before the history began.
		}
	}
	if r.joinedAt > 0 {
		r.logf("%6.1fs  joining a run that has already started (earlier data kept: %t)", r.joinedAt.Seconds(), r.directory.isReused)
		for _, station := range r.stations {
			r.tasks.Go(func() { r.controllers[station.Index].followRestart(ctx) })
		}
	}
	return nil
}

func (r *run) setCommonStart() {
	// Adding to the current time attaches a monotonic reading, which later steps of the clock leave alone.
	now := time.Now()
	r.startAt = now.Add(r.config.Hosts.StartAt.Sub(now))
	r.joinedAt = r.getElapsed()
}

// waitUntilReadyOrStart does not fail, because the other hosts start the load regardless.
func (r *run) waitUntilReadyOrStart(ctx context.Context) {
	if r.joinedAt >= 0 {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, r.startAt.Add(-pollInterval))
	defer cancel()
	if err := r.WaitUntilReady(ctx); err != nil {
		r.logf("warning: %v; choose a later start time", err)
	} else if r.showsProgress {
		r.logf("all stations are ready, %.1f s before the start", -r.getElapsed().Seconds())
	}
}

func (r *run) writeHeader(hasOnlyDisks bool) {
	header := r.world.BuildHeader(r.fleet, history.ModeReal, r.startAt.UTC(), engine.DefaultSettings().MaxClockError)
	header.HostCount, header.Host = r.placement.HostCount, r.hostIndex
	header.MemoryFileSystem, header.HasOnlyDisks = isMemoryFileSystem(r.directory.path), hasOnlyDisks
	if header.HostCount > 1 {
		header.RequestCount = len(r.world.Decisions)
		for index := range r.world.Decisions {
			if r.world.Decisions[index].IsAllYes() {
				header.AllYesCount++
			}
		}
	}
	for index, host := range r.placement.StationHosts {
		header.Stations[index].Host = host
	}
	r.entries <- history.Entry{Kind: history.KindHeader, Time: r.joinedAt, Header: header}
}

// record sets the entry's time and queues a shallow copy. It waits for the header.
func (r *run) record(entry *history.Entry) {
	<-r.isRecording
	if r.startAt.IsZero() {
		return // The run failed to start.
	}
	entry.Time = r.getElapsed()
	r.entries <- *entry
}

func (r *run) getElapsed() time.Duration { return time.Since(r.startAt) }

// sleepUntil takes a time since the start of the load, and reports whether it was reached.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	return sleepUntil(ctx, r.startAt.Add(at))
}

// addDecision tells the controllers of the decision's members its ID, so that they can query it even
// if it never reaches their stations.
func (r *run) addDecision(id decision.ID, script *scenario.Decision, executeNotAfter time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if executeNotAfter.After(r.lastWindowEnd) {
		r.lastWindowEnd = executeNotAfter
	}
	if _, isSeen := r.seenDecisions[id]; isSeen {
		return
	}
	r.seenDecisions[id] = struct{}{}
	for _, member := range script.Members {
		if local := r.controllers[member]; local != nil {
			local.addKnown(id, script.GetRequestNumber())
		}
	}
}

// awaitAlarm keeps the run going after an execute, until cancelAlarmWait or the time by which an alarm is due.
func (r *run) awaitAlarm(station int, id decision.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.alarmsDue[execution{station, id}] = r.getElapsed() + history.AlarmTimeout + check.DefaultTolerance
}

func (r *run) cancelAlarmWait(station int, id decision.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.alarmsDue, execution{station, id})
}

func (r *run) isAwaitingAlarm() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.getElapsed()
	maps.DeleteFunc(r.alarmsDue, func(_ execution, due time.Duration) bool { return due < now })
	return len(r.alarmsDue) > 0
}

// submitLoad opens this host's decisions at their times, and returns at the end of the load.
func (r *run) submitLoad(ctx context.Context) {
	skippedCount := 0
	for index := range r.world.Decisions {
		script := &r.world.Decisions[index]
		initiator := r.controllers[script.Initiator]
		switch {
		case initiator == nil || script.At < r.joinedAt:
		case !r.sleepUntil(ctx, script.At):
			return
		case r.config.Hosts != nil && r.getElapsed()-script.At > maxSubmitDelay:
			skippedCount++
		default:
			r.tasks.Go(func() { initiator.openDecision(ctx, script) })
		}
	}
	if skippedCount > 0 {
		r.logf("warning: %d decisions were not submitted, because this host was more than %v behind", skippedCount, maxSubmitDelay)
	}
	r.sleepUntil(ctx, r.world.Scenario.Duration)
}

// waitForLastDeadline returns FinalQueryDelay after the last execution window that this host knows of.
func (r *run) waitForLastDeadline(ctx context.Context) {
	for {
		r.mutex.Lock()
		end := max(r.lastWindowEnd.Sub(r.startAt), r.world.Scenario.Duration) + scenario.FinalQueryDelay
		r.mutex.Unlock()
		if r.config.Hosts != nil {
			end = max(end, r.getScriptedEnd(0)+scenario.FinalQueryDelay)
		}
		if r.getElapsed() >= end || !r.sleepUntil(ctx, end) {
			return
		}
	}
}

// getScriptedEnd returns the end of the last execution window on any host, if the planner chooses plannedDeadline.
func (r *run) getScriptedEnd(plannedDeadline time.Duration) (end time.Duration) {
	for _, load := range r.world.Scenario.Loads {
		deadline := load.Deadline
		if deadline == 0 {
			deadline = plannedDeadline
		}
		end = max(end, r.world.Scenario.Duration+deadline+decision.ExecuteWindow)
	}
	return end
}

// getCommonEnd returns when other hosts no longer need this host's relays, towers, answers and reports.
func (r *run) getCommonEnd() time.Duration {
	lastDeadline := r.getScriptedEnd(assumedDeadline) - decision.ExecuteWindow
	if r.world.Scenario.Fleet.Centres > 0 {
		return lastDeadline + audit.Timeout
	}
	return lastDeadline + history.AlarmTimeout + scenario.FinalQueryTimeout
}
