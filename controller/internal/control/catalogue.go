package control

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const (
	// pollInterval is the age at which a device's last reading is renewed.
	pollInterval = 10 * time.Second
	// faultyPollInterval replaces it for a device that cannot be read, since each request to one may hold a gateway's bus.
	faultyPollInterval = 30 * time.Second
	// maxPollDeferral is how long a poll yields to every vote and window. Decisions can follow each other without a gap.
	maxPollDeferral = 10 * time.Second
	// pollAttempts keeps one lost request from raising an alarm.
	pollAttempts = 2
	// catalogueInterval is how soon the station learns of a change.
	catalogueInterval = 250 * time.Millisecond
	// catalogueRepeatInterval covers a station whose fleet file has changed.
	catalogueRepeatInterval = 30 * time.Second
)

// Limits of a client.EquipmentReport. No decision can have a longer action or a larger group.
const maxReportedDevices, maxReportedActions, maxReportedNameBytes, maxReportedMembers = 500, 1000, 256, 64

// deviceStates holds what the last readings have shown. It is safe for concurrent use.
type deviceStates struct {
	mutex  sync.Mutex
	states map[string]client.DeviceState
	// pollTimes has when each device is next read for the catalogue alone.
	pollTimes map[string]time.Time
}

func (d *deviceStates) updateState(name string, pollDelay time.Duration, edit func(*client.DeviceState)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.states == nil {
		d.states, d.pollTimes = map[string]client.DeviceState{}, map[string]time.Time{}
	}
	state := d.states[name]
	edit(&state)
	if d.states[name] = state; pollDelay > 0 {
		d.pollTimes[name] = time.Now().Add(pollDelay)
	}
}

func (d *deviceStates) getState(name string) (state client.DeviceState, pollAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state = d.states[name]
	state.Name = name
	return state, d.pollTimes[name]
}

// importFaults takes state.DeviceFaults. Each fault lasts until its device has been read.
func (s *switchgear) importFaults(faults map[string]string) {
	for name := range s.devices {
		s.states.updateState(name, 0, func(state *client.DeviceState) {
			if *state == (client.DeviceState{}) {
				state.Fault = faults[name]
			}
		})
	}
}

// importStationFaults takes the faults of the report that the station has from an earlier process, whose state file may be lost.
func (c *controller) importStationFaults(ctx context.Context) error {
	earlier, err := c.station.GetEquipment(ctx, "")
	if client.GetErrorCode(err) == "" && err != nil {
		return err
	}
	faults := map[string]string{}
	for _, device := range earlier.Devices {
		faults[device.Name] = device.Fault
	}
	c.switchgear.importFaults(faults)
	return nil
}

// storeFaults puts the faults into the state, if they have changed.
func (c *controller) storeFaults() {
	faults := map[string]string{}
	for name := range c.switchgear.devices {
		if state, _ := c.switchgear.states.getState(name); state.Fault != "" {
			faults[name] = state.Fault
		}
	}
	if !maps.Equal(faults, c.file.getSnapshot().DeviceFaults) {
		c.file.update(func(s *state) { s.DeviceFaults = faults })
	}
}

// isInPosition reports whether no device that action sets was last read in another position.
func (d *deviceStates) isInPosition(action config.Action) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, target := range action.Set {
		if position := d.states[name].Position; position != "" && position != target {
			return false
		}
	}
	return true
}

// readState is equipment.Driver.ReadState, and records a success for the catalogue.
func (s *switchgear) readState(ctx context.Context, name string, priority equipment.Priority, includesReady bool) (equipment.State, error) {
	state, err := s.devices[name].ReadState(ctx, priority, includesReady)
	if err == nil {
		s.states.recordReading(name, state, includesReady)
	}
	return state, err
}

func (d *deviceStates) recordReading(name string, state equipment.State, includesReady bool) {
	if !includesReady {
		d.updateState(name, 0, func(recorded *client.DeviceState) { recorded.Position, recorded.Fault = state.Position, "" })
		return
	}
	d.updateState(name, pollInterval, func(recorded *client.DeviceState) {
		// A cause with a measured value would be a change at every reading.
		if recorded.Position, recorded.Fault = state.Position, ""; state.NotReady == nil {
			recorded.NotReady = ""
		} else if !hasSamePoint(recorded.NotReady, state.NotReady.Error()) {
			recorded.NotReady = state.NotReady.Error()
		}
	})
}

// hasSamePoint reports whether two causes of the form "POINT is VALUE" differ at most in a numeric value.
func hasSamePoint(a, b string) bool {
	const numberCharacters = "0123456789.e+-"
	return strings.TrimRight(a, numberCharacters) == strings.TrimRight(b, numberCharacters)
}

// pollDevices reads each of the named devices whose last reading is old, until ctx ends. Devices that can share a request are read together.
func (c *controller) pollDevices(ctx context.Context, names []string) {
	var groups [][]string
	indexByRead := map[any]int{}
	for _, name := range names {
		read := cmp.Or[any](c.switchgear.devices[name].EstimateLoad("").SharedRead, name)
		if _, isFound := indexByRead[read]; !isFound {
			indexByRead[read], groups = len(groups), append(groups, nil)
		}
		groups[indexByRead[read]] = append(groups[indexByRead[read]], name)
	}
	for startedAt := time.Now(); ; {
		for _, group := range groups {
			var polls sync.WaitGroup
			for _, name := range group {
				if state, pollAt := c.switchgear.states.getState(name); !time.Now().Before(pollAt) {
					polls.Go(func() { c.pollUnlessDeferred(ctx, state, cmp.Or(pollAt, startedAt)) })
				}
			}
			polls.Wait()
		}
		if sleep(ctx, superviseInterval) != nil {
			return
		}
	}
}

// pollUnlessDeferred leaves a deferred poll to the next round, so that it holds up no overdue one. A device that is known to be dead is never overdue.
func (c *controller) pollUnlessDeferred(ctx context.Context, state client.DeviceState, dueAt time.Time) {
	isOverdue := state.Fault == "" && time.Since(dueAt) >= maxPollDeferral
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.switchgear.pollDevice(ctx, equipment.Priority{ShouldDefer: func(address string, timeout time.Duration) bool {
		if c.shouldDeferPoll(address, timeout, isOverdue) {
			cancel()
		}
		return ctx.Err() != nil
	}}, state, c.logger)
}

// shouldDeferPoll protects votes, last checks and windows from a dead device, whose request holds a gateway's bus for timeout.
// An overdue poll yields only to the windows that have no room for that.
func (c *controller) shouldDeferPoll(address string, timeout time.Duration, isOverdue bool) bool {
	now := c.times.estimateNow()
	if isOverdue {
		return c.restoration.needsFirstReview.Load() || !c.schedule.hasRoomForTimeout(now, address, timeout)
	}
	return c.restoration.needsFirstReview.Load() || c.unansweredCount.Load() > 0 || c.shutdown.holdCount.Load() > 0 ||
		c.schedule.mayStartSoon(now, address) || c.schedule.hasCommitNear(now, address, maxCheckAge+superviseInterval)
}

func (s *switchgear) pollDevice(ctx context.Context, priority equipment.Priority, last client.DeviceState, logger *slog.Logger) {
	priority.DueAt, priority.IsPoll = time.Now().Add(time.Hour), true
	var err error
	for range pollAttempts {
		if _, err = s.readState(ctx, last.Name, priority, true); err == nil || ctx.Err() != nil {
			return
		} else if last.Fault != "" {
			break
		}
	}
	if last.Fault == "" {
		logger.Warn("cannot read a device", "equipment", last.Name, "error", err)
	}
	s.states.updateState(last.Name, faultyPollInterval, func(state *client.DeviceState) {
		// The text of a network error changes with each connection, so the first one stays.
		if state.Fault == "" {
			*state = client.DeviceState{Fault: err.Error()}
		}
	})
}

// recordFailure also drops the failures of the actions that the configuration no longer has.
func (c *controller) recordFailure(failed operation, cause error) {
	c.file.update(func(s *state) {
		failures := map[string]client.Failure{}
		maps.Copy(failures, s.Failures)
		failures[config.NormalizeAction(failed.Action)] = client.Failure{Decision: failed.DecisionID, Cause: strings.ReplaceAll(cause.Error(), "\n", "; ")}
		maps.DeleteFunc(failures, func(text string, _ client.Failure) bool { return len(listEquipment(c.switchgear.actions[text])) == 0 })
		s.Failures = failures
	})
}

// describeAction returns the station's part, such as "sets Q1 closed; requires Q8 open".
func describeAction(action config.Action) string {
	var clauses []string
	addClause := func(verb string, positions map[string]string) {
		var parts []string
		for _, name := range slices.Sorted(maps.Keys(positions)) {
			parts = append(parts, name+" "+positions[name])
		}
		if len(parts) > 0 {
			clauses = append(clauses, verb+" "+strings.Join(parts, ", "))
		}
	}
	addClause("sets", action.Set)
	addClause("requires", action.Require)
	return strings.Join(clauses, "; ")
}

// buildEquipmentReport returns an empty report for a controller that accepts every action.
func (s *switchgear) buildEquipmentReport(failures map[string]client.Failure) (report client.EquipmentReport) {
	if s.actions == nil {
		return report
	}
	for _, name := range s.listNames() {
		state, _ := s.states.getState(name)
		report.Devices = append(report.Devices, state)
	}
	// The station refuses a whole report that exceeds a limit, which would also hide the faults.
	report.Devices = slices.DeleteFunc(report.Devices, func(device client.DeviceState) bool { return len(device.Name) > maxReportedNameBytes })
	report.Devices = report.Devices[:min(len(report.Devices), maxReportedDevices)]
	for _, text := range slices.Sorted(maps.Keys(s.actions)) {
		action := s.actions[text]
		if text == "" || len(text) > maxReportedNameBytes || len(action.Members.Names) > maxReportedMembers || len(report.Actions) == maxReportedActions {
			continue
		}
		template := client.ActionTemplate{Action: text, Members: action.Members.Names, Description: describeAction(action), InPosition: s.states.isInPosition(action)}
		if failure, hasFailed := failures[text]; hasFailed {
			template.LastFailure = &failure
		}
		report.Actions = append(report.Actions, template)
	}
	return report
}

// publishCatalogue sends the station each change of the equipment, until ctx ends.
func (c *controller) publishCatalogue(ctx context.Context) {
	for isFailing := false; sleep(ctx, catalogueInterval) == nil; {
		err := c.sendReport(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			c.logger.Warn("cannot report the equipment to the station", "error", err)
		}
		isFailing = err != nil
	}
}

// lastReport is what the station has of the equipment.
type lastReport struct {
	// turn keeps an older report from following a newer one. Unlike a wait for a mutex, one for turn ends with its context.
	turn       chan struct{}
	createTurn sync.Once
	report     client.EquipmentReport
	sentAt     time.Time
}

// sendReport returns nil once the station has the present state of the equipment.
func (c *controller) sendReport(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, superviseTimeout)
	defer cancel()
	c.sent.createTurn.Do(func() { c.sent.turn = make(chan struct{}, 1) })
	select {
	case c.sent.turn <- struct{}{}:
		defer func() { <-c.sent.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.sent.sentAt.IsZero() {
		if err := c.importStationFaults(ctx); err != nil {
			return err
		}
	}
	report, startedAt := c.switchgear.buildEquipmentReport(c.file.getSnapshot().Failures), time.Now()
	// A station that has restarted has lost the report.
	if reflect.DeepEqual(report, c.sent.report) && time.Since(c.sent.sentAt) < catalogueRepeatInterval && !c.times.hasDisconnectedSince(c.sent.sentAt) {
		return nil
	}
	err := c.station.ReportEquipment(ctx, report)
	// A refusal would only be repeated.
	if code := client.GetErrorCode(err); err == nil || code == client.CodeInvalid || code == client.CodeNotFound {
		c.sent.report, c.sent.sentAt = report, startedAt
	}
	return err
}
