package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRootNeedsLongRouteLoadLossAndSpareTime(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	for name, c := range map[string]struct {
		size               int
		deadline           time.Duration
		loss, messageShare float64
		expected           bool
	}{
		"all four":      {60, 2 * time.Minute, 0.1, 0.4, true},
		"short route":   {2, 2 * time.Minute, 0.1, 0.4, false},
		"idle relays":   {60, 2 * time.Minute, 0.1, 0, false},
		"no loss":       {60, 2 * time.Minute, 0, 0.4, false},
		"no spare time": {60, 25 * time.Second, 0.1, 0.4, false},
	} {
		conditions := makeConditions(p, c.loss, 0)
		conditions.MessageShare = c.messageShare
		plan := requirePlan(t, p, makeRequest(p, c.size, 50, c.deadline), conditions)
		require.Equal(t, c.expected, plan.Pace.HasRoot, "HasRoot with "+name)
	}
}
