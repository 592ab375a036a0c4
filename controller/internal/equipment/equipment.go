// Package equipment holds the drivers of switching devices.
package equipment

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// Driver operates one device. It is safe for concurrent use.
type Driver interface {
	// CheckReady returns why the device must not be operated, or nil.
	CheckReady(ctx context.Context) error
	// ReadPosition returns the empty string if the device is in none of its positions.
	ReadPosition(ctx context.Context) (string, error)
	// SendCommand sends the command for position at most once, and not after the deadline of ctx. After an error
	// the device may still have received it.
	SendCommand(ctx context.Context, position string) error
	// EndCommand waits for the length of the command's pulse, if it has one, and resets its output. It may be repeated.
	EndCommand(ctx context.Context, position string) error
}

// Device is a driver with its settings.
type Device struct {
	Driver
	// OperateTimeout is the longest time from a command to its position.
	OperateTimeout time.Duration
}

// NewDevices returns the equipment of c by name. It connects to nothing.
func NewDevices(c *config.Config) map[string]Device {
	devices, connections := map[string]Device{}, map[string]*modbusConnection{}
	for name, settings := range c.Equipment {
		device := Device{OperateTimeout: settings.OperateTimeout}
		if modbus := settings.Modbus; modbus != nil {
			// Many servers accept only a few connections, so devices share one.
			if connections[modbus.Address] == nil {
				connections[modbus.Address] = newModbusConnection(modbus.Address)
			}
			device.Driver = modbusDriver{modbus, connections[modbus.Address]}
		} else {
			device.Driver = NewSimulated(c.Directory, name, settings.Simulated.Positions[0])
		}
		devices[name] = device
	}
	return devices
}
