package daemon

import (
	"errors"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueAddedMemberIgnoresAnAttemptThatFailedEverywhere(t *testing.T) {
	t.Parallel()
	f := startFailingFleet(t)
	retry := f.runAttempt("second", f.runAttempt("first", "", 2, true), 3, false)
	state, err := f.members[2].GetActionState(t.Context(), retry)
	require.NoError(t, err)
	var violation error
	if !state.MaySwitch {
		violation = errors.New("may_switch is false, although the first attempt may have moved some devices")
	}
	require.KnownIssue(t, violation)
}
