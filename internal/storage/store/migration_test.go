package store

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// extractFixture copies a zip file of testdata into the data directory.
func extractFixture(t *testing.T, options *Options, name string) {
	t.Helper()
	fixture, err := zip.OpenReader("testdata/" + name)
	require.NoError(t, err)
	defer fixture.Close()
	require.NoError(t, fs.WalkDir(fixture, ".", func(path string, info fs.DirEntry, err error) error {
		if err != nil || info.IsDir() {
			return errors.Join(err, kv.CreateDirectory(options.FS, options.getPath(path)))
		}
		content, err := fs.ReadFile(fixture, path)
		return errors.Join(err, kv.ReplaceFile(options.FS, options.getPath(path), content))
	}))
}

// installFormat1 extracts the fixture of format 1 with the fingerprint of its new files, as if they had been
// written there. It returns the path of the active segment and the end offset of each frame.
func installFormat1(t *testing.T, options *Options) (activePath string, endOffsets []int) {
	t.Helper()
	extractFixture(t, options, "format1.zip")
	stored, identityErr := readIdentity(options.FS, options.Directory, testStation)
	current, fingerprintErr := readFingerprint(options, identityName, format1SegmentNames, includeChangeTime)
	require.NoError(t, errors.Join(identityErr, fingerprintErr))
	activePath = options.getPath(logName, format1SegmentNames[1])
	modifyFile(t, options.FS, activePath, func(content []byte) []byte {
		for offset := 0; ; {
			_, payload, isValid := parseFormat1Frame(content[offset:], stored.LogSalt)
			if !isValid {
				break
			}
			offset += format1HeaderBytes + len(payload)
			endOffsets = append(endOffsets, offset)
		}
		copy(content[format1HeaderBytes:], current[:])
		binary.LittleEndian.PutUint32(content, crc32.Update(stored.LogSalt, checksumTable, content[4:endOffsets[0]]))
		return content
	})
	return activePath, endOffsets
}

// makeFormat1Records returns the content of format1.zip. The first 31 records are in its archive.
func makeFormat1Records() []decision.Record {
	records := slices.Concat(makeRecords(0, 30, true), []decision.Record{makeFullFormat1Record(30), makeFullFormat1Record(31)}, makeRecords(32, 35, false))
	records[31].IdempotencyKey, records[33].Level = "recent", 300
	return addEarlierLineages(records, decision.Tag{})
}

func requireFormat1Content(t *testing.T, options Options, isLost bool) {
	t.Helper()
	expected := makeFormat1Records()
	store, recovered := openManualStore(t, options)
	require.Equal(t, decision.Recovered{Unfinished: expected[32:], DiskLost: isLost, LostBefore: testEpoch}, recovered, "Recovered")
	require.Equal(t, expected, listRecords(t, store, Span{}, -1), "records")
	for key, index := range map[string]int{"key-20": 20, "full": 30, "recent": 31} {
		id, _, err := store.FindIdempotencyKey(key)
		require.NoError(t, err)
		record, _, err := store.FindRecord(id)
		require.NoError(t, err)
		require.Equal(t, expected[index], record, key)
	}
	names, err := options.FS.List(options.getPath(logName))
	require.NoError(t, errors.Join(err, store.Close()))
	require.Equal(t, segmentNames[:], slices.Sorted(slices.Values(names)), "log files")
}

func TestFormat1OpensWhole(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
			if isCopy {
				extractFixture(t, &options, "format1.zip")
			} else {
				installFormat1(t, &options)
			}
			require.NoError(t, CheckDirectory(options.Directory, testStation))
			requireFormat1Content(t, options, isCopy)
			requireFormat1Content(t, options, isCopy)

			// The archive now holds values of both formats.
			store, _ := openManualStore(t, options)
			require.NoError(t, errors.Join(store.maintainArchive(1), store.maintainLog(true), store.Close()))
			requireFormat1Content(t, options, isCopy)
		})
	}
}

func TestMigrationSurvivesCrashAtEveryOperation(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 3))
	for failAt, isComplete := int64(0), false; !isComplete; failAt++ {
		var count atomic.Int64
		disk := vfs.NewCrashableMem()
		installFormat1(t, new(makeOptions(disk)))
		store, _, err := Open(makeOptions(injectFault(disk, func(operation errorfs.Op) error {
			// The pages in the middle of a segment are all alike.
			if (operation.Offset <= pageBytes || count.Load() > failAt) && count.Add(1) > failAt {
				return syscall.EIO
			}
			return nil
		})))
		if err == nil {
			isComplete = store.GetFailure() == nil
			_ = store.Close() // The fault may hit it.
		}
		for _, percent := range []int{0, 50, 100} {
			requireFormat1Content(t, makeOptions(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})), false)
		}
		if isComplete && failAt < 40 {
			t.Fatalf("the migration completed although operation %d failed", failAt)
		}
	}
}

func TestDamagedFormat1LogIsNeverTrusted(t *testing.T) {
	disk := vfs.NewCrashableMem()
	activePath, endOffsets := installFormat1(t, new(makeOptions(disk)))
	for _, filling := range []byte{0, 0xa5} {
		for start := 0; start < endOffsets[len(endOffsets)-2]; start += sectorBytes {
			damaged := cloneAfterProcessCrash(disk)
			modifyFile(t, damaged, activePath, func(content []byte) []byte {
				copy(content[start:], bytes.Repeat([]byte{filling}, pageBytes))
				return content
			})
			if store, recovered, err := Open(makeOptions(damaged)); !errors.Is(err, ErrCorrupt) {
				require.NoError(t, err)
				require.NoError(t, store.Close())
				require.True(t, recovered.DiskLost, fmt.Sprint("DiskLost after damage at offset ", start))
			}
		}
	}
}

func TestFormat1TailAtSectorBoundary(t *testing.T) {
	const sequence = 0x0107
	header := binary.LittleEndian.AppendUint64([]byte{1, 2, 3, 4, 30, 0, 0, 0}, sequence)
	for intactBytes := range format1HeaderBytes + 1 {
		offset := sectorBytes - intactBytes
		content := make([]byte, 2*sectorBytes)
		require.Equal(t, intactBytes < 4, mayStartFormat1Frame(content, offset, sequence, false), "unused space may hold a frame")
		require.False(t, mayStartFormat1Frame(content, offset, sequence, true), "unused space after a clean stop may hold a frame")
		copy(content[offset:sectorBytes], header)
		require.True(t, mayStartFormat1Frame(content, offset, sequence, false), "a partly erased header may start a frame")
	}
}

func TestMigrationModifiesNothingInRefusedDirectory(t *testing.T) {
	options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
	activePath, _ := installFormat1(t, &options)
	modifyFile(t, options.FS, activePath, func(content []byte) []byte { content[100] ^= 1; return content })
	_, _, err := Open(options)
	require.ErrorIs(t, err, ErrCorrupt, "Open")
	files, err := os.ReadDir(options.getPath(logName))
	require.NoError(t, err)
	require.Equal(t, len(format1SegmentNames), len(files), "log file count")
}

func TestOnlyOpenExecutionOfFormat1AwaitsConfirmation(t *testing.T) {
	const executionOffset, roundsAndTestOffset = 9, 11
	// An unfinished GO at level 3 with threshold 2, of 10 rounds, between stations 3 and 4.
	openExecution := []byte{3, 0, 1, 1, 2, 0, 0, 1, 1, 0, 0, 20, 1, 1, 1, 1, 0, 0, 0, 2, 2, 0, 0, 0, 0, 0}
	for name, test := range map[string]struct {
		offset   int
		value    byte
		expected decision.Confirmation
	}{
		"open":     {executionOffset, 0, decision.ConfirmationPending},
		"executed": {executionOffset, 1, decision.ConfirmationNone},
		"missed":   {executionOffset, 2, decision.ConfirmationNone},
		"unknown":  {executionOffset, 3, decision.ConfirmationNone},
		"test":     {roundsAndTestOffset, 21, decision.ConfirmationNone},
	} {
		encoded := bytes.Clone(openExecution)
		encoded[test.offset] = test.value
		record, err := decodeFormat1Record(makeID(0), encoded)
		require.NoError(t, err)
		require.Equal(t, test.expected, record.Confirmation, "confirmation if "+name)
	}
}
