package placement

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ListNeighbors returns up to count other members that are likely to share decisions with station.
func (p *Placement) ListNeighbors(station *fleet.Station, count int) []fleet.StationID {
	return ListNearestMembers(p.fleet, station, count)
}

// ListNearestMembers is ListNeighbors for a caller with no Placement.
func ListNearestMembers(stations *fleet.Fleet, station *fleet.Station, count int) []fleet.StationID {
	var nearest []*fleet.Station
	for index := range stations.Stations() {
		if other := &stations.Stations()[index]; other.CanBeMember() {
			nearest = insertNearest(nearest, station, other, count)
		}
	}
	ids := make([]fleet.StationID, len(nearest))
	for index, other := range nearest {
		ids[index] = other.ID
	}
	return ids
}

// ListNearestRelays returns the relays of up to count cells, without station and nearest first.
func (p *Placement) ListNearestRelays(station *fleet.Station, count int) (nearest []*fleet.Station) {
	for _, s := range p.sites {
		for _, cell := range p.listCells(s) {
			nearest = insertNearest(nearest, station, cell.Relay, count)
		}
	}
	return nearest
}

// FindNearestCellRelay returns the cell node of a wired relay that is nearest to station, and a primary one if it has any.
func (l *layout) FindNearestCellRelay(station *fleet.Station, process fleet.StationID) *fleet.Station {
	getRank := func(node *fleet.Station) int {
		return slices.Index(l.ListWiredCells(node.ID), l.positions[node.ID].cell)
	}
	return slices.MinFunc(l.cellRelays[process], func(a, b *fleet.Station) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), compareDistance(station, a, b))
	})
}

// insertNearest keeps the count stations that are nearest to origin, in order.
func insertNearest(nearest []*fleet.Station, origin, other *fleet.Station, count int) []*fleet.Station {
	if other.ID == origin.ID || len(nearest) == count && (count == 0 || compareDistance(origin, other, nearest[count-1]) >= 0) {
		return nearest
	}
	index, _ := slices.BinarySearchFunc(nearest, other, func(a, b *fleet.Station) int { return compareDistance(origin, a, b) })
	nearest = slices.Insert(nearest, index, other)
	return nearest[:min(len(nearest), count)]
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
