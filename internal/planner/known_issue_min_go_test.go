package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueCancelTimeAdmitsAPlanBelowMinGo(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	conditions := makeConditions(p, 0.4, 0)
	request := makeRequest(p, 2, 10, 0)
	request.CancelTime, request.MinGo = 5*time.Second, 0.99
	for request.Deadline = request.CancelTime; request.Deadline < time.Minute; request.Deadline += 10 * time.Millisecond {
		if plan, err := p.Plan(request, conditions); err == nil {
			var violation error
			if plan.Spec.PredictedGo < request.MinGo {
				violation = fmt.Errorf("the shortest admitted plan has a predicted GO of %g, below min_go of %g", plan.Spec.PredictedGo, request.MinGo)
			}
			require.KnownIssue(t, violation)
			return
		}
	}
	t.Fatal("no deadline below 1 minute is feasible")
}
