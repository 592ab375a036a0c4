package placement

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// maxFieldTimeRatio is the share of a wired relay's level time below which a field relay keeps its tower. At equal delays the
// wired relay is better: it halves the traffic on the tower, and a level crosses a third as many lossy links.
const maxFieldTimeRatio = 0.75

// addWiredCells gives each of wiredRelays a compact region of the towers. The other wired relays each back up a compact part
// of that region, so that they share the load of a lost one.
func (l *layout) addWiredCells(wiredRelays []*fleet.Station) {
	anchors := make([]*fleet.Station, len(l.sites))
	for index, s := range l.sites {
		anchors[index] = s.anchor
	}
	for relayIndex, region := range splitIntoRegions(anchors, len(wiredRelays)) {
		primary, others := wiredRelays[relayIndex], slices.Concat(wiredRelays[relayIndex+1:], wiredRelays[:relayIndex])
		if len(others) == 0 {
			others = []*fleet.Station{nil}
		}
		for otherIndex, part := range splitIntoRegions(region, len(others)) {
			for _, anchor := range part {
				l.addWiredSite(l.findPosition(anchor.ID).site, len(region), primary, others[otherIndex])
			}
		}
	}
}

// splitIntoRegions is splitIntoCells for up to maxCount parts, of which none is empty.
func splitIntoRegions(anchors []*fleet.Station, maxCount int) [][]*fleet.Station {
	if count := min(maxCount, len(anchors)); count > 0 {
		return splitIntoCells(anchors, count)
	}
	return nil
}

// addWiredSite gives s a cell at each of wiredRelays that is not nil and is fast enough. Each shares its link among cellCount cells.
func (l *layout) addWiredSite(s *site, cellCount int, wiredRelays ...*fleet.Station) {
	for _, process := range wiredRelays {
		if process == nil {
			continue
		}
		link := process.Link
		link.Rate = max(link.Rate/fleet.BitRate(cellCount), 1)
		if s.isFieldRelayFaster(link, len(l.sites)) {
			continue
		}
		node := l.fleet.FindByID(fleet.NewCellID(process.ID, s.anchor.ID))
		towerRate := s.fieldCells[0].Capacity.TowerRate
		cell := &Cell{Relay: node, Members: s.members, Capacity: scheduler.Capacity{Link: link.Rate, TowerShare: towerRate, TowerRate: towerRate, IsWired: true}}
		cell.SlowestRate = slices.MinFunc(s.members, func(a, b *fleet.Station) int { return cmp.Compare(a.Link.Rate, b.Link.Rate) }).Link.Rate
		s.wiredCells, l.cellRelays[process.ID], l.cellPositions[node.ID] = append(s.wiredCells, cell), append(l.cellRelays[process.ID], node), position{s, cell}
	}
	if cells := s.wiredCells; len(cells) == 2 {
		cells[0].SecondaryRelay, cells[1].SecondaryRelay = cells[1].Relay, cells[0].Relay
	}
}

// isFieldRelayFaster compares the nominal times of a level, which crosses the slowest member's link twice and the links of
// relays four times. A station that is alone on its tower is its own relay, and its link is crossed only twice.
func (s *site) isFieldRelayFaster(wiredLink fleet.Link, siteCount int) bool {
	slowest := slices.MaxFunc(s.members, func(a, b *fleet.Station) int { return cmp.Compare(a.Link.Delay, b.Link.Delay) })
	memberTime := 2 * (slowest.Link.Delay + slowest.Link.GetSendTime(scheduler.FrameBytes))
	return !slices.ContainsFunc(s.fieldCells, func(cell *Cell) bool {
		fieldTime, wiredTime := memberTime+4*getTurnTime(cell.Relay.Link), memberTime+4*getTurnTime(wiredLink)
		if len(s.members) == 1 {
			fieldTime = memberTime + slowest.Link.GetSendTime(min(siteCount, typicalLinkCount)*scheduler.FrameBytes)
			// Only a separate relay sends it invitations, behind which a level may wait.
			wiredTime += slowest.Link.GetSendTime(scheduler.MaxPacketBytes / 2)
		}
		return cell.Relay.Link.Metered || float64(fieldTime) >= maxFieldTimeRatio*float64(wiredTime)
	})
}
