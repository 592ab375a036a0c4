package report

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
)

// Milestone says how long after submission half, 90% and all of a group had reached one step, among the decisions with GO.
type Milestone struct {
	Name      check.Milestone `json:"name"`
	Decisions int             `json:"decisions"`
	Half      Percentiles     `json:"half"`
	P90       Percentiles     `json:"p90"`
	All       Percentiles     `json:"all"`
}

// Percentiles describes a duration over decisions.
type Percentiles struct {
	P50S float64 `json:"p50_s"`
	P99S float64 `json:"p99_s"`
}

func (s sample) computePercentiles() Percentiles {
	return Percentiles{s.computeQuantile(0.5), s.computeQuantile(0.99)}
}

func (r *Report) computeMilestones(result *check.Result) {
	for _, name := range check.Milestones {
		var half, p90, all sample
		for index := range result.Decisions {
			for _, progress := range result.Decisions[index].Progress {
				if progress.Milestone == name {
					half.addDuration(progress.Half, time.Second)
					p90.addDuration(progress.P90, time.Second)
					all.addDuration(progress.All, time.Second)
				}
			}
		}
		r.Milestones = append(r.Milestones, Milestone{name, len(all), half.computePercentiles(), p90.computePercentiles(), all.computePercentiles()})
	}
}
