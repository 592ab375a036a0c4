package equipment

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// writeTimes holds the response times of the writes to one device, or to all devices of one connection.
type writeTimes struct {
	commands, ends latency.Window
	// probeTime is the time.Duration of the last ProbeWrite, or zero if a command has been answered since.
	probeTime atomic.Int64
}

func (w *writeTimes) addCommand(sample time.Duration) {
	w.commands.AddSample(sample)
	w.probeTime.Store(0)
}

func (w *writeTimes) getSamples() (commandTime, endTime, probeTime time.Duration) {
	commandTime, _ = w.commands.GetStatistics()
	endTime, _ = w.ends.GetStatistics()
	return commandTime, endTime, time.Duration(w.probeTime.Load())
}

// estimateWrites returns the times of a command and of the end of its pulse. Unless isMeasured, they are those of other devices, or zero.
func (d *modbusDriver) estimateWrites() (commandTime, endTime time.Duration, isMeasured bool) {
	commandTime, endTime, probeTime := d.writeTimes.getSamples()
	isMeasured = commandTime > 0 || probeTime > 0
	if commandTime == 0 {
		var otherProbeTime time.Duration
		if commandTime, endTime, otherProbeTime = d.connection.writeTimes.getSamples(); !isMeasured {
			return max(commandTime, otherProbeTime), max(endTime, otherProbeTime), false
		}
	}
	if probeTime == 0 {
		return commandTime, endTime, true
	}
	// A probe moves nothing, so the time by which commands exceeded the ends of their pulses stays.
	return probeTime + max(commandTime-endTime, 0), probeTime, true
}

func (d *modbusDriver) hasPulse() bool {
	for _, position := range d.settings.Positions {
		if position.Command != nil && position.Command.Pulse > 0 {
			return true
		}
	}
	return false
}

func (d *modbusDriver) ProbeWrite(ctx context.Context, priority Priority, checkPermitted func() error) error {
	if checkPermitted() != nil {
		return nil //nolint:nilerr // An omitted probe is no failure.
	}
	d.probedAt.Store(new(time.Now()))
	state, err := d.ReadState(ctx, priority, true)
	command := d.settings.Positions[state.Position].Command
	if err != nil || state.NotReady != nil || command == nil || command.Pulse == 0 {
		return err
	}
	request, isSent := d.newWrite(priority, &d.writeTimes.ends, command.GetLocation(), 0), false
	request.recordTime = func(sample time.Duration) {
		d.writeTimes.probeTime.Store(int64(sample))
		d.connection.writeTimes.probeTime.Store(int64(sample))
	}
	request.checkTurn = func() error {
		if isSent = d.outputs[state.Position].owner.Load() == nil && checkPermitted() == nil; !isSent {
			d.probedAt.Store(nil)
			return ErrNotExecuted
		}
		return nil
	}
	// A device may refuse to end a pulse that it has ended itself.
	if _, err = d.connection.sendRepeatable(ctx, request); isSent && isUnanswered(err) {
		return fmt.Errorf("write 0 to %v: %w", command.GetLocation(), err)
	}
	return nil
}
