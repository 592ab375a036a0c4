// Package kv runs a pebble database on a disk that may fail, lose its directory or damage a table. No such fault ends
// the process, and no write is reported as saved unless the next start finds it.
package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrStop ends a scan without an error.
var ErrStop = errors.New("the scan has stopped")

// DB is one Open of a directory, and is safe for concurrent use. After its first failure it drops every write, and
// only a new DB is usable.
type DB struct {
	db      *pebble.DB
	fence   *fence
	options Options
	hasLog  bool
	// isDamaged means that a read has met a damaged block since the last repair.
	isDamaged atomic.Bool
	// writeMutex keeps writes out of a repair. None starts before repairAt.
	writeMutex sync.Mutex
	repairAt   time.Time
	// swapMutex keeps reads from starting while a repair replaces the content, when pebble shows neither the old keys nor the new.
	swapMutex sync.RWMutex
}

// Close waits for the compactions in progress. No other call may overlap it.
func (d *DB) Close() error { return d.db.Close() }

// IsReadOnly reports whether the DB was opened with ModeReadOnly.
func (d *DB) IsReadOnly() bool { return d.options.Mode == ModeReadOnly }

// GetFailure returns the first failure, with no access to the disk.
func (d *DB) GetFailure() error { return d.fence.getFailure() }

// VerifyUsable is GetFailure after a check of Options.Guard.
func (d *DB) VerifyUsable() error { return d.fence.verifyUsable() }

// RecordFailure drops all further writes, and the deletions of obsolete tables.
func (d *DB) RecordFailure(err error) { d.fence.recordFailure(err) }

// GetFS returns the file system for the caller's own files in the directory. Their write errors are failures of the DB, and are not returned.
func (d *DB) GetFS() vfs.FS { return d.fence }

// GetMetrics returns pebble's statistics.
func (d *DB) GetMetrics() *pebble.Metrics { return d.db.Metrics() }

// Get returns a copy of the value of key.
func (d *DB) Get(key []byte) (value []byte, isFound bool, err error) {
	d.swapMutex.RLock()
	defer d.swapMutex.RUnlock()
	value, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

// UseIterator passes use an iterator over one snapshot, with no bounds.
func (d *DB) UseIterator(use func(*pebble.Iterator) error) error {
	d.swapMutex.RLock()
	iterator, err := d.db.NewIter(nil)
	d.swapMutex.RUnlock()
	if err != nil {
		return err
	}
	return cmp.Or(use(iterator), iterator.Close())
}

// Visitor receives a key and its value, which are valid during the call. Its first error ends the scan.
type Visitor func(key, value []byte) error

// Scan visits the keys from lower to below upper.
func (d *DB) Scan(lower, upper []byte, isDescending bool, visit Visitor) error {
	return d.UseIterator(func(iterator *pebble.Iterator) error { return VisitRange(iterator, lower, upper, isDescending, visit) })
}

// ScanPrefix visits the keys with prefix, in increasing order.
func (d *DB) ScanPrefix(prefix []byte, visit Visitor) error {
	return d.Scan(prefix, FindUpperBound(prefix), false, visit)
}

// VisitRange is Scan with an existing iterator.
func VisitRange(iterator *pebble.Iterator, lower, upper []byte, isDescending bool, visit Visitor) (err error) {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator.SetBounds(lower, upper)
	seekFirst, seekNext := iterator.First, iterator.Next
	if isDescending {
		seekFirst, seekNext = iterator.Last, iterator.Prev
	}
	for isValid := seekFirst(); isValid; isValid = err == nil && seekNext() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, ErrStop) {
		return nil
	}
	return cmp.Or(err, iterator.Error())
}

// FindUpperBound returns the lowest key above all that start with prefix, which must have a byte below 0xff.
func FindUpperBound(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}

// Write atomically saves what fill adds to a batch, unless fill fails or adds nothing. Set and the Delete methods cannot fail on that batch.
func (d *DB) Write(fill func(*pebble.Batch) error) error {
	batch := d.db.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil {
		return err
	}
	return d.commitBatch(batch)
}

// maxBatchBytes bounds the memory of WriteInParts.
const maxBatchBytes = 4 << 20

// WriteInParts is Write for a long series of changes. Each call of savePart may save and empty the batch.
func (d *DB) WriteInParts(fill func(batch *pebble.Batch, savePart func() error) error) error {
	return d.Write(func(batch *pebble.Batch) error {
		return fill(batch, func() error {
			if batch.Len() < maxBatchBytes {
				return nil
			}
			// Pebble may keep the buffer of a committed batch, so this commits a copy.
			defer batch.Reset()
			return d.Write(func(part *pebble.Batch) error { return part.Apply(batch, nil) })
		})
	})
}

func (d *DB) commitBatch(batch *pebble.Batch) error {
	if batch.Empty() {
		return nil
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	err := batch.Commit(&pebble.WriteOptions{Sync: d.hasLog})
	if err == nil && !d.hasLog {
		err = d.db.Flush()
	}
	return cmp.Or(d.VerifyUsable(), err)
}

// Flush moves all writes from pebble's log into tables, where damage is never silent.
func (d *DB) Flush() error { return d.db.Flush() }

// Compact frees the space of the deleted keys in span. It ends at a failure, after which the compaction would be retried for ever.
func (d *DB) Compact(ctx context.Context, span pebble.KeyRange) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.fence.failed, cancel)()
	err := d.db.Compact(ctx, span.Start, span.End, false)
	return cmp.Or(d.GetFailure(), err)
}
