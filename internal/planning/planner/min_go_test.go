package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestShortestPlanWithCancelTimeMeetsMinGo(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	conditions := makeConditions(p, 0.4, 0)
	request := makeRequest(p, 2, 10, 0)
	request.CancelTime, request.MinGo = 5*time.Second, 0.99
	for request.Deadline = request.CancelTime; request.Deadline < time.Minute; request.Deadline += 10 * time.Millisecond {
		if plan, err := p.Plan(request, conditions); err == nil {
			if plan.Spec.PredictedGo < request.MinGo {
				t.Errorf("the shortest admitted plan has a predicted GO of %g, below min_go of %g", plan.Spec.PredictedGo, request.MinGo)
			}
			return
		}
	}
	t.Fatal("no deadline below 1 minute is feasible")
}

// The bisection of the deadline ends at the limit of feasibility, where a plan has the least margin.
func TestPlansAtTheLimitOfFeasibilityMeetMinGo(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 1))
		p, _ := drawPlanner(t, random)
		conditions := makeConditions(p, choose(random, 0.01, 0.1, 0.4), choose(random, 0, 0, 300*time.Millisecond))
		request := makeRequest(p, choose(random, 2, 3, 8, 20), choose(random, 2, 10, 100), 0)
		request.CancelTime, request.VoteTime = choose(random, 0, time.Second, 5*time.Second, time.Minute), choose(random, time.Millisecond, time.Second)
		request.IsEarliest, request.MinGo = choose(random, false, true), choose(random, 0.5, decision.DefaultMinGo, 0.99, 0.999)
		for low, high := time.Duration(0), decision.MaxDeadline; high-low > time.Millisecond; {
			plan, err := p.Plan(request, conditions)
			if err == nil && plan.Spec.PredictedGo < request.MinGo {
				t.Errorf("seed %d: the plan for a deadline of %v has a predicted GO of %g, below min_go of %g", seed, request.Deadline, plan.Spec.PredictedGo, request.MinGo)
				break
			}
			if err != nil {
				low = request.Deadline
			} else {
				high = plan.Spec.Deadline
			}
			request.Deadline = ((low + high) / 2).Truncate(time.Millisecond)
		}
	}
}
