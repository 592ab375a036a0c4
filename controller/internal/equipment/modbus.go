package equipment

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/grid-x/modbus"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// coilOn is how function 5 encodes the value 1.
const coilOn = 0xFF00

var readFunctions = map[config.Table]func(c modbus.Client, ctx context.Context, address, quantity uint16) ([]byte, error){
	config.TableCoil:            modbus.Client.ReadCoils,
	config.TableDiscreteInput:   modbus.Client.ReadDiscreteInputs,
	config.TableHoldingRegister: modbus.Client.ReadHoldingRegisters,
	config.TableInputRegister:   modbus.Client.ReadInputRegisters,
}

type modbusDriver struct {
	settings   *config.Modbus
	connection *modbusConnection
}

// readings holds the values that one check has read, so that each location is read once.
type readings map[config.Location]uint16

func (d modbusDriver) CheckReady(ctx context.Context) error {
	values := readings{}
	unmet, err := d.findUnmetCondition(ctx, d.settings.Ready, values)
	if unmet != nil {
		return fmt.Errorf("not ready: %v is %d", unmet.GetLocation(), values[unmet.GetLocation()])
	}
	return err
}

func (d modbusDriver) ReadPosition(ctx context.Context) (string, error) {
	values := readings{}
	for _, name := range slices.Sorted(maps.Keys(d.settings.Positions)) {
		unmet, err := d.findUnmetCondition(ctx, d.settings.Positions[name].Status, values)
		if err != nil {
			return "", err
		}
		if unmet == nil {
			return name, nil
		}
	}
	return "", nil
}

func (d modbusDriver) SendCommand(ctx context.Context, position string) error {
	command := d.settings.Positions[position].Command
	return d.writeValue(ctx, command.GetLocation(), uint16(*command.Value))
}

func (d modbusDriver) EndCommand(ctx context.Context, position string) error {
	command := d.settings.Positions[position].Command
	if command.Pulse == 0 {
		return nil
	}
	// A shutdown must neither shorten the pulse nor leave the output set.
	time.Sleep(command.Pulse)
	return d.writeValue(context.WithoutCancel(ctx), command.GetLocation(), 0)
}

func (d modbusDriver) findUnmetCondition(ctx context.Context, conditions []config.Condition, values readings) (*config.Condition, error) {
	for _, condition := range conditions {
		location := condition.GetLocation()
		if _, isRead := values[location]; !isRead {
			value, err := d.readValue(ctx, location)
			if err != nil {
				return nil, fmt.Errorf("read %v: %w", location, err)
			}
			values[location] = value
		}
		if !condition.IsMetBy(values[location]) {
			return &condition, nil
		}
	}
	return nil, nil
}

func (d modbusDriver) readValue(ctx context.Context, location config.Location) (uint16, error) {
	read := func(ctx context.Context, c modbus.Client) ([]byte, error) {
		return readFunctions[location.Table](c, ctx, location.Address, 1)
	}
	data, err := d.connection.sendRequest(ctx, d.settings, read)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, context.DeadlineExceeded) {
		// The server may have closed an idle connection.
		data, err = d.connection.sendRequest(ctx, d.settings, read)
	}
	switch {
	case err != nil:
		return 0, err
	case location.Table.IsBit() && len(data) == 1:
		return uint16(data[0] & 1), nil
	case !location.Table.IsBit() && len(data) == 2:
		return binary.BigEndian.Uint16(data), nil
	default:
		return 0, fmt.Errorf("the response has %d bytes for one value", len(data))
	}
}

func (d modbusDriver) writeValue(ctx context.Context, location config.Location, value uint16) error {
	_, err := d.connection.sendRequest(ctx, d.settings, func(ctx context.Context, c modbus.Client) ([]byte, error) {
		if location.Table == config.TableCoil {
			return c.WriteSingleCoil(ctx, location.Address, value*coilOn)
		}
		return c.WriteSingleRegister(ctx, location.Address, value)
	})
	if err != nil {
		return fmt.Errorf("write %d to %v: %w", value, location, err)
	}
	return nil
}
