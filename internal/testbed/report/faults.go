package report

import "github.com/pelham-grid/gonogo/internal/testbed/check"

// addFaults describes each fault, and counts the decisions that it touched.
func (r *Report) addFaults(result *check.Result) {
	for _, fault := range result.Faults {
		listed := Fault{
			Kind: fault.Kind, StartS: fault.Start.Seconds(), EndS: max(min(fault.End, result.End), fault.Start).Seconds(),
			Stations: len(fault.Stations), Towers: fault.Towers, Disk: fault.Disk, Mode: fault.Mode, OffsetS: fault.Offset.Seconds(), External: fault.External,
		}
		for _, station := range fault.Stations {
			listed.StationNames = append(listed.StationNames, result.Header.Stations[station].Name)
		}
		r.Faults = append(r.Faults, listed)
	}
	for i := range result.Decisions {
		for _, index := range result.Decisions[i].Faults {
			r.Faults[index].addDecision(&result.Decisions[i])
		}
	}
}

func (f *Fault) addDecision(d *check.Decision) {
	if d.Submitted && d.Eligible {
		f.Add(d.Go)
	}
	countIf(&f.Splits, d.Split)
	countIf(&f.ExecutionSplits, d.ExecutionSplit)
}
