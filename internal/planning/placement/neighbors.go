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
	if count >= len(stations.Stations()) {
		return sortMembers(stations.Stations(), station)
	}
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

// sortMembers returns all other members in the order of insertNearest, which would take quadratic time.
func sortMembers(stations []fleet.Station, origin *fleet.Station) []fleet.StationID {
	distances := make([]distance, 0, len(stations))
	for index := range stations {
		if other := &stations[index]; other.CanBeMember() && other.ID != origin.ID {
			distances = append(distances, measureDistance(origin, other))
		}
	}
	slices.SortFunc(distances, func(a, b distance) int { return cmp.Or(a.compare(b), cmp.Compare(b.station, a.station)) })
	ids := make([]fleet.StationID, len(distances))
	for index := range distances {
		ids[index] = distances[index].station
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
		return slices.Index(l.ListWiredCells(node.ID), l.findPosition(node.ID).cell)
	}
	return slices.MinFunc(l.cellRelays[process], func(a, b *fleet.Station) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), CompareDistance(station, a, b))
	})
}

// insertNearest keeps the count stations that are nearest to origin, in order.
func insertNearest(nearest []*fleet.Station, origin, other *fleet.Station, count int) []*fleet.Station {
	if other.ID == origin.ID || len(nearest) == count && (count == 0 || CompareDistance(origin, other, nearest[count-1]) >= 0) {
		return nearest
	}
	index, _ := slices.BinarySearchFunc(nearest, other, func(a, b *fleet.Station) int { return CompareDistance(origin, a, b) })
	nearest = slices.Insert(nearest, index, other)
	return nearest[:min(len(nearest), count)]
}

// distance is that of station from an origin.
type distance struct {
	square         float64
	idGap, station fleet.StationID
}

func measureDistance(origin, s *fleet.Station) distance {
	dx, dy := s.Location.X-origin.Location.X, s.Location.Y-origin.Location.Y
	return distance{square: dx*dx + dy*dy, idGap: max(s.ID, origin.ID) - min(s.ID, origin.ID), station: s.ID}
}

func (d distance) compare(other distance) int {
	return cmp.Or(cmp.Compare(d.square, other.square), cmp.Compare(d.idGap, other.idGap))
}

// CompareDistance orders a and b by distance from origin, or by closeness of ID without locations.
func CompareDistance(origin, a, b *fleet.Station) int {
	return measureDistance(origin, a).compare(measureDistance(origin, b))
}

// ListAdjacentRelays returns the relays of other cells for which no third is nearer to both them and relay. Unlike that of
// ListNearestRelays, this relation is symmetric and connects all cells.
func (p *Placement) ListAdjacentRelays(relay *fleet.Station) (adjacent []*fleet.Station) {
	others := p.ListNearestRelays(relay, p.relayCount)
	for index, other := range others {
		if !slices.ContainsFunc(others[:index], func(third *fleet.Station) bool { return CompareDistance(other, third, relay) < 0 }) {
			adjacent = append(adjacent, other)
		}
	}
	return adjacent
}
