// Package equipment holds the drivers of switching devices.
package equipment

import (
	"context"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// CommandRepeatInterval is the time to wait after ErrNotExecuted.
const CommandRepeatInterval = 50 * time.Millisecond

// Errors of a write that provably had no effect.
var (
	// ErrNotExecuted permits a repeat.
	ErrNotExecuted = errors.New("not executed")
	// ErrOutputInUse accompanies ErrNotExecuted while another command holds a shared output.
	ErrOutputInUse = errors.New("another command is in progress")
	// ErrUnsupported means that a repeat would fail too.
	ErrUnsupported = errors.New("not supported by the device")
)

// State is one reading of a device.
type State struct {
	// Position is empty if the device is in none of its positions.
	Position string
	// NotReady is why the device must not be operated, or nil.
	NotReady error
}

// Load is the time for which one operation of a device occupies its connection.
type Load struct {
	// Address identifies the connection.
	Address string
	// ResponseTime is that of one request.
	ResponseTime time.Duration
	// SetupTime is that of a new connection to a server with a request limit. The other times include their share of it.
	SetupTime time.Duration
	// ReadTime is that of the check, and WriteTime that of the command and the end of its pulse.
	ReadTime, WriteTime time.Duration
	// CommandTime is the command's part of WriteTime.
	CommandTime time.Duration
	// SharedOutput, unless empty, identifies an output that no other device can use for HoldTime.
	SharedOutput string
	HoldTime     time.Duration
	// RequestTimeout is the longest time of one request.
	RequestTimeout time.Duration
	// IsSilent means that the device has not answered its last request in time, so the next may hold a gateway's bus.
	IsSilent bool
	// HasOutlier means that the latest time of a read is far above its estimate.
	HasOutlier bool
	// HasRefusals means that the times include an upper bound of the share of busy refusals, which more reads may lower.
	HasRefusals bool
	// StallTime is the total time, so far, of the connection's requests to any device whose response was overdue or missing.
	StallTime time.Duration
}

// Driver operates one device. It is safe for concurrent use.
type Driver interface {
	// ReadState sets State.NotReady only if includesReady.
	ReadState(ctx context.Context, priority Priority, includesReady bool) (State, error)
	// HasCommand reports whether position is valid for the methods below.
	HasCommand(position string) bool
	// CheckOutput returns why the command for position could not be sent, or nil.
	CheckOutput(position string) error
	// SendCommand sends the command for position at most once, right after checkPermitted has returned nil, and not after
	// the deadline of ctx. After an error other than ErrNotExecuted and ErrUnsupported the device may have executed it.
	SendCommand(ctx context.Context, position string, checkPermitted func() error) error
	// WaitForOutput returns once the output for position is free, or ctx has ended. Other callers wait until release is called.
	WaitForOutput(ctx context.Context, position string) (release func())
	// GetPulse returns the time from the command for position until EndCommand is due, or zero if it has no pulse.
	GetPulse(position string) time.Duration
	// EndCommand resets the output of the command for the position commanded, without moving the device from the
	// position actual. A pulse needs no actual. It may be repeated.
	EndCommand(ctx context.Context, priority Priority, commanded, actual string) error
	// EstimateLoad uses recent response times. target is empty if the device is only checked.
	EstimateLoad(target string) Load
	// EstimateLatestLoad follows a slowdown sooner than EstimateLoad, and a short burst of slow responses too.
	EstimateLatestLoad(target string) Load
	// GetReadTime returns the usual time of the device's slowest read, or zero if none is known.
	GetReadTime() time.Duration
	// AssumeReadTime sets the time of each read that has yet to be measured. Zero stands for that of the connection's other reads.
	AssumeReadTime(readTime time.Duration)
	// ExportWriteTimes adds the measurements of the device and of its connection to times.
	ExportWriteTimes(times WriteTimes)
	// ImportWriteTimes replaces those measurements by the ones in times, which may be nil.
	ImportWriteTimes(times WriteTimes)
}

// Device is a driver with its settings.
type Device struct {
	Driver
	// OperateTimeout is the longest time from a command to its position.
	OperateTimeout time.Duration
}

// NewDevices returns the equipment of c by name. It connects to nothing.
func NewDevices(c *config.Config) map[string]Device {
	devices, connections, drivers := map[string]Device{}, map[string]*modbusConnection{}, map[string]*modbusDriver{}
	for name, settings := range c.Equipment {
		device := Device{OperateTimeout: settings.OperateTimeout}
		if modbus := settings.Modbus; modbus != nil {
			// Many servers accept only a few connections, so devices share one.
			if connections[modbus.Address] == nil {
				connections[modbus.Address] = newModbusConnection(modbus.Address)
			}
			drivers[name] = &modbusDriver{name: name, settings: modbus, connection: connections[modbus.Address], outputs: map[string]*modbusOutput{}}
			device.Driver = drivers[name]
		} else {
			device.Driver = NewSimulated(c.Directory, name, settings.Simulated.Positions[0])
		}
		devices[name] = device
	}
	for _, commands := range c.GroupCommandsByOutput() {
		output := &modbusOutput{turn: make(chan struct{}, 1)}
		for _, command := range commands {
			output.isShared = output.isShared || command.Equipment != commands[0].Equipment
			drivers[command.Equipment].outputs[command.Position] = output
		}
	}
	return devices
}
