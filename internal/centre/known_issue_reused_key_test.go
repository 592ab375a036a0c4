package centre_test

import (
	"errors"
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestKnownIssueKeyReusedAtAnotherStationStopsAutomaticRetries(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		group := f.stations[2:]
		first := f.runVetoedDecision(group[0], buildOrder(group...))
		retry := f.runVetoedDecision(group[0], buildExplicitRetry(first, group...))
		sameKeyRetry := buildExplicitRetry(retry, group...)
		sameKeyRetry.Action += " (revised)"
		automatic := buildAutomaticRetryOf(f.runVetoedDecision(group[1], sameKeyRetry), group...)
		automatic.Action = sameKeyRetry.Action
		f.openDecision(group[1], automatic)
		var violation error
		if f.runFor(orderDuration); len(f.executed) == 0 {
			violation = errors.New("the automatic retry of another request with an equal key has not switched")
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}
