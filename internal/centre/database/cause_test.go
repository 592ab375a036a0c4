package database

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestSummaryOfAnEarlierReleaseKeepsItsHeldUpBy(t *testing.T) {
	d := openInMemory(t)
	own := decision.MemberState{Vote: protocol.VoteYes, Status: decision.StatusNoGo, Reason: decision.ReasonUnreachable}
	group := feed.GroupState{Group: protocol.GroupAllNoGo, Details: feed.Details{HeldUpBy: 0b10}}
	earlier, refilled := newSpec(benchmarkStart, 0, 1, 2), newSpec(benchmarkStart, 1, 1, 2)
	// Without firstTimeouts, the encoding is that of format 3.
	stored := &Summary{ID: earlier.ID, Spec: earlier, States: []decision.MemberState{own, {}}, Reason: own.Reason, GroupState: group}
	require.NoError(t, d.disk.writeBatch(func(batch *pebble.Batch) error { return batch.Set(makeSummaryKey(stored.ID), encodeValue(stored), nil) }))
	for spec, expected := range map[*decision.Spec][]fleet.StationID{earlier: {2}, refilled: nil} {
		for _, station := range spec.Members {
			addEntry(t, d, station, &feed.Entry{ID: spec.ID, Spec: spec, Own: own, GroupState: group, IsReplay: true})
			summary, err := d.FindSummary(spec.ID)
			require.NoError(t, err)
			require.ElementsMatch(t, expected, summary.BuildView(benchmarkStart).HeldUpBy)
		}
	}
}
