package timing

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// towerMap says which stations are likely to share a fault of their clocks: those of one tower.
type towerMap struct {
	self  *fleet.Station
	fleet *fleet.Fleet
	// references is the result of listReferences, once that is needed.
	references *[2][]fleet.StationID
}

// getTower counts a station that has left the fleet as a local one.
func (w *towerMap) getTower(id fleet.StationID) fleet.Tower {
	if station := w.fleet.FindByID(id); station != nil {
		return station.Tower
	}
	return w.self.Tower
}

func (w *towerMap) isRemote(id fleet.StationID) bool { return w.getTower(id) != w.self.Tower }

// interleave returns up to limit stations of each tower, with the towers taking turns. The order starts at another
// element for each station, which spreads the requests of a tower.
func (w *towerMap) interleave(stations []fleet.StationID, limit int) (ordered []fleet.StationID, towerCount int) {
	counts, turns := map[fleet.Tower]int{}, make([][]fleet.StationID, min(limit, len(stations)))
	for index := range stations {
		id := stations[(int(w.self.ID)+index)%len(stations)]
		if tower := w.getTower(id); counts[tower] < limit {
			turns[counts[tower]] = append(turns[counts[tower]], id)
			counts[tower]++
		}
	}
	return slices.Concat(turns...), len(counts)
}

// listReferences returns the stations whose wall clocks can stand in for members' timers: those of the own tower, and of others.
func (w *towerMap) listReferences() (local, remote []fleet.StationID) {
	if w.references == nil {
		for _, station := range w.fleet.Stations() {
			switch {
			case station.IsCentre || station.ID == w.self.ID:
			case station.Tower == w.self.Tower:
				local = append(local, station.ID)
			default:
				remote = append(remote, station.ID)
			}
		}
		local, _ = w.interleave(local, len(local))
		remote, _ = w.interleave(remote, referencesPerTower)
		w.references = &[2][]fleet.StationID{local, remote}
	}
	return w.references[0], w.references[1]
}
