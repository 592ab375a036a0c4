package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const testRetention = 90 * 24 * time.Hour

func makeRetentionOptions(fs vfs.FS, now *time.Time) Options {
	options := makeOptions(fs)
	options.Retention, options.Now = testRetention, func() time.Time { return *now }
	return options
}

func pruneRecords(t *testing.T, store *Store) int {
	t.Helper()
	require.NoError(t, store.maintainArchive(1))
	count, err := store.pruneExpired(t.Context())
	require.NoError(t, err)
	return count
}

func TestPruningDeletesExpiredRecordsAndKeys(t *testing.T) {
	now := testEpoch.Add(testRetention + 40*time.Second)
	store, _ := openManualStore(t, makeRetentionOptions(vfs.NewMem(), &now))
	defer store.Close()
	records := makeRecords(0, 100, true)
	records[1] = makeRecord(1, false)
	records[99].IdempotencyKey = records[20].IdempotencyKey
	writeRecords(t, store, records...)
	require.Zero(t, pruneRecords(t, store), "pruned count at once")

	store.uptimeAtOpen += testRetention + time.Hour
	require.Equal(t, 39, pruneRecords(t, store), "pruned count")
	require.Equal(t, slices.Concat(records[1:2], records[40:]), listRecords(t, store, Span{}, -1), "records")
	for key, expected := range map[string]decision.ID{"key-0": {}, "key-20": makeID(99), "key-40": makeID(40)} {
		id, _, err := store.FindIdempotencyKey(key)
		require.NoError(t, err)
		require.Equal(t, expected, id, key)
	}
}

// Each day has a restart and a decision under the wrong clock.
func TestWrongClockNeverShortensRetention(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const day, dayCount = 24 * time.Hour, 100
	for name, offsetDays := range map[string]int{"ahead": 1024 * 7, "behind": -1024 * 7} {
		t.Run(name, func(t *testing.T) {
			var now time.Time
			var written []decision.Record
			options := makeRetentionOptions(vfs.NewMem(), &now)
			for elapsedDays := range dayCount {
				// The clock is correct at the start, and then on alternate days.
				clockDays := elapsedDays + offsetDays*(elapsedDays%2)
				now = testEpoch.Add(time.Duration(clockDays) * day)
				store, _ := openManualStore(t, options)
				written = append(written, makeRecord(elapsedDays, true))
				written[elapsedDays].Spec.ID = decision.NewID(now, testStation, [decision.IDRandomBytes]byte{})
				writeRecords(t, store, written[elapsedDays])
				pruneRecords(t, store)
				for _, record := range written[max(0, elapsedDays-89):] {
					_, found, err := store.FindRecord(record.Spec.ID)
					require.NoError(t, err)
					require.True(t, found, "a record within the retention period is found")
				}
				if elapsedDays == dayCount-1 {
					_, found, err := store.FindRecord(written[0].Spec.ID)
					require.NoError(t, err)
					require.False(t, found, "the first record is found at the end")
				}
				store.uptimeAtOpen += day
				require.NoError(t, errors.Join(store.maintainLog(true), store.Close()))
			}
		})
	}
}

func TestMaintenanceArchivesAndPrunesByItself(t *testing.T) {
	now := testEpoch.Add(testRetention + 200*time.Second)
	options := makeRetentionOptions(vfs.NewMem(), &now)
	store, _ := openStore(t, options)
	writeRecords(t, store, makeRecords(0, archiveBatchRecords, true)...)
	testutil.WaitUntil(t, "the records are archived", func() bool {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		return store.working.finishedCount == 0
	})
	store.stopMaintenance()
	store.maintenance.Wait()
	store.uptimeAtOpen += testRetention + time.Hour
	require.NoError(t, errors.Join(store.maintainLog(true), store.Close()))

	store, _ = openStore(t, options)
	defer store.Close()
	testutil.WaitUntil(t, "200 records are pruned", func() bool { return len(listRecords(t, store, Span{}, -1)) == archiveBatchRecords-200 })
}

func TestMigratedRecordsAreRetainedFromTheMigration(t *testing.T) {
	now := testEpoch.AddDate(20, 0, 0)
	options := makeRetentionOptions(vfs.NewMem(), &now)
	installFormat1(t, &options)
	store, _ := openManualStore(t, options)
	defer store.Close()
	require.Zero(t, pruneRecords(t, store), "pruned count at once")
	store.uptimeAtOpen += testRetention + time.Hour
	require.Equal(t, 32, pruneRecords(t, store), "pruned count after the retention period")
}

func TestListTaggedFindsRecordsUntilTheyArePruned(t *testing.T) {
	now := testEpoch.Add(testRetention + 2*time.Second)
	store, _ := openManualStore(t, makeRetentionOptions(vfs.NewMem(), &now))
	defer store.Close()
	writeKeyed := func(index int, key string) decision.ID {
		record := makeRecord(index, true)
		record.Spec.ID = decision.NewID(record.Spec.ID.CreatedAt(), testStation, decision.DeriveIDSuffix(key, [decision.IDRandomBytes]byte{}))
		writeRecords(t, store, record)
		return record.Spec.ID
	}
	first, third, other := writeKeyed(1, "order 7"), writeKeyed(3, "order 7"), writeKeyed(4, "order 8")
	require.NoError(t, store.maintainArchive(1))
	second := writeKeyed(2, "order 7")
	writeKeyed(3, "order 7")
	requireIDs := func(id decision.ID, expected ...decision.ID) {
		t.Helper()
		ids, err := store.ListTagged((&decision.Spec{ID: id}).GetOwnTag())
		require.NoError(t, err)
		require.Equal(t, expected, ids, "IDs with the same key")
	}
	requireIDs(first, first, second, third)
	requireIDs(other, other)
	store.uptimeAtOpen += testRetention + time.Hour
	require.Equal(t, 1, pruneRecords(t, store), "pruned count")
	requireIDs(first, second, third)
}
