package planner

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

func runOnGroups(t *testing.T, check func(t *testing.T, plan func(rounds int, deadline time.Duration) (Plan, error))) {
	runOnFleetShapes(t, func(t *testing.T, f *fleet.Fleet, shape fleetShape) {
		p := newTestPlanner(f)
		for _, memberCount := range []int{2, 5, 20, protocol.MaxMembers} {
			check(t, func(rounds int, deadline time.Duration) (Plan, error) {
				plan, err := p.Plan(testNow, buildRequest(f, min(memberCount, shape.stationCount), rounds, deadline))
				s := &plan.Spec
				if err == nil && (s.VoteBy <= 0 || s.VoteBy > s.SettleAt || s.CloseAt-s.SettleAt < 2*p.maxClockError || s.CloseAt >= s.Deadline || s.Deadline > decision.MaxDeadline) {
					t.Errorf("the times of the spec are out of order: %+v", s)
				}
				return plan, err
			})
		}
	})
}

func TestMoreRoundsNeedLongerDeadline(t *testing.T) {
	runOnGroups(t, func(t *testing.T, plan func(int, time.Duration) (Plan, error)) {
		var previous time.Duration
		for _, rounds := range []int{10, 20, 50, 100, 200, 500, 1000} {
			chosen, err := plan(rounds, 0)
			requireNoError(t, err)
			if s := chosen.Spec; s.Rounds != rounds || s.Deadline <= previous || s.PredictedGo < 0.99 {
				t.Errorf("%d rounds give %+v after a deadline of %v", rounds, chosen.Summarize(), previous)
			}
			previous = chosen.Spec.Deadline
		}
	})
}

func TestLongerDeadlineAllowsMoreRounds(t *testing.T) {
	runOnGroups(t, func(t *testing.T, plan func(int, time.Duration) (Plan, error)) {
		previous := 0
		for deadline := 15 * time.Second; deadline <= decision.MaxDeadline; deadline *= 2 {
			chosen, err := plan(0, deadline)
			requireNoError(t, err)
			if s := chosen.Spec; s.Deadline != deadline || s.Rounds < previous || s.Rounds > protocol.MaxRounds || s.PredictedGo < 0.99 {
				t.Errorf("a deadline of %v gives %+v after %d rounds", deadline, chosen.Summarize(), previous)
			}
			previous = chosen.Spec.Rounds
		}
	})
}

func TestNearestPlanIsFeasible(t *testing.T) {
	runOnGroups(t, func(t *testing.T, plan func(int, time.Duration) (Plan, error)) {
		for _, rounds := range []int{0, 10, 1000, protocol.MaxRounds} {
			_, err := plan(rounds, 300*time.Millisecond)
			nearest := requireCode(t, err, decision.CodeInfeasible).Nearest
			if nearest == nil {
				t.Fatalf("%d rounds have no nearest plan", rounds)
			}
			if _, err := plan(nearest.Rounds, nearest.Deadline); err != nil {
				t.Errorf("the nearest plan %+v is refused: %v", nearest, err)
			}
		}
	})
}

func TestRideThroughLengthensSettling(t *testing.T) {
	f := buildFleet(t, fleetShape{stationCount: 40})
	request := buildRequest(f, 20, 50, 0)
	request.RideThrough = 30 * time.Second
	plan, err := newTestPlanner(f).Plan(testNow, request)
	requireNoError(t, err)
	if settle := plan.Spec.CloseAt - plan.Spec.SettleAt; settle <= request.RideThrough {
		t.Errorf("settling lasts %v, expected more than %v", settle, request.RideThrough)
	}
}

func TestBusyDoesNotDependOnGroupSize(t *testing.T) {
	const requestCount = 200
	f := buildFleet(t, fleetShape{stationCount: 100})
	countAdmitted := func(memberCount int, utilization float64) (count int) {
		p, now := newTestPlanner(f), testNow
		plan, err := p.Plan(now, buildRequest(f, memberCount, 50, 0))
		requireNoError(t, err)
		plan.utilization = utilization
		for range requestCount {
			if now.Mono += 10 * time.Second; p.Admit(now, &plan) == nil {
				count++
			}
		}
		return count
	}
	previous := requestCount
	for percent := 0; percent <= 300; percent += 5 {
		small, large := countAdmitted(2, float64(percent)/100), countAdmitted(protocol.MaxMembers, float64(percent)/100)
		if small != large || small > previous || percent == 0 && small != requestCount {
			t.Errorf("utilization %d%%: %d small and %d large groups admitted, after %d", percent, small, large, previous)
		}
		previous = small
	}
	if previous != 0 {
		t.Errorf("%d decisions admitted at three times the capacity", previous)
	}
}

func TestBusyEndsWhenLoadEnds(t *testing.T) {
	f := buildFleet(t, fleetShape{stationCount: 100})
	p, now := newTestPlanner(f), testNow
	plan, err := p.Plan(now, buildRequest(f, 20, 50, 0))
	requireNoError(t, err)
	for range 10_000 {
		err = p.Admit(now, &plan)
	}
	if refusal := requireCode(t, err, decision.CodeBusy); refusal.RetryAfter <= 0 {
		t.Errorf("retry_after is %v, expected a positive time", refusal.RetryAfter)
	}
	now.Mono += time.Minute
	requireNoError(t, p.Admit(now, &plan))
}
