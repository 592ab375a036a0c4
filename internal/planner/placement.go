package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
)

// A cell has about this many stations, unless its tower has fewer.
const (
	minCellSize = 14
	maxCellSize = 48
)

// Placement says which stations relay for which. It is a function of the fleet file alone, and
// is immutable. Stations need not agree on it, since every decision carries its own route.
type Placement struct {
	fleet *fleet.Fleet
	// areaRelay and wiredRelay map a station to its relay of each kind.
	areaRelay, wiredRelay map[fleet.StationID]*fleet.Station
	cells                 map[fleet.StationID]cellSummary
	relays                []*fleet.Station
	towerSizes            map[string]int
	// hasSlowLink is true if the link of some station cannot carry frames at link.MinInterval.
	hasSlowLink bool
}

// cellSummary describes the stations that one relay serves, itself included unless it is wired.
type cellSummary struct {
	size int
	// towerShare is their part of their towers' capacity, in bytes per second.
	towerShare float64
}

type placementKey struct{}

// GetPlacement returns the placement of f, which is computed once per Fleet.
func GetPlacement(f *fleet.Fleet) *Placement {
	return f.Memoize(placementKey{}, func() any { return newPlacement(f) }).(*Placement)
}

// newPlacement splits each tower's stations into compact cells, and makes the best link of each
// cell its relay. A relay shares its members' tower, so a dark tower takes no other station's relay.
func newPlacement(f *fleet.Fleet) *Placement {
	p := &Placement{
		fleet: f, areaRelay: make(map[fleet.StationID]*fleet.Station, len(f.Stations())),
		wiredRelay: map[fleet.StationID]*fleet.Station{}, cells: map[fleet.StationID]cellSummary{}, towerSizes: map[string]int{},
	}
	var members, wired []*fleet.Station
	for index := range f.Stations() {
		if station := &f.Stations()[index]; station.RelayOnly {
			wired = append(wired, station)
		} else if !station.IsCentre {
			members = append(members, station)
			p.towerSizes[station.Tower.Name]++
			p.hasSlowLink = p.hasSlowLink || 2*station.Link.GetSendTime(link.FrameBytes) > link.MinInterval
		}
	}
	slices.SortStableFunc(members, func(a, b *fleet.Station) int { return cmp.Compare(a.Tower.Name, b.Tower.Name) })
	for rest := slices.Clone(members); len(rest) > 0; {
		towerSize := p.towerSizes[rest[0].Tower.Name]
		for _, cell := range splitIntoCells(rest[:towerSize], countRelays(rest[:towerSize])) {
			p.addCell(p.areaRelay, chooseRelay(cell), cell)
		}
		rest = rest[towerSize:]
	}
	if len(wired) > 0 && len(members) >= len(wired) {
		for index, cell := range splitIntoCells(members, len(wired)) {
			p.addCell(p.wiredRelay, wired[index], cell)
		}
	}
	return p
}

// countRelays returns how many relays one tower's stations get. About half of a tower's traffic is its
// relays', so with more than this the tower fills before their links do, and every further relay
// adds links between relays.
func countRelays(stations []*fleet.Station) int {
	size, count := float64(len(stations)), math.Inf(1)
	if tower := stations[0].Tower; tower.Name != "" {
		count = float64(tower.Rate) / float64(2*chooseRelay(stations).Link.Rate)
	}
	return max(int(math.Round(min(max(count, size/maxCellSize), size/minCellSize))), 1)
}

func (p *Placement) addCell(relayOf map[fleet.StationID]*fleet.Station, relay *fleet.Station, cell []*fleet.Station) {
	summary := cellSummary{size: len(cell)}
	for _, station := range cell {
		relayOf[station.ID] = relay
		summary.towerShare += p.getTowerShare(station)
	}
	p.relays, p.cells[relay.ID] = append(p.relays, relay), summary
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

// chooseRelay returns the station whose link adds the least time to a level: its delay, and one
// frame for each of a relay's usual peers.
func chooseRelay(stations []*fleet.Station) *fleet.Station {
	const peerCount = 32
	return slices.MinFunc(stations, func(a, b *fleet.Station) int {
		return cmp.Compare(a.Link.Delay+a.Link.GetSendTime(peerCount*link.FrameBytes), b.Link.Delay+b.Link.GetSendTime(peerCount*link.FrameBytes))
	})
}

// IsRelay reports whether any station has id as its relay.
func (p *Placement) IsRelay(id fleet.StationID) bool { return p.cells[id].size > 0 }

// ListRelays returns the relays that serve station: its area relay, and its wired one if any.
func (p *Placement) ListRelays(station fleet.StationID) []*fleet.Station {
	return slices.DeleteFunc([]*fleet.Station{p.areaRelay[station], p.wiredRelay[station]}, func(s *fleet.Station) bool { return s == nil })
}

// ListNeighbors returns up to count other stations that are likely to share decisions with station.
func (p *Placement) ListNeighbors(station *fleet.Station, count int) []fleet.StationID {
	var nearest []*fleet.Station
	for index := range p.fleet.Stations() {
		other := &p.fleet.Stations()[index]
		if other.ID == station.ID || !other.CanBeMember() || len(nearest) == count && compareDistance(station, other, nearest[count-1]) >= 0 {
			continue
		}
		at, _ := slices.BinarySearchFunc(nearest, other, func(a, b *fleet.Station) int { return compareDistance(station, a, b) })
		nearest = slices.Insert(nearest, at, other)
		nearest = nearest[:min(len(nearest), count)]
	}
	ids := make([]fleet.StationID, len(nearest))
	for index, other := range nearest {
		ids[index] = other.ID
	}
	return ids
}

// findStandby returns the relay nearest to station other than primary, or nil. It prefers a relay
// of the same kind as primary.
func (p *Placement) findStandby(station, primary *fleet.Station) *fleet.Station {
	var best *fleet.Station
	for _, relay := range p.relays {
		isBetter := best == nil || relay.RelayOnly == best.RelayOnly && compareDistance(station, relay, best) < 0 ||
			relay.RelayOnly != best.RelayOnly && relay.RelayOnly == primary.RelayOnly
		if isBetter && relay.ID != primary.ID {
			best = relay
		}
	}
	return best
}

// compareDistance orders a and b by distance from origin, or by closeness of ID without locations.
func compareDistance(origin, a, b *fleet.Station) int {
	getSquare := func(s *fleet.Station) float64 {
		dx, dy := s.Location.X-origin.Location.X, s.Location.Y-origin.Location.Y
		return dx*dx + dy*dy
	}
	getIDGap := func(s *fleet.Station) fleet.StationID { return max(s.ID, origin.ID) - min(s.ID, origin.ID) }
	return cmp.Or(cmp.Compare(getSquare(a), getSquare(b)), cmp.Compare(getIDGap(a), getIDGap(b)))
}

// getTowerShare returns the bytes per second that one station can count on from its tower.
func (p *Placement) getTowerShare(station *fleet.Station) float64 {
	if station.Tower.Name == "" {
		return station.Link.Rate.BytesPerSecond()
	}
	return station.Tower.Rate.BytesPerSecond() / float64(p.towerSizes[station.Tower.Name])
}
