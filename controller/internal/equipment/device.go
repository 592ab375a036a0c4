package equipment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// sharedOutputHoldTime lets the equipment's scan see a command with no pulse before another device's overwrites it.
const sharedOutputHoldTime = 250 * time.Millisecond

// outputPollInterval is below BackgroundDelay, so no background request precedes the check that follows a wait for an output.
const outputPollInterval = 2 * time.Millisecond

// LoadEstimator predicts one operation of a device. target is empty if the device is only checked.
type LoadEstimator interface {
	// EstimateLoad uses recent response times.
	EstimateLoad(target string) timing.Load
	// EstimateLatestLoad follows a slowdown sooner than EstimateLoad, and a short burst of slow responses too.
	EstimateLatestLoad(target string) timing.Load
}

// Device is a driver with its measurements, whose commands overwrite those of no other device. It is safe for concurrent use.
type Device struct {
	Driver
	LoadEstimator
	Times *timing.Device
	// OperateTimeout is the longest time from a command to its position.
	OperateTimeout time.Duration
	name           string
	// commands is by position. It is nil for a simulated device, which has every command and no output.
	commands map[string]boundCommand
}

// boundCommand is a Command with the state of its Output.
type boundCommand struct {
	Command
	output *output
}

// output is a point that commands write.
type output struct {
	// firstDeviceName is one of the devices whose commands write it. isShared means that there are others.
	firstDeviceName string
	isShared        bool
	// owner is the name of the device that has a command in progress, which another device's command would overwrite, or "".
	owner atomic.Value
	// isEndOverdue means that the last attempt to end the owner's pulse has failed.
	isEndOverdue atomic.Bool
	// turn is held by the one waiting command that is next.
	turn chan struct{}
}

// Builder creates the devices of one station. The zero value is ready for use.
type Builder struct{ outputs map[string]*output }

// NewDevice takes the commands by position. No device may be used until all have been created.
func (b *Builder) NewDevice(name string, driver Driver, times *timing.Device, operateTimeout time.Duration, commands map[string]Command) Device {
	if b.outputs == nil {
		b.outputs = map[string]*output{}
	}
	bound := map[string]boundCommand{}
	for position, command := range commands {
		written := b.outputs[command.Output]
		if written == nil {
			written = &output{firstDeviceName: name, turn: make(chan struct{}, 1)}
			written.owner.Store("")
			b.outputs[command.Output] = written
		}
		written.isShared = written.isShared || written.firstDeviceName != name
		bound[position] = boundCommand{command, written}
	}
	return Device{Driver: driver, LoadEstimator: measuredLoad{driver, times, bound}, Times: times, OperateTimeout: operateTimeout, name: name, commands: bound}
}

// HasCommand reports whether position is valid for the methods below.
func (d Device) HasCommand(position string) bool {
	_, isFound := d.commands[position]
	return isFound || d.commands == nil
}

// IsSensor reports whether the device has no command, so that its ready points can only describe the health of its readings.
func (d Device) IsSensor() bool { return len(d.commands) == 0 }

// GetPulse returns the Pulse of the command for position.
func (d Device) GetPulse(position string) time.Duration { return d.commands[position].Pulse }

// ListPulsedPositions returns the positions whose commands have a pulse.
func (d Device) ListPulsedPositions() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.commands)), func(position string) bool { return d.GetPulse(position) == 0 })
}

// ListCommandScopes returns the Scopes of the command for position, or none if it has no command or the device is simulated.
func (d Device) ListCommandScopes(position string) []string { return d.commands[position].Scopes }

// CheckOutput returns why the command for position could not be sent, or nil.
func (d Device) CheckOutput(position string) error {
	if command := d.commands[position]; command.output != nil && command.output.isEndOverdue.Load() {
		return fmt.Errorf("the pulse of an earlier command at %s has not ended", command.Output)
	}
	return nil
}

// SendCommand is that of the Driver, unless another command holds the output.
func (d Device) SendCommand(ctx context.Context, position string, checkPermitted func() error) error {
	command := d.commands[position]
	if command.output == nil {
		return d.Driver.SendCommand(ctx, position, checkPermitted)
	}
	if !command.output.owner.CompareAndSwap("", d.name) {
		return fmt.Errorf("%w: %w at %s", ErrNotExecuted, ErrOutputInUse, command.Output)
	}
	err := d.Driver.SendCommand(ctx, position, checkPermitted)
	releaseOutput := func() { command.output.owner.CompareAndSwap(d.name, "") }
	if errors.Is(err, ErrNotExecuted) || errors.Is(err, ErrUnsupported) || command.Pulse == 0 && !command.output.isShared {
		releaseOutput()
	} else if command.Pulse == 0 {
		time.AfterFunc(sharedOutputHoldTime, releaseOutput)
	}
	return err
}

// WaitForOutput returns once the output for position is free, or ctx has ended. Other callers wait until release is called.
// It must follow ErrOutputInUse.
func (d Device) WaitForOutput(ctx context.Context, position string) (release func()) {
	written := d.commands[position].output
	select {
	case written.turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	for written.owner.Load() != "" && ctx.Err() == nil {
		time.Sleep(outputPollInterval)
	}
	return func() { <-written.turn }
}

// EndCommand calls ResetOutput, and frees the output if that succeeds. It may be repeated.
func (d Device) EndCommand(ctx context.Context, priority Priority, commanded, actual string) error {
	command := d.commands[commanded]
	if command.output == nil {
		return nil
	}
	// Another device's command may overtake this request in the queue.
	err := d.ResetOutput(ctx, priority, commanded, actual, func() error {
		if owner := command.output.owner.Load(); owner != "" && owner != d.name {
			return fmt.Errorf("%w: %w at %s", ErrNotExecuted, ErrOutputInUse, command.Output)
		}
		return nil
	})
	if !errors.Is(err, ErrNotExecuted) {
		command.output.isEndOverdue.Store(err != nil && command.Pulse > 0)
	}
	if err == nil {
		command.output.owner.CompareAndSwap(d.name, "")
	}
	return err
}

// RecordClearOutput takes a reading that shows no command at the output for position, although EndCommand may have failed.
func (d Device) RecordClearOutput(position string) {
	if written := d.commands[position].output; written.owner.Load() == "" {
		written.isEndOverdue.Store(false)
	}
}

// measuredLoad is the LoadEstimator of a device with a connection.
type measuredLoad struct {
	driver   Driver
	times    *timing.Device
	commands map[string]boundCommand
}

func (m measuredLoad) EstimateLoad(target string) timing.Load {
	return m.times.EstimateLoad(m.describeOperation(target))
}

func (m measuredLoad) EstimateLatestLoad(target string) timing.Load {
	return m.times.EstimateLatestLoad(m.describeOperation(target))
}

func (m measuredLoad) describeOperation(target string) timing.Operation {
	command, hasCommand := m.commands[target]
	operation := timing.Operation{Check: m.driver.DescribeCheck(true), HasCommand: hasCommand, HasPulse: command.Pulse > 0}
	if hasCommand && command.output.isShared {
		operation.SharedOutput, operation.IdleHoldTime = command.Output, cmp.Or(command.Pulse, sharedOutputHoldTime)+BackgroundDelay
	}
	return operation
}
