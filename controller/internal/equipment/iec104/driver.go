// Package iec104 is the driver for devices of an IEC 60870-5-104 outstation.
package iec104

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

type driver struct {
	settings       *config.IEC104
	operateTimeout time.Duration
	interrogation  *interrogation
	times          *timing.Device
	// acknowledgedAt is the last positive confirmation of an execute.
	acknowledgedAt atomic.Pointer[time.Time]
	// firstAttempt belongs to the active request of the connection.
	firstAttempt commandAttempt
}

// AddDevices adds the IEC 104 equipment of c to devices, by name. It connects to nothing.
func AddDevices(devices map[string]equipment.Device, builder *equipment.Builder, c *config.Config) {
	type groupKey struct {
		unit  string
		group config.Number
	}
	connections, units, interrogations := map[string]*connection{}, map[string]*equipment.UnitStatus{}, map[groupKey]*interrogation{}
	for name, entry := range c.Equipment {
		settings := entry.IEC104
		if settings == nil {
			continue
		}
		d := &driver{settings: settings, operateTimeout: entry.OperateTimeout}
		key := groupKey{d.formatUnit(), settings.InterrogationGroup}
		server := cmp.Or(connections[settings.Address], newConnection(equipment.NewDialer(settings.Address, c.Dial)))
		connections[settings.Address], units[key.unit] = server, cmp.Or(units[key.unit], new(equipment.UnitStatus))
		interrogations[key] = cmp.Or(interrogations[key], &interrogation{
			connection: server, unit: units[key.unit], commonAddress: asdu.CommonAddr(settings.CommonAddress),
			qualifier: asdu.QOIStation + asdu.QOI(key.group), addresses: map[config.ObjectAddress]bool{}, oldResponseCount: 1,
		})
		d.interrogation, d.times = interrogations[key], server.times.NewDevice(key.unit+" "+name)
		d.times.Unit = key.unit
		d.interrogation.devices = append(d.interrogation.devices, d)
		addAddresses := func(conditions []config.ObjectCondition) {
			for _, condition := range conditions {
				d.interrogation.addresses[condition.GetObject().Address] = true
			}
		}
		addAddresses(settings.Ready)
		commands := map[string]equipment.Command{}
		for positionName, position := range settings.Positions {
			if addAddresses(position.Status); position.Command != nil {
				scopes := d.getScopes(position.Command)
				server.devicesByPoint[d.getPoint(position.Command)] = d.times
				commands[positionName] = equipment.Command{Output: scopes.point, Scopes: []string{scopes.value, scopes.point, scopes.typeID}}
			}
		}
		devices[name] = builder.NewDevice(name, d, d.times, entry.OperateTimeout, commands)
	}
}

func (d *driver) formatUnit() string {
	return fmt.Sprintf("%s common address %d", d.settings.Address, d.settings.CommonAddress)
}

func (d *driver) DescribeCheck(bool) timing.Check {
	check := timing.Check{
		Reads: []any{d.interrogation}, SharedRead: d.interrogation, RequestTimeout: d.interrogation.getTimeout(), IsSilent: d.interrogation.unit.IsSilent.Load(),
	}
	for _, position := range d.settings.Positions {
		check.HasSelect = check.HasSelect || position.Command != nil && !position.Command.IsDirect
	}
	return check
}

func (d *driver) ReadState(ctx context.Context, priority equipment.Priority, includesReady bool) (state equipment.State, err error) {
	startedAt := time.Now()
	values, err := d.interrogation.readValues(ctx, priority)
	if err != nil {
		return state, err
	}
	// The statuses of a valid configuration exclude each other. A bad point of one position does not hide another that holds without it.
	var qualityErr error
	for name, position := range d.settings.Positions {
		if err := values.checkQuality(position.Status); err == nil && values.checkConditions(position.Status) == nil {
			state.Position = name
		} else if err != nil && (qualityErr == nil || err.Error() < qualityErr.Error()) {
			qualityErr = err
		}
	}
	if acknowledgedAt := d.acknowledgedAt.Load(); acknowledgedAt != nil {
		state.AcknowledgedAt = *acknowledgedAt
	}
	if d.times.RecordPosition(state.Position, startedAt); state.Position == "" && qualityErr != nil {
		return state, qualityErr
	}
	if err := cmp.Or(values.checkQuality(d.settings.Ready), values.checkConditions(d.settings.Ready)); includesReady && err != nil {
		state.NotReady = fmt.Errorf("not ready: %w", err)
	}
	return state, nil
}

// Rehearse sends no select, since an outstation that is set up for direct commands may execute one.
func (d *driver) Rehearse(context.Context, equipment.Priority, string) error { return nil }

// ResetOutput has nothing to do, since the outstation ends each pulse itself.
func (d *driver) ResetOutput(context.Context, equipment.Priority, string, string, func() error) error {
	return nil
}
