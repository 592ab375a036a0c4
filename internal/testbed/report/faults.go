package report

import (
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// addFaults describes each fault, and counts the decisions that it touched.
func (r *Report) addFaults(result *check.Result) {
	stations := result.Header.Stations
	// These hold indexes into result.Faults.
	var fleetWide []int
	byStation, byTower := make([][]int, len(stations)), map[string][]int{}
	for index, fault := range result.Faults {
		listed := Fault{
			Kind: fault.Kind, StartS: fault.Start.Seconds(), EndS: max(min(fault.End, result.End), fault.Start).Seconds(),
			Stations: len(fault.Stations), Towers: fault.Towers, Disk: fault.Disk, Mode: fault.Mode, OffsetS: fault.Offset.Seconds(), External: fault.External,
		}
		for _, station := range fault.Stations {
			listed.StationNames, byStation[station] = append(listed.StationNames, stations[station].Name), append(byStation[station], index)
		}
		for _, tower := range fault.Towers {
			byTower[tower] = append(byTower[tower], index)
		}
		// A history does not list the pairs that a share selects.
		if fault.Kind == history.FaultLoss || fault.Kind == history.FaultLinkCut && len(fault.Stations) == 0 {
			fleetWide = append(fleetWide, index)
		}
		r.Faults = append(r.Faults, listed)
	}

	targetCounts := map[int]int{}
	for i := range result.Decisions {
		d := &result.Decisions[i]
		clear(targetCounts)
		countTarget := func(faults []int) {
			for _, index := range faults {
				if fault := &result.Faults[index]; fault.Start <= d.SubmittedAt+d.Deadline-d.Lead && fault.End >= d.SubmittedAt {
					targetCounts[index]++
				}
			}
		}
		countTarget(fleetWide)
		for _, member := range d.Members {
			countTarget(byStation[member])
			countTarget(byTower[stations[member].Tower])
		}
		for index, targetCount := range targetCounts {
			if isTouched(&result.Faults[index], targetCount, len(d.Members)) {
				r.Faults[index].addDecision(d)
			}
		}
	}
}

// isTouched reports whether a fault acts on a group of which targetCount members, at least one, are its targets.
func isTouched(fault *check.Fault, targetCount, memberCount int) bool {
	switch fault.Kind {
	case history.FaultPartition:
		return targetCount < memberCount
	case history.FaultLinkCut:
		return targetCount >= len(fault.Stations)
	default:
		return true
	}
}

func (f *Fault) addDecision(d *check.Decision) {
	if d.Submitted && d.Eligible {
		f.Add(d.Go)
	}
	countIf(&f.Splits, d.Split)
	countIf(&f.ExecutionSplits, d.ExecutionSplit)
}
