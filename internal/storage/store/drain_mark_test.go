package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestDrainMarkSurvivesRestartsUntilCleared(t *testing.T) {
	options := makeOptions(vfs.NewMem())
	expected := false
	for index, mark := range []decision.DrainMark{decision.DrainSet, decision.DrainUnchanged, decision.DrainCleared, decision.DrainUnchanged, decision.DrainSet} {
		store, recovered := openStore(t, options)
		require.Equal(t, expected, recovered.WasDrained, "WasDrained")
		require.NoError(t, store.Write(&decision.Batch{DrainMark: mark}))
		writeRecords(t, store, makeRecord(index, true))
		require.NoError(t, store.Close())
		expected = index < 2
	}
}
