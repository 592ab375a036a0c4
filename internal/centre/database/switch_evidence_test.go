package database

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestAbstentionLeavesTheGroupUncertainAndNeedsAManualResult(t *testing.T) {
	spec := newSpec(benchmarkStart, 0, 1, 2)
	summary := Summary{ID: spec.ID}
	for index, outcome := range []protocol.Outcome{protocol.OutcomeNoGo, protocol.OutcomeAbstained} {
		record := decision.Record{Spec: *spec, Threshold: 1, Durable: protocol.Durable{Vote: protocol.VoteYes, Outcome: outcome}, Group: protocol.GroupUncertain}
		summary.mergeEntry(spec.Members[index], feed.NewRecordEntry(&record, spec.Members[index]))
	}
	require.Equal(t, "group", summary.inferGroup(), protocol.GroupUncertain)
	require.Equal(t, "members of the alarm", summary.FindAlarmCauses()[AlarmUncertain], protocol.OnlyMember(1))
	require.Equal(t, "members with an unknown position", summary.findUnreported(summary.findPositions()), protocol.OnlyMember(1))
}
