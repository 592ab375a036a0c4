package planner

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestGivenDeadlineLosesNoRoundsToTheProposalTime(t *testing.T) {
	p := newTestPlanner(t, 0, func(int) fleet.Link { return fleet.Link{Rate: 10 * fleet.Mbit, Delay: 2 * time.Millisecond} })
	conditions := makeConditions(p, 0, 0)
	const rounds = 20
	_, err := p.Plan(makeRequest(p, 3, rounds, 1100*time.Millisecond), conditions)
	nearest := requireRefusal(t, err, decision.CodeInfeasible).Nearest.Deadline
	free := requirePlan(t, p, makeRequest(p, 3, rounds, 0), conditions).Spec.Deadline
	if free-nearest < 400*time.Millisecond {
		t.Errorf("the nearest deadline is %v, expected well below the free one of %v", nearest, free)
	}
	plan := requirePlan(t, p, makeRequest(p, 3, 0, free), conditions)
	if expected := rounds + int((free-nearest)/plan.Pace.Period); plan.Spec.Rounds < expected {
		t.Errorf("a deadline of %v gives %d rounds, expected at least %d", free, plan.Spec.Rounds, expected)
	}
}
