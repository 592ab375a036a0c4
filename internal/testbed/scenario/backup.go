package scenario

import (
	"fmt"
	"math"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// BackupTowers says which tower carries a station's backup link.
type BackupTowers string

const (
	// BackupTowersNeighbour is the nearest other tower, or the station's own if the fleet has only one.
	BackupTowersNeighbour BackupTowers = "neighbour"
	// BackupTowersSeparate gives each tower a twin that carries only the backup links of its stations.
	BackupTowersSeparate BackupTowers = "separate"
)

// HasBackup reports whether the station has a second link.
func (s *Station) HasBackup() bool { return s.BackupLink.Rate > 0 }

// GetUplink returns the class and the tower of one of the station's links.
func (s *Station) GetUplink(id fleet.UplinkID) (link LinkClass, tower int) {
	if id == fleet.Backup {
		return s.BackupLink, s.BackupTower
	}
	return s.Link, s.Tower
}

// CountLinks returns the number of link indexes. That of a primary link is the index of its station. If the scenario has
// backup links, one index for each station follows, also for the stations that have none.
func (w *World) CountLinks() int {
	if len(w.Scenario.Fleet.BackupLinks) == 0 {
		return len(w.Stations)
	}
	return int(fleet.UplinkCount) * len(w.Stations)
}

// GetLinkIndex returns the index of one of a station's links.
func (w *World) GetLinkIndex(station int, id fleet.UplinkID) int {
	return station + int(id)*len(w.Stations)
}

// SplitLinkIndex inverts GetLinkIndex.
func (w *World) SplitLinkIndex(link int) (station int, id fleet.UplinkID) {
	if link < len(w.Stations) {
		return link, fleet.Primary
	}
	return link - len(w.Stations), fleet.Backup
}

// HasLink reports whether link is the index of a link that exists.
func (w *World) HasLink(link int) bool {
	station, id := w.SplitLinkIndex(link)
	return id == fleet.Primary || station < len(w.Stations) && w.Stations[station].HasBackup()
}

// generateBackups runs last and has random streams of its own, so backup links change no station, decision or other fault of a seed.
func (w *World) generateBackups() {
	spec := &w.Scenario.Fleet
	if len(spec.BackupLinks) == 0 {
		return
	}
	if spec.BackupTowers == BackupTowersSeparate {
		w.generateTwinTowers()
	}
	random := newRandom(w.Scenario.Seed, "backup links", 0)
	for index := range spec.Stations {
		station, draw := &w.Stations[index], random.Float64()
		for _, link := range spec.BackupLinks {
			if draw >= 0 && draw < link.Share {
				station.BackupLink, station.BackupTower = link, w.chooseBackupTower(station)
			}
			draw -= link.Share
		}
	}
}

// generateTwinTowers also extends each tower fault to as many twins.
func (w *World) generateTwinTowers() {
	towerCount := len(w.Towers)
	for index, tower := range w.Towers {
		w.Towers = append(w.Towers, Tower{Name: fmt.Sprintf("b%02d", index), Rate: tower.Rate, Center: tower.Center})
	}
	random := newRandom(w.Scenario.Seed, "twin tower faults", 0)
	for index := range w.Faults {
		fault := &w.Faults[index]
		for _, tower := range sampleIndexes(random, len(fault.Towers), towerCount) {
			fault.Towers = append(fault.Towers, towerCount+tower)
		}
	}
}

func (w *World) chooseBackupTower(station *Station) int {
	if spec := &w.Scenario.Fleet; spec.BackupTowers == BackupTowersSeparate {
		return spec.Towers + station.Tower
	}
	nearest, nearestDistance := station.Tower, math.Inf(1)
	for index, tower := range w.Towers {
		if distance := math.Hypot(tower.Center.X-station.Location.X, tower.Center.Y-station.Location.Y); index != station.Tower && distance < nearestDistance {
			nearest, nearestDistance = index, distance
		}
	}
	return nearest
}
