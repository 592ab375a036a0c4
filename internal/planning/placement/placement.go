// Package placement says which stations relay for which. A Placement is a function of the fleet file
// alone, and is immutable. Stations need not agree on it, since every decision carries its own route.
package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const (
	// A cell has about this many stations, unless its tower has fewer. Smaller cells mean more links
	// between relays; in larger ones a frame to each member takes too long.
	minCellSize = 14
	maxCellSize = 48
	// typicalLinkCount is the number of links of a busy relay.
	typicalLinkCount = 32
)

// Cell is a relay and the stations that it serves. An area relay is one of its own members.
type Cell struct {
	Relay *fleet.Station
	// SecondaryRelay, unless nil, relays new decisions while an area relay is lost or slow.
	SecondaryRelay *fleet.Station
	Members        []*fleet.Station
	// Capacity is the relay's link, and the members' part of their tower.
	Capacity scheduler.Capacity
}

// Placement is the cells and link classes of one fleet.
type Placement struct {
	fleet *fleet.Fleet
	// areaCells and wiredCells map a member to its cell of each kind.
	areaCells, wiredCells map[fleet.StationID]*Cell
	byRelay               map[fleet.StationID]*Cell
	relays                []*fleet.Station
	classes               map[classKey]int
}

// classKey is the label of a link's class, or the whole link if it has no label.
type classKey fleet.Link

func getClassKey(link fleet.Link) classKey {
	if link.Class != "" {
		return classKey{Class: link.Class}
	}
	return classKey(link)
}

type memoKey struct{}

// Get returns the placement of f, which is computed once per Fleet.
func Get(f *fleet.Fleet) *Placement {
	return f.Memoize(memoKey{}, func() any { return build(f) }).(*Placement)
}

// build splits each tower's stations into compact cells, and makes the best link of each cell its
// relay. A relay shares its members' tower, so a dark tower takes no other station's relay.
func build(f *fleet.Fleet) *Placement {
	p := &Placement{
		fleet: f, areaCells: make(map[fleet.StationID]*Cell, len(f.Stations())), wiredCells: map[fleet.StationID]*Cell{},
		byRelay: map[fleet.StationID]*Cell{}, classes: map[classKey]int{},
	}
	var members, wired []*fleet.Station
	for index := range f.Stations() {
		station := &f.Stations()[index]
		switch {
		case station.IsCentre:
			continue
		case station.RelayOnly:
			wired = append(wired, station)
		default:
			members = append(members, station)
		}
		if _, found := p.classes[getClassKey(station.Link)]; !found {
			p.classes[getClassKey(station.Link)] = len(p.classes) % wire.MaxClasses
		}
	}
	slices.SortStableFunc(members, func(a, b *fleet.Station) int { return cmp.Compare(a.Tower.Name, b.Tower.Name) })
	for rest := slices.Clone(members); len(rest) > 0; {
		towerSize := 1
		for towerSize < len(rest) && rest[towerSize].Tower.Name == rest[0].Tower.Name {
			towerSize++
		}
		cells := splitIntoCells(rest[:towerSize], countRelays(rest[:towerSize]))
		shareUnmetered(cells)
		for _, stations := range cells {
			cell := p.addCell(p.areaCells, ChooseRelay(stations), stations)
			if tower := rest[0].Tower; tower.Name != "" {
				cell.Capacity.TowerRate = scheduler.GetUsableRate(tower.Rate)
				cell.Capacity.TowerShare = cell.Capacity.TowerRate * float64(len(stations)) / float64(towerSize)
			}
			if others := slices.DeleteFunc(slices.Clone(stations), func(s *fleet.Station) bool { return s == cell.Relay }); len(others) > 0 {
				cell.SecondaryRelay = ChooseRelay(others)
			}
			p.relays = append(p.relays, cell.Relay)
		}
		rest = rest[towerSize:]
	}
	if len(wired) > 0 && len(members) >= len(wired) {
		for index, stations := range splitIntoCells(members, len(wired)) {
			p.addCell(p.wiredCells, wired[index], stations)
		}
	}
	return p
}

func (p *Placement) addCell(cells map[fleet.StationID]*Cell, relay *fleet.Station, members []*fleet.Station) *Cell {
	cell := &Cell{Relay: relay, Members: members, Capacity: scheduler.Capacity{Link: relay.Link.Rate}}
	for _, station := range members {
		cells[station.ID] = cell
	}
	p.byRelay[relay.ID] = cell
	return cell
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
				if !station.Link.Metered && station != relay && (nearest == nil || compareDistance(cell[0], station, *nearest) < 0) {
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

// ChooseRelay returns the first station whose link adds the least time to a level: its delay, and one
// frame for each of a relay's usual peers. It returns a metered station only if all are metered. A relay keeps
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

// getTurnTime returns what a relay's link adds to a level, or clock.Never for a link that does not exist.
func getTurnTime(link fleet.Link) time.Duration {
	if link.Rate == 0 {
		return clock.Never
	}
	return link.Delay + link.GetSendTime(typicalLinkCount*scheduler.FrameBytes)
}

// GetFleet returns the fleet of the placement.
func (p *Placement) GetFleet() *fleet.Fleet { return p.fleet }

// FindAreaCell returns the area cell of a member, or nil for any other station.
func (p *Placement) FindAreaCell(station fleet.StationID) *Cell { return p.areaCells[station] }

// FindWiredCell returns the wired cell of a member, or nil if it has none.
func (p *Placement) FindWiredCell(station fleet.StationID) *Cell { return p.wiredCells[station] }

// FindServedCell returns the cell that station is the relay of, or nil.
func (p *Placement) FindServedCell(station fleet.StationID) *Cell { return p.byRelay[station] }

// GetCapacity returns what a station may send and receive. A relay and its secondary relay have their cell's share of the tower.
func (p *Placement) GetCapacity(station *fleet.Station) scheduler.Capacity {
	var capacity scheduler.Capacity
	if cell := p.areaCells[station.ID]; cell != nil && (cell.Relay == station || cell.SecondaryRelay == station) {
		capacity = cell.Capacity
	}
	capacity.Link = station.Link.Rate
	return capacity
}

// CountAreaRelays returns the number of area relays.
func (p *Placement) CountAreaRelays() int { return len(p.relays) }

// CountClasses returns the number of link classes, from 1 to wire.MaxClasses.
func (p *Placement) CountClasses() int { return min(max(len(p.classes), 1), wire.MaxClasses) }

// GetClass returns the index of a station's link class.
func (p *Placement) GetClass(station *fleet.Station) int { return p.classes[getClassKey(station.Link)] }
