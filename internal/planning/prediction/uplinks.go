package prediction

import (
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// findDownUplinks returns which links of a station with a backup link are reported as down.
func (c *Conditions) findDownUplinks(station *fleet.Station) (isDown [fleet.UplinkCount]bool) {
	for _, link := range c.DownLinks {
		for id := range fleet.UplinkCount {
			isDown[id] = isDown[id] || c.Covers(link, station, id)
		}
	}
	return isDown
}

// Covers reports whether link stands for one link of station.
func (c *Conditions) Covers(link wire.DownLink, station *fleet.Station, id fleet.UplinkID) bool {
	if link.Station == station.ID && link.Uplink == id {
		return true
	}
	if !link.IsTowerWide {
		return false
	}
	named := c.Placement.GetFleet().FindByID(link.Station)
	return named != nil && named.GetUplink(link.Uplink).Tower.Name == station.GetUplink(id).Tower.Name
}

// IsTowerDown reports whether the tower of a station's primary link is reported as dark.
func (c *Conditions) IsTowerDown(station *fleet.Station) bool {
	return slices.ContainsFunc(c.DownLinks, func(link wire.DownLink) bool { return link.IsTowerWide && c.Covers(link, station, fleet.Primary) })
}

// GetMovedCapacityShare returns the least capacity share among the members whose tower is dark, or 1.
func (c *Conditions) GetMovedCapacityShare(members []fleet.StationID) float64 {
	share := 1.0
	for index := 0; len(c.DownLinks) > 0 && index < len(members); index++ {
		if member := c.Placement.GetFleet().FindByID(members[index]); member != nil && c.IsTowerDown(member) {
			share = min(share, c.GetCapacityShare(member.ID))
		}
	}
	return share
}

// HasSpareLink reports whether a station has two links that work.
func (c *Conditions) HasSpareLink(station *fleet.Station) bool {
	return station.HasBackup() && c.findDownUplinks(station) == [fleet.UplinkCount]bool{}
}

// IsOnSlowerBackup reports whether a station's primary link is down, and its backup link takes longer to cross.
func (c *Conditions) IsOnSlowerBackup(station *fleet.Station) bool {
	return station.HasBackup() && c.findDownUplinks(station)[fleet.Primary] &&
		NewCrossing(station.Backup.Link, wire.ClassDelay{}).Delay > NewCrossing(station.Link, wire.ClassDelay{}).Delay
}

// GetBackupDelay returns the seconds that slower backup links add to a level of members.
func (c *Conditions) GetBackupDelay(members []fleet.StationID) float64 {
	if len(c.DownLinks) == 0 || c.AssumesPrimaryLinks {
		return 0
	}
	getExcess := func(station *fleet.Station) float64 {
		if !c.IsOnSlowerBackup(station) {
			return 0
		}
		return NewCrossing(station.Backup.Link, wire.ClassDelay{}).Delay - NewCrossing(station.Link, wire.ClassDelay{}).Delay
	}
	var memberExcess, relayExcess float64
	for _, id := range members {
		if member := c.Placement.GetFleet().FindByID(id); member != nil && c.Placement.FindAreaCell(id) != nil {
			memberExcess, relayExcess = max(memberExcess, getExcess(member)), max(relayExcess, getExcess(c.ChooseRelay(member)))
		}
	}
	// A level crosses a member's link twice, and the links of relays four times.
	return 2*memberExcess + 4*relayExcess
}

// newStationCrossing returns the crossing of the link that a station uses now.
func (c *Conditions) newStationCrossing(station *fleet.Station, class wire.ClassDelay) Crossing {
	primary := NewCrossing(station.Link, class)
	if !station.HasBackup() {
		return primary
	}
	backup := NewCrossing(station.Backup.Link, class)
	switch {
	case c.IsOnSlowerBackup(station) && !c.AssumesPrimaryLinks:
		// A report for a whole tower may include links that work, so a faster backup link does not count.
		return backup
	case c.HasSpareLink(station):
		primary.SpareDelay = backup.Delay
	}
	return primary
}

// GetFadeWait returns the seconds after which some member is still held up by a fade with missProbability.
func (c *Conditions) GetFadeWait(members []*fleet.Station, missProbability float64) float64 {
	if c.Fade == 0 {
		return 0
	}
	getWait := func(fade, fadedCount float64) float64 {
		return fade * math.Log(max(min(fadedCount, 1)/missProbability, 1))
	}
	var singleCount, doubleCount, failoverTime float64
	for _, member := range members {
		relay := c.ChooseRelay(member)
		if !c.HasSpareLink(member) || !relay.RelayOnly && !c.HasSpareLink(relay) {
			singleCount++
			continue
		}
		own, relayDelay := c.GetUsualCrossing(member), c.GetUsualCrossing(relay).Delay
		doubleCount, failoverTime = doubleCount+1, max(failoverTime, timeoutHops*(own.Delay+relayDelay)+own.SpareDelay)
	}
	fade, linkLoss := c.Fade.Seconds(), c.Loss/2
	// Two independent fades overlap for half as long as each lasts.
	doubleWait := max(failoverTime, getWait(fade/2, doubleCount*linkLoss*linkLoss))
	return min(max(getWait(fade, singleCount*linkLoss), doubleWait), getWait(fade, (singleCount+doubleCount)*linkLoss))
}
