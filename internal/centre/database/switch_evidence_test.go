package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestAbstentionLeavesTheGroupUncertainAndNeedsAManualResult(t *testing.T) {
	spec := newSpec(benchmarkStart, 0, 1, 2)
	summary := Summary{ID: spec.ID}
	for index, outcome := range []protocol.Outcome{protocol.OutcomeNoGo, protocol.OutcomeAbstained} {
		record := decision.Record{Spec: *spec, Threshold: 1, Durable: protocol.Durable{Vote: protocol.VoteYes, Outcome: outcome}, Group: protocol.GroupUncertain}
		summary.mergeEntry(spec.Members[index], feed.NewRecordEntry(&record, spec.Members[index]))
	}
	require.Equal(t, protocol.GroupUncertain, summary.inferGroup(), "group")
	require.Equal(t, protocol.OnlyMember(1), summary.FindAlarmCauses()[alarm.Uncertain], "members of the alarm")
	require.Equal(t, protocol.OnlyMember(1), summary.findUnreported(summary.findPositions()), "members with an unknown position")
}
