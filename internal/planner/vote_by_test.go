package planner

import (
	"testing"
	"time"
)

func TestLossyPlanAcceptsALateYes(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	plan := requirePlan(t, p, makeRequest(p, 10, 60, 5*time.Minute), makeConditions(p, 0.2, 0))
	afterVote, levels := plan.Spec.SettleAt-plan.Spec.VoteBy, 60*max(plan.Pace.LevelTime, plan.Pace.Period)
	if afterVote <= 0 || afterVote > levels/4 {
		t.Errorf("vote_by is %v before the settle period, expected at most a quarter of the levels' %v", afterVote, levels)
	}
}
