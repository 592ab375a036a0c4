package linkmodel

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// FaultID names a fault that was added to a Network.
type FaultID int

// ScheduledFault is a fault whose At is on the network's time scale.
type ScheduledFault struct {
	ID FaultID
	scenario.Fault
}

// faultTable is immutable; a change replaces it, so shards read it without a lock.
type faultTable struct {
	faults []ScheduledFault
}

// ScheduleFaults adds the world's network faults, for a load that starts at loadStart.
func (n *Network) ScheduleFaults(loadStart time.Duration) {
	var faults []scenario.Fault
	for _, fault := range n.world.Faults {
		if fault.Kind.IsNetwork() {
			fault.At += loadStart
			faults = append(faults, fault)
		}
	}
	n.addFaults(faults)
}

// AddFault applies a network fault from fault.At to fault.GetEnd(). Where faults overlap, outages
// and cuts unite, delays add, the lowest tower rate holds, and the loss that started last holds.
func (n *Network) AddFault(fault scenario.Fault) FaultID {
	return n.addFaults([]scenario.Fault{fault})
}

func (n *Network) addFaults(added []scenario.Fault) FaultID {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	faults := n.ListFaults()
	for _, fault := range added {
		if fault.Kind != scenario.FaultLinkCut {
			fault.Stations = slices.Sorted(slices.Values(fault.Stations))
		}
		n.lastFaultID++
		faults = append(faults, ScheduledFault{n.lastFaultID, fault})
	}
	n.faults.Store(&faultTable{faults})
	return n.lastFaultID
}

// RemoveFaults deletes the faults that match, and returns their count.
func (n *Network) RemoveFaults(match func(ScheduledFault) bool) int {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	faults := n.ListFaults()
	remaining := slices.DeleteFunc(faults, match)
	n.faults.Store(&faultTable{remaining})
	return len(faults) - len(remaining)
}

// ListFaults returns the past, active and future faults, in order of ID.
func (n *Network) ListFaults() []ScheduledFault { return slices.Clone(n.faults.Load().faults) }

// conditions is the effect of all faults on one shard from start to end.
type conditions struct {
	table      *faultTable
	start, end time.Duration

	linkLoss          float64
	isTowerDark       bool
	towerDelay        time.Duration
	towerNanosPerByte float64
	stationOutages    []*scenario.Fault
	// cuts holds link cuts and partitions.
	cuts []*scenario.Fault
}

// refresh makes c describe the shard at time now.
func (c *conditions) refresh(s *Shard, now time.Duration) *conditions {
	if table := s.network.faults.Load(); table != c.table || now < c.start || now >= c.end {
		c.evaluate(s, table, now)
	}
	return c
}

func (c *conditions) evaluate(s *Shard, table *faultTable, now time.Duration) {
	*c = conditions{table: table, end: math.MaxInt64, stationOutages: c.stationOutages[:0], cuts: c.cuts[:0]}
	world := s.network.world
	loss, lossStart := world.Scenario.Network.Loss, time.Duration(math.MinInt64)
	for index := range table.faults {
		fault := &table.faults[index].Fault
		switch {
		case fault.Kind.TargetsTowers() && !slices.Contains(fault.Towers, s.tower):
			continue
		case now < fault.At:
			c.end = min(c.end, fault.At)
			continue
		case now >= fault.GetEnd():
			c.start = max(c.start, fault.GetEnd())
			continue
		}
		c.start, c.end = max(c.start, fault.At), min(c.end, fault.GetEnd())
		switch fault.Kind {
		case scenario.FaultTowerOutage:
			c.isTowerDark = true
		case scenario.FaultDelay:
			c.towerDelay += fault.Delay
		case scenario.FaultTowerRate:
			c.towerNanosPerByte = max(c.towerNanosPerByte, toNanosPerByte(fault.Rate))
		case scenario.FaultStationOutage:
			c.stationOutages = append(c.stationOutages, fault)
		case scenario.FaultLinkCut, scenario.FaultPartition:
			c.cuts = append(c.cuts, fault)
		case scenario.FaultLoss:
			if fault.At >= lossStart {
				loss, lossStart = fault.Loss, fault.At
			}
		}
	}
	if s.tower == scenario.NoTower {
		return
	}
	c.linkLoss = 1 - math.Sqrt(1-loss)
	if c.towerNanosPerByte == 0 {
		c.towerNanosPerByte = toNanosPerByte(world.Towers[s.tower].Rate)
	}
}

func hasStation(fault *scenario.Fault, station int) bool {
	_, found := slices.BinarySearch(fault.Stations, station)
	return found
}

func (c *conditions) isLinkDark(l *link) bool {
	return slices.ContainsFunc(c.stationOutages, func(fault *scenario.Fault) bool {
		return hasStation(fault, l.station) && (l.uplink == fleet.Primary || !fault.IsPrimaryOnly)
	})
}

func (c *conditions) findCut(from, to int) Drop {
	for _, fault := range c.cuts {
		if fault.Kind == scenario.FaultLinkCut {
			if fault.CutsPair(from, to) {
				return DropLinkCut
			}
		} else if isFromInside := hasStation(fault, from); isFromInside != hasStation(fault, to) && (isFromInside || !fault.OneWay) {
			return DropPartition
		}
	}
	return NotDropped
}
