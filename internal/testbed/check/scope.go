package check

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// restartTime is how long after its process starts a station counts as faulty, however long it takes to be ready.
const restartTime = 2 * time.Second

// faultSpan is the time for which the fault with an index into Result.Faults acts.
type faultSpan struct {
	interval
	index int
}

// faultScope says which stations each fault acts on, and when.
type faultScope struct {
	spansByStation [][]faultSpan
	// backupSpansByStation holds the faults that act on a station's backup link.
	backupSpansByStation [][]faultSpan
	// pathSpans holds the faults that act on the paths between stations: partitions, link cuts and loss.
	pathSpans []faultSpan
	// lossSpans are the times with injected loss.
	lossSpans []interval
}

// addStationSpan notes that the fault with index acts on station during span, and on until it has restarted.
func (c *checker) addStationSpan(station, index int, fault *Fault, span interval) {
	if fault.Kind == history.FaultKill || fault.Kind == history.FaultDrain {
		span.end = max(span.end, c.findRestartEnd(station, fault))
	}
	c.spansByStation[station] = append(c.spansByStation[station], faultSpan{span, index})
}

func (c *checker) findRestartEnd(station int, fault *Fault) time.Duration {
	if !c.header.HasFaultScope() {
		return c.findReadyTime(station, fault)
	}
	restartedAt := findFirstAfter(c.restartTimes[station], fault.Start)
	if fault.Kind == history.FaultKill && restartedAt > c.findReadyTime(station, fault) {
		restartedAt = fault.End // A host that rejoins, or a station that crashed by itself, records no restart.
	}
	return restartedAt + restartTime
}

// findLossSpans applies the rule of the link model: the loss fault that started last replaces the scenario's loss.
func (c *checker) findLossSpans() (spans []interval) {
	faults := slices.DeleteFunc(slices.Clone(c.result.Faults), func(f Fault) bool { return f.Kind != history.FaultLoss })
	changeTimes := []time.Duration{-never, never}
	for _, fault := range faults {
		changeTimes = append(changeTimes, fault.Start, fault.End)
	}
	slices.Sort(changeTimes)
	var started []Fault
	for index, at := range changeTimes[:len(changeTimes)-1] {
		for len(faults) > 0 && faults[0].Start <= at {
			started, faults = append(started, faults[0]), faults[1:]
		}
		for len(started) > 0 && started[len(started)-1].End <= at {
			started = started[:len(started)-1]
		}
		loss := c.header.Loss
		if len(started) > 0 {
			loss = started[len(started)-1].Loss
		}
		if loss > 0 {
			spans = append(spans, interval{at - c.result.Tolerance, changeTimes[index+1] + c.result.Tolerance})
		}
	}
	return spans
}

// listFaults returns the sorted indexes of the faults that act, during span, on any of stations or on a path between two of them.
func (c *checker) listFaults(stations []int, span interval) (indexes []int) {
	for _, station := range stations {
		for _, candidate := range c.spansByStation[station] {
			if candidate.overlaps(span) {
				indexes = append(indexes, candidate.index)
			}
		}
	}
	for _, candidate := range c.pathSpans {
		if candidate.overlaps(span) && c.result.Faults[candidate.index].actsOnPath(stations) {
			indexes = append(indexes, candidate.index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// hasFault reports whether a fault of listFaults matches.
func (c *checker) hasFault(stations []int, span interval, matches func(*Fault) bool) bool {
	return slices.ContainsFunc(c.listFaults(stations, span), func(index int) bool { return matches(&c.result.Faults[index]) })
}

func (f *Fault) actsOnPath(stations []int) bool {
	switch {
	case f.Kind == history.FaultPartition:
		isInside := func(station int) bool {
			_, found := slices.BinarySearch(f.Stations, station)
			return found
		}
		return slices.ContainsFunc(stations, func(station int) bool { return isInside(station) != isInside(stations[0]) })
	case f.Kind == history.FaultLinkCut && (f.PairSeed != 0 || len(f.Stations) == 2):
		cut := scenario.Fault{FaultSpec: scenario.FaultSpec{Share: f.Share}, Stations: f.Stations, PairSeed: f.PairSeed}
		return slices.ContainsFunc(stations, func(from int) bool {
			return slices.ContainsFunc(stations, func(to int) bool { return from < to && cut.CutsPair(from, to) })
		})
	default:
		return true
	}
}

// isAffected reports whether a member had a fault of its own during span, or was partitioned from another.
func (c *checker) isAffected(members []int, span interval) bool {
	isAbsent := func(station int) bool {
		return c.timelines[station].hasCondition(unrecorded|dark, span.start, span.end)
	}
	return slices.ContainsFunc(members, isAbsent) || c.hasFault(members, span, func(fault *Fault) bool {
		switch fault.Kind {
		case history.FaultLinkCut, history.FaultLoss, history.FaultDelay, history.FaultTowerRate, history.FaultSwitchFailure:
			return false
		case history.FaultTowerOutage, history.FaultStationOutage:
			return false // The loss of one of two links does not make a station dark.
		default:
			return fault.Kind != history.FaultClockSkew || c.header.HasFaultScope()
		}
	})
}

// listRoute returns the members and their relays. It rests on the fleet file, not on what stations say of a route.
func (g *groupCheck) listRoute() []int {
	stations := slices.Clone(g.stations)
	if len(g.header.Relays) > 0 {
		for _, station := range g.stations {
			stations = append(stations, g.header.Relays[station]...)
		}
	}
	slices.Sort(stations)
	return slices.Compact(stations)
}
