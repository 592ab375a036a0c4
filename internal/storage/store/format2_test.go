package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func installFormat2(t *testing.T, options *Options) {
	t.Helper()
	installFixture(t, options, "format2.zip")
}

// installFixture extracts a fixture of format 2 or later with the fingerprint of its new files, as if they had been written there.
func installFixture(t *testing.T, options *Options, name string) {
	t.Helper()
	extractFixture(t, options, name)
	stored, err := readIdentity(options.FS, options.Directory, testStation)
	require.NoError(t, err)
	log, payloads, logErr := openLog(options.FS, options.getPath(logName), stored.LogSalt)
	current, fingerprintErr := readFingerprint(options, identityName, segmentNames, includeChangeTime)
	require.NoError(t, errors.Join(logErr, fingerprintErr))
	copy(payloads[0], current[:])
	require.NoError(t, log.writeCheckpoint(payloads[0]))
	for _, payload := range payloads[1:] {
		require.NoError(t, log.appendFrame(payload))
	}
	require.NoError(t, log.close())
}

// requireFormat2Content opens a directory that came from format2.zip. The first 31 records are in its archive.
func requireFormat2Content(t *testing.T, options Options, isLost bool) {
	t.Helper()
	expected := append(makeRecords(0, 30, true), makeFullFormat2Record(30), makeFullFormat2Record(31), makeRecord(32, false))
	expected[32].Level = 300
	for index := range expected {
		// Each initiator has the lowest ID of its group.
		if spec := &expected[index].Spec; spec.ID.HasKey() {
			spec.KeyScope = decision.KeyScopeBoth
		}
	}
	addEarlierLineages(expected, decision.Tag{})
	store, recovered := openManualStore(t, options)
	defer store.Close()
	require.Equal(t, decision.Recovered{Unfinished: expected[32:], DiskLost: isLost, LostBefore: testEpoch}, recovered, "Recovered")
	require.Equal(t, expected, listRecords(t, store, Span{}, -1), "records")
	for _, record := range expected {
		for _, tag := range ListIndexTags(&record) {
			ids, err := store.ListTagged(tag)
			require.NoError(t, err)
			require.True(t, slices.Contains(ids, record.Spec.ID), fmt.Sprintf("presence of %s under the tag %s", record.Spec.ID, tag))
		}
	}
	requireNames(t, store, map[int]string{30: "quartz basalt", 31: "gneiss basalt"})
	stored, err := readIdentity(options.FS, options.Directory, testStation)
	require.NoError(t, errors.Join(err, store.maintainArchive(1), store.maintainLog(true)))
	require.Equal(t, FormatVersion, stored.Format, "format")
}

func TestFormat2OpensWhole(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
			if isCopy {
				extractFixture(t, &options, "format2.zip")
			} else {
				installFormat2(t, &options)
			}
			requireFormat2Content(t, options, isCopy)
			requireFormat2Content(t, options, isCopy)
		})
	}
}

// openUntilFault opens and closes a store whose file operations fail from number failAt on.
func openUntilFault(options Options, failAt int64) (isComplete bool) {
	var count atomic.Int64
	options.FS = injectFault(options.FS, func(errorfs.Op) error {
		if count.Add(1) > failAt {
			return syscall.EIO
		}
		return nil
	})
	store, _, err := Open(options)
	if err == nil {
		_ = store.Close() // The fault may hit it.
	}
	return err == nil
}

func TestFormat2MigrationSurvivesCrashAtEveryOperation(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	crashMigrationAtEveryOperation(t, "format2.zip", requireFormat2Content)
}

// Only an in-memory file system can lose unsynced writes, and only a real one has fingerprints.
func crashMigrationAtEveryOperation(t *testing.T, fixtureName string, requireContent func(t *testing.T, options Options, isLost bool)) {
	t.Helper()
	random := rand.New(rand.NewPCG(3, 3))
	for failAt, isComplete := int64(0), false; !isComplete; failAt++ {
		memory := vfs.NewCrashableMem()
		onDisk := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
		isComplete = true
		for _, options := range []Options{makeOptions(memory), onDisk} {
			installFixture(t, &options, fixtureName)
			isComplete = openUntilFault(options, failAt) && isComplete
		}
		requireContent(t, onDisk, false)
		for _, percent := range []int{0, 50} {
			requireContent(t, makeOptions(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})), false)
		}
	}
}
