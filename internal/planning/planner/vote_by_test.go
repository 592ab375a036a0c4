package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestVoteByCoversVoteTimeAndLeavesTimeForAllLevels(t *testing.T) {
	const rounding = 0.002
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 2))
		p, _ := drawPlanner(t, random)
		for range 5 {
			request, conditions := drawCase(random, p)
			request.VoteTime *= time.Duration(1 + random.IntN(20))
			s := p.solveSchedule(request, conditions)
			if !s.isFeasible {
				continue
			}
			spec := s.buildPlan().Spec
			if spec.VoteBy.Seconds() < s.boundProposalTime()+request.VoteTime.Seconds()-rounding {
				t.Errorf("seed %d: vote_by is %v for a vote_time of %v", seed, spec.VoteBy, request.VoteTime)
			}
			if bound := s.getPromised().BoundSum(float64(s.rounds)); !s.isLossCertain() && (spec.SettleAt-spec.VoteBy).Seconds() < bound-rounding {
				t.Errorf("seed %d: vote_by leaves %v for levels that may take %g s", seed, spec.SettleAt-spec.VoteBy, bound)
			}
		}
	}
}

func TestLossyPlanNeedsTheWholeVoteTime(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	for _, deadline := range []time.Duration{25 * time.Second, 31 * time.Second} {
		request := makeRequest(p, 5, 20, deadline)
		request.VoteTime = 30 * time.Second
		_, err := p.Plan(request, makeConditions(p, 0.2, 0))
		request.Deadline = requireRefusal(t, err, decision.CodeInfeasible).Nearest.Deadline
		requirePlan(t, p, request, makeConditions(p, 0.2, 0))
	}
}

func TestFixedPlanReachesMinGoInFades(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	for _, loss := range []float64{0.002, 0.01, 0.05} {
		for _, minGo := range []float64{0.99, 0.999, 0.9999} {
			request := makeRequest(p, 2, 10, time.Minute)
			request.MinGo = minGo
			if plan := requirePlan(t, p, request, makeConditions(p, loss, 2*time.Second)); plan.Spec.PredictedGo < minGo {
				t.Errorf("predicted_go is %g at a loss of %g, below min_go of %g", plan.Spec.PredictedGo, loss, minGo)
			}
		}
	}
}
