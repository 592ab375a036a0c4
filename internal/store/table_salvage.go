package store

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableSalvage reads one table of the archive past its damaged blocks. Pebble's own iterators end at the first.
type tableSalvage struct {
	// visitKey gets a nil value for a deletion.
	visitKey func(key, value []byte) error
	// visitGap gets the bounds of unreadable keys: from is included, and before is not.
	visitGap func(from, before []byte)
}

func getNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

func (s tableSalvage) readTable(fs vfs.FS, path string, info *pebble.SSTableInfo) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	from, end := info.Smallest.UserKey, getNextKey(info.Largest.UserKey)
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		_ = readable.Close() // The file was only read.
	} else {
		from, err = s.readKeys(reader, from, end)
		_ = reader.Close()
	}
	if pebble.IsCorruptionError(err) {
		s.visitGap(from, end)
		return nil
	}
	return err
}

// readKeys returns the key after the last readable one, and the error that hides the rest.
func (s tableSalvage) readKeys(reader *sstable.Reader, from, end []byte) (unread []byte, err error) {
	for seekKey := from; bytes.Compare(seekKey, end) < 0; {
		iterator, openErr := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if openErr != nil {
			return from, openErr
		}
		for pair := iterator.SeekGE(seekKey, 0); pair != nil; pair = iterator.Next() {
			key := pair.K.UserKey
			if bytes.Compare(key, from) < 0 {
				continue // This is an older version of the last key.
			}
			if err != nil {
				s.visitGap(from, key)
			}
			var value []byte
			if kind := pair.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
				value, _, openErr = pair.Value(nil)
				value = append([]byte{}, value...)
			}
			if err = errors.Join(openErr, s.visitKey(key, value)); err != nil {
				return from, errors.Join(err, iterator.Close())
			}
			from = getNextKey(key)
			seekKey = from
		}
		if err = iterator.Close(); !pebble.IsCorruptionError(err) {
			return from, err
		}
		if seekKey, openErr = findNextBlock(reader, seekKey); openErr != nil {
			return from, openErr
		}
	}
	return from, err
}

// findNextBlock returns the lowest key that the table's index assigns to a later block than key. It reads no data block.
func findNextBlock(reader *sstable.Reader, key []byte) (next []byte, err error) {
	getBlockEnd := func(key []byte) uint64 {
		offset, indexErr := reader.EstimateDiskUsage([]byte{0}, key, sstable.NoReadEnv)
		if indexErr != nil {
			err = indexErr
		}
		return offset
	}
	// Each step finds one byte of the block's highest key. No key of the archive starts with the highest byte.
	for blockEnd := getBlockEnd(key); err == nil && !bytes.Equal(next, []byte{math.MaxUint8}); {
		count := sort.Search(math.MaxUint8+1, func(value int) bool { return getBlockEnd(append(slices.Clip(next), byte(value))) > blockEnd })
		if count == 0 {
			break
		}
		next = append(next, byte(count-1))
	}
	return getNextKey(next), err
}
