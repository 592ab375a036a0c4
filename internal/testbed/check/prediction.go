package check

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// A prediction is far off if the failure probability differs from it by more than a factor of failureRatioLimit
// plus failureMargin. The margin keeps a long run from flagging 99.9% against 99.7%.
const (
	failureRatioLimit = 2
	failureMargin     = 0.01
)

// PredictionCount compares predicted_go with the outcomes of the admitted decisions that met its assumptions: no
// controller or operator withheld a YES, no member was named as unreachable, and no fault began
// at a member or relay before the deadline.
type PredictionCount struct {
	Decisions, Go int
	// PredictedGo is the sum of the predictions.
	PredictedGo float64
}

// IsFarOff reports whether the count of GO rules out, at TailLimit, that the prediction was near the truth in this run.
func (p *PredictionCount) IsFarOff() bool {
	trials := float64(p.Decisions)
	predictedFailures, margin := trials-p.PredictedGo, failureMargin*trials
	maxFailures, minFailures := predictedFailures*failureRatioLimit+margin, (predictedFailures-margin)/failureRatioLimit
	return min(computeTail(p.Decisions-p.Go, p.Decisions, maxFailures), computeTail(p.Go, p.Decisions, trials-minFailures)) < TailLimit
}

// checkPrediction is promise 5 under loss: a request is admitted only with a predicted_go of at least its min_go.
func (g *groupCheck) checkPrediction(summary *Decision) {
	if !g.isAdmitted() || g.header.GetProtocol() != history.ProtocolGonogo || !g.header.HasFaultScope() {
		return
	}
	r, count := g.request, &g.result.Prediction
	if r.predictedGo < r.open.MinGo-1.0/decision.ProbabilitySteps {
		g.fail(RuleBelowMinGo, int32(r.initiator), "it was admitted with a predicted_go of %g, below its min_go of %g", r.predictedGo, r.open.MinGo)
	}
	isNew := func(f *Fault) bool { return f.Start >= g.startedAt && f.Kind != history.FaultSwitchFailure }
	if g.hasControllerExcuse(g.deadline) || r.hasUnreachable || g.hasFault(g.listRoute(), g.getPlannedSpan(), isNew) ||
		g.hasBackupFault(g.listRoute(), g.getPlannedSpan(), isNew) {
		return
	}
	count.Decisions++
	count.PredictedGo += r.predictedGo
	if summary.Go {
		count.Go++
	}
}
