// Package modbus is the driver for devices behind a Modbus TCP server.
package modbus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// writeGraceDivisor adds a half of request_timeout for a write. A gateway that cannot parse the device's echo forwards it only at
// its own timeout, which is often 500 ms too.
const writeGraceDivisor = 2

// serialRefusalCount is how many refusals of a command as busy, with no refused read between them, show a server that runs one command at a time.
const serialRefusalCount = 3

type driver struct {
	settings   *config.Modbus
	connection *connection
	unit       *unitState
	times      *timing.Device
	// commandTimes, endTimes and probeTimes are whole response times.
	commandTimes, endTimes, probeTimes latency.Window
	// refusedRanges maps each addressRange whose points the device reads only one at a time to its rangeRefusal.
	refusedRanges sync.Map
	// verifiedOutputs has the config.Location of each command that the device has not refused to read as an illegal address.
	verifiedOutputs sync.Map
	// isPulseSet has, by position, what the first probe of its pulsed output has shown, or the last ReadOutput or ResetOutput.
	isPulseSet sync.Map
	// busyCount is the number of such refusals so far, and busyReadCount that of the connection at the first.
	busyCount, busyReadCount atomic.Int64
	operateTimeout           time.Duration
	// isGapMeasured means that no request has timed out since the device answered one after the request gap in times.
	isGapMeasured atomic.Bool
	// sufficientGap is the element of testedGaps that has passed the last measurement. needsNewConnection means that it did so only on a new connection.
	sufficientGap      atomic.Int64
	needsNewConnection atomic.Bool
	// wasResetUnanswered means that the last request was a write of ResetOutput with no response.
	wasResetUnanswered atomic.Bool
}

// AddDevices adds the Modbus equipment of c to devices, by name. It connects to nothing.
func AddDevices(devices map[string]equipment.Device, builder *equipment.Builder, c *config.Config) {
	// Many servers accept only a few connections, so devices share one.
	connections := map[string]*connection{}
	for name, entry := range c.Equipment {
		settings := entry.Modbus
		if settings == nil {
			continue
		}
		if connections[settings.Address] == nil {
			connections[settings.Address] = newConnection(equipment.NewDialer(settings.Address, c.Dial))
		}
		d := &driver{settings: settings, operateTimeout: entry.OperateTimeout, connection: connections[settings.Address]}
		d.unit, d.times = &d.connection.units[*settings.Unit], d.connection.times.NewDevice(d.formatUnit()+" "+name)
		d.connection.drivers = append(d.connection.drivers, d)
		d.registerReads()
		commands := map[string]equipment.Command{}
		for positionName, position := range settings.Positions {
			if command := position.Command; command != nil {
				scopes := d.getScopes(command)
				// A command with a corrected pulse gets a new attempt, unless its write was refused.
				commands[positionName] = equipment.Command{
					Pulse: command.Pulse, Output: scopes.point, Scopes: []string{fmt.Sprintf("%s pulse %v", scopes.value, command.Pulse), scopes.value, scopes.point, scopes.function},
				}
			}
		}
		devices[name] = builder.NewDevice(name, d, d.times, entry.OperateTimeout, commands)
	}
}

func (d *driver) formatUnit() string {
	return fmt.Sprintf("%s unit %d", d.settings.Address, *d.settings.Unit)
}

// commandScopes name the writes to which exceptions 01, 02 and any other apply.
type commandScopes struct{ function, point, value string }

func (d *driver) getScopes(command *config.Command) commandScopes {
	point := fmt.Sprintf("%s %v", d.formatUnit(), command.GetLocation())
	return commandScopes{fmt.Sprintf("%s %s", d.formatUnit(), command.GetLocation().Table), point, fmt.Sprintf("%s value %d", point, *command.Value)}
}

func (d *driver) newRequest(priority equipment.Priority, content message, times *latency.Window) request {
	timeout := d.settings.RequestTimeout
	if content.isWrite() {
		// Only a repeated reset can wait long enough to measure an echo that is later still.
		_, longestEndTime := d.endTimes.GetStatistics()
		expected := max(timeout, longestEndTime)
		timeout = min(expected+expected/writeGraceDivisor, max(timeout, config.MaxRequestTimeout))
	}
	return request{
		message: content, priority: priority, timeout: timeout, gap: d.times.GetRequestGap(), times: times,
		assumedTime: d.times.GetAssumedReadTime(), onTimeout: func() { d.isGapMeasured.Store(false) },
	}
}

// newWriteRequest passes the response time to record, unless it may include a wait for another request.
func (d *driver) newWriteRequest(priority equipment.Priority, content message, times *latency.Window, record func(timing.Check, time.Duration)) request {
	write := d.newRequest(priority, content, times)
	write.recordTime = func(sample time.Duration) {
		if times.AddSample(sample); !d.connection.mayHaveWaitedForBus() {
			record(d.DescribeCheck(true), sample)
		}
	}
	return write
}

// listConditions includes the ready points that prove a device alive in a position whose status is all zeros.
func (d *driver) listConditions(includesReady bool) (conditions []config.Condition) {
	needsProof := false
	for _, position := range d.settings.Positions {
		conditions = append(conditions, position.Status...)
		needsProof = needsProof || len(config.ListNonzeroConditions(position.Status)) == 0
	}
	if includesReady {
		return append(conditions, d.settings.Ready...)
	} else if needsProof {
		return append(conditions, config.ListNonzeroConditions(d.settings.Ready)...)
	}
	return conditions
}

func (d *driver) DescribeCheck(includesReady bool) timing.Check {
	check := timing.Check{RequestTimeout: d.settings.RequestTimeout, IsSilent: d.unit.IsSilent.Load()}
	check.SetupTime, check.SetupShare = d.connection.estimateReconnectionTimes()
	for _, span := range d.listRanges(d.listConditions(includesReady)) {
		check.Reads = append(check.Reads, span)
	}
	return check
}

func (d *driver) ReadState(ctx context.Context, priority equipment.Priority, includesReady bool) (state equipment.State, err error) {
	startedAt := time.Now()
	values, err := d.readConditions(ctx, priority, d.listConditions(includesReady))
	if err != nil {
		return state, err
	}
	// The statuses of a valid configuration exclude each other.
	for name, position := range d.settings.Positions {
		if values.findUnmetCondition(position.Status) == nil {
			if err := d.checkAlive(position.Status, values); err != nil {
				return state, err
			}
			state.Position = name
		}
	}
	d.times.RecordPosition(state.Position, startedAt)
	if unmet := values.findUnmetCondition(d.settings.Ready); includesReady && unmet != nil {
		state.NotReady = fmt.Errorf("not ready: %v is %d", unmet.GetLocation(), values[unmet.GetLocation()])
	}
	return state, nil
}

// checkAlive refuses a status that holds only by the values that a gateway substitutes for the points of a dead device.
func (d *driver) checkAlive(status []config.Condition, values readings) error {
	if !slices.ContainsFunc(config.ListNonzeroConditions(slices.Concat(status, d.settings.Ready)), values.meetsCondition) {
		return errors.New("its status is all zeros and no ready point is set, as if it were dead")
	}
	isPlausible := func(c config.Condition) bool {
		return values[c.GetLocation()] != config.AllOnes || c.Value != nil && *c.Value == config.AllOnes
	}
	// In a signed register that value is -1.
	acceptsMinusOne := len(d.settings.Ready) == 0 || slices.ContainsFunc(d.settings.Ready, isPlausible)
	if !slices.ContainsFunc(status, func(c config.Condition) bool { return isPlausible(c) || c.IsSigned && acceptsMinusOne }) {
		return fmt.Errorf("its status is %#x, as if it were dead", config.AllOnes)
	}
	return nil
}

func (d *driver) SendCommand(ctx context.Context, position string, checkPermitted func() error) error {
	command, isSent := d.settings.Positions[position].Command, false
	deadline, _ := ctx.Deadline()
	write := d.newWriteRequest(equipment.Priority{Urgency: equipment.UrgencyCommand, DueAt: deadline},
		newWrite(*d.settings.Unit, command.GetLocation(), *command.Value), &d.commandTimes, d.times.RecordCommand)
	write.checkPermitted = func() error {
		err := checkPermitted()
		isSent = err == nil
		return err
	}
	write.needsNewConnection = d.needsNewConnection.Load()
	// A write that times out has held the connection for that long.
	markGapUnmeasured := write.onTimeout
	write.onTimeout = func() {
		if markGapUnmeasured(); isSent {
			write.recordTime(time.Since(d.connection.startedAt))
		}
	}
	d.wasResetUnanswered.Store(false)
	// The read-back judges a command, so any echo will do.
	_, err := d.connection.sendRequest(ctx, write)
	d.recordCommand(position, err, isSent)
	switch code, scopes := getException(err), d.getScopes(command); {
	case err == nil:
		return nil
	case !isSent || code == exceptionBusy || code == exceptionPathUnavailable:
		err = fmt.Errorf("%w: %w", equipment.ErrNotExecuted, err)
	case !isUnanswered(err) && code != exceptionAcknowledge:
		if isIllegalRequest(err) {
			err = fmt.Errorf("%w: %w", equipment.ErrUnsupported, err)
		}
		widerScopes := map[exception]string{exceptionIllegalFunction: scopes.function, exceptionIllegalAddress: scopes.point}
		err = &equipment.RefusalError{Scope: cmp.Or(widerScopes[code], scopes.value), Err: err}
	}
	return fmt.Errorf("write %d to %v: %w", *command.Value, command.GetLocation(), err)
}

// recordCommand takes the result of one attempt.
func (d *driver) recordCommand(position string, err error, isSent bool) {
	running := &d.connection.times.Running
	isRefused := getException(err) == exceptionBusy && running.MayBeBusy()
	if readCount := d.connection.busyReadCount.Load(); d.busyReadCount.Swap(readCount) != readCount || !isRefused {
		d.busyCount.Store(0)
	}
	if isRefused && d.busyCount.Add(1) == serialRefusalCount {
		d.times.RecordBusyRefusal()
	}
	if err == nil || isSent && isUnanswered(err) {
		d.times.StartCommand(position, d.operateTimeout, false)
	}
}

func (d *driver) ResetOutput(ctx context.Context, priority equipment.Priority, commanded, actual string, checkTurn func() error) (err error) {
	command := d.settings.Positions[commanded].Command
	location := command.GetLocation()
	defer func() {
		if err == nil {
			d.isPulseSet.Store(commanded, false)
		}
	}()
	value, found := d.findIdleValue(location, actual)
	if !found {
		return fmt.Errorf("%w: every value of %v is a command, and the device is in none of their positions", equipment.ErrUnsupported, location)
	}
	write := d.newWriteRequest(priority, newWrite(*d.settings.Unit, location, value), &d.endTimes, d.times.RecordEnd)
	write.checkTurn = checkTurn
	// A device that answers a read is not dead, so its write is only slow, or is executed with no response.
	isAlive := d.wasResetUnanswered.Swap(false)
	if isAlive {
		if _, err := d.connection.sendRepeatable(ctx, d.newProbe(priority, d.listRanges(d.listConditions(false))[0])); isUnanswered(err) {
			return fmt.Errorf("no response to the reset of %v, or to a read: %w", location, err)
		}
		write.timeout = max(write.timeout, config.MaxRequestTimeout)
	}
	echo, err := d.connection.sendRepeatable(ctx, write)
	if errors.Is(err, equipment.ErrNotExecuted) || err == nil && write.isExactResponse(echo) {
		return err
	}
	d.wasResetUnanswered.Store(isUnanswered(err) && ctx.Err() == nil)
	// The output shows what a wrong echo, a refusal or a missing response does not. A wrong echo stands if the output cannot be read.
	if !command.IsWriteOnly && (isAlive || !isUnanswered(err)) {
		values := readings{}
		switch readErr := d.readRange(ctx, priority, addressRange{location, 1}, values); {
		case readErr == nil && values[location] == uint16(value):
			return nil
		case readErr == nil:
			err = cmp.Or(err, fmt.Errorf("it still reads %d", values[location]))
		case !isIllegalRequest(readErr):
			err = cmp.Or(err, readErr)
		}
	}
	if isIllegalRequest(err) {
		err = fmt.Errorf("%w: %w", equipment.ErrUnsupported, err)
	}
	if err != nil {
		return fmt.Errorf("write %d to %v: %w", value, location, err)
	}
	return nil
}

// findIdleValue returns a value of location that leaves the device in the position actual.
func (d *driver) findIdleValue(location config.Location, actual string) (value config.Number, found bool) {
	isZeroCommand := false
	for name, position := range d.settings.Positions {
		if command := position.Command; command != nil && command.GetLocation() == location {
			isZeroCommand = isZeroCommand || *command.Value == 0
			if name == actual {
				value, found = *command.Value, true
			}
		}
	}
	if !isZeroCommand {
		return 0, true
	}
	return value, found
}
