package sweep

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Summary describes the runs of a sweep. A mean weighs each run equally, and leaves out the runs in which
// the figure has no meaning, such as the GO rate of admitted decisions if none was admitted.
type Summary struct {
	Scenarios int `json:"scenarios"`
	Totals

	MeanGoRate           float64 `json:"mean_go_rate"`
	MeanGoRateAdmitted   float64 `json:"mean_go_rate_admitted"`
	MeanGoRateUnaffected float64 `json:"mean_go_rate_unaffected"`
	MeanGoRateCeiling    float64 `json:"mean_go_rate_ceiling"`
	WorstGoRateAdmitted  float64 `json:"worst_go_rate_admitted"`
	// MeanGoRateRecovered and WorstGoRateRecovered cover the runs with requests after their faults.
	MeanGoRateRecovered  float64 `json:"mean_go_rate_recovered"`
	WorstGoRateRecovered float64 `json:"worst_go_rate_recovered"`
	// GoRateDegraded is pooled, since a run may admit only a few decisions while it is degraded.
	GoRateDegraded float64 `json:"go_rate_degraded"`
	WorstQueueLoss float64 `json:"worst_queue_loss"`
	// ScenariosWithNoGo counts the runs in which an admitted all-YES decision was not GO.
	ScenariosWithNoGo int `json:"scenarios_with_no_go"`
	// PredictionError is the mean distance between the predicted and the observed GO rate of admitted decisions.
	PredictionError float64 `json:"prediction_error"`
	// Stretch is the geometric mean of the median deadline for each round, in units of FleetSpec.ComputeHopTime.
	Stretch float64 `json:"stretch"`
	// WaitStretch is the same for the mean wait.
	WaitStretch float64 `json:"wait_stretch"`
	// ExposureS and BytesPerDecision are geometric means too.
	ExposureS        float64 `json:"exposure_s"`
	BytesPerDecision float64 `json:"bytes_per_decision"`

	samples struct {
		all, admitted, unaffected, recovered, ceiling, predictionError, stretch, waitStretch, exposure, bytes []float64
	}
}

// Totals are the counts of one run, or their sums.
type Totals struct {
	Submitted             int          `json:"submitted"`
	Busy                  int          `json:"busy"`
	Infeasible            int          `json:"infeasible"`
	All                   report.Tally `json:"all"`
	Admitted              report.Tally `json:"admitted"`
	Unaffected            report.Tally `json:"unaffected"`
	Degraded              report.Tally `json:"degraded"`
	Recovered             report.Tally `json:"recovered"`
	Splits                int          `json:"splits"`
	SplitBudget           float64      `json:"split_budget"`
	ExecutionSplits       int          `json:"execution_splits"`
	SilentExecutionSplits int          `json:"silent_execution_splits"`
	FalseAlarms           int          `json:"false_alarms"`
	Violations            int          `json:"violations"`
}

// Add adds the counts of r.
func (t *Totals) Add(r *report.Report) {
	addTally := func(sum *report.Tally, tally report.Tally) {
		sum.Go, sum.Eligible = sum.Go+tally.Go, sum.Eligible+tally.Eligible
	}
	t.Submitted += r.Submitted
	t.Busy += r.Busy
	t.Infeasible += r.Infeasible
	addTally(&t.All, r.GoCounts.All)
	addTally(&t.Admitted, r.GoCounts.Admitted)
	addTally(&t.Unaffected, r.GoCounts.Unaffected)
	addTally(&t.Degraded, r.GoCounts.Degraded)
	addTally(&t.Recovered, r.GoCounts.Recovered)
	t.Splits += r.Splits
	t.SplitBudget += r.SplitBudget
	t.ExecutionSplits += r.ExecutionSplits
	t.SilentExecutionSplits += r.SilentExecutionSplits
	t.FalseAlarms += r.FalseAlarms
	t.Violations += r.Violations
}

func (s *Summary) add(parsed *scenario.Scenario, r *report.Report) {
	s.Scenarios++
	s.Add(r)
	samples, counts := &s.samples, &r.GoCounts
	if counts.All.Eligible > 0 {
		samples.all, samples.ceiling = append(samples.all, *r.GoRate), append(samples.ceiling, *r.GoRateCeiling)
	}
	if counts.Unaffected.Eligible > 0 {
		samples.unaffected = append(samples.unaffected, *r.GoRateUnaffected)
	}
	if counts.Recovered.Eligible > 0 {
		samples.recovered = append(samples.recovered, *r.GoRateRecovered)
	}
	s.WorstQueueLoss = max(s.WorstQueueLoss, r.QueueLoss)
	if counts.Admitted.Eligible == 0 {
		return
	}
	if counts.Admitted.Go < counts.Admitted.Eligible {
		s.ScenariosWithNoGo++
	}
	samples.admitted = append(samples.admitted, *r.GoRateAdmitted)
	samples.predictionError = append(samples.predictionError, math.Abs(r.MeanPredictedGo-*r.GoRateAdmitted))
	samples.bytes = append(samples.bytes, r.WireBytesPerDecision)
	stretchPerSecond := r.MedianSplitBound / parsed.Fleet.ComputeHopTime().Seconds()
	samples.stretch = appendPositive(samples.stretch, r.DeadlineP50S*stretchPerSecond)
	samples.waitStretch = appendPositive(samples.waitStretch, r.WaitMeanS*stretchPerSecond)
	samples.exposure = appendPositive(samples.exposure, r.MeanExposureS)
}

// appendPositive leaves out the 0 that a report has for a figure of nothing.
func appendPositive(values []float64, value float64) []float64 {
	if value <= 0 {
		return values
	}
	return append(values, value)
}

func (s *Summary) computeMeans() {
	reduce := func(compute func(values, weights []float64) float64, values []float64) float64 {
		if len(values) == 0 {
			return 0
		}
		return compute(values, nil)
	}
	samples := &s.samples
	s.MeanGoRate, s.MeanGoRateAdmitted = reduce(stat.Mean, samples.all), reduce(stat.Mean, samples.admitted)
	s.MeanGoRateUnaffected, s.MeanGoRateCeiling = reduce(stat.Mean, samples.unaffected), reduce(stat.Mean, samples.ceiling)
	s.PredictionError = reduce(stat.Mean, samples.predictionError)
	s.Stretch, s.BytesPerDecision = reduce(stat.GeometricMean, samples.stretch), reduce(stat.GeometricMean, samples.bytes)
	s.WaitStretch, s.ExposureS = reduce(stat.GeometricMean, samples.waitStretch), reduce(stat.GeometricMean, samples.exposure)
	s.GoRateDegraded = s.Degraded.Rate()
	s.MeanGoRateRecovered = reduce(stat.Mean, samples.recovered)
	findMinimum := func(values, _ []float64) float64 { return slices.Min(values) }
	s.WorstGoRateAdmitted, s.WorstGoRateRecovered = reduce(findMinimum, samples.admitted), reduce(findMinimum, samples.recovered)
}
