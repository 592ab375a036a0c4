package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func setExecuted(r *decision.Record) { r.Execution = decision.ExecutionExecuted }

func TestResolutionNeedsAnEntryForAMemberThatMayHaveExecutedLate(t *testing.T) {
	type changes = []func(*decision.Record)
	setRecoveredMissed := func(r *decision.Record) { setLate(r); r.Reason = decision.ReasonRecovered }
	for name, test := range map[string]struct {
		reports    changes
		needsEntry bool
	}{
		"late":                                 {changes{setLate}, true},
		"executed, then missed":                {changes{setExecuted, setMissed}, true},
		"missed according to another member":   {nil, true},
		"missed according to a recovered disk": {changes{setRecoveredMissed}, true},
		"never handed execute":                 {changes{setMissed}, false},
		"never handed execute, then disk loss": {changes{setMissed, setRecoveredMissed}, false},
		"late and failed":                      {changes{func(r *decision.Record) { setLate(r); setFailed(r) }}, false},
	} {
		t.Run(name, func(t *testing.T) {
			i := newIncident(t, openInMemory(t), 0)
			i.reportRecord(0, setFailed)
			i.reportRecord(1, setFailed, func(r *decision.Record) { r.Missed = 0b100 })
			for _, change := range test.reports {
				i.reportRecord(2, change)
			}
			view := i.getSummary().BuildView(benchmarkStart)
			var numbers []int
			for index := range i.getSummary().Alarms {
				numbers = append(numbers, index+1)
			}
			err := i.getSummary().Resolve(decision.Resolution{By: "a", At: benchmarkStart}, numbers, "operator")
			if !test.needsEntry {
				require.NoError(t, err)
				require.Equal(t, i.spec.Members, view.FailedBy, "FailedBy")
				return
			}
			require.Equal(t, UnknownPositionsError(i.spec.Members[2:]), err, "error")
			require.Equal(t, []any{i.spec.Members[:2], i.spec.Members[2:]}, []any{view.FailedBy, view.Unreported}, "FailedBy and Unreported")
			i.resolveDecision("a", 0b100, 0)
			i.requireOpenAlarms()
			atStation := decision.Record{Spec: *i.spec, Failed: 0b011, Missed: 0b100}
			require.Equal(t, decision.Contradictions{}, i.getSummary().Resolution.FindContradictions(atStation.GetPositions(i.spec.Members[0])), "contradictions at a station")
		})
	}
}

func TestLateExecutionReplacesExecutedInEitherOrder(t *testing.T) {
	for _, reports := range [][]func(*decision.Record){{setExecuted, setLate}, {setLate, setExecuted}} {
		i := newIncident(t, openInMemory(t), 0)
		for _, change := range reports {
			i.reportRecord(0, change)
		}
		require.Equal(t, decision.ExecutionMissed, i.getSummary().States[0].Execution, "execution")
	}
}

func TestFailedResultFromAnotherMemberOutlastsAMissedExecution(t *testing.T) {
	i := newIncident(t, openInMemory(t), 0)
	i.reportRecord(0, setSwitched, func(r *decision.Record) { r.Failed = 0b100 })
	i.reportRecord(0, setSwitched, func(r *decision.Record) { r.Failed, r.Missed = 0b100, 0b100 })
	require.Equal(t, i.spec.Members[2:], i.getSummary().BuildView(benchmarkStart).FailedBy, "FailedBy")
}
