package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// Fault is a fault with its start time.
type Fault struct {
	history.Fault
	Start time.Duration
	// External means that it came from a HostFault.
	External bool
}

// interval includes both of its ends.
type interval struct{ start, end time.Duration }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// condition is a set of states that a station can be in.
type condition uint8

const (
	// down lasts from a kill until the station is ready again.
	down condition = 1 << iota
	diskLost
	// paused means that the station or its controller is stopped, so that events and calls wait.
	paused
	diskFaulty
	dark
	skewed
	// drained lasts from the start of a drain until the station is ready again. It excuses no violation.
	drained
	// unrecorded means that entries of the station's controller may be missing.
	unrecorded
)

type episode struct {
	interval
	condition condition
	// slack is the uncertainty of the fault's times, by which interval is already widened.
	slack  time.Duration
	offset time.Duration
}

// timeline is everything that happened to one station, in order of start.
type timeline struct {
	episodes  []episode
	diskReads []time.Duration
	// end is when the station's history stops.
	end time.Duration
}

// hasCondition reports whether the station was in any of conditions at some time from start to end.
func (t *timeline) hasCondition(conditions condition, start, end time.Duration) bool {
	for i := range t.episodes {
		if e := &t.episodes[i]; e.condition&conditions != 0 && e.overlaps(interval{start, end}) {
			return true
		}
	}
	return false
}

// getOffsetRange bounds what the station's clock was ahead by from start to end. The range includes
// zero, since a timer that was set before a clock step keeps its time.
func (t *timeline) getOffsetRange(start, end time.Duration) (lowest, highest time.Duration) {
	for _, e := range t.episodes {
		if e.condition == skewed && e.overlaps(interval{start, end}) {
			lowest, highest = lowest+min(e.offset, 0), highest+max(e.offset, 0)
		}
	}
	return lowest, highest
}

// postponeDeadline moves due to recoveryTime after each episode of conditions that it falls in or just after.
func (t *timeline) postponeDeadline(due time.Duration, conditions condition) time.Duration {
	for _, e := range t.episodes {
		if e.condition&conditions != 0 && e.start <= due {
			due = max(due, e.end+recoveryTime)
		}
	}
	return due
}

// mergeFaults sorts faults, and drops the copies that several hosts recorded at about the same time.
func mergeFaults(faults []Fault) []Fault {
	compareTargets := func(a, b Fault) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), slices.Compare(a.Stations, b.Stations), slices.Compare(a.Towers, b.Towers),
			cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Mode, b.Mode), cmp.Compare(a.Offset, b.Offset),
			cmp.Compare(a.Loss, b.Loss), cmp.Compare(a.Delay, b.Delay), cmp.Compare(a.Rate, b.Rate), cmp.Compare(a.PairSeed, b.PairSeed))
	}
	slices.SortFunc(faults, func(a, b Fault) int {
		return cmp.Or(compareTargets(a, b), cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
	})
	var merged []Fault
	for _, fault := range faults {
		if last := len(merged) - 1; last >= 0 && compareTargets(merged[last], fault) == 0 && merged[last].IsPrimaryOnly == fault.IsPrimaryOnly &&
			fault.Start <= min(merged[last].End, merged[last].Start+hostFaultSlack) {
			merged[last].End = max(merged[last].End, fault.End)
		} else {
			merged = append(merged, fault)
		}
	}
	slices.SortStableFunc(merged, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return merged
}

// convertHostFaults turns faults of hosts into faults of their stations.
func (c *checker) convertHostFaults(hostFaults []resolvedHostFault, hosts []hostRecord) []Fault {
	stationsByHost := make([][]int, len(hosts))
	for index, station := range c.header.Stations {
		stationsByHost[station.Host] = append(stationsByHost[station.Host], index)
	}
	var faults []Fault
	for _, hostFault := range hostFaults {
		fault := Fault{Fault: faultByHostFault[hostFault.kind], Start: hostFault.start, External: true}
		if hostFault.isCrash() {
			for _, host := range hostFault.hosts {
				fault.Stations, fault.End = stationsByHost[host], hosts[host].findRestart(fault.Start)
				faults = append(faults, fault)
			}
			continue
		}
		for _, host := range hostFault.hosts {
			fault.Stations = append(fault.Stations, stationsByHost[host]...)
		}
		fault.End = hostFault.end
		faults = append(faults, fault)
	}
	return faults
}

func (c *checker) buildTimelines(hosts []hostRecord) {
	c.timelines = make([]timeline, len(c.header.Stations))
	c.faultScope = faultScope{spansByStation: make([][]faultSpan, len(c.header.Stations)), lossSpans: c.findLossSpans()}
	stationsByTower := map[string][]int{}
	for index, station := range c.header.Stations {
		stationsByTower[station.Tower] = append(stationsByTower[station.Tower], index)
		t := &c.timelines[index]
		t.end, t.diskReads = hosts[station.Host].end, slices.Sorted(slices.Values(c.diskReadTimes[index]))
		for _, gap := range hosts[station.Host].gaps {
			t.episodes = append(t.episodes, episode{interval: gap, condition: unrecorded})
		}
	}
	for index, fault := range c.result.Faults {
		span := c.getFaultInterval(&fault)
		if fault.Kind == history.FaultDrain {
			for _, station := range fault.Stations {
				c.result.Faults[index].End = max(c.result.Faults[index].End, c.findReadyTime(station, &fault))
			}
		}
		if fault.Kind == history.FaultPartition {
			slices.Sort(fault.Stations)
		}
		if fault.Kind == history.FaultPartition || fault.Kind == history.FaultLinkCut || fault.Kind == history.FaultLoss {
			c.pathSpans = append(c.pathSpans, faultSpan{span, index})
			continue
		}
		stations := slices.Clone(fault.Stations)
		for _, tower := range fault.Towers {
			stations = append(stations, stationsByTower[tower]...)
		}
		slices.Sort(stations)
		for _, station := range slices.Compact(stations) {
			c.addEpisode(station, &fault, span)
			c.addStationSpan(station, index, &fault, span)
		}
	}
	c.addBackupSpans()
	for index := range c.timelines {
		slices.SortFunc(c.timelines[index].episodes, func(a, b episode) int { return cmp.Compare(a.start, b.start) })
	}
}

// getFaultInterval widens the fault's times by their uncertainty.
func (c *checker) getFaultInterval(fault *Fault) interval {
	slack := c.result.Tolerance
	if fault.External {
		slack = hostFaultSlack
	}
	return interval{fault.Start - slack, fault.End + slack}
}

func (c *checker) addEpisode(station int, fault *Fault, span interval) {
	added := episode{interval: span, slack: fault.Start - span.start, offset: fault.Offset}
	switch fault.Kind {
	case history.FaultKill:
		added.condition = down
		if fault.Disk == history.DiskEmpty || fault.Disk == history.DiskStale {
			added.condition |= diskLost
		}
		added.end = max(added.end, c.findReadyTime(station, fault))
	case history.FaultDrain:
		added.condition, added.end = drained, max(added.end, c.findReadyTime(station, fault))
	case history.FaultPause, history.FaultControllerOutage:
		added.condition = paused
	case history.FaultDiskStall, history.FaultDiskFull:
		added.condition = diskFaulty
	case history.FaultTowerOutage, history.FaultStationOutage:
		added.condition = dark
	case history.FaultClockSkew:
		added.condition = skewed
	default:
		return
	}
	c.timelines[station].episodes = append(c.timelines[station].episodes, added)
}

// findReadyTime returns when the station could take part again after a kill or a drain.
func (c *checker) findReadyTime(station int, kill *Fault) time.Duration {
	readyAt := findFirstAfter(c.readyTimes[station], kill.Start)
	if readyAt == never {
		// A station joins only decisions created more than twice max_clock_error after its start.
		return kill.End + 2*c.header.MaxClockError
	}
	return readyAt
}

// findFirstAfter returns the earliest of times that is after start, or never.
func findFirstAfter(times []time.Duration, start time.Duration) time.Duration {
	first := never
	for _, at := range times {
		if at > start {
			first = min(first, at)
		}
	}
	return first
}
