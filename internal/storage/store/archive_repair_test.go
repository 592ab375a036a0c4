package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
	"github.com/pelham-grid/gonogo/internal/storage/kv/kvtest"
)

const (
	maxBlockRecords = 50
	// metadataBytes covers the index, the properties and the footer at the end of a small table.
	metadataBytes = 1500
)

// findLargestTable returns its path and size.
func findLargestTable(t *testing.T, options Options) (path string, sizeBytes int) {
	t.Helper()
	names, err := options.FS.List(options.getPath(archiveName))
	require.NoError(t, err)
	for _, name := range names {
		info, err := options.FS.Stat(options.getPath(archiveName, name))
		if require.NoError(t, err); strings.HasSuffix(name, ".sst") && int(info.Size()) > sizeBytes {
			path, sizeBytes = options.getPath(archiveName, name), int(info.Size())
		}
	}
	return path, sizeBytes
}

// archiveKeyedRecords returns a disk whose records are in the archive alone.
func archiveKeyedRecords(t *testing.T, count int) (*vfs.MemFS, []decision.Record) {
	t.Helper()
	disk, records := vfs.NewCrashableMem(), makeRecords(0, count, true)
	for index := range records {
		records[index].IdempotencyKey = fmt.Sprint("order-", index)
	}
	store, _ := openManualStore(t, makeOptions(disk))
	require.NoError(t, store.Write(&decision.Batch{Records: records, LostBefore: testEpoch}))
	require.NoError(t, errors.Join(store.maintainArchive(1), store.maintainLog(true), store.Close()))
	return disk, records
}

// requireLossOfOneBlock returns the number of lost records.
func requireLossOfOneBlock(t *testing.T, options Options, records []decision.Record, isDescending bool) int {
	t.Helper()
	store, recovered := openManualStore(t, options)
	defer store.Close()
	require.False(t, recovered.DiskLost, "DiskLost")
	listed := listRecords(t, store, Span{Descending: isDescending}, -1)
	if isDescending {
		slices.Reverse(listed)
	}
	var readable []decision.Record
	for _, record := range records {
		id := record.Spec.ID
		if _, found, err := store.FindRecord(id); !found {
			require.ErrorIs(t, err, ErrRecordsLost, "FindRecord of a lost record")
			require.ErrorIs(t, store.CheckSpan(Span{}), ErrRecordsLost, "CheckSpan")
			continue
		}
		owner, _, keyErr := store.FindIdempotencyKey(record.IdempotencyKey)
		require.NoError(t, keyErr)
		require.Equal(t, id, owner, "owner of the key")
		for _, tag := range ListIndexTags(&record) {
			tagged, err := store.ListTagged(tag)
			require.NoError(t, err)
			require.True(t, slices.Contains(tagged, id), "the tag lists the record")
		}
		readable = append(readable, record)
	}
	for index := range min(len(listed), len(readable)) {
		require.Equal(t, readable[index], listed[index], fmt.Sprintf("listed record %d of %d (%d readable, descending %t)", index, len(listed), len(readable), isDescending))
	}
	if require.Equal(t, len(readable), len(listed), "the number of listed records"); len(records)-len(readable) > maxBlockRecords {
		t.Fatalf("%d records are lost, expected at most %d", len(records)-len(readable), maxBlockRecords)
	}
	return len(records) - len(readable)
}

func TestDamagedBlockCostsOnlyItsRecords(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const stepBytes = 700
	disk, records := archiveKeyedRecords(t, 300)
	path, sizeBytes := findLargestTable(t, makeOptions(disk))
	var lostCount int
	for offset := 100; offset < sizeBytes-metadataBytes; offset += stepBytes {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		modifyFile(t, damaged, path, func(content []byte) []byte { content[offset] ^= 4; return content })
		lostCount += requireLossOfOneBlock(t, makeOptions(damaged), records, offset/stepBytes%2 == 0)
		requireLossOfOneBlock(t, makeOptions(damaged.CrashClone(vfs.CrashCloneCfg{})), records, false)
	}
	require.True(t, lostCount >= len(records), "every record was in some damaged block")
}

func TestDamagedBlockDoesNotStopMigration(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, fixtureName := range []string{"format2.zip", "format3.zip"} {
		for failAt, isComplete := int64(0), false; !isComplete; failAt += 3 {
			disk := vfs.NewCrashableMem()
			options := makeOptions(disk)
			installFixture(t, &options, fixtureName)
			path, _ := findLargestTable(t, options)
			modifyFile(t, disk, path, func(content []byte) []byte { content[100] ^= 4; return content })
			isComplete = openUntilFault(options, failAt)
			store, recovered := openManualStore(t, makeOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
			require.Equal(t, 1, len(recovered.Unfinished), "unfinished record count")
			require.ErrorIs(t, store.CheckSpan(Span{}), ErrRecordsLost, "CheckSpan")
			require.NoError(t, errors.Join(store.maintainArchive(1), store.Close()))
		}
	}
}

func TestRepairKeepsDamagedFileAndWritesSmallTables(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	disk, records := archiveKeyedRecords(t, 6000)
	options := makeOptions(disk)
	path, _ := findLargestTable(t, options)
	var damaged []byte
	modifyFile(t, disk, path, func(content []byte) []byte { content[len(content)/2] ^= 4; damaged = content; return content })
	store, _ := openManualStore(t, options)
	require.True(t, len(listRecords(t, store, Span{}, -1)) > len(records)-50, "nearly all records are readable")
	require.NoError(t, store.Close())
	kept, err := kv.ReadFile(disk, options.getPath("DAMAGED-"+disk.PathBase(path)))
	require.NoError(t, err)
	require.True(t, slices.Equal(kept, damaged), "the damaged file is kept")
	_, sizeBytes := findLargestTable(t, options)
	require.True(t, sizeBytes < len(damaged)*3/4, "the tables are smaller than the damaged one")
}

func TestDamageThatCannotBeRepairedLeavesTheArchiveWritable(t *testing.T) {
	disk, _ := archiveKeyedRecords(t, 300)
	options := makeOptions(disk)
	path, _ := findLargestTable(t, options)
	modifyFile(t, disk, path, func(content []byte) []byte { content[100] ^= 4; return content })
	options.FS = injectFault(disk, func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, kv.RepairSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	store, _ := openManualStore(t, options)
	defer store.Close()
	require.NoError(t, store.GetFailure())
	writeRecords(t, store, makeRecord(300, true))
	require.NoError(t, store.maintainArchive(1))
}

func TestUnreadableSectorCostsOnlyItsBlocks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	disk, records := archiveKeyedRecords(t, 3000)
	options := makeOptions(disk)
	path, sizeBytes := findLargestTable(t, options)
	options.FS = kvtest.FailSector(disk, path, int64(sizeBytes/2))
	store, _ := openManualStore(t, options)
	defer store.Close()
	lostCount := len(records) - len(listRecords(t, store, Span{}, -1))
	// A page of the kernel holds parts of up to four compressed blocks.
	require.True(t, lostCount > 0 && lostCount <= 4*maxBlockRecords, "%d records are lost", lostCount)
	require.ErrorIs(t, store.CheckSpan(Span{}), ErrRecordsLost, "CheckSpan")
}
