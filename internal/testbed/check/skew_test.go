package check_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// openTargetWindowEarly moves the target's window and its execute earlier by skew.
func openTargetWindowEarly(skew time.Duration) step {
	return editEntries(func(e *history.Entry) {
		if shiftWindow(e, -skew); e.Event == decision.EventExecute {
			e.Time -= skew
		}
	}, "decided", "execute")
}

func TestWindowsOpenWithinMaxSkew(t *testing.T) {
	const (
		maxSkew   = 1500 * time.Millisecond
		openedAt  = deadline - lead - maxSkew
		tolerance = 800 * time.Millisecond
	)
	allowSkew, early := editOpen(func(o *history.Open) { o.MaxSkew = maxSkew }), openTargetWindowEarly(maxSkew)
	for name, test := range map[string]struct {
		steps    []step
		expected []check.Rule
	}{
		"max_skew apart":          {[]step{allowSkew, early}, nil},
		"a millisecond more":      {[]step{allowSkew, openTargetWindowEarly(maxSkew + time.Millisecond)}, []check.Rule{check.RuleExecuteSkew}},
		"not requested":           {[]step{early}, []check.Rule{check.RuleWrongBound}},
		"clock within its limit":  {[]step{allowSkew, early, addSkew(tolerance), moveEntry("execute", openedAt-tolerance)}, nil},
		"clock beyond its limit":  {[]step{allowSkew, early, addSkew(tolerance + 1), moveEntry("execute", openedAt-tolerance-1)}, []check.Rule{check.RuleExecuteSkew}},
		"before the own window":   {[]step{allowSkew, moveEntry("execute", deadline-lead-1)}, []check.Rule{check.RuleExecuteEarly}},
		"after the own window":    {[]step{allowSkew, early, moveEntry("execute", openedAt+decision.ExecuteWindow+1)}, []check.Rule{check.RuleExecuteLate}},
		"early without level K+1": {[]step{allowSkew, early, setGroup(protocol.GroupUncertain)}, []check.Rule{check.RuleExecuteEarly}},
	} {
		t.Run(name, func(t *testing.T) {
			assertRules(t, checkSteps(t, append([]step{addAllGo, requestEarliest, advanceExecution}, test.steps...)...), test.expected...)
		})
	}
}
