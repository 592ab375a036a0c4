package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestDamagedTableMetadataCostsNoRecord(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// The larger table has an index of two levels.
	for recordCount, offsets := range map[int][]int{300: {1, 10, 40, 70, 120, 300, 500, 700}, 9000: {40, 2000}} {
		disk, records := archiveKeyedRecords(t, recordCount)
		path, sizeBytes := findLargestTable(t, makeOptions(disk))
		for _, offset := range offsets {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			modifyFile(t, damaged, path, func(content []byte) []byte { content[sizeBytes-offset] ^= 4; return content })
			require.Zero(t, requireLossOfOneBlock(t, makeOptions(damaged), records, false), "lost record count")
			store, _ := openManualStore(t, makeOptions(damaged))
			require.NoError(t, store.CheckSpan(Span{}))
			require.NoError(t, store.Close())
		}
	}
}

func TestDamagedFooterAndDataBlockCostOnlyThatBlock(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	random := rand.NewChaCha8([32]byte{})
	disk, records := archiveKeyedRecords(t, 300)
	path, sizeBytes := findLargestTable(t, makeOptions(disk))
	var lostCount int
	for offset := 0; offset < sizeBytes-metadataBytes; offset += 500 {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		modifyFile(t, damaged, path, func(content []byte) []byte {
			content[offset] ^= 4
			if clear(content[sizeBytes-sectorBytes:]); offset%1000 == 0 {
				_, _ = random.Read(content[sizeBytes-sectorBytes:])
			}
			return content
		})
		lostCount += requireLossOfOneBlock(t, makeOptions(damaged), records, false)
	}
	require.True(t, lostCount >= len(records), "every record was in some damaged block")
}

func TestTruncatedTableKeepsItsIntactBlocks(t *testing.T) {
	disk, records := archiveKeyedRecords(t, 300)
	path, sizeBytes := findLargestTable(t, makeOptions(disk))
	modifyFile(t, disk, path, func(content []byte) []byte { return content[:sizeBytes-sectorBytes] })
	require.Zero(t, requireLossOfOneBlock(t, makeOptions(disk), records, false), "lost record count")
}

// A damaged region can, by chance, start a range of bytes that ends in its own checksum.
func TestChanceChecksumMatchSkipsNoIntactBlock(t *testing.T) {
	t.Parallel()
	disk, records := archiveKeyedRecords(t, 300)
	path, _ := findLargestTable(t, makeOptions(disk))
	modifyFile(t, disk, path, func(content []byte) []byte {
		// The range starts in a block of keys, and ends in a block of records after several intact ones.
		const start, end, dataHeaderBytes, checksumDelta = 100, 20 << 10, 16, 0xa282ead8
		copy(content[start:], append([]byte{1}, bytes.Repeat([]byte{0}, dataHeaderBytes)...))
		content[end] = byte(block.NoCompressionIndicator)
		checksum := crc32.Checksum(content[start:end+1], checksumTable)
		binary.LittleEndian.PutUint32(content[end+1:], bits.RotateLeft32(checksum, -15)+checksumDelta)
		return content
	})
	require.True(t, requireLossOfOneBlock(t, makeOptions(disk), records, false) > 0, "whether the block at the range's end is lost")
}
