package daemon

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// SetEquipment is api.EquipmentHolder.SetEquipment.
func (d *driver) SetEquipment(items []feed.Item) error {
	return d.callEngine(func(now clock.Now) error {
		d.engine.SetEquipment(now, items)
		return nil
	})
}

// GetEquipment is api.EquipmentHolder.GetEquipment.
func (d *driver) GetEquipment() (items []feed.Item, err error) {
	err = d.callEngine(func(clock.Now) error {
		items = d.engine.GetEquipment()
		return nil
	})
	return items, err
}
