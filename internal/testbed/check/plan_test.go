package check_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// lead is how long before its deadline the decision of advanceExecution executes.
const lead = 8 * second

var requestEarliest = editOpen(func(o *history.Open) { o.Timing = decision.TimingEarliest })

func shiftWindow(entry *history.Entry, offset time.Duration) {
	entry.View.ExecuteAt, entry.View.ExecuteNotAfter = entry.View.ExecuteAt.Add(offset), entry.View.ExecuteNotAfter.Add(offset)
}

// advanceExecution moves the closing of the members, and all that follows it, earlier by lead.
func advanceExecution(f *fixture) {
	for i := range f.entries {
		entry := &f.entries[i]
		if entry.Time >= deadline-second {
			entry.Time -= lead
		}
		if entry.View.Status == decision.StatusGo {
			shiftWindow(entry, -lead)
		}
	}
}

func TestEarliestExecution(t *testing.T) {
	setRecovered := editEntries(func(e *history.Entry) { e.View.Reason = decision.ReasonRecovered }, "result")
	for name, test := range map[string]struct {
		run      step
		steps    []step
		expected []check.Rule
	}{
		"all GO":                      {addAllGo, nil, nil},
		"NO-GO before the deadline":   {addAllNoGo, []step{setGroup(protocol.GroupUncertain)}, nil},
		"split":                       {addSplit, nil, nil},
		"split with no schedule":      {addSplit, []step{moveEntry("decided", deadline)}, nil},
		"recovered GO with no lead":   {addAllGo, []step{addKill(30*second, history.DiskEmpty), addResult(40*second, decision.StatusGo), setRecovered}, nil},
		"GO that loses its lead":      {addAllGo, []step{addResult(40*second, decision.StatusGo)}, []check.Rule{check.RuleWrongBound}},
		"different times with GO":     {addAllGo, []step{editEntries(func(e *history.Entry) { shiftWindow(e, time.Millisecond) }, "decided")}, []check.Rule{check.RuleWrongBound}},
		"time disclosed before GO":    {addAllGo, []step{editEntries(func(e *history.Entry) { shiftWindow(e, -lead) }, "proposed")}, []check.Rule{check.RuleWrongBound}},
		"execute before the time":     {addAllGo, []step{moveEntry("execute", deadline-lead-1)}, []check.Rule{check.RuleExecuteEarly}},
		"execute at the deadline":     {addAllGo, []step{moveEntry("execute", deadline)}, []check.Rule{check.RuleExecuteLate}},
		"NO-GO after the deadline":    {addAllNoGo, []step{moveEntry("decided", deadline+1)}, []check.Rule{check.RuleLateResult}},
		"split with an early closing": {addSplit, []step{moveEntry("decided", 5*second)}, []check.Rule{check.RuleEarlyResult}},
	} {
		t.Run(name, func(t *testing.T) {
			assertRules(t, checkSteps(t, append([]step{test.run, requestEarliest, advanceExecution}, test.steps...)...), test.expected...)
		})
	}
}

func TestExecutionTimeMustFollowThePlan(t *testing.T) {
	assertRules(t, checkSteps(t, addAllGo, advanceExecution), check.RuleExecuteEarly, check.RuleWrongBound)
	delayExecution := func(f *fixture) {
		for i := range f.entries {
			if entry := &f.entries[i]; entry.View.Status == decision.StatusGo {
				entry.Time += second
				shiftWindow(entry, second)
			}
		}
	}
	assertRules(t, checkSteps(t, addAllGo, requestEarliest, editOpen(func(o *history.Open) { o.Deadline = 0 }), delayExecution), check.RuleWrongBound)
}

func TestWaitAndExposureEndAtTheRealExecution(t *testing.T) {
	if d := checkSteps(t, addAllGo, requestEarliest, advanceExecution).Decisions[0]; !d.Go || d.Wait != 12*second || d.Exposure != 2*second || d.Deadline != deadline {
		t.Errorf("decision is %+v, expected GO with a wait of 12s, an exposure of 2s and a deadline of %v", d, deadline)
	}
}

func TestCommitAtMustFollowCancelTime(t *testing.T) {
	setCommitAt := func(f *fixture) { f.entries[1].View.CommitAt = subject.GetID().CreatedAt().Add(3 * second) }
	assertRules(t, checkSteps(t, addAllGo, setCommitAt, editOpen(func(o *history.Open) { o.CancelTime = new(3 * second) })))
	assertRules(t, checkSteps(t, addAllGo, setCommitAt, editOpen(func(o *history.Open) { o.CancelTime = new(4 * second) })), check.RuleWrongBound)
}
