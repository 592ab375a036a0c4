package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

func makeEarliestRequest(p *Planner, size, rounds int, deadline time.Duration) Request {
	request := makeRequest(p, size, rounds, deadline)
	request.IsEarliest = true
	return request
}

// getCutoffs returns the earliest cutoffs that the initiator can choose for levels that start at startAt.
func getCutoffs(s *schedule, plan *Plan, startAt float64) protocol.Schedule {
	claimedAt := clock.FromSeconds(startAt - s.getFirstLevelExtra())
	return plan.Spec.GetSchedule(plan.Start.GetFirstCutoff(claimedAt, &plan.Spec, &prediction.Conditions{}))
}

func TestCutoffsIncreaseAndCoverTheLossFreeBoundOfEveryLevel(t *testing.T) {
	const rounding = 0.002
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 1))
		p, _ := drawPlanner(t, random)
		for range 5 {
			request, conditions := drawCase(random, p)
			request.IsEarliest = true
			s := p.solveSchedule(request, conditions)
			if !s.isFeasible || s.isLossCertain() {
				continue
			}
			plan := s.buildPlan()
			startAt, promised := s.boundStartAt(), s.getPromised()
			cutoffs, previous := getCutoffs(&s, &plan, startAt), time.Duration(0)
			for level := 1; level <= s.rounds; level++ {
				cutoff, bound := cutoffs.GetCutoff(protocol.Level(level)), startAt+promised.BoundSum(float64(level))
				if cutoff.Seconds() < bound-rounding || cutoff <= previous && cutoff != plan.Spec.SettleAt {
					t.Fatalf("seed %d: cutoff %d is %v, after %v, for a bound of %g s: %+v", seed, level, cutoff, previous, bound, plan.Summarize())
				}
				previous = cutoff
			}
		}
	}
}

func TestExpectedWaitAndExposureAreMeansOverTheThresholds(t *testing.T) {
	const rounds = 50
	p := newTestPlanner(t, 0, getRadioLink)
	for _, isEarliest := range []bool{false, true} {
		request := makeRequest(p, 30, rounds, time.Minute)
		request.IsEarliest = isEarliest
		s := p.solveSchedule(request, makeConditions(p, 0.2, 0))
		plan := s.buildPlan()
		startAt := max(s.predictStartAt(), plan.Spec.CommitAt.Seconds())
		cutoffs, levelTime := getCutoffs(&s, &plan, startAt), max(s.getExpected(s.interval).Mean, s.period)
		var wait, exposure float64
		for threshold := protocol.Level(1); threshold <= rounds; threshold++ {
			executeAt := (cutoffs.GetCloseTime(threshold, threshold) + plan.Spec.Deadline - plan.Spec.CloseAt).Seconds()
			wait += executeAt / rounds
			exposure += (executeAt - startAt - float64(threshold)*levelTime) / rounds
		}
		require.InDelta(t, wait, plan.ExpectedWait.Seconds(), 0.01, "ExpectedWait")
		require.InDelta(t, exposure, plan.ExpectedExposure.Seconds(), 0.01, "ExpectedExposure")
		require.Equal(t, isEarliest, plan.ExpectedWait < request.Deadline/2, fmt.Sprintf("whether a wait of %v is below half of the deadline", plan.ExpectedWait))
	}
}

func TestSkewShortensTheExpectedWaitAndGivesSlackThatIsFree(t *testing.T) {
	p := newTestPlanner(t, 2, getRadioLink)
	conditions := makeConditions(p, 0.2, 0)
	request := makeEarliestRequest(p, 20, 50, time.Minute)
	usual := requirePlan(t, p, request, conditions)
	request.MaxSkew = decision.MaxSkewLimit
	require.InDelta(t, request.MaxSkew.Seconds(), (usual.ExpectedWait - requirePlan(t, p, request, conditions).ExpectedWait).Seconds(), 0.01, "the saved wait")
	request.Deadline = findShortestDeadline(p, request, conditions)
	plan := requirePlan(t, p, request, conditions)
	require.GreaterOrEqual(t, plan.Start.Slack+plan.Spec.Deadline-plan.Spec.SettleAt, request.MaxSkew, "the slack and the settle period of a deadline with no room")
}

func TestHostGrowthLengthensTheCutoffsAndRefusesNothing(t *testing.T) {
	p := newTestPlanner(t, 2, getRadioLink)
	conditions := makeConditions(p, 0.2, 0)
	request := makeEarliestRequest(p, 20, 50, time.Minute)
	usual, shortestDeadline := requirePlan(t, p, request, conditions), findShortestDeadline(p, request, conditions)
	conditions.HostGrowth = 0.5
	require.InEpsilon(t, 1.5*usual.Spec.CutoffSpan.Seconds(), requirePlan(t, p, request, conditions).Spec.CutoffSpan.Seconds(), 0.01, "CutoffSpan")
	request.Deadline = shortestDeadline
	requirePlan(t, p, request, conditions)
}

func TestRequestIsRefusedExactlyBelowMinGo(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	conditions := makeConditions(p, 0.4, 0)
	for _, isEarliest := range []bool{false, true} {
		request := makeRequest(p, 60, 100, 0)
		// The deadline for a fixed time has no margin for cutoffs.
		request.Deadline = (requirePlan(t, p, request, conditions).Spec.Deadline * 3 / 4).Truncate(time.Second)
		request.IsEarliest, request.MinGo = isEarliest, 0.25
		predictedGo := requirePlan(t, p, request, conditions).Spec.PredictedGo
		require.InDelta(t, 0.77, predictedGo, 0.1, "the predicted GO in three quarters of the time")
		request.MinGo = predictedGo
		requirePlan(t, p, request, conditions)
		request.MinGo = decision.DefaultMinGo
		_, err := p.Plan(request, conditions)
		require.ErrorContains(t, err, "below min_go")
		if nearest := requireRefusal(t, err, decision.CodeInfeasible).Nearest; nearest.PredictedGo < request.MinGo {
			t.Errorf("the nearest plan has a predicted GO of %g", nearest.PredictedGo)
		}
	}
}

func TestCancelTimeDelaysTheLevelsOrIsNamedInTheRefusal(t *testing.T) {
	const cancelTime = 20 * time.Second
	p := newTestPlanner(t, 0, getRadioLink)
	request, conditions := makeEarliestRequest(p, 60, 50, 0), makeConditions(p, 0, 0)
	usual := requirePlan(t, p, request, conditions)
	request.CancelTime = cancelTime
	delayed := requirePlan(t, p, request, conditions)
	require.Equal(t, cancelTime, delayed.Spec.CommitAt, "CommitAt")
	// The proposal and the votes overlap with cancel_time.
	const maxOverlap = 4.0
	require.InDelta(t, cancelTime.Seconds()-maxOverlap/2, (delayed.Spec.Deadline - usual.Spec.Deadline).Seconds(), maxOverlap/2, "the added deadline")
	require.InDelta(t, cancelTime.Seconds()-maxOverlap/2, (delayed.ExpectedWait - usual.ExpectedWait).Seconds(), maxOverlap/2, "the added wait")
	request.Deadline = cancelTime
	_, err := p.Plan(request, conditions)
	require.Equal(t, "cancel_time", requireRefusal(t, err, decision.CodeInfeasible).Field, "the refused field")
}

func TestPlanNamesTheUnreachableMembers(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	conditions := makeConditions(p, 0, 0)
	conditions.Anomalies = []wire.Anomaly{{Station: p.self.ID + 2, IsUnreachable: true}, {Station: p.self.ID + 20, IsUnreachable: true}}
	require.Equal(t, []fleet.StationID{p.self.ID + 2}, new(requirePlan(t, p, makeEarliestRequest(p, 5, 20, 0), conditions)).Summarize().Unreachable, "Unreachable")
}
