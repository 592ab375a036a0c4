package catalogue

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxTotalItemCount allows 100 items for each of 20,000 stations.
const maxTotalItemCount = 2_000_000

// refusalKey is the only item of a station whose set does not fit. No report has an action without a text. As an action it is
// stored, indexed and replaced like any other, so a refusal outlasts a restart and ends with the next set that fits.
var refusalKey = feed.ItemKey{Kind: feed.ItemAction}

func (s itemSet) hasRefusal() bool {
	_, isFound := s[refusalKey]
	return isFound
}

// isRefused is false once the station has begun another set.
func (r *stationRecord) isRefused() bool { return !r.isReplacement && r.current.hasRefusal() }

// countItems is at least half of what the record holds. It is not the sum, so that sending the same set again needs no room.
func (r *stationRecord) countItems() int { return max(len(r.current), len(r.changes)) }

func (c *Catalogue) getItemLimit() int { return cmp.Or(c.itemLimit, maxTotalItemCount) }

// enforceLimit follows each change to record, before which its countItems was previousCount. It requires the mutex.
func (c *Catalogue) enforceLimit(station fleet.StationID, record *stationRecord, previousCount int) {
	if growth := record.countItems() - previousCount; growth > 0 && c.itemCount+growth > c.getItemLimit() {
		record.changes, record.isReplacement = itemSet{refusalKey: {ItemKey: refusalKey}}, true
		c.showChanges(station, record)
	}
	c.itemCount += record.countItems() - previousCount
}

// describeRefusals returns the empty string unless a station of the fleet has been refused.
func (c *Catalogue) describeRefusals(stations *fleet.Fleet) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	refused := slices.DeleteFunc(slices.Clone(c.holders[refusalKey.Name]), func(id fleet.StationID) bool { return stations.FindByID(id) == nil })
	if len(refused) == 0 {
		return ""
	}
	return fmt.Sprintf("the catalogue has reached its limit of %d items, and lacks the equipment of %s", c.getItemLimit(),
		joinSome(refused, func(id fleet.StationID) string { return formatStation(stations, id) }))
}
