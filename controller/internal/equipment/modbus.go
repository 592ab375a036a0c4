package equipment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grid-x/modbus"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// coilOn is how function 5 encodes the value 1.
const coilOn = 0xFF00

// sharedOutputHoldTime lets the equipment's scan see a command with no pulse before another device's overwrites it.
const sharedOutputHoldTime = 250 * time.Millisecond

// outputPollInterval is below backgroundDelay, so no background request precedes the check that follows a wait for an output.
const outputPollInterval = 2 * time.Millisecond

type modbusDriver struct {
	name       string
	settings   *config.Modbus
	connection *modbusConnection
	// outputs has the output of each position with a command.
	outputs map[string]*modbusOutput
	// refusedRanges maps each addressRange whose points the device reads only one at a time to its rangeRefusal.
	refusedRanges sync.Map
	// readTimes maps each addressRange to its *latency.Window.
	readTimes sync.Map
	// assumedReadTime is nil unless AssumeReadTime has been called.
	assumedReadTime atomic.Pointer[time.Duration]
	// commandTimes and endTimes are whole response times.
	commandTimes, endTimes latency.Window
	writeExcess            writeExcess
}

// modbusOutput is a point that commands write.
type modbusOutput struct {
	// isShared means that the commands of several devices write it.
	isShared bool
	// owner has a command in progress, which another device's command would overwrite.
	owner atomic.Pointer[modbusDriver]
	// isEndOverdue means that the last attempt to end the owner's pulse has failed.
	isEndOverdue atomic.Bool
	// turn is held by the one waiting command that is next.
	turn chan struct{}
}

func (d *modbusDriver) listConditions(includesReady bool) (conditions []config.Condition) {
	if includesReady {
		conditions = slices.Clone(d.settings.Ready)
	}
	for _, position := range d.settings.Positions {
		conditions = append(conditions, position.Status...)
	}
	return conditions
}

func (d *modbusDriver) ReadState(ctx context.Context, priority Priority, includesReady bool) (state State, err error) {
	values, err := d.readConditions(ctx, priority, d.listConditions(includesReady))
	if err != nil {
		return state, err
	}
	// The statuses of a valid configuration exclude each other.
	for name, position := range d.settings.Positions {
		if values.findUnmetCondition(position.Status) == nil {
			state.Position = name
		}
	}
	if unmet := values.findUnmetCondition(d.settings.Ready); includesReady && unmet != nil {
		state.NotReady = fmt.Errorf("not ready: %v is %d", unmet.GetLocation(), values[unmet.GetLocation()])
	}
	return state, nil
}

func (d *modbusDriver) SendCommand(ctx context.Context, position string, checkPermitted func() error) error {
	command, output := d.settings.Positions[position].Command, d.outputs[position]
	if !output.owner.CompareAndSwap(nil, d) {
		return fmt.Errorf("%w: %w at %v", ErrNotExecuted, ErrOutputInUse, command.GetLocation())
	}
	deadline, _ := ctx.Deadline()
	request, isSent := d.newWrite(Priority{Urgency: urgencyCommand, DueAt: deadline}, &d.commandTimes, command.GetLocation(), *command.Value), false
	request.recordTime = d.recordCommandTime
	request.checkPermitted = func() error {
		err := checkPermitted()
		isSent = err == nil
		return err
	}
	_, err := d.connection.sendRequest(ctx, request)
	var notExecuted error
	if code := getExceptionCode(err); !isSent || code == modbus.ExceptionCodeServerDeviceBusy || code == modbus.ExceptionCodeGatewayPathUnavailable {
		notExecuted = ErrNotExecuted
	} else if isIllegalRequest(err) {
		notExecuted = ErrUnsupported
	}
	if notExecuted != nil || command.Pulse == 0 && !output.isShared {
		output.owner.Store(nil)
	} else if command.Pulse == 0 {
		time.AfterFunc(sharedOutputHoldTime, func() { output.owner.CompareAndSwap(d, nil) })
	}
	if notExecuted != nil {
		err = fmt.Errorf("%w: %w", notExecuted, err)
	}
	if err != nil {
		return fmt.Errorf("write %d to %v: %w", *command.Value, command.GetLocation(), err)
	}
	return nil
}

func (d *modbusDriver) WaitForOutput(ctx context.Context, position string) (release func()) {
	output := d.outputs[position]
	select {
	case output.turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	for output.owner.Load() != nil && ctx.Err() == nil {
		time.Sleep(outputPollInterval)
	}
	return func() { <-output.turn }
}

func (d *modbusDriver) HasCommand(position string) bool {
	return d.settings.Positions[position].Command != nil
}

func (d *modbusDriver) GetPulse(position string) time.Duration {
	return d.settings.Positions[position].Command.Pulse
}

func (d *modbusDriver) EndCommand(ctx context.Context, priority Priority, commanded, actual string) error {
	command := d.settings.Positions[commanded].Command
	location := command.GetLocation()
	value, found := d.findIdleValue(location, actual)
	if !found {
		return fmt.Errorf("%w: every value of %v is a command, and the device is in none of their positions", ErrUnsupported, location)
	}
	request := d.newWrite(priority, &d.endTimes, location, value)
	request.recordTime = d.recordEndTime
	// Another device's command may overtake this request in the queue.
	request.checkTurn = func() error {
		if owner := d.outputs[commanded].owner.Load(); owner != nil && owner != d {
			return fmt.Errorf("%w: another command is in progress at %v", ErrNotExecuted, location)
		}
		return nil
	}
	_, err := d.connection.sendRepeatable(ctx, request)
	if errors.Is(err, ErrNotExecuted) {
		return err
	}
	// A device that refuses the write may have refused the command too, or have reset it.
	if values := (readings{}); err != nil && !isUnanswered(err) && d.readRange(ctx, priority, addressRange{location, 1}, values) == nil && values[location] == uint16(value) {
		err = nil
	}
	d.outputs[commanded].isEndOverdue.Store(err != nil && command.Pulse > 0)
	switch {
	case err == nil:
		d.outputs[commanded].owner.CompareAndSwap(d, nil)
		return nil
	case isIllegalRequest(err):
		err = fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return fmt.Errorf("write %d to %v: %w", value, location, err)
}

// findIdleValue returns a value of location that leaves the device in the position actual.
func (d *modbusDriver) findIdleValue(location config.Location, actual string) (value config.Number, found bool) {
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

func (d *modbusDriver) CheckOutput(position string) error {
	if d.outputs[position].isEndOverdue.Load() {
		return fmt.Errorf("the pulse of an earlier command at %v has not ended", d.settings.Positions[position].Command.GetLocation())
	}
	return nil
}

// getResponseTime returns the time of the slowest read that precedes a command.
func (d *modbusDriver) getResponseTime() (responseTime time.Duration) {
	for _, span := range d.listRanges(d.listConditions(true)) {
		readTime, _ := d.getReadTimes(span).GetStatistics()
		responseTime = max(responseTime, readTime)
	}
	return responseTime
}

func (d *modbusDriver) EstimateLoad(target string) Load {
	return d.calculateLoad(target, false)
}

func (d *modbusDriver) EstimateLatestLoad(target string) Load {
	return d.calculateLoad(target, true)
}

func (d *modbusDriver) calculateLoad(target string, usesLatest bool) Load {
	estimateReadTime := getMedianTime
	if usesLatest {
		estimateReadTime = d.connection.estimateLatestTime
	}
	load := Load{Address: d.settings.Address, RequestTimeout: d.settings.RequestTimeout, IsSilent: d.connection.units[*d.settings.Unit].isSilent.Load()}
	load.StallTime = d.connection.stalls.getTotal()
	load.HasRefusals = usesLatest && d.connection.refusals.estimateShareBound() > 0
	var setupTimePerRequest time.Duration
	load.SetupTime, setupTimePerRequest = d.connection.estimateReconnectionTimes()
	for _, span := range d.listRanges(d.listConditions(target != "")) {
		readTime := cmp.Or(estimateReadTime(d.getReadTimes(span)), d.getAssumedReadTime())
		load.HasOutlier = load.HasOutlier || d.getReadTimes(span).EndsWithOutlier(readTime)
		readTime += setupTimePerRequest
		load.ReadTime, load.ResponseTime = load.ReadTime+d.connection.addRepeatTime(readTime, usesLatest), max(load.ResponseTime, readTime)
	}
	if target == "" {
		return load
	}
	commandExcess, endExcess := d.estimateWriteExcess()
	writeTime, pulse := load.ResponseTime+commandExcess, d.GetPulse(target)
	load.CommandTime = d.connection.addRepeatTime(writeTime, usesLatest)
	if pulse > 0 {
		writeTime += load.ResponseTime + endExcess
	}
	load.WriteTime = d.connection.addRepeatTime(writeTime, usesLatest)
	if d.outputs[target].isShared {
		load.SharedOutput = fmt.Sprintf("%s unit %d %v", d.settings.Address, *d.settings.Unit, d.settings.Positions[target].Command.GetLocation())
		// The end of the hold may find a request in progress, and the next command repeats its check.
		load.HoldTime = load.WriteTime + cmp.Or(pulse, sharedOutputHoldTime) + backgroundDelay + load.ResponseTime + load.ReadTime
	}
	return load
}

func (d *modbusDriver) newWrite(priority Priority, times *latency.Window, location config.Location, value config.Number) modbusRequest {
	return modbusRequest{device: d.settings, priority: priority, times: times, send: func(ctx context.Context, c modbus.Client) ([]byte, error) {
		if location.Table == config.TableCoil {
			return c.WriteSingleCoil(ctx, location.Address, uint16(value)*coilOn)
		}
		return c.WriteSingleRegister(ctx, location.Address, uint16(value))
	}}
}

// isIllegalRequest reports whether the server has refused a request before executing it, and always will.
func isIllegalRequest(err error) bool {
	code := getExceptionCode(err)
	return code == modbus.ExceptionCodeIllegalFunction || code == modbus.ExceptionCodeIllegalDataAddress || code == modbus.ExceptionCodeIllegalDataValue
}
