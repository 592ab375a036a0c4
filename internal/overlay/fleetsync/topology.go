package fleetsync

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// topology says who tells whom of a revision: the centres tell each other and the relays, and the relays their members and two other relays.
type topology struct {
	// sources has the nodes that each node polls.
	sources map[fleet.StationID][]fleet.StationID
	// A node announces a revision to its dependents at once, and to its secondaryDependents after secondaryDelay.
	dependents, secondaryDependents map[fleet.StationID][]fleet.StationID
	// witnesses is the result of chooseWitnesses, and isInWitness has each of its nodes.
	witnesses   [][]fleet.StationID
	isInWitness map[fleet.StationID]bool
}

type topologyKey struct{}

// getTopology computes the topology once per Fleet.
func getTopology(f *fleet.Fleet) *topology {
	return f.Memoize(topologyKey{}, func() any { return buildTopology(f) }).(*topology)
}

func buildTopology(f *fleet.Fleet) *topology {
	type edges = map[fleet.StationID][]fleet.StationID
	t := &topology{sources: edges{}, dependents: edges{}, secondaryDependents: edges{}, witnesses: chooseWitnesses(f), isInWitness: map[fleet.StationID]bool{}}
	for _, id := range slices.Concat(t.witnesses...) {
		t.isInWitness[id] = true
	}
	addSource := func(station, node *fleet.Station, dependents edges) {
		if node == nil {
			return
		}
		// A revision belongs to a wired relay's process, and not to its cell nodes.
		if source := node.ID.GetProcess(); source != station.ID && !slices.Contains(t.sources[station.ID], source) {
			t.sources[station.ID], dependents[source] = append(t.sources[station.ID], source), append(dependents[source], station.ID)
		}
	}
	var relays []fleet.StationID
	stations, isRelay := f.Stations(), map[*fleet.Station]bool{}
	for index := range stations {
		if cell := placement.Get(f).FindAreaCell(stations[index].ID); cell != nil {
			secondary := cell.SecondaryRelay
			if secondary == nil {
				secondary = placement.Get(f).FindFieldCell(stations[index].ID).Relay
			}
			addSource(&stations[index], cell.Relay, t.dependents)
			addSource(&stations[index], secondary, t.secondaryDependents)
			isRelay[cell.Relay], isRelay[secondary] = true, true
			relays = append(relays, cell.Relay.ID.GetProcess())
		}
	}
	// In a de Bruijn graph any relay reaches all others in a logarithmic number of steps, so a revision needs no centre.
	slices.Sort(relays)
	relays = slices.Compact(relays)
	for index, relay := range relays {
		t.secondaryDependents[relay] = append(t.secondaryDependents[relay], relays[2*index%len(relays)], relays[(2*index+1)%len(relays)])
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

// ListServers returns the nodes to ask for a revision that changes station, in order. The revision may change its sources too, so
// the centres, the wired relays and nodes from all over the fleet follow.
func (s *Snapshot) ListServers(station fleet.StationID) (servers []*fleet.Station) {
	t, stations := getTopology(s.Fleet), s.Fleet.Stations()
	ids := slices.Clone(t.sources[station])
	for _, nodes := range t.witnesses {
		ids = append(ids, nodes[0])
	}
	for index := range min(spareServerCount, len(stations)) {
		ids = append(ids, stations[index*len(stations)/min(spareServerCount, len(stations))].ID)
	}
	for index, id := range ids {
		if id != station && !slices.Contains(ids[:index], id) {
			servers = append(servers, s.Fleet.FindByID(id))
		}
	}
	return servers
}

// listDependentsOfRemovedKeys returns the dependents in previous of each node whose key next lacks. Such a node never gets next.
func listDependentsOfRemovedKeys(previous, next *fleet.Fleet) (dependents []fleet.StationID) {
	for _, station := range previous.Stations() {
		if kept := next.FindByID(station.ID); kept == nil || kept.PublicKey != station.PublicKey {
			dependents = append(dependents, getTopology(previous).dependents[station.ID]...)
		}
	}
	return dependents
}
