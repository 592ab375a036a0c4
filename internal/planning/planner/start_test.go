package planner

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestPlanMissesMinGoAfterASteepRiseOfTheSlowdown(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	request, conditions := makeRequest(p, 20, 50, 5*time.Minute), makeConditions(p, 0.2, 0)
	request.IsEarliest, conditions.Slowdown = true, 1
	plan := requirePlan(t, p, request, conditions)
	conditions.Slowdown = 1.01 * minSlowdownRise
	require.True(t, plan.Start.MeetsMinGo(conditions), "MeetsMinGo after a rise that the slack covers")
	conditions.Slowdown = 3
	require.False(t, plan.Start.MeetsMinGo(conditions), "MeetsMinGo after a rise by a factor of 3")
}

func TestKnownIssuePlanMissesMinGoAfterAModerateRiseOfTheSlowdown(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	request, conditions := makeRequest(p, 20, 50, 5*time.Minute), makeConditions(p, 0.2, 0)
	request.IsEarliest, conditions.Slowdown = true, 1
	plan := requirePlan(t, p, request, conditions)
	conditions.Slowdown = 1.05 * minSlowdownRise
	var violation error
	if !plan.Start.MeetsMinGo(conditions) {
		violation = errors.New("the slack does not cover a rise of 21%")
	}
	testutil.RequireKnownIssue(t, violation)
}
