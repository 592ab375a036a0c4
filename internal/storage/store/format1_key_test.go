package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestMigrationIndexesKeysOfFormat1ForRepeatsAtOtherStations(t *testing.T) {
	options := makeOptions(vfs.NewMem())
	installFormat1(t, &options)
	store, _ := openManualStore(t, options)
	defer store.Close()
	// The second pass finds the log's finished records in the archive.
	for range 2 {
		for _, index := range []int{20, 30, 31} {
			record := makeFormat1Records()[index]
			_, found, err := store.FindAction(decision.NewKeyActionID(record.IdempotencyKey, record.Spec.Action, record.Spec.Test))
			require.NoError(t, err)
			require.Equal(t, []decision.ID{record.Spec.ID}, found, "records in the action of a repeat of "+record.IdempotencyKey)
		}
		require.NoError(t, errors.Join(store.maintainArchive(1), store.maintainLog(true)))
	}
}

func TestArchiveThatAMigrationLeftWithoutTagsIsIndexed(t *testing.T) {
	options := makeOptions(vfs.NewMem())
	installFormat1(t, &options)
	// This is the archive of the fixture, with a log that no longer holds its records.
	store, _ := openManualStore(t, options)
	require.NoError(t, errors.Join(store.maintainArchive(1), store.maintainLog(true)))
	record := makeFormat1Records()[20]
	require.NoError(t, store.archive.Get().db.Write(func(batch *pebble.Batch) error {
		for _, tag := range ListIndexTags(&record) {
			require.NoError(t, batch.Delete(makeTagKey(tag, record.Spec.ID), nil))
		}
		return batch.Delete([]byte(indexCompleteKey), nil)
	}))
	require.NoError(t, store.Close())

	full := options
	full.FS = injectFault(options.FS, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
	// The full disk has no room for the index.
	for _, options := range []Options{full, options} {
		store, _ = openManualStore(t, options)
		for _, tag := range ListIndexTags(&record) {
			ids, err := store.ListTagged(tag)
			require.NoError(t, err)
			require.Equal(t, []decision.ID{record.Spec.ID}, ids, "decisions with the tag")
		}
		require.NoError(t, store.Close())
	}
}
