package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// requireFormat3Content opens a directory that came from format3.zip. The first 31 records are in its archive.
func requireFormat3Content(t *testing.T, options Options, isLost bool) {
	t.Helper()
	recent := makeFullFormat3Record(31)
	recent.IdempotencyKey = "recent"
	recent.WasUnsaved, recent.WasUnconfirmed, recent.WasLate, recent.IsTimeUnverified, recent.HasConflictingResult = true, true, true, true, true
	expected := append(makeRecords(0, 30, true), makeFullFormat3Record(30), recent, makeRecord(32, false))
	expected[32].Level = 300
	addEarlierLineages(expected, decision.Tag{8: 7})
	store, recovered := openManualStore(t, options)
	defer store.Close()
	require.Equal(t, decision.Recovered{Unfinished: expected[32:], DiskLost: isLost, LostBefore: testEpoch, WasDrained: true}, recovered, "Recovered")
	require.Equal(t, expected, listRecords(t, store, Span{}, -1), "records")
	for _, record := range expected {
		for _, tag := range ListIndexTags(&record) {
			ids, err := store.ListTagged(tag)
			require.NoError(t, err)
			require.True(t, slices.Contains(ids, record.Spec.ID), fmt.Sprintf("presence of %s under the tag %s", record.Spec.ID, tag))
		}
	}
	for key, index := range map[string]int{"key-20": 20, "full": 30, "recent": 31} {
		id, _, err := store.FindIdempotencyKey(key)
		require.NoError(t, err)
		require.Equal(t, makeID(index), id, "ID of the key "+key)
	}
	requireNames(t, store, map[int]string{30: "quartz basalt", 31: "gneiss basalt"})
	stored, err := readIdentity(options.FS, options.Directory, testStation)
	require.NoError(t, errors.Join(err, store.maintainArchive(1), store.maintainLog(true)))
	require.Equal(t, FormatVersion, stored.Format, "format")
}

func TestFormat3OpensWhole(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
			if isCopy {
				extractFixture(t, &options, "format3.zip")
			} else {
				installFixture(t, &options, "format3.zip")
			}
			requireFormat3Content(t, options, isCopy)
			requireFormat3Content(t, options, isCopy)
		})
	}
}

func TestFormat3MigrationSurvivesCrashAtEveryOperation(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	crashMigrationAtEveryOperation(t, "format3.zip", requireFormat3Content)
}
