package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// The wall clocks agree with each other before and after the step, and no monotonic clock changes.
func TestKnownIssueStepOfEveryClockGivesNoGoWithoutLoss(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	result := runWiredStorm(t, func(s wiredStorm) {
		for station := range s.world.Stations {
			s.stepClocks(3*time.Second, station)
		}
	}, "network.loss=0", "load.rate=4", "load.no_vote=0", "load.missing_vote=0")
	require.Empty(t, result.Violations)
	var violation error
	if result.Statuses[decision.StatusNoGo] > 0 {
		violation = fmt.Errorf("the members' outcomes are %v", result.Statuses)
	}
	testutil.RequireKnownIssue(t, violation)
}
