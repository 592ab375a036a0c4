package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// makeCancelledAction returns the action of makeRecord(index) with one cancellation.
func makeCancelledAction(index int) decision.SavedAction {
	spec := makeRecord(index, true).Spec
	state := action.FromSpec(&spec)
	state.Cancellations = []decision.ActionCancellation{{ID: decision.CancellationID{byte(index)}, Caller: "crew", Note: fmt.Sprint("on site ", index)}}
	return action.NewSavedAction(spec.GetActionID(), state)
}

func requireAction(t *testing.T, store *Store, id decision.ActionID, expectedState []byte, expectedRecords ...decision.ID) {
	t.Helper()
	state, records, err := store.FindAction(id)
	require.NoError(t, err)
	require.Equal(t, expectedState, state, "state")
	require.Equal(t, expectedRecords, records, "records")
}

func requireKey(t *testing.T, store *Store, key string, expected decision.ID) {
	t.Helper()
	id, isFound, err := store.FindIdempotencyKey(key)
	require.NoError(t, err)
	require.Equal(t, expected, id, "ID of the key %s", key)
	require.Equal(t, !expected.IsZero(), isFound, "presence of the key %s", key)
}

func TestActionAndBindingSurviveAPowerLossAtEachStage(t *testing.T) {
	disk, saved := vfs.NewCrashableMem(), makeCancelledAction(1)
	store, _ := openManualStore(t, makeOptions(disk))
	defer store.Close()
	requireAction(t, store, saved.ID, nil)
	batch := decision.Batch{Records: makeRecords(1, 2, false), Actions: []decision.SavedAction{saved}, Keys: []decision.KeyBinding{{Key: "answered", ID: makeID(7)}}}
	for _, advance := range []func() error{
		func() error { return store.Write(&batch) },
		func() error { return store.maintainLog(true) },
		func() error { return errors.Join(store.maintainArchive(1), store.maintainLog(true)) },
	} {
		require.NoError(t, advance())
		restarted, _ := openManualStore(t, makeOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
		for _, store := range []*Store{store, restarted} {
			requireAction(t, store, saved.ID, saved.State, makeID(1))
			requireKey(t, store, "answered", makeID(7))
			var scanned action.State
			require.NoError(t, store.ScanActions(func(state []byte) error { return mergeEncodedState(&scanned, state) }))
			require.Equal(t, saved.State, scanned.Encode(), "scanned states")
		}
		require.NoError(t, restarted.Close())
	}
	require.Empty(t, store.working.sideValues, "side values that the log still holds")
}

func TestInvalidActionStateIsRefused(t *testing.T) {
	store, _ := openManualStore(t, makeOptions(vfs.NewMem()))
	defer store.Close()
	require.ErrorContains(t, store.Write(&decision.Batch{Actions: []decision.SavedAction{{State: []byte{0xff}}}}), "invalid batch")
}

func TestActionAndBindingExpireWithTheirLastDecision(t *testing.T) {
	now := testEpoch.Add(testRetention + 40*time.Second)
	store, _ := openManualStore(t, makeRetentionOptions(vfs.NewMem(), &now))
	defer store.Close()
	expired, unfinished, recent := makeCancelledAction(1), makeCancelledAction(2), makeCancelledAction(50)
	require.NoError(t, store.Write(&decision.Batch{
		Records: []decision.Record{makeRecord(1, true), makeRecord(2, false)}, Actions: []decision.SavedAction{expired, unfinished, recent},
		Keys: []decision.KeyBinding{{Key: "expired", ID: makeID(1)}, {Key: "recent", ID: makeID(50)}},
	}))
	pruneRecords(t, store)
	requireAction(t, store, expired.ID, expired.State, makeID(1))
	requireKey(t, store, "expired", makeID(1))

	store.uptimeAtOpen += testRetention + time.Hour
	pruneRecords(t, store)
	requireAction(t, store, expired.ID, nil)
	requireAction(t, store, unfinished.ID, unfinished.State, makeID(2))
	requireAction(t, store, recent.ID, recent.State)
	requireKey(t, store, "expired", decision.ID{})
	requireKey(t, store, "recent", makeID(50))
}

func TestDamagedBlockOfActionsCountsAsALoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store, _ := openManualStore(t, makeOptions(disk))
	var batch decision.Batch
	for index := range 250 {
		batch.Actions = append(batch.Actions, makeCancelledAction(index))
	}
	require.NoError(t, errors.Join(store.Write(&batch), store.maintainArchive(1), store.maintainLog(true), store.Close()))
	path, _ := findLargestTable(t, makeOptions(disk))
	modifyFile(t, disk, path, func(content []byte) []byte { content[100] ^= 4; return content })

	store, _ = openManualStore(t, makeOptions(disk))
	defer store.Close()
	var lostCount int
	for _, saved := range batch.Actions {
		state, _, err := store.FindAction(saved.ID)
		if require.NoError(t, err); state == nil {
			lostCount++
		}
	}
	require.Positive(t, lostCount, "lost states")
	require.True(t, store.GetDroppedUntil().After(time.Now()), "GetDroppedUntil is past the time of the write")
	require.NoError(t, store.CheckSpan(Span{}), "no record is lost")
}

// The limits are the sizes of the same batches in disk format 4.
func TestFirstAttemptCostsNoMoreThanInFormat4(t *testing.T) {
	for _, limit := range []struct {
		key                string
		logBytes, tagCount int
	}{{"", 98, 1}, {"order-7", 105, 2}} {
		record := makeRecord(1, true)
		record.IdempotencyKey, record.HasNewKey = limit.key, limit.key != ""
		record.Spec.ID = decision.NewID(testEpoch, testStation, decision.DeriveIDSuffix(limit.key, [decision.IDRandomBytes]byte{}))
		record.Spec.CommitAt = time.Second
		stored, err := newChange(&decision.Batch{Records: []decision.Record{record}})
		require.NoError(t, err)
		require.LessOrEqual(t, len(stored.appendChange(nil)), limit.logBytes, "bytes in the log")
		require.Len(t, stored.entries[0].tags, limit.tagCount, "index entries")
	}
}
