package fleetsync

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// topology says who tells whom of a revision: the centres tell each other and the relays, and the relays their members.
type topology struct {
	// sources has the nodes that each node polls.
	sources map[fleet.StationID][]fleet.StationID
	// A node announces a revision to its dependents at once, and to its secondaryDependents after secondaryDelay.
	dependents, secondaryDependents map[fleet.StationID][]fleet.StationID
}

type topologyKey struct{}

// getTopology computes the topology once per Fleet.
func getTopology(f *fleet.Fleet) *topology {
	return f.Memoize(topologyKey{}, func() any { return buildTopology(f) }).(*topology)
}

func buildTopology(f *fleet.Fleet) *topology {
	type edges = map[fleet.StationID][]fleet.StationID
	t := &topology{sources: edges{}, dependents: edges{}, secondaryDependents: edges{}}
	addSource := func(station, source *fleet.Station, dependents edges) {
		if source != nil && source.ID != station.ID && !slices.Contains(t.sources[station.ID], source.ID) {
			t.sources[station.ID], dependents[source.ID] = append(t.sources[station.ID], source.ID), append(dependents[source.ID], station.ID)
		}
	}
	stations, isRelay := f.Stations(), map[*fleet.Station]bool{}
	for index := range stations {
		if cell := placement.Get(f).FindAreaCell(stations[index].ID); cell != nil {
			addSource(&stations[index], cell.Relay, t.dependents)
			addSource(&stations[index], cell.SecondaryRelay, t.secondaryDependents)
			isRelay[cell.Relay], isRelay[cell.SecondaryRelay] = true, true
		}
	}
	for index := range stations {
		station := &stations[index]
		if isRelay[station] || !station.CanBeMember() {
			for _, centre := range f.ListCentres() {
				addSource(station, centre, t.dependents)
			}
		}
		if len(t.sources[station.ID]) == 0 {
			for other := range min(len(stations), sourceCount) {
				addSource(station, &stations[other], t.dependents)
			}
		}
	}
	return t
}

// ListSources returns the nodes that station polls.
func (s *Snapshot) ListSources(station fleet.StationID) (sources []*fleet.Station) {
	for _, id := range getTopology(s.Fleet).sources[station] {
		sources = append(sources, s.Fleet.FindByID(id))
	}
	return sources
}
