// Package catalogue holds the actions and devices that controllers have reported, and finds where the members of an action disagree.
// Stations send everything again to a centre that has restarted. Only the actions are stored, so that a text with several groups
// does not seem to have one while the others are silent.
package catalogue

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxItemCount is that of the largest client.EquipmentReport.
const maxItemCount = 2500

type itemSet map[feed.ItemKey]feed.Item

// stationRecord is one station's part of a Catalogue.
type stationRecord struct {
	// current is nil until a whole set has arrived.
	current itemSet
	// faults describes the devices of current that cannot be read.
	faults string
	// hasDevices means that current is a set that the station has sent, and not the stored actions.
	hasDevices bool
	// changes has what has arrived since current was updated. With isReplacement it takes the place of current.
	changes       itemSet
	isReplacement bool
	// process is 0 while the station has to start again.
	process, base, version uint32
}

// Catalogue is safe for concurrent use. The zero value is empty.
type Catalogue struct {
	// isLocal means that it has only the node's own station.
	isLocal  bool
	mutex    sync.RWMutex
	stations map[fleet.StationID]*stationRecord
	// holders has the stations that show each action.
	holders map[string][]fleet.StationID
	// unsaved has the stations whose actions have changed since SaveActions.
	unsaved map[fleet.StationID]bool
	// awaited has the stations whose actions were lost with the database, and have not arrived again.
	awaited map[fleet.StationID]bool
	// itemCount is the sum of stationRecord.countItems. itemLimit replaces maxTotalItemCount unless it is 0.
	itemCount, itemLimit int
}

// ApplyUpdate takes feed.Report.Equipment, which may be nil, and returns feed.Acknowledgement.NeedsEquipment.
// Readers see no change but that of a known device until the update with IsLast, so that a partly sent set causes no warning.
func (c *Catalogue) ApplyUpdate(station fleet.StationID, update *feed.EquipmentUpdate) (needsEquipment bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.stations[station]
	if record != nil && record.isRefused() && c.itemCount+maxItemCount <= c.getItemLimit() {
		record.process = 0
	}
	if update == nil {
		return record == nil || record.process == 0
	}
	if c.stations == nil {
		c.stations, c.holders, c.unsaved = map[fleet.StationID]*stationRecord{}, map[string][]fleet.StationID{}, map[fleet.StationID]bool{}
	}
	if record == nil {
		record = &stationRecord{}
		c.stations[station] = record
	}
	previousCount := record.countItems()
	defer func() { c.enforceLimit(station, record, previousCount) }()
	if update.Process != record.process || update.Base > record.base {
		record.process, record.base, record.version, record.changes, record.isReplacement = update.Process, update.Base, 0, nil, true
	}
	switch {
	case update.Base < record.base || update.To <= record.version || record.isRefused():
		return false
	case update.From > record.version:
		record.process = 0
		return true
	}
	if record.version = update.To; record.changes == nil {
		record.changes = itemSet{}
	}
	hasShownDevice := false
	for _, item := range update.Items {
		if len(record.changes) < maxItemCount {
			record.changes[item.ItemKey] = item
		}
		if _, isKnown := record.current[item.ItemKey]; isKnown && item.Kind == feed.ItemDevice {
			record.current[item.ItemKey], hasShownDevice = item, true
		}
	}
	if update.IsLast {
		c.showChanges(station, record)
	} else if hasShownDevice {
		record.faults = describeFaults(record.current)
	}
	return false
}

func (c *Catalogue) showChanges(station fleet.StationID, record *stationRecord) {
	for key, item := range record.changes {
		if key.Kind == feed.ItemAction && !reflect.DeepEqual(item, record.current[key]) {
			c.unsaved[station] = true
		}
	}
	if record.isReplacement {
		for key := range record.current {
			if key.Kind != feed.ItemAction {
				continue
			} else if _, isKept := record.changes[key]; !isKept {
				c.unsaved[station] = true
			}
			if c.holders[key.Name] = slices.DeleteFunc(c.holders[key.Name], func(id fleet.StationID) bool { return id == station }); len(c.holders[key.Name]) == 0 {
				delete(c.holders, key.Name)
			}
		}
		record.current = itemSet{}
	}
	for key, item := range record.changes {
		_, isKnown := record.current[key]
		if !isKnown && len(record.current) >= maxItemCount {
			continue
		}
		if record.current[key] = item; !isKnown && key.Kind == feed.ItemAction {
			c.holders[key.Name] = append(c.holders[key.Name], station)
		}
	}
	delete(c.awaited, station)
	record.changes, record.isReplacement, record.faults, record.hasDevices = nil, false, describeFaults(record.current), true
}

// listItems returns those of one kind, in order of name.
func (s itemSet) listItems(kind feed.ItemKind) []feed.Item {
	items := slices.DeleteFunc(slices.Collect(maps.Values(s)), func(item feed.Item) bool { return item.Kind != kind })
	slices.SortFunc(items, func(a, b feed.Item) int { return strings.Compare(a.Name, b.Name) })
	return items
}

// describeFaults names the devices that cannot be read, with the cause of the first.
func describeFaults(items itemSet) string {
	if items.hasRefusal() {
		return "the centre's catalogue is full, and shows no device of this station"
	}
	faulty := slices.DeleteFunc(items.listItems(feed.ItemDevice), func(device feed.Item) bool { return device.Fault == "" })
	if len(faulty) == 0 {
		return ""
	}
	description := faulty[0].Name + ": " + faulty[0].Fault
	if len(faulty) > 1 {
		description += "; also " + joinSome(faulty[1:], func(device feed.Item) string { return feed.TruncateText(device.Name, fleet.MaxNameBytes/2) })
	}
	return description
}

// getItems requires the mutex.
func (c *Catalogue) getItems(station fleet.StationID) itemSet {
	if record := c.stations[station]; record != nil {
		return record.current
	}
	return nil
}

// DescribeFaults returns the empty string if the station has reported no device that cannot be read. hasDevices is false from
// the centre's start until the station's whole set has arrived.
func (c *Catalogue) DescribeFaults(station fleet.StationID) (faults string, hasDevices bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if record := c.stations[station]; record != nil {
		return record.faults, record.hasDevices
	}
	return "", false
}

// IsAwaitingDevices reports whether the station is sending the whole set of its items.
func (c *Catalogue) IsAwaitingDevices(station fleet.StationID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	record := c.stations[station]
	return record != nil && record.isReplacement
}

// IsCurrent is false from the centre's start until the station's whole set has arrived, and while part of a change is on its way.
func (c *Catalogue) IsCurrent(station fleet.StationID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	record := c.stations[station]
	return record != nil && record.hasDevices && record.changes == nil
}

// FindFailureCause returns the empty string unless spec is the last failure of its action at station.
func (c *Catalogue) FindFailureCause(station fleet.StationID, spec *decision.Spec) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if failure := c.getItems(station)[feed.ItemKey{Kind: feed.ItemFailure, Name: feed.NormalizeAction(spec.Action)}]; failure.Decision == spec.ID {
		return failure.Text
	}
	return ""
}

// GetReport returns what station has reported, if it has.
func (c *Catalogue) GetReport(stations *fleet.Fleet, station fleet.StationID) (report client.EquipmentReport, isFound bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	items := c.getItems(station)
	if items.hasRefusal() {
		return report, false
	}
	for _, device := range items.listItems(feed.ItemDevice) {
		report.Devices = append(report.Devices, client.DeviceState{Name: device.Name, Position: device.Position, NotReady: device.NotReady, Fault: device.Fault})
	}
	for _, action := range items.listItems(feed.ItemAction) {
		template := client.ActionTemplate{Action: action.Name, Members: listMemberNames(stations, &action), Description: action.Text, InPosition: action.IsInPosition}
		if failure, hasFailed := items[feed.ItemKey{Kind: feed.ItemFailure, Name: action.Name}]; hasFailed {
			template.LastFailure = &client.Failure{Decision: failure.Decision.String(), Cause: failure.Text}
		}
		report.Actions = append(report.Actions, template)
	}
	return report, items != nil
}
