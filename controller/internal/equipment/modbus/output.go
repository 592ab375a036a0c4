package modbus

import (
	"context"
	"fmt"
	"slices"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// holdsCommand takes the response to a read of the point of command.
func holdsCommand(response frame, command *config.Command) bool {
	values := readings{}
	values.addResponse(addressRange{command.GetLocation(), 1}, response)
	return config.Number(values[command.GetLocation()]) == *command.Value
}

// showsOutput reports whether a read of the point of command returns what was written, and not a status.
func (d *driver) showsOutput(command *config.Command) bool {
	return !command.IsWriteOnly && !slices.ContainsFunc(d.listConditions(true), func(c config.Condition) bool { return c.GetLocation() == command.GetLocation() })
}

func (d *driver) checkPulsesClear() error {
	for name, position := range d.settings.Positions {
		if d.WasOutputSet(name) {
			return fmt.Errorf("%v: %w", position.Command.GetLocation(), equipment.ErrPulseSet)
		}
	}
	return nil
}

func (d *driver) WasOutputSet(position string) bool {
	isSet, _ := d.isPulseSet.Load(position)
	return isSet == true
}

func (d *driver) ReadOutput(ctx context.Context, priority equipment.Priority, position string) (isSet bool, err error) {
	command := d.settings.Positions[position].Command
	if !d.showsOutput(command) {
		return false, fmt.Errorf("%w: %v is write_only, or also a condition", equipment.ErrUnsupported, command.GetLocation())
	}
	response, err := d.connection.sendRepeatable(ctx, d.newProbe(priority, addressRange{command.GetLocation(), 1}))
	if isIllegalRequest(err) {
		d.isPulseSet.Store(position, false)
		err = fmt.Errorf("%w: %w", equipment.ErrUnsupported, err)
	}
	if err != nil {
		return false, fmt.Errorf("read %v: %w", command.GetLocation(), err)
	}
	isSet = holdsCommand(response, command)
	d.isPulseSet.Store(position, isSet)
	return isSet, nil
}
