package centre

import (
	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// describeTraffic returns nil unless station has reported a count of month since the centre's start.
func (c *Centre) describeTraffic(station fleet.StationID, month feed.Month) *client.LinkBytes {
	if stored, _ := c.contacts.traffic.Load(station); stored != nil && stored.(*feed.Traffic).Month == month {
		counts := stored.(*feed.Traffic).Bytes
		return &client.LinkBytes{Primary: counts[fleet.Primary], Backup: counts[fleet.Backup]}
	}
	return nil
}
