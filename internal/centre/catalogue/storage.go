package catalogue

import (
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxStationsPerSave bounds the time for which one write holds up the reports.
const maxStationsPerSave = 1000

// RestoreActions shows the stored actions of station until it reports. It must precede every ApplyUpdate.
func (c *Catalogue) RestoreActions(station fleet.StationID, actions []feed.Item) {
	c.ApplyUpdate(station, &feed.EquipmentUpdate{Process: 1, To: 1, IsLast: true, Items: actions})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stations[station].process = 0
	delete(c.unsaved, station)
}

// SaveActions passes save the actions of stations at which they have changed. After an error the next call passes them again.
func (c *Catalogue) SaveActions(save func(map[fleet.StationID][]feed.Item) error) error {
	changed := map[fleet.StationID][]feed.Item{}
	c.mutex.Lock()
	for station := range c.unsaved {
		if len(changed) == maxStationsPerSave {
			break
		}
		changed[station] = c.stations[station].current.listItems(feed.ItemAction)
		delete(c.unsaved, station)
	}
	c.mutex.Unlock()
	if len(changed) == 0 {
		return nil
	}
	err := save(changed)
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for station := range changed {
			c.unsaved[station] = true
		}
	}
	return err
}
