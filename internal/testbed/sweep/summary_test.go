package sweep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestSummaryOfRecoveryAndWait(t *testing.T) {
	parsed, err := scenario.Parse([]byte("{}"))
	require.NoError(t, err)
	var s Summary
	addRun := func(degraded report.Tally, recoveredGoCount int, waitS, queueLoss float64) {
		r := report.Report{GoRateAdmitted: new(1.0), MedianSplitBound: 0.02, WaitMeanS: waitS, QueueLoss: queueLoss}
		r.GoCounts.Admitted, r.GoCounts.Degraded, r.GoCounts.Recovered = degraded, degraded, report.Tally{Go: recoveredGoCount, Eligible: 4}
		r.GoRateRecovered = new(r.GoCounts.Recovered.Rate())
		s.add(parsed, &r)
	}
	addRun(report.Tally{Go: 8, Eligible: 8}, 4, 5.75, 0.01)
	addRun(report.Tally{Go: 1, Eligible: 1}, 1, 23, 0.03)
	addRun(report.Tally{Eligible: 1}, 1, 0, 0.02)
	s.computeMeans()
	require.Equal(t, []float64{0.9, 0.5, 0.25, 0.03}, []float64{s.GoRateDegraded, s.MeanGoRateRecovered, s.WorstGoRateRecovered, s.WorstQueueLoss}, "degraded, mean and worst recovered GO rate, and queue loss")
	// 50 hops between two radios take 5.75 s.
	require.InDelta(t, 2, s.WaitStretch, 1e-6, "wait stretch")
}
