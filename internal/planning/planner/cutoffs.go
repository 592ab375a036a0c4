package planner

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// solveCutoffs returns the level schedule of earliest execution, from the start of the levels. It is the one
// with the shortest mean wait that the levels keep to with a probability of cutoffTargetGo, plus slack for a
// stall. Without loss they need only lossFreeSlack.
func (s *schedule) solveCutoffs() (cutoffs prediction.Cutoffs, lossFreeSlack float64) {
	const maxDeviations = 10
	future, promised, rounds := s.forecastLevelTime(), s.getPromised(), float64(s.rounds)
	if !s.isLossCertain() {
		// On a busy link levels can lock to the frames, and then wait a whole interval. Here that costs no refusal.
		promised = promised.ScaleIntervals(1 / prediction.MeanBoundWait)
	}
	cutoffs = future.GetTangent(s.rounds, findSmallest(1, maxDeviations, func(deviationCount float64) bool {
		return future.PredictGo(s.rounds, future.GetTangent(s.rounds, deviationCount)) >= max(cutoffTargetGo, s.request.MinGo)
	}))
	cutoffs.Slack = max(cutoffs.Slack, s.getStallSlack())
	// Slack that no stall uses absorbs slow levels, so the step needs less margin.
	if s.isLevelTimeSteady(future) {
		cutoffs.Step = findSmallest(min(minStepRatio*future.Mean, cutoffs.Step), cutoffs.Step, func(step float64) bool {
			return future.PredictGo(s.rounds, prediction.Cutoffs{Slack: cutoffs.Slack, Step: step, Last: math.Inf(1)}) >= max(stallFreeGo, s.request.MinGo)
		})
	}
	// A forecast this uncertain may cost time, but no refusal.
	cutoffs.Step *= 1 + s.conditions.HostGrowth
	// A loss-free run has no stall, so its bound may use up half of the slack.
	cutoffs.Step = max(cutoffs.Step, s.period, min((promised.BoundSum(rounds)-cutoffs.Slack/2)/rounds, promised.BoundMean()))
	lossFreeSlack = promised.GetBoundSlack(s.rounds, cutoffs.Step) + s.offerCreditTime
	cutoffs.Slack = max(cutoffs.Slack, lossFreeSlack+s.backlogTime)
	if s.star != nil {
		cutoffs.Slack += s.getStarLag(float64(s.star.firstLevel))
	}
	// A plan that barely reaches min_go by its deadline can afford no earlier cutoff.
	cutoffs.Last = s.getSettleAt() - s.predictStartAt()
	for cutoffs.Slack < cutoffs.Last && decision.RoundProbability(s.predictGo(cutoffs)) < s.request.MinGo {
		cutoffs.Slack *= 2
	}
	return cutoffs, lossFreeSlack
}

// isLevelTimeSteady is false where the levels often turn out slower than future: in a surge, in long fades, on links
// with too little loss to show such fades yet, and in a star, which other stars slow down.
func (s *schedule) isLevelTimeSteady(future prediction.LevelTime) bool {
	return s.isLossCertain() && !s.conditions.IsQueueing && future.Stall == 0 && s.star == nil
}

// getStallSlack returns the slack for a stall: one failover, more if the deadline has room, and all that costs no wait.
// A member with level K+1 executes max_skew before the end of the settle period that follows its cutoff.
func (s *schedule) getStallSlack() float64 {
	stallTime := s.getStallTime()
	extraTime := min(max(s.getBoundSpareTime()-2*stallTime, 0), spareSlack+min(fadeSlackRatio*max(s.getFadeWait()-minFadeWait, 0), maxFadeSlack))
	return max(stallTime+extraTime, s.request.MaxSkew.Seconds()-(s.deadline-s.getSettleAt()))
}

// forecastLevelTime returns the expected level time, with the uncertainty of conditions that change while the decision runs.
func (s *schedule) forecastLevelTime() prediction.LevelTime {
	future := s.getExpectedLevel()
	if s.request.IsUrgent {
		future = s.getReservedLevel() // A later surge must not end it.
	}
	var anomalyDelay time.Duration
	for _, member := range s.memberIDs {
		anomalyDelay = max(anomalyDelay, s.conditions.GetAnomaly(member).Delay)
	}
	// A member's round trip has four crossings.
	steadyTime := max(future.Mean-future.Waiting-4*anomalyDelay.Seconds(), 0) / max(s.conditions.Slowdown, 1)
	// What fades add to a loss-free level changes too.
	lossFreeTime := s.lossFree.Mean
	if s.star != nil {
		lossFreeTime = s.star.lossFree.Mean
	}
	volatileShare := 1 - min(steadyTime, lossFreeTime)/future.Mean
	volatileTime := volatileShare * volatileShare * future.Mean
	future.Error, future.Deviation = math.Hypot(future.Error, volatileError*volatileTime), math.Hypot(future.Deviation, volatileDeviation*volatileTime)
	return future
}

// setEarliestTimes completes a plan with earliest execution. It returns when the levels are expected to
// start, and their cutoffs from then.
func (s *schedule) setEarliestTimes(plan *Plan) (startAt float64, cutoffs prediction.Cutoffs) {
	spec, start := &plan.Spec, &plan.Start
	cutoffs, lossFreeSlack := s.solveCutoffs()
	spec.CutoffSpan = min(toDuration(float64(s.rounds)*cutoffs.Step), decision.MaxDeadline)
	start.Slack = toDuration(s.getFirstLevelExtra() + cutoffs.Slack + cutoffs.Step)
	start.backupDelay = s.conditions.GetBackupDelay(s.memberIDs)
	reserve := periodReserveShare * cutoffs.Slack
	if !s.isLossCertain() {
		start.capacityShare = s.capacityShare
		reserve = max(reserve, lossFreeSlack+s.backlogTime) // Periods must not use up what the guarantee needs in a surge.
	}
	s.setReserve(plan, reserve)
	return s.predictStartAt(), cutoffs
}

// setFixedTimes is setEarliestTimes for a fixed execution time. The levels start as late as a stall and the
// spread of their total time allow, which shortens the exposure.
func (s *schedule) setFixedTimes(plan *Plan) (startAt float64, cutoffs prediction.Cutoffs) {
	neededTime := s.getLevelsTime() + s.getStallTime() + s.offerCreditTime
	// The late start must not take the prediction below min_go.
	for neededTime < s.getSettleAt() && decision.RoundProbability(s.predictGo(prediction.Cutoffs{Slack: math.Inf(1), Last: neededTime - time.Millisecond.Seconds()})) < s.request.MinGo {
		neededTime *= earlierStartRatio
	}
	if commitAt := s.getSettleAt() - neededTime - s.getFirstLevelExtra(); commitAt > s.boundExchange() {
		plan.Spec.CommitAt = max(plan.Spec.CommitAt, toDuration(commitAt))
	}
	reserve := neededTime - float64(s.rounds+1)*max(s.getLevelTime(), s.period)
	if s.request.Rounds == 0 || s.request.Deadline == 0 {
		reserve = 0
	}
	s.setReserve(plan, reserve)
	return s.predictStartWith(plan.Spec.CommitAt), prediction.Cutoffs{Slack: math.Inf(1)}
}

// setReserve sets wire.Pace.Reserve. It covers the spread of loss-free levels, and reserve if levels wait for periods.
func (s *schedule) setReserve(plan *Plan, reserve float64) {
	if s.period == 0 {
		reserve = 0
	}
	if !s.isLossCertain() {
		reserve = max(reserve, s.getPromised().GetBoundSlack(s.rounds, s.getLevelTime()))
	}
	plan.Pace.Reserve = toDuration(reserve)
}
