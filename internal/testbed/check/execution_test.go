package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

var (
	addCompleted = addEntries(subject.NewRun(3)...)
	// addSilentSplit lets stations 0 and 1 switch, and warns only station 0.
	addSilentSplit = func(f *fixture) {
		addSplit(f)
		f.entries = slices.DeleteFunc(f.entries, func(e history.Entry) bool { return e.Station == 1 && e.Event == decision.EventUnconfirmed })
	}
	setSwitchFailed = editEntries(func(e *history.Entry) { e.Result = decision.ResultFailed }, "report")
)

func addAlarm(event decision.EventType, station int, at time.Duration) step {
	return addEntries(subject.NewEvent(event, station, at, decision.StatusGo, ""))
}

// addFaultAt adds a fault that lasts to the end of the run.
func addFaultAt(station int, kind history.FaultKind, start time.Duration) step {
	return addEntries(history.Entry{Kind: history.KindFault, Time: start, Fault: &history.Fault{Kind: kind, End: end, Stations: []int{station}}})
}

func addCancel(code decision.ErrorCode) step {
	answer := subject.NewEntry(history.KindCancelled, target, 2*second)
	answer.Error = code
	return addEntries(subject.NewEntry(history.KindCancel, target, 2*second), answer)
}

func removeEvents(event decision.EventType) step {
	return func(f *fixture) {
		f.entries = slices.DeleteFunc(f.entries, func(e history.Entry) bool { return e.Event == event })
	}
}

func TestExecutionRules(t *testing.T) {
	const alarmDue = deadline + history.AlarmTimeout
	silent, falseClaim := []check.Rule{check.RuleSilentExecutionSplit}, []check.Rule{check.RuleFalseCompletion}
	for name, test := range map[string]struct {
		expected []check.Rule
		steps    []step
	}{
		"all switched":                 {nil, []step{addCompleted}},
		"no alarm":                     {silent, []step{addSilentSplit}},
		"alarm just in time":           {nil, []step{addSilentSplit, addAlarm(decision.EventMissed, 1, alarmDue)}},
		"late alarm":                   {silent, []step{addSilentSplit, addAlarm(decision.EventUnconfirmed, 1, alarmDue+1)}},
		"no alarm while dark":          {silent, []step{addSilentSplit, addFaultAt(1, history.FaultStationOutage, deadline)}},
		"no alarm after a crash":       {nil, []step{addSilentSplit, addFaultAt(1, history.FaultKill, deadline+5*second)}},
		"no alarm for a hung reader":   {nil, []step{addSilentSplit, addFaultAt(1, history.FaultControllerOutage, deadline+second)}},
		"no alarm before a crash":      {silent, []step{addSilentSplit, addFaultAt(1, history.FaultKill, alarmDue+1)}},
		"no alarm in format 1":         {nil, []step{setFormat1, addSilentSplit}},
		"no alarm for a failed switch": {silent, []step{addCompleted, setSwitchFailed, removeEvents(decision.EventCompleted)}},

		"completed without a report":  {falseClaim, []step{addCompleted, removeEntries("report")}},
		"completed before the report": {falseClaim, []step{addCompleted, moveEntry("report", deadline+2*second)}},
		"completed after a failure": {falseClaim, []step{addCompleted, setSwitchFailed,
			addAlarm(decision.EventFailed, 0, deadline+second), addAlarm(decision.EventFailed, 1, deadline+second)}},
		"completed in a query's answer": {falseClaim, []step{addSplit, addResult(40*second, decision.StatusNoGo),
			editEntries(func(e *history.Entry) { e.View.Confirmation = decision.ConfirmationCompleted }, "result")}},

		"clock within its limit":    {nil, []step{addAllGo, addSkew(800 * time.Millisecond), moveEntry("execute", deadline-800*time.Millisecond)}},
		"fast clock switches early": {[]check.Rule{check.RuleExecuteSkew}, []step{addAllGo, addSkew(2 * second), moveEntry("execute", deadline-2*second)}},
		"slow clock switches late":  {[]check.Rule{check.RuleExecuteSkew}, []step{addAllGo, addSkew(-5 * second), moveEntry("execute", deadline+5*second)}},
		"late after a pause":        {nil, []step{addAllGo, addFault(history.FaultPause, 15*second, deadline+second), moveEntry("execute", deadline+second)}},

		"GO without execute":               {[]check.Rule{check.RuleExecuteMissing}, []step{addAllGo, removeEntries("execute")}},
		"GO without execute while dark":    {[]check.Rule{check.RuleExecuteMissing}, []step{addAllGo, removeEntries("execute"), addFaultAt(target, history.FaultStationOutage, 15*second)}},
		"GO without execute or controller": {nil, []step{addAllGo, removeEntries("execute"), addFaultAt(target, history.FaultControllerOutage, 15*second)}},

		"GO after a cancellation":            {[]check.Rule{check.RuleGoAfterCancel}, []step{addAllGo, addCancel("")}},
		"GO after a refused cancellation":    {nil, []step{addAllGo, addCancel(decision.CodeTooLate)}},
		"NO-GO after a cancellation":         {nil, []step{addAllNoGo, setLossless, addCancel("")}},
		"NO-GO after a refused cancellation": {[]check.Rule{check.RuleNotGoWithoutLoss}, []step{addAllNoGo, setLossless, addCancel(decision.CodeTooLate)}},

		"NO-GO without a member's controller": {nil, []step{addAllNoGo, setLossless, addFault(history.FaultControllerOutage, 5*second, end)}},
		"NO-GO without another's controller":  {[]check.Rule{check.RuleNotGoWithoutLoss}, []step{addAllNoGo, setLossless, addFaultAt(3, history.FaultControllerOutage, 0)}},
	} {
		t.Run(name, func(t *testing.T) { assertRules(t, checkSteps(t, test.steps...), test.expected...) })
		t.Run(name+", earliest execution", func(t *testing.T) {
			assertRules(t, checkSteps(t, append(test.steps, convertToEarliest)...), test.expected...)
		})
	}
}

func TestExecutionFacts(t *testing.T) {
	completed := checkSteps(t, addCompleted).Decisions[0]
	require.Equal(t, 10*second, completed.Exposure, "exposure")
	require.Equal(t, second, completed.ConfirmLatency, "confirmation latency")
	require.False(t, completed.FalseAlarm, "false alarm without an alarm")
	require.True(t, checkSteps(t, addCompleted, addAlarm(decision.EventMissed, 0, deadline)).Decisions[0].FalseAlarm, "false alarm")

	warned := checkSteps(t, addSplit).Decisions[0]
	require.Equal(t, []bool{true, false, false}, []bool{warned.ExecutionSplit, warned.SilentExecutionSplit, warned.FalseAlarm}, "split, silence and false alarm")
	require.True(t, checkSteps(t, setFormat1, addSilentSplit).Decisions[0].SilentExecutionSplit, "silence in format 1")
	require.False(t, checkSteps(t, addAllNoGo, addCancel("")).Decisions[0].Eligible, "eligibility after a cancellation")
}
