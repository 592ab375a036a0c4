package store

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestRetentionKeepsAnIncidentUntilItIsResolved(t *testing.T) {
	now := testEpoch.Add(2 * testRetention)
	store, _ := openManualStore(t, makeRetentionOptions(vfs.NewMem(), &now))
	defer store.Close()
	records := makeRecords(0, 5, true)
	records[0].Confirmation, records[1].Group, records[2].HasConflictingResult = decision.ConfirmationFailed, protocol.GroupUncertain, true
	records[3].Confirmation, records[3].Spec.Test = decision.ConfirmationFailed, true
	writeRecords(t, store, records...)
	pruneAfterRetention := func() []decision.Record {
		pruneRecords(t, store)
		store.uptimeAtOpen += testRetention + time.Hour
		pruneRecords(t, store)
		return listRecords(t, store, Span{}, -1)
	}
	require.Equal(t, records[:3], pruneAfterRetention())
	records[0].Resolution = &decision.Resolution{By: "operator", Note: "checked", At: testEpoch}
	writeRecords(t, store, records[0])
	require.Equal(t, records[1:3], pruneAfterRetention())
}

func TestWriteNamesTheRecordThatItRefuses(t *testing.T) {
	store, _ := openStore(t, makeOptions(vfs.NewMem()))
	defer store.Close()
	records := makeRecords(0, 2, true)
	records[1].Note = strings.Repeat("x", maxRecordBytes+1)
	var invalid *decision.InvalidRecordError
	require.ErrorAs(t, store.Write(&decision.Batch{Records: records}), &invalid)
	require.Equal(t, records[1].Spec.ID, invalid.ID)
}

func TestDrainTimeSurvivesARestart(t *testing.T) {
	options := makeOptions(vfs.NewMem())
	store, _ := openStore(t, options)
	require.NoError(t, store.Write(&decision.Batch{DrainMark: decision.DrainSet, DrainedAt: testEpoch}))
	require.NoError(t, store.Close())
	store, recovered := openStore(t, options)
	defer store.Close()
	require.True(t, testEpoch.Equal(recovered.DrainedAt), "DrainedAt is %v", recovered.DrainedAt)
}
