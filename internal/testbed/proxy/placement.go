package proxy

import (
	"fmt"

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
	// LinkHosts holds, by station index, the host that models the station's link and its tower.
	LinkHosts []int
}

// NewPlacement gives each host whole towers or, with more hosts than towers, gives each tower a
// range of hosts. The first host of a range models the tower.
func NewPlacement(world *scenario.World, hostCount int) (*Placement, error) {
	if limit := min(MaxHosts, world.Scenario.Fleet.Stations); hostCount < 1 || hostCount > limit {
		return nil, fmt.Errorf("host count %d is outside 1 to %d for %d stations", hostCount, limit, world.Scenario.Fleet.Stations)
	}
	placement := &Placement{hostCount, make([]int, len(world.Stations)), make([]int, len(world.Stations))}
	getFirstHost := func(tower int) int { return tower * hostCount / len(world.Towers) }
	for towerIndex, tower := range world.Towers {
		linkHost := getFirstHost(towerIndex)
		firstHost, rangeLength := linkHost, max(1, getFirstHost(towerIndex+1)-linkHost)
		if rangeLength >= minHostsForDedicatedProxy {
			firstHost, rangeLength = firstHost+1, rangeLength-1
		}
		for rank, station := range tower.Stations {
			placement.StationHosts[station], placement.LinkHosts[station] = firstHost+rank%rangeLength, linkHost
		}
	}
	wiredCount := len(world.Stations) - world.Scenario.Fleet.Stations
	for rank := range wiredCount {
		station, host := world.Scenario.Fleet.Stations+rank, getFirstHost(rank*len(world.Towers)/wiredCount)
		placement.StationHosts[station], placement.LinkHosts[station] = host, host
	}
	return placement, nil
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
