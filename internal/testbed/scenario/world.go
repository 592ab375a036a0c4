package scenario

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// NoTower is the Station.Tower of a wired relay or a control centre.
const NoTower = -1

// NoStation marks an absent station index.
const NoStation = -1

var wiredLink = LinkClass{Class: "wired", Delay: 5 * time.Millisecond, Rate: 1_000_000_000, SyncTime: DefaultSyncTime}

// World is the expansion of a scenario and its seed. Stations, towers and decisions are named by
// their indexes in it. A test may edit its fields before a run starts.
type World struct {
	Scenario *Scenario
	// Stations holds the scenario's stations, then its wired relays, then its control centres.
	Stations []Station
	// Towers holds the scenario's towers, then their twins if it has separate backup towers.
	Towers []Tower
	// Decisions and Faults are in order of At.
	Decisions []Decision
	Faults    []Fault
}

// Station is a station, a wired relay or a control centre.
type Station struct {
	// ID is the index plus one.
	ID       fleet.StationID
	Name     string
	Location fleet.Location
	Tower    int
	Link     LinkClass
	// BackupLink is the zero value for a station with one link.
	BackupLink  LinkClass
	BackupTower int
	// Key is derived from the seed, so it protects nothing outside a test.
	Key      fleet.PrivateKey
	IsCentre bool
}

// IsWired reports whether the node is behind the towers and never a member.
func (s *Station) IsWired() bool { return s.Tower == NoTower }

// ToIndex returns the index in World.Stations of the station with id.
func ToIndex(id fleet.StationID) int { return int(id) - 1 }

// Tower is a compact area whose stations share capacity.
type Tower struct {
	Name string
	Rate fleet.BitRate
	// Center is the centroid of Stations.
	Center   fleet.Location
	Stations []int
}

// Expand generates the world of s.Seed. For another seed, set Seed on a copy of s.
func (s *Scenario) Expand() *World {
	w := &World{Scenario: s}
	w.generateStations()
	locations := make([]fleet.Location, s.Fleet.Stations)
	indexes := make([]int, s.Fleet.Stations)
	for index := range locations {
		locations[index], indexes[index] = w.Stations[index].Location, index
	}
	w.assignTowers(indexes, s.Fleet.Towers, fleet.Location{X: 1, Y: 1})
	stationGrid := newGrid(locations)
	w.generateDecisions(stationGrid)
	w.generateFaults(stationGrid)
	w.generateBackups()
	return w
}

func (w *World) generateStations() {
	spec := &w.Scenario.Fleet
	random := newRandom(w.Scenario.Seed, "stations", 0)
	keys := NewSource(w.Scenario.Seed, "keys", 0)
	w.Stations = make([]Station, spec.Stations+spec.WiredRelays+spec.Centres)
	for index := range w.Stations {
		station := &w.Stations[index]
		station.ID, station.Tower = fleet.StationID(index+1), NoTower
		_, _ = keys.Read(station.Key[:]) // ChaCha8.Read never fails.
		if rank := index - spec.Stations - spec.WiredRelays; rank >= 0 {
			station.Name, station.Link, station.IsCentre = fmt.Sprintf("c%02d", rank), wiredLink, true
			continue
		}
		if index >= spec.Stations {
			station.Name, station.Link = fmt.Sprintf("w%02d", index-spec.Stations), wiredLink
			continue
		}
		station.Name = fmt.Sprintf("s%04d", index)
		station.Location = fleet.Location{X: random.Float64(), Y: random.Float64()}
		draw := random.Float64()
		for _, link := range spec.Links {
			if link.Share > 0 && draw >= 0 {
				station.Link, draw = link, draw-link.Share
			}
		}
	}
}

// assignTowers bisects a rectangle of the given size across its longer side until each part is one tower.
func (w *World) assignTowers(indexes []int, towerCount int, size fleet.Location) {
	if towerCount == 1 {
		tower := Tower{Name: fmt.Sprintf("t%02d", len(w.Towers)), Rate: w.Scenario.Fleet.TowerRate, Stations: slices.Sorted(slices.Values(indexes))}
		for _, index := range tower.Stations {
			station := &w.Stations[index]
			station.Tower = len(w.Towers)
			tower.Center.X += station.Location.X / float64(len(indexes))
			tower.Center.Y += station.Location.Y / float64(len(indexes))
		}
		w.Towers = append(w.Towers, tower)
		return
	}
	isWide := size.X >= size.Y
	slices.SortStableFunc(indexes, func(a, b int) int {
		if isWide {
			return cmp.Compare(w.Stations[a].Location.X, w.Stations[b].Location.X)
		}
		return cmp.Compare(w.Stations[a].Location.Y, w.Stations[b].Location.Y)
	})
	scale := func(count int) fleet.Location {
		share := float64(count) / float64(towerCount)
		if isWide {
			return fleet.Location{X: size.X * share, Y: size.Y}
		}
		return fleet.Location{X: size.X, Y: size.Y * share}
	}
	half := towerCount / 2
	split := int(int64(len(indexes)) * int64(half) / int64(towerCount))
	w.assignTowers(indexes[:split], half, scale(half))
	w.assignTowers(indexes[split:], towerCount-half, scale(towerCount-half))
}

// BuildFleet returns the fleet that an operator would declare, with the address that getAddress
// gives for each link index. It omits jitter, loss, load and faults.
func (w *World) BuildFleet(getAddress func(link int) netip.AddrPort) (*fleet.Fleet, error) {
	rows := make([]fleet.Station, len(w.Stations))
	for index := range w.Stations {
		station := &w.Stations[index]
		rows[index] = fleet.Station{
			ID: station.ID, Name: station.Name, Address: getAddress(index), PublicKey: station.Key.DerivePublicKey(),
			Link:      fleet.Link{Class: station.Link.Class, Rate: station.Link.Rate, Delay: station.Link.Delay},
			RelayOnly: station.IsWired() && !station.IsCentre, IsCentre: station.IsCentre, CanOperate: station.IsCentre,
		}
		if !station.IsWired() {
			tower := &w.Towers[station.Tower]
			rows[index].Tower = fleet.Tower{Name: tower.Name, Rate: tower.Rate}
			rows[index].Location, rows[index].HasLocation = station.Location, true
		}
		if station.HasBackup() {
			link, tower := &station.BackupLink, &w.Towers[station.BackupTower]
			rows[index].Backup = fleet.Uplink{
				Address: getAddress(w.GetLinkIndex(index, fleet.Backup)), Tower: fleet.Tower{Name: tower.Name, Rate: tower.Rate},
				Link: fleet.Link{Rate: link.Rate, Delay: link.Delay},
			}
		}
	}
	return fleet.New(rows)
}

// GetStationNames maps station indexes to names.
func (w *World) GetStationNames(indexes []int) []string {
	names := make([]string, len(indexes))
	for i, index := range indexes {
		names[i] = w.Stations[index].Name
	}
	return names
}
