package centre

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// towerSilenceLead is how much sooner than its stations a tower counts as silent. That leaves each station's heartbeat 5 s for its repeats.
	towerSilenceLead = 10 * time.Second
	// minEarlyStationCount stations are unlikely to lose all of those repeats together. A tower with fewer has no lead.
	minEarlyStationCount = 3
)

// towerStations are the stations that have no other link than their tower, in order of ID.
type towerStations struct {
	name     string
	stations []*fleet.Station
}

type towersKey struct{}

// listTowers returns the towers with at least two such stations, since the silence of one says nothing of its tower.
func listTowers(stations *fleet.Fleet) []towerStations {
	return stations.Memoize(towersKey{}, func() any {
		var towers []towerStations
		indexes := map[string]int{}
		for index := range stations.Stations() {
			station := &stations.Stations()[index]
			name := station.Tower.Name
			if name == "" || station.IsCentre || station.HasBackup() && station.Backup.Tower.Name != name {
				continue
			}
			if _, isKnown := indexes[name]; !isKnown {
				indexes[name], towers = len(towers), append(towers, towerStations{name: name})
			}
			towers[indexes[name]].stations = append(towers[indexes[name]].stations, station)
		}
		return slices.DeleteFunc(towers, func(tower towerStations) bool { return len(tower.stations) < 2 })
	}).([]towerStations)
}

// ListTowerStations returns the stations that an alarm about the tower names now.
func (m *StationMonitor) ListTowerStations(name string) (ids []fleet.StationID) {
	for _, tower := range listTowers(m.node.GetFleet()) {
		for index := 0; tower.name == name && index < len(tower.stations); index++ {
			ids = append(ids, tower.stations[index].ID)
		}
	}
	return ids
}

// findStationsOfSilentTowers returns the stations of each tower from which none has reported. A restart or a pause of the centre
// postpones silence, so a saved alarm ends only with a report.
func findStationsOfSilentTowers(stations *fleet.Fleet, contacts contactReading, savedAlarms map[database.StationAlarmKey]database.StationAlarm) map[fleet.StationID]bool {
	found := map[fleet.StationID]bool{}
	for _, tower := range listTowers(stations) {
		var lead time.Duration
		if len(tower.stations) >= minEarlyStationCount {
			lead = towerSilenceLead
		}
		_, hasAlarm := savedAlarms[database.StationAlarmKey{Station: tower.stations[0].ID, Type: client.AlarmTowerSilent}]
		if !slices.ContainsFunc(tower.stations, func(station *fleet.Station) bool {
			return !contacts.isSilentWithin(station.ID, lead) && (!hasAlarm || contacts.hasContactWithin(station.ID, silenceTimeout-lead))
		}) {
			for _, station := range tower.stations {
				found[station.ID] = true
			}
		}
	}
	return found
}
