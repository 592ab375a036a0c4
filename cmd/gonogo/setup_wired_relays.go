package main

import (
	"fmt"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// maxStationsPerWiredRelay take 8 cores in a storm, and keep the one goroutine that receives about half busy.
	maxStationsPerWiredRelay = 3000
	// wiredRatePerStation is a station's part of a wired relay's traffic in a storm, in each direction.
	wiredRatePerStation = 50 * fleet.Kbit
)

// describeWiredRelayShortage returns why the fleet should have more wired relays, or the empty string.
func describeWiredRelayShortage(f *fleet.Fleet) string {
	var memberCount, relayCount int
	capacity, limit := maxStationsPerWiredRelay, "a wired relay carries"
	towers := map[string]bool{}
	for _, station := range f.Stations() {
		if station.CanBeMember() {
			memberCount, towers[station.Tower.Name] = memberCount+1, true
		} else if station.RelayOnly {
			// Towers are shared out equally, so the slowest link counts for all.
			if relayCount++; int(station.Link.Rate/wiredRatePerStation) < capacity {
				capacity, limit = max(int(station.Link.Rate/wiredRatePerStation), 1), fmt.Sprintf("the %v link of %s carries", station.Link.Rate, station.Name)
			}
		}
	}
	neededCount := (memberCount+capacity-1)/capacity + 1
	switch {
	case relayCount >= neededCount || relayCount == 0 && len(towers) < 2:
		return ""
	case relayCount == 0:
		return fmt.Sprintf("the fleet has no wired relay; with %d relay_only stations its decisions would take about half as long", neededCount)
	case neededCount == 2:
		return "the fleet has 1 wired relay, whose failure would end the decisions in progress; add a second relay_only station"
	}
	return fmt.Sprintf("the fleet needs %d wired relays and has %d: %s up to %d of its %d stations in a storm, and one relay may fail",
		neededCount, relayCount, limit, capacity, memberCount)
}
