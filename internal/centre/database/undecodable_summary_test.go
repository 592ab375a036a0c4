package database

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// Opening calls share transactions, and so do the reports of all stations.
func TestUndecodableSummaryFailsNoTransaction(t *testing.T) {
	d := openInMemory(t)
	damaged, other := newSpec(benchmarkStart, 1, 1, 2), newSpec(benchmarkStart, 2, 1, 2)
	require.NoError(t, d.disk.writeBatch(func(batch *pebble.Batch) error {
		return batch.Set(makeSummaryKey(damaged.ID), []byte{0xff}, nil)
	}))
	_, err := d.FindSummary(damaged.ID)
	require.ErrorContains(t, err, "corrupt")
	specs := []*decision.Spec{damaged, other}
	_, err = d.Update(benchmarkStart, func(transaction *Transaction) {
		for _, spec := range specs {
			transaction.AddEntry(1, &feed.Entry{ID: spec.ID, Spec: spec})
		}
	})
	require.NoError(t, err)
	for _, spec := range specs {
		summary, err := d.FindSummary(spec.ID)
		require.NoError(t, err)
		require.Equal(t, spec.Members, summary.Spec.Members)
	}
}
