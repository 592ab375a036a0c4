package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

const (
	// A field cell has about this many stations, unless its tower has fewer. Smaller cells mean more links
	// between relays; in larger ones a frame to each member takes too long.
	minCellSize = 14
	maxCellSize = 48
	// typicalLinkCount is the number of links of a busy relay.
	typicalLinkCount = 32
)

// buildFieldCells splits one tower's stations, which it reorders, into compact cells, and makes the best link of each
// cell its relay. A relay shares its members' tower, so a dark tower takes no other station's relay.
func buildFieldCells(stations []*fleet.Station) (cells []*Cell) {
	parts := splitIntoCells(stations, countRelays(stations))
	shareUnmetered(parts)
	for _, members := range parts {
		relay := ChooseRelay(members)
		cell := &Cell{Relay: relay, Members: members, Capacity: scheduler.Capacity{Link: relay.Link.Rate}}
		if tower := relay.Tower; tower.Name != "" {
			cell.Capacity.TowerRate = scheduler.GetUsableRate(tower.Rate)
			cell.Capacity.TowerShare = cell.Capacity.TowerRate * float64(len(members)) / float64(len(stations))
		}
		if others := slices.DeleteFunc(slices.Clone(members), func(s *fleet.Station) bool { return s == relay }); len(others) > 0 {
			cell.SecondaryRelay = ChooseRelay(others)
		}
		cells = append(cells, cell)
	}
	return cells
}

// countRelays returns how many relays one tower's stations get. About half of a tower's traffic is its
// relays', so with more than this the tower fills before their links do, and every further relay
// adds links between relays.
func countRelays(stations []*fleet.Station) int {
	size, count := float64(len(stations)), math.Inf(1)
	if tower := stations[0].Tower; tower.Name != "" {
		count = float64(tower.Rate) / float64(2*ChooseRelay(stations).Link.Rate)
	}
	if unmeteredCount := countUnmetered(stations); unmeteredCount > 0 {
		count = min(count, float64(unmeteredCount))
	}
	return max(int(math.Round(min(max(count, size/maxCellSize), size/minCellSize))), 1)
}

func countUnmetered(stations []*fleet.Station) (count int) {
	for _, station := range stations {
		if !station.Link.Metered {
			count++
		}
	}
	return count
}

// shareUnmetered gives each cell of only metered stations the nearest unmetered one that another cell
// can spare, in exchange for one of its own.
func shareUnmetered(cells [][]*fleet.Station) {
	for _, cell := range cells {
		if countUnmetered(cell) > 0 {
			continue
		}
		var nearest **fleet.Station
		for _, other := range cells {
			relay := ChooseRelay(other)
			for index, station := range other {
				if !station.Link.Metered && station != relay && (nearest == nil || CompareDistance(cell[0], station, *nearest) < 0) {
					nearest = &other[index]
				}
			}
		}
		if nearest == nil {
			return
		}
		cell[0], *nearest = *nearest, cell[0]
	}
}

// splitIntoCells cuts stations, which it reorders, across their longer extent until there are
// cellCount cells of equal size. Without locations, neighbours in the fleet file stay together.
func splitIntoCells(stations []*fleet.Station, cellCount int) [][]*fleet.Station {
	if cellCount == 1 {
		return [][]*fleet.Station{stations}
	}
	compareX := func(a, b *fleet.Station) int { return cmp.Compare(a.Location.X, b.Location.X) }
	compareY := func(a, b *fleet.Station) int { return cmp.Compare(a.Location.Y, b.Location.Y) }
	width := slices.MaxFunc(stations, compareX).Location.X - slices.MinFunc(stations, compareX).Location.X
	height := slices.MaxFunc(stations, compareY).Location.Y - slices.MinFunc(stations, compareY).Location.Y
	compareAxis := compareX
	if height > width {
		compareAxis = compareY
	}
	slices.SortFunc(stations, func(a, b *fleet.Station) int { return cmp.Or(compareAxis(a, b), cmp.Compare(a.ID, b.ID)) })
	firstCount := cellCount / 2
	cut := len(stations) * firstCount / cellCount
	return append(splitIntoCells(stations[:cut], firstCount), splitIntoCells(stations[cut:], cellCount-firstCount)...)
}

// ChooseRelay returns the first station whose link adds the least time to a level.
// It returns a metered station only if all are metered. A relay keeps
// its members when their tower goes dark, so among equals the best backup link wins.
func ChooseRelay(stations []*fleet.Station) *fleet.Station {
	return slices.MinFunc(stations, func(a, b *fleet.Station) int {
		switch {
		case a.Link.Metered && !b.Link.Metered:
			return 1
		case b.Link.Metered && !a.Link.Metered:
			return -1
		}
		return cmp.Or(cmp.Compare(getTurnTime(a.Link), getTurnTime(b.Link)), cmp.Compare(getTurnTime(a.Backup.Link), getTurnTime(b.Backup.Link)))
	})
}

// getTurnTime returns the delay of a relay's link, and the time of one frame for each of its usual peers.
// It returns clock.Never for a link that does not exist.
func getTurnTime(link fleet.Link) time.Duration {
	if link.Rate == 0 {
		return clock.Never
	}
	return link.Delay + link.GetSendTime(typicalLinkCount*scheduler.FrameBytes)
}
