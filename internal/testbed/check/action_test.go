package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// convertToEarliest keeps every time of the history. If a member has GO, the deadline moves to lead after the execution.
func convertToEarliest(f *fixture) {
	hasGo := slices.ContainsFunc(f.entries, func(e history.Entry) bool { return e.View.Status == decision.StatusGo })
	for index := range f.entries {
		entry := &f.entries[index]
		if entry.Open != nil {
			entry.Open = new(*entry.Open)
			entry.Open.Timing = decision.TimingEarliest
		}
		if hasGo && entry.Open != nil {
			entry.Open.Deadline += lead
		} else if hasGo && entry.View.Status != decision.StatusGo && !entry.View.ExecuteAt.IsZero() {
			shiftWindow(entry, lead)
		}
	}
}

// convertToRepeat gives the decision of the entries so far another ID.
func convertToRepeat(f *fixture) {
	for index := range f.entries {
		if id := &f.entries[index].Decision; !id.IsZero() {
			id[len(id)-1]++
		}
	}
}

func setSharedRelay(f *fixture) {
	f.header.Relays = slices.Repeat([][]int{{relay}}, len(f.header.Stations))
}

func addLostDatagrams(count uint64, paths ...history.Path) step {
	return addEntries(history.Entry{Kind: history.KindTraffic, Time: end, Traffic: &history.Traffic{Drops: map[string]uint64{"loss": count}, LostPaths: paths}})
}

func TestLossThatTheDecisionMayHaveMetExcusesNoGo(t *testing.T) {
	assertRules(t, checkSteps(t, setRelay, addAllNoGo, addLostDatagrams(1, history.Path{outsider, target})))
	assertRules(t, checkSteps(t, setRelay, addAllNoGo, addLostDatagrams(1, history.Path{relay, outsider})))
	assertRules(t, checkSteps(t, setRelay, addAllNoGo, addLostDatagrams(history.MaxLostPaths+1)))
}

func TestLateCrashBeforeAFixedDeadlineRequiresAbstention(t *testing.T) {
	assertRules(t, checkSteps(t, addAllNoGo, addKill(5*second, history.DiskKeep)), check.RuleNotAbstained)
}

func TestCrashOfAStationIsAViolation(t *testing.T) {
	crash := history.Fault{Kind: history.FaultKill, Stations: []int{outsider}, IsCrash: true}
	assertRules(t, checkSteps(t, addCompleted, addLasting(crash)), check.RuleStationCrashed)
}

func TestOnlyACancellationThatEndsTheDecisionLeavesTheGoRate(t *testing.T) {
	isEligible := func(steps ...step) bool { return checkSteps(t, steps...).Decisions[0].Eligible }
	require.False(t, isEligible(addAllNoGo, addCancel("")), "eligibility before NO-GO")
	require.True(t, isEligible(addAllNoGo, addCancel(""), moveEntry("cancel", deadline), moveEntry("cancelled", deadline)), "eligibility after NO-GO")
	require.True(t, isEligible(addCompleted, addCancel(decision.CodeTooLate)), "eligibility after GO")
}
