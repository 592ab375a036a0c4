package database

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestHistorySkipsAnAlarmThatARebuiltSummaryLacks(t *testing.T) {
	d, spec := openInMemory(t), newSpec(benchmarkStart, 0, 1, 2)
	addEntry(t, d, 1, &feed.Entry{
		ID: spec.ID, Spec: spec, Own: decision.MemberState{Status: decision.StatusGo}, GroupState: feed.GroupState{Confirmation: decision.ConfirmationUnconfirmed},
	})
	require.NoError(t, d.disk.writeBatch(func(batch *pebble.Batch) error {
		return batch.Set(makeKey(makeHistoryPrefix(benchmarkStart, 5), spec.ID), nil, nil)
	}))
	var numbers []int
	_, err := d.ScanHistory(HistorySpan{}, func(entry HistoryEntry) bool {
		numbers = append(numbers, entry.Number)
		return true
	})
	require.NoError(t, err)
	require.Equal(t, []int{1}, numbers, "alarm numbers")
}
