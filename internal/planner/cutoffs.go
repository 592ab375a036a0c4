package planner

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/knob"
	"github.com/pelham-grid/gonogo/internal/prediction"
)

// solveCutoffs returns the level schedule of earliest execution, from the start of the levels. It is the one
// with the shortest mean wait that the levels keep to with a probability of cutoffTargetGo, plus slack for a
// stall. Without loss they need only lossFreeSlack.
func (s *schedule) solveCutoffs() (cutoffs prediction.Cutoffs, lossFreeSlack float64) {
	const maxDeviations = 10
	expected, lossFree := s.getExpected(s.interval), s.getPromised()
	if s.request.IsUrgent {
		expected = s.getReserved(s.interval) // A later surge must not end it.
	}
	// Waits for frames and anomalies change with the load and the weather, and the links' usual delays do not.
	volatileShare := max(1-s.getUsualLevelTime()/expected.Mean, 0)
	if s.conditions.Fade > 0 {
		volatileShare = max(expected.Waiting/expected.Mean, 1-s.getUsualLevelTime()/(lossFree.Mean-lossFree.Waiting))
	}
	expected.Error = math.Hypot(expected.Error, knob.F("vol", 0.5)*volatileShare*volatileShare*expected.Mean)
	expected.Deviation = math.Hypot(expected.Deviation, knob.F("vd", 3)*volatileShare*volatileShare*expected.Mean)
	cutoffs = expected.GetTangent(s.rounds, findSmallest(1, maxDeviations, func(deviationCount float64) bool {
		return expected.PredictGo(s.rounds, expected.GetTangent(s.rounds, deviationCount)) >= 1-knob.F("miss", 1-cutoffTargetGo)
	}))
	stallTime := s.getStallTime() + knob.F("stall", 0)
	stallTime += min(max(s.getBoundSpareTime()-2*stallTime, 0), spareSlack)
	cutoffs.Slack = max(cutoffs.Slack, stallTime) + knob.F("sum", 0)*min(cutoffs.Slack, stallTime)
	rounds := float64(s.rounds)
	cutoffs.Step = max(cutoffs.Step, s.period*(1+knob.F("mp", 0)), min((lossFree.BoundSum(rounds)-knob.F("use", 0.5)*cutoffs.Slack)/rounds, lossFree.BoundMean()))
	lossFreeSlack = lossFree.GetBoundSlack(s.rounds, cutoffs.Step) + s.leaseTime
	cutoffs.Slack = max(cutoffs.Slack, lossFreeSlack)
	return cutoffs, lossFreeSlack
}

// setEarliestTimes completes a plan with earliest execution. It returns when the levels are expected to
// start, and their cutoffs from then.
func (s *schedule) setEarliestTimes(plan *Plan) (startAt float64, cutoffs prediction.Cutoffs) {
	spec, start := &plan.Spec, &plan.Start
	cutoffs, lossFreeSlack := s.solveCutoffs()
	spec.CutoffSpan = min(toDuration(float64(s.rounds)*cutoffs.Step), decision.MaxDeadline)
	start.AwaitsVotes, start.Slack = s.awaitsVotes, toDuration(s.getFirstLevelExtra()+cutoffs.Slack+cutoffs.Step)
	if !s.awaitsVotes {
		start.FirstCutoff = toDuration(s.boundStartAt() + lossFreeSlack + cutoffs.Step)
		// Level 1 could not follow a later vote in time.
		spec.VoteBy = min(spec.VoteBy, max(start.FirstCutoff, spec.CommitAt+start.Slack))
	}
	s.setReserve(plan, knob.F("res", 0.25)*cutoffs.Slack)
	return s.predictStartAt(), cutoffs
}

// setFixedTimes is setEarliestTimes for a fixed execution time. The levels start as late as a stall and the
// spread of their total time allow, which shortens the exposure.
func (s *schedule) setFixedTimes(plan *Plan) (startAt float64, cutoffs prediction.Cutoffs) {
	neededTime := s.getLevelsTime() + s.getStallTime() + s.leaseTime
	if commitAt := s.getSettleAt() - neededTime - s.getFirstLevelExtra(); commitAt > s.boundAreaExchange() {
		plan.Spec.CommitAt = max(plan.Spec.CommitAt, toDuration(commitAt))
	}
	reserve := neededTime - float64(s.rounds+1)*max(s.getLevelTime(), s.period)
	if s.request.Rounds == 0 || s.request.Deadline == 0 {
		reserve = 0
	}
	s.setReserve(plan, reserve)
	return max(s.predictStartAt(), plan.Spec.CommitAt.Seconds()+s.getFirstLevelExtra()), prediction.Cutoffs{Slack: math.Inf(1)}
}

// setReserve sets wire.Pace.Reserve. It covers the spread of loss-free levels, and reserve if levels wait for periods.
func (s *schedule) setReserve(plan *Plan, reserve float64) {
	if s.period == 0 && !knob.B("pace") {
		reserve = 0
	}
	plan.Pace.Reserve = toDuration(max(reserve, s.getPromised().GetBoundSlack(s.rounds, s.getLevelTime())))
}

// getUsualLevelTime returns the time of a level with no loss, no waits for frames and no anomaly.
func (s *schedule) getUsualLevelTime() float64 {
	var extra time.Duration
	for _, member := range s.memberIDs {
		extra = max(extra, s.conditions.GetAnomaly(member).Delay)
	}
	return max(s.lossFree.Mean-s.lossFree.Waiting-4*extra.Seconds(), 0)
}
