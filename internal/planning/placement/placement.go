// Package placement says which nodes relay for which stations. A Placement is a function of the fleet file and of
// the wired relays that are lost, and is immutable. Stations need not agree on it, since every decision carries its own route.
package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// Cell is a relay and the stations that it serves. A field relay is one of its own members. A wired one is a cell node of
// a wired relay, and no member.
type Cell struct {
	Relay *fleet.Station
	// SecondaryRelay, unless nil, replaces the relay. That of a wired cell is a cell node of another wired relay.
	SecondaryRelay *fleet.Station
	Members        []*fleet.Station
	// SlowestRate is that of the members' links, in a wired cell.
	SlowestRate fleet.BitRate
	// Capacity is the relay's link, and the members' part of their tower.
	Capacity scheduler.Capacity
}

// IsWired reports whether a wired relay serves the cell.
func (c *Cell) IsWired() bool { return c.Relay.RelayOnly }

// site is a tower, or one field cell of the stations that have none, with each way to serve it.
type site struct {
	// wiredCells holds the cell of its primary wired relay, and that of its secondary one. It may lack either.
	wiredCells []*Cell
	fieldCells []*Cell
	members    []*fleet.Station
	// anchor is the member with the lowest ID, which a new station does not change.
	anchor *fleet.Station
}

// position is the site of a member or a cell node.
type position struct {
	site *site
	// cell is the field cell of a member, or the cell that a cell node is the relay of.
	cell *Cell
}

// layout is the part of a Placement that follows from the fleet file alone.
type layout struct {
	fleet *fleet.Fleet
	sites []*site
	// memberPositions is parallel to the stations of fleet.
	memberPositions []position
	cellPositions   map[fleet.StationID]position
	// cellRelays maps each of wiredRelays to its cell nodes.
	wiredRelays []fleet.StationID
	cellRelays  map[fleet.StationID][]*fleet.Station
	classes     map[classKey]int
}

// Placement is the cells and link classes of one fleet.
type Placement struct {
	*layout
	// lostRelays is the wired relays that serve no cell, in order of ID.
	lostRelays []fleet.StationID
	relayCount int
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

// Get returns the placement of f with no wired relay lost, which is computed once per Fleet.
func Get(f *fleet.Fleet) *Placement {
	return f.Memoize(memoKey{}, func() any { return buildLayout(f).WithLostRelays(nil) }).(*Placement)
}

func buildLayout(f *fleet.Fleet) *layout {
	l := &layout{
		fleet: f, memberPositions: make([]position, len(f.Stations())), cellPositions: map[fleet.StationID]position{},
		cellRelays: map[fleet.StationID][]*fleet.Station{}, classes: map[classKey]int{},
	}
	var members, wiredRelays []*fleet.Station
	for index := range f.Stations() {
		station := &f.Stations()[index]
		switch {
		case station.IsCentre:
			continue
		case station.RelayOnly:
			wiredRelays = append(wiredRelays, station)
		default:
			members = append(members, station)
		}
		if _, found := l.classes[getClassKey(station.Link)]; !found {
			l.classes[getClassKey(station.Link)] = len(l.classes) % wire.MaxClasses
		}
	}
	slices.SortStableFunc(members, func(a, b *fleet.Station) int { return cmp.Compare(a.Tower.Name, b.Tower.Name) })
	for rest := members; len(rest) > 0; {
		towerSize := 1
		for towerSize < len(rest) && rest[towerSize].Tower.Name == rest[0].Tower.Name {
			towerSize++
		}
		if cells := buildFieldCells(rest[:towerSize]); rest[0].Tower.Name != "" {
			l.addSite(rest[:towerSize], cells...)
		} else {
			for _, cell := range cells {
				l.addSite(cell.Members, cell)
			}
		}
		rest = rest[towerSize:]
	}
	l.addWiredCells(wiredRelays)
	l.wiredRelays = slices.Sorted(maps.Keys(l.cellRelays))
	return l
}

func (l *layout) addSite(members []*fleet.Station, fieldCells ...*Cell) {
	s := &site{members: members, fieldCells: fieldCells}
	s.anchor = slices.MinFunc(members, func(a, b *fleet.Station) int { return cmp.Compare(a.ID, b.ID) })
	l.sites = append(l.sites, s)
	for _, cell := range fieldCells {
		for _, member := range cell.Members {
			index, _ := l.fleet.FindIndex(member.ID)
			l.memberPositions[index] = position{s, cell}
		}
	}
}

// findPosition returns the zero value for a node that is neither a member nor a cell node.
func (l *layout) findPosition(node fleet.StationID) position {
	if index, found := l.fleet.FindIndex(node); found {
		return l.memberPositions[index]
	}
	return l.cellPositions[node]
}

// WithLostRelays returns the placement of the same fleet in which exactly the wired relays lostRelays serve no cell.
// A tower then falls to its secondary wired relay, and after that to its field relays.
func (l *layout) WithLostRelays(lostRelays []fleet.StationID) *Placement {
	p := &Placement{layout: l, lostRelays: slices.Compact(slices.Sorted(slices.Values(lostRelays)))}
	for _, s := range l.sites {
		p.relayCount += len(p.listCells(s))
	}
	return p
}

// ListLostRelays returns the argument of WithLostRelays in order of ID. The caller must not modify it.
func (p *Placement) ListLostRelays() []fleet.StationID { return p.lostRelays }

// IsLost reports whether node is a lost wired relay, or a cell node of one.
func (p *Placement) IsLost(node fleet.StationID) bool {
	return slices.Contains(p.lostRelays, node.GetProcess())
}

// listCells returns the cells that serve s.
func (p *Placement) listCells(s *site) []*Cell {
	for index, cell := range s.wiredCells {
		if !p.IsLost(cell.Relay.ID) {
			return s.wiredCells[index : index+1]
		}
	}
	return s.fieldCells
}

// FindAreaCell returns the cell of a member, or the one that a cell node serves or would serve. It is nil for any other node.
func (p *Placement) FindAreaCell(node fleet.StationID) *Cell {
	position := p.findPosition(node)
	if position.site != nil {
		if cell := p.listCells(position.site)[0]; cell.IsWired() {
			return cell
		}
	}
	return position.cell
}

// FindServedCell returns the cell that node is the relay of, or nil.
func (p *Placement) FindServedCell(node fleet.StationID) *Cell {
	if cell := p.FindAreaCell(node); cell != nil && cell.Relay.ID == node && !p.IsLost(node) {
		return cell
	}
	return nil
}

// FindFieldCell returns the cell that a member has without wired relays, or nil for any other node.
func (l *layout) FindFieldCell(member fleet.StationID) *Cell {
	if member.IsCell() {
		return nil
	}
	return l.findPosition(member).cell
}

// ListWiredCells returns the cells that wired relays can form of the tower of a member or a cell node: that of the primary
// relay, and that of the secondary one. The caller must not modify the result.
func (l *layout) ListWiredCells(node fleet.StationID) []*Cell {
	if s := l.findPosition(node).site; s != nil {
		return s.wiredCells
	}
	return nil
}

// HasLostWiredRelays reports whether the tower of member has a wired relay, and lostRelays has each one.
func (l *layout) HasLostWiredRelays(member fleet.StationID, lostRelays []fleet.StationID) bool {
	cells := l.ListWiredCells(member)
	return len(cells) > 0 && !slices.ContainsFunc(cells, func(cell *Cell) bool { return !slices.Contains(lostRelays, cell.Relay.ID.GetProcess()) })
}

// ListCellRelays returns the cell nodes that a wired relay runs, primary and secondary. The caller must not modify the result.
func (l *layout) ListCellRelays(process fleet.StationID) []*fleet.Station {
	return l.cellRelays[process]
}

// GetFleet returns the fleet of the placement.
func (l *layout) GetFleet() *fleet.Fleet { return l.fleet }

// ListWiredRelays returns the wired relays that have a cell node, in order of ID. The caller must not modify the result.
func (l *layout) ListWiredRelays() []fleet.StationID { return l.wiredRelays }

// HasWiredCells reports whether any tower has a wired relay.
func (l *layout) HasWiredCells() bool { return len(l.wiredRelays) > 0 }

// HaveSameSite reports whether two members or cell nodes belong to one tower or, if the fleet file names none, one field cell.
func (l *layout) HaveSameSite(a, b fleet.StationID) bool {
	return l.findPosition(a).site == l.findPosition(b).site
}

// GetSiteID returns the lowest ID in the tower of a member or a cell node, as in HaveSameSite, or zero for any other node.
func (l *layout) GetSiteID(node fleet.StationID) fleet.StationID {
	if s := l.findPosition(node).site; s != nil {
		return s.anchor.ID
	}
	return 0
}

// CanRelay reports whether node is a cell node, or the relay or secondary relay of a field cell, whether or not it serves a cell now.
func (l *layout) CanRelay(node fleet.StationID) bool {
	cell := l.findPosition(node).cell
	return node.IsCell() || cell != nil && (cell.Relay.ID == node || cell.SecondaryRelay != nil && cell.SecondaryRelay.ID == node)
}

// GetCapacity returns what a node may send and receive. A relay and its secondary relay have their cell's share of the tower.
func (p *Placement) GetCapacity(node *fleet.Station) scheduler.Capacity {
	var capacity scheduler.Capacity
	switch cell := p.FindAreaCell(node.ID); {
	case cell == nil:
	case node.ID.IsCell():
		return p.findPosition(node.ID).cell.Capacity
	case cell.Relay == node || cell.SecondaryRelay == node:
		capacity = cell.Capacity
	}
	capacity.Link = node.Link.Rate
	return capacity
}

// CountAreaRelays returns the number of cells.
func (p *Placement) CountAreaRelays() int { return p.relayCount }

// CountClasses returns the number of link classes, from 1 to wire.MaxClasses.
func (l *layout) CountClasses() int { return min(max(len(l.classes), 1), wire.MaxClasses) }

// GetClass returns the index of a station's link class.
func (l *layout) GetClass(station *fleet.Station) int { return l.classes[getClassKey(station.Link)] }
