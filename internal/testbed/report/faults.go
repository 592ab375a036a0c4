package report

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// addFaults describes each fault, and counts the decisions that it touched.
func (r *Report) addFaults(result *check.Result) {
	for _, fault := range result.Faults {
		listed := Fault{
			Kind: fault.Kind, StartS: fault.Start.Seconds(), EndS: max(min(fault.End, result.End), fault.Start).Seconds(),
			Stations: len(fault.Stations), Towers: fault.Towers, Disk: fault.Disk, Mode: fault.Mode, OffsetS: fault.Offset.Seconds(), External: fault.External,
			DelayMs: float64(fault.Delay) / float64(time.Millisecond), Rate: fault.Rate, Share: fault.Share, OneWay: fault.OneWay,
		}
		if fault.Kind == history.FaultLoss && result.Header.HasFaultScope() {
			listed.Loss = &fault.Loss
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
	countIf(&f.SwitchFailures, d.SwitchFailure)
}
