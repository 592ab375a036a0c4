package catalogue

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxStationsPerSave bounds the time for which one write holds up the reports.
const maxStationsPerSave = 1000

// RestoreActions shows the stored actions of station until it reports. It must precede every ApplyUpdate.
func (c *Catalogue) RestoreActions(station fleet.StationID, actions []feed.Item) {
	c.ApplyUpdate(station, &feed.EquipmentUpdate{Process: 1, To: 1, IsLast: true, Items: actions})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stations[station].process, c.stations[station].hasDevices = 0, false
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

// SetRefills takes the stations that have yet to repeat what the database has lost. Those with no actions here are awaited until
// their whole set has arrived, or until their refill ends with no part of one.
func (c *Catalogue) SetRefills(stations *fleet.Fleet, refills map[fleet.StationID]time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.awaited, func(id fleet.StationID, _ bool) bool { return c.stations[id] == nil || stations.FindByID(id) == nil })
	for id := range refills {
		if station := stations.FindByID(id); station != nil && station.CanBeMember() && c.getItems(id) == nil {
			if c.awaited == nil {
				c.awaited = map[fleet.StationID]bool{}
			}
			c.awaited[id] = true
		}
	}
}

// IsAwaitingGroup reports whether enough stations are awaited to form a group that the catalogue lacks.
func (c *Catalogue) IsAwaitingGroup() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.awaited) >= protocol.MinMembers
}

// describeAwaited returns the empty string unless IsAwaitingGroup.
func (c *Catalogue) describeAwaited(stations *fleet.Fleet) string {
	if !c.IsAwaitingGroup() {
		return ""
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.awaited) > maxNamesInText {
		return fmt.Sprintf("the centre's database is new, and lacks the actions of %d stations", len(c.awaited))
	}
	return "the centre's database is new, and lacks the actions of " +
		joinSome(slices.Sorted(maps.Keys(c.awaited)), func(id fleet.StationID) string { return formatStation(stations, id) })
}
