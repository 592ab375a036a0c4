package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
