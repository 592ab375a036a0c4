package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A table starts with its data blocks, each followed by a compression type and a checksum. The salvage finds them by
// their checksums, so it needs neither the table's index nor its footer. Open pins the table format.

const (
	// MaxSalvagedValueBytes is the size up to which a value is sure to survive the repair of its table.
	MaxSalvagedValueBytes = 32 << 10
	// maxBlockBytes covers pebble's target size of a block, exceeded by one value.
	maxBlockBytes = 8<<10 + MaxSalvagedValueBytes
	// A data block starts with the length of its longest key, in 4 bytes, and then has a colblk.Header.
	dataHeaderOffset = 4
	dataHeaderBytes  = 16
	dataColumnCount  = 7
	// checksumDelta is added to the rotated CRC-32C of a block.
	checksumDelta = 0xa282ead8
)

var (
	tableKeySchema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

// tableSalvage reads one table past its damaged blocks. Pebble's own iterators end at the first.
type tableSalvage struct {
	// visitKey gets a nil value for a deletion.
	visitKey func(key, value []byte) error
	// visitGap gets the bounds of unreadable keys: from is included, and before is not.
	visitGap func(from, before []byte)
}

func getNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

func (s tableSalvage) readTable(content []byte, info *pebble.SSTableInfo) (err error) {
	from, end := info.Smallest.UserKey, getNextKey(info.Largest.UserKey)
	for followsGap := false; len(content) > 0 && bytes.Compare(from, end) < 0; {
		var data []byte
		var sizeBytes int
		if !followsGap || mayStartDataBlock(content) {
			data, sizeBytes = readDataBlock(content)
		}
		if content = content[max(sizeBytes, 1):]; data == nil {
			followsGap = true
		} else if from, err = s.readKeys(data, from, followsGap); err != nil {
			return err
		} else {
			followsGap = false
		}
	}
	if bytes.Compare(from, end) < 0 {
		s.visitGap(from, end)
	}
	return nil
}

// mayStartDataBlock skips the checksums at most offsets. No key has 256 bytes, so the block's second byte is 0.
// Snappy puts that byte after a length and a tag.
func mayStartDataBlock(content []byte) bool {
	return len(content) > dataHeaderBytes && content[0] != 0 && slices.Contains(content[1:8], 0)
}

// readDataBlock returns the decompressed data block at the start of content and its stored size, or nil and 0.
// The search past one damaged block compares millions of checksums, so a match alone does not show a block.
func readDataBlock(content []byte) (data []byte, sizeBytes int) {
	var checksum uint32
	var summedBytes int
	for length := dataHeaderBytes; length <= min(len(content)-block.TrailerLen, maxBlockBytes); length++ {
		compression := block.CompressionIndicator(content[length])
		if compression != block.NoCompressionIndicator && compression != block.SnappyCompressionIndicator {
			continue
		}
		checksum, summedBytes = crc32.Update(checksum, checksumTable, content[summedBytes:length+1]), length+1
		if bits.RotateLeft32(checksum, -15)+checksumDelta != binary.LittleEndian.Uint32(content[length+1:]) {
			continue
		}
		if dataBytes, err := block.DecompressedLen(compression, content[:length]); err == nil && dataBytes <= maxBlockBytes {
			if data = make([]byte, dataBytes); block.DecompressInto(compression, content[:length], data) == nil && isDataBlock(data) {
				return data, length + block.TrailerLen
			}
		}
	}
	return nil, 0
}

func isDataBlock(data []byte) bool {
	if len(data) < dataHeaderBytes {
		return false
	}
	header := colblk.DecodeHeader(data[dataHeaderOffset:])
	return header.Version == colblk.Version1 && header.Columns == dataColumnCount &&
		colblk.InitDataBlockMetadata(&tableKeySchema, new(block.Metadata), data) == nil
}

// readKeys visits the newest version of each key of a data block, and returns the key after the last one.
func (s tableSalvage) readKeys(data, from []byte, followsGap bool) (unread []byte, err error) {
	var decoder colblk.DataBlockDecoder
	var iterator colblk.DataBlockIter
	decoder.Init(&tableKeySchema, data)
	iterator.InitOnce(&tableKeySchema, pebble.DefaultComparer, nil)
	// Only an older version, which is obsolete, can have its value in another block.
	if err := iterator.Init(&decoder, sstable.IterTransforms{HideObsoletePoints: true}); err != nil {
		return nil, err
	}
	for pair := iterator.First(); pair != nil && err == nil; pair = iterator.Next() {
		key := pair.K.UserKey
		if followsGap {
			s.visitGap(from, key)
		}
		var value []byte
		if kind := pair.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
			value = append([]byte{}, pair.InPlaceValue()...)
		}
		err, from, followsGap = s.visitKey(key, value), getNextKey(key), false
	}
	return from, errors.Join(err, iterator.Close())
}
