package proxy

import (
	"fmt"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// MaxHosts is the largest number of hosts in one run.
	MaxHosts = 10_000
	// minHostsForDedicatedProxy is the number of hosts per tower from which the host that models the
	// tower runs no station, because every datagram of the tower's stations crosses it twice.
	minHostsForDedicatedProxy = 4
)

// Placement assigns stations and towers to hosts. Every host computes the same one.
type Placement struct {
	HostCount int
	// StationHosts holds, by station index, the host that runs the station's process.
	StationHosts []int
	// LinkHosts holds, by link index, the host that models the link and its tower.
	LinkHosts []int
}

// NewPlacement gives each host whole towers or, with more hosts than towers, gives each tower a
// range of hosts. The first host of a range models the tower. If wiredHostCount is positive, that many
// hosts at the end of the list run the wired relays and the centres, and nothing else.
func NewPlacement(world *scenario.World, hostCount, wiredHostCount int) (*Placement, error) {
	if limit := min(MaxHosts, world.Scenario.Fleet.Stations); hostCount < 1 || hostCount > limit {
		return nil, fmt.Errorf("host count %d is outside 1 to %d for %d stations", hostCount, limit, world.Scenario.Fleet.Stations)
	}
	wiredCount := len(world.Stations) - world.Scenario.Fleet.Stations
	if limit := min(wiredCount, hostCount-1); wiredHostCount < 0 || wiredHostCount > limit {
		return nil, fmt.Errorf("wired host count %d is outside 0 to %d for %d hosts and %d wired relays and centres", wiredHostCount, limit, hostCount, wiredCount)
	}
	placement := &Placement{hostCount, make([]int, len(world.Stations)), make([]int, world.CountLinks())}
	towerHostCount := hostCount - wiredHostCount
	// A twin has no stations of its own, and shares the host of its tower.
	towerCount := world.Scenario.Fleet.Towers
	towerHosts := make([]int, towerCount)
	getFirstHost := func(tower int) int { return tower * towerHostCount / towerCount }
	for rank, towerIndex := range orderTowers(world, towerHostCount) {
		tower, linkHost := &world.Towers[towerIndex], getFirstHost(rank)
		towerHosts[towerIndex] = linkHost
		firstHost, rangeLength := linkHost, max(1, getFirstHost(rank+1)-linkHost)
		if rangeLength >= minHostsForDedicatedProxy {
			firstHost, rangeLength = firstHost+1, rangeLength-1
		}
		for rank, station := range tower.Stations {
			placement.StationHosts[station], placement.LinkHosts[station] = firstHost+rank%rangeLength, linkHost
		}
	}
	for index := range world.Stations {
		if station := &world.Stations[index]; station.HasBackup() {
			placement.LinkHosts[world.GetLinkIndex(index, fleet.Backup)] = towerHosts[station.BackupTower%towerCount]
		}
	}
	for rank := range wiredCount {
		station, host := world.Scenario.Fleet.Stations+rank, getFirstHost(rank*towerCount/wiredCount)
		if wiredHostCount > 0 {
			host = towerHostCount + rank%wiredHostCount
		}
		placement.StationHosts[station], placement.LinkHosts[station] = host, host
	}
	return placement, nil
}

// orderTowers returns the tower indexes in an order whose equal parts, one for each host, have about equal numbers of
// memberships in the scenario's decisions. In index order a hotspot would fall on one or two hosts.
func orderTowers(world *scenario.World, hostCount int) []int {
	towerCount := world.Scenario.Fleet.Towers
	loads, byLoad := make([]int, towerCount), make([]int, towerCount)
	for index := range world.Decisions {
		for _, member := range world.Decisions[index].Members {
			loads[world.Stations[member].Tower]++
		}
	}
	// freeRanks holds, by host, the positions in the result that have no tower yet.
	freeRanks, hostLoads, order := make([][]int, hostCount), make([]int, hostCount), make([]int, towerCount)
	for index := range byLoad {
		host := index * hostCount / towerCount
		byLoad[index], freeRanks[host] = index, append(freeRanks[host], index)
	}
	slices.SortStableFunc(byLoad, func(a, b int) int { return loads[b] - loads[a] })
	for _, tower := range byLoad {
		selected := -1
		for host, ranks := range freeRanks {
			if len(ranks) > 0 && (selected < 0 || hostLoads[host] < hostLoads[selected]) {
				selected = host
			}
		}
		order[freeRanks[selected][0]], freeRanks[selected] = tower, freeRanks[selected][1:]
		hostLoads[selected] += loads[tower]
	}
	return order
}

// GetStations returns the indexes of the stations whose processes run on host.
func (p *Placement) GetStations(host int) []int {
	var stations []int
	for station, stationHost := range p.StationHosts {
		if stationHost == host {
			stations = append(stations, station)
		}
	}
	return stations
}
