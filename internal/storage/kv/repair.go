package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/durable"
)

const (
	// RepairSuffix follows the name of a database in that of its temporary copy.
	RepairSuffix = ".repair"
	// DamagedPrefix starts the name under which a damaged table stays beside the directory of its database.
	DamagedPrefix = "DAMAGED-"
	// repairRetryDelay spaces the attempts on a disk that has no room for a copy of the database.
	repairRetryDelay = time.Minute
	// repairTableBytes is the size of the rewritten tables.
	repairTableBytes = 128 << 10
)

// RepairRules are what a repair must know about the content of a database.
type RepairRules struct {
	// IsDerived selects the keys that Complete builds again, and that are not copied.
	IsDerived func(key []byte) bool
	// SaveGap notes that the keys from from to below before are unreadable in a table that was written at writtenAt.
	SaveGap func(batch *pebble.Batch, from, before []byte, writtenAt time.Time)
	// Complete gets the copy before it replaces the content.
	Complete func(rebuilt *DB) error
}

// MarkDamaged makes the next Repair rewrite the database.
func (d *DB) MarkDamaged() { d.isDamaged.Store(true) }

// Repair atomically rewrites the database without its damaged blocks, if it has found any since its last repair. Such a block
// fails every read that passes its range of keys, also of keys in other tables, and stops compactions.
// The database must have no log, no range deletion and no key of over 255 bytes.
func (d *DB) Repair(rules RepairRules) (isRewritten bool, err error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if !d.isDamaged.Load() {
		return false, nil
	} else if d.IsReadOnly() || time.Now().Before(d.repairAt) {
		return false, fmt.Errorf("%w: %s has a damaged block, and cannot be rewritten now", ErrCorrupt, d.options.Directory)
	}
	temporary := Options{FS: d.options.FS, Directory: d.options.Directory + RepairSuffix, Mode: ModeCreate, Logger: d.options.Logger, Tune: d.options.Tune}
	err = d.rewriteThrough(temporary, rules)
	_ = temporary.FS.RemoveAll(temporary.Directory) // The next repair removes what is left.
	if err != nil {
		d.repairAt = time.Now().Add(repairRetryDelay)
		d.fence.logger.logger.Error("the database could not be rewritten without its damaged blocks", "error", err)
		return false, err
	}
	d.isDamaged.Store(false)
	return true, nil
}

func (d *DB) rewriteThrough(temporary Options, rules RepairRules) error {
	if err := temporary.FS.RemoveAll(temporary.Directory); err != nil {
		return err
	}
	if err := CreateDirectory(temporary.FS, temporary.Directory); err != nil {
		return err
	}
	rebuilt, err := Open(temporary)
	if err != nil {
		return err
	}
	defer rebuilt.Close() // Its failures end a step.
	// An open iterator keeps compactions from deleting the tables.
	if err := d.UseIterator(func(*pebble.Iterator) error { return d.copyReadableKeys(rebuilt, rules) }); err != nil {
		return err
	}
	if err := rules.Complete(rebuilt); err != nil {
		return err
	}
	return d.replaceContent(rebuilt)
}

// copyReadableKeys applies the tables to target, oldest first.
func (d *DB) copyReadableKeys(target *DB, rules RepairRules) error {
	levels, err := d.db.SSTables()
	if err != nil {
		return err
	}
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	slices.Reverse(levels)
	return target.WriteInParts(func(batch *pebble.Batch, savePart func() error) error {
		for _, table := range slices.Concat(levels...) {
			path := d.fence.PathJoin(d.options.Directory, table.BackingSSTNum.String()+".sst")
			content, writtenAt, err := d.readTable(path)
			if err != nil {
				return err
			}
			var hasGap bool
			salvage := tableSalvage{
				visitKey: func(key, value []byte) error {
					if rules.IsDerived(key) {
						return nil
					} else if value == nil {
						_ = batch.Delete(key, nil)
					} else {
						_ = batch.Set(key, value, nil)
					}
					return savePart()
				},
				visitGap: func(from, before []byte) {
					hasGap = true
					rules.SaveGap(batch, from, before, writtenAt)
				},
			}
			if err = salvage.readTable(content, &table); err == nil && (hasGap || !isTableIntact(content)) {
				err = keepDamagedTable(d.options.FS, path, d.fence.PathDir(d.options.Directory))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// readTable returns zeros for an unreadable sector.
func (d *DB) readTable(path string) (content []byte, writtenAt time.Time, err error) {
	file, err := d.fence.Open(path)
	if err != nil {
		return nil, writtenAt, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, writtenAt, err
	}
	content = make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), content)
	return content, info.ModTime(), err
}

func isTableIntact(content []byte) bool {
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	return err == nil && errors.Join(reader.ValidateBlockChecksums(), reader.Close()) == nil
}

func keepDamagedTable(fs vfs.FS, path, directory string) error {
	if err := vfs.LinkOrCopy(fs, path, fs.PathJoin(directory, DamagedPrefix+fs.PathBase(path))); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return durable.SyncDirectory(fs.OpenDir, directory)
}

// writeTable writes keys from the iterator's position on, up to about repairTableBytes.
func (d *DB) writeTable(iterator *pebble.Iterator, path string) error {
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: d.db.TableFormat()})
	for ; iterator.Valid() && err == nil && table.Raw().EstimatedSize() < repairTableBytes; iterator.Next() {
		err = table.Set(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, table.Close())
}

// replaceContent atomically replaces every key by those of source, through tables in the directory of source.
func (d *DB) replaceContent(source *DB) error {
	var paths []string
	err := source.UseIterator(func(iterator *pebble.Iterator) (err error) {
		for iterator.First(); iterator.Valid() && err == nil; {
			paths = append(paths, d.fence.PathJoin(source.options.Directory, fmt.Sprint("replacement-", len(paths))))
			err = d.writeTable(iterator, paths[len(paths)-1])
		}
		return err
	})
	if err := errors.Join(err, source.GetFailure()); err != nil {
		return err
	}
	d.swapMutex.Lock()
	defer d.swapMutex.Unlock()
	_, err = d.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}})
	return cmp.Or(d.GetFailure(), err)
}
