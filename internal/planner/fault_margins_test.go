package planner

import (
	"testing"
	"time"
)

func TestFaultMarginsOfLossyPlans(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	// getMargins returns the time that the levels have to spare, and the time that the latest YES leaves them.
	getMargins := func(rounds int) (spare, afterVote, levels time.Duration) {
		plan := requirePlan(t, p, 0, makeRequest(p, 10, rounds, 5*time.Minute), makeConditions(0.2, 0))
		levels = time.Duration(rounds) * max(plan.Pace.LevelTime, plan.Pace.Period)
		return plan.Spec.SettleAt - plan.Spec.CommitAt - levels, plan.Spec.SettleAt - plan.Spec.VoteBy, levels
	}
	fewSpare, _, _ := getMargins(10)
	manySpare, afterVote, levels := getMargins(60)
	if fewSpare < 6*time.Second || manySpare >= fewSpare {
		t.Errorf("10 rounds have %v to spare and 60 have %v, expected over 6s and less than that", fewSpare, manySpare)
	}
	if afterVote <= 0 || afterVote > levels/4 {
		t.Errorf("vote_by is %v before the settle period, expected at most a quarter of the levels' %v", afterVote, levels)
	}
}
