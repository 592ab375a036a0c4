package database

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestListTaggedSpansDaysBackfillAndRetention(t *testing.T) {
	d, first := openInMemory(t), newSpec(benchmarkStart, 1, 1, 2)
	retry := newSpec(benchmarkStart.AddDate(0, 0, 3), 2, 2, 3)
	retry.RetryOf, retry.Lineage = first.ID, first.GetLineage()
	retry.Lineage.Number++
	for _, spec := range []*decision.Spec{first, newSpec(benchmarkStart.AddDate(0, 0, 1), 3, 1, 2), retry} {
		addEntry(t, d, 2, &feed.Entry{ID: spec.ID})
		addEntry(t, d, 2, &feed.Entry{ID: spec.ID, Spec: spec})
	}
	listIDs := func() (ids []decision.ID) {
		summaries, err := d.ListTagged(decision.Tag(first.GetActionID()))
		require.NoError(t, err)
		for _, summary := range summaries {
			ids = append(ids, summary.ID)
		}
		return ids
	}
	require.Equal(t, []decision.ID{first.ID, retry.ID}, listIDs(), "attempts")
	for _, prefix := range []byte{tagPrefix, tagIndexKey} {
		require.NoError(t, deletePrefix(d, prefix))
	}
	require.Zero(t, len(listIDs()), "attempts without the index")
	require.NoError(t, d.loadState(false))
	require.Equal(t, []decision.ID{first.ID, retry.ID}, listIDs(), "attempts after the backfill")
	deleteBefore(t, d, benchmarkStart.AddDate(0, 0, 2))
	require.Equal(t, []decision.ID{retry.ID}, listIDs(), "attempts after retention")
}

func deletePrefix(d *Database, prefix byte) error {
	return d.disk.writeBatch(func(batch *pebble.Batch) error { return batch.DeleteRange([]byte{prefix}, []byte{prefix + 1}, nil) })
}
