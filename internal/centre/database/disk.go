package database

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

const (
	lockName = "LOCK"
	// memTableBytes also bounds the log that a start has to replay.
	memTableBytes = 4 << 20
	// cacheBytes holds the memtables, and the index blocks of several days.
	cacheBytes = 128 << 20
	// bloomBitsPerKey gives 1% false positives.
	bloomBitsPerKey = 10
	maxCompactions  = 4
	// maxManifestBytes is small because kv rewrites the manifest at each change.
	maxManifestBytes = 256 << 10
)

// disk owns the directory, its faults and the order of writes. Each write has the next header, and none starts during a fault.
type disk struct {
	options       Options
	directoryLock io.Closer
	guard         kv.Guard
	// fingerprint differs in a copy of the directory.
	fingerprint [16]byte
	// current is empty while the directory cannot be read, and after close.
	current kv.Slot[*instance]
	// reopenCause is why current is empty or read-only.
	reopenCause atomic.Pointer[error]
	// isIncomplete is the result of Database.IsIncomplete.
	isIncomplete atomic.Bool

	// writeLock orders transactions, and is held during a sync. It guards the header, the uptime, and changes of current.
	writeLock      chan struct{}
	writeStartedAt atomic.Pointer[time.Time]
	header         header
	loadedAt       time.Time
	uptimeAtLoad   time.Duration
	// hasIncidentIndex means that the index of incidents is current.
	hasIncidentIndex bool
}

// instance is one kv.Open of the directory.
type instance struct {
	db *kv.DB
	// operations is nil while the instance is read-only, or is still being loaded.
	operations *operationLog
}

func (i *instance) Close() error {
	i.operations.close()
	return i.db.Close()
}

func (d *disk) lockDirectory() error {
	fs := d.options.FS
	if err := kv.CreateDirectory(fs, d.options.Directory); err != nil {
		return err
	}
	path := fs.PathJoin(d.options.Directory, lockName)
	lock, err := fs.Lock(path)
	if errors.Is(err, syscall.EROFS) {
		// The lock of the enclosing data directory still keeps a second process out.
		lock, err = fs.Open(path)
	}
	if err != nil {
		return err
	}
	d.directoryLock = lock
	digest := sha256.New()
	if d.guard, err = kv.NewGuard(fs, path); err == nil {
		err = kv.DescribeFile(digest, fs, path, false)
	}
	d.fingerprint = [16]byte(digest.Sum(nil))
	return err
}

func tuneDatabase(settings *pebble.Options) {
	settings.MemTableSize, settings.CacheSize, settings.MaxManifestFileSize = memTableBytes, cacheBytes, maxManifestBytes
	// A damaged table can stop the compactions for good, which must not stop the alarms.
	settings.L0StopWritesThreshold = 1000
	settings.CompactionConcurrencyRange = func() (int, int) { return 1, maxCompactions }
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	settings.Levels[len(settings.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
}

// openInstance leaves current empty if it or load fails, since the attempt may have deleted the files of the previous instance.
func (d *disk) openInstance(mode kv.Mode, load func(isReadOnly bool) error) error {
	db, err := kv.Open(kv.Options{FS: d.options.FS, Directory: d.options.Directory, Mode: mode, Logger: d.options.Logger, Tune: tuneDatabase, Guard: d.guard})
	if err == nil {
		_ = d.current.Replace(&instance{db: db}) // The previous one is read-only.
		err = load(db.IsReadOnly())
		if err != nil {
			err = cmp.Or(db.GetFailure(), err)
		}
	}
	if err != nil {
		_ = d.current.Replace(nil) // err is the cause of any error here.
	}
	return err
}

func (d *disk) close() error {
	d.writeLock <- struct{}{}
	defer d.unlockWrites()
	err := d.current.Replace(nil)
	if d.reopenCause.Store(nil); d.directoryLock != nil {
		err = errors.Join(err, d.directoryLock.Close())
	}
	return err
}

// useInstance runs use unless the database is closed, or may hold a write that is not on disk. Calls may nest.
func (d *disk) useInstance(use func(*instance) error) error {
	err := d.current.Use(func(current *instance) (err error) {
		if current.db.GetFailure() == nil {
			err = use(current)
		}
		return cmp.Or(describeFault(current.db.GetFailure()), err)
	})
	if errors.Is(err, kv.ErrNotOpen) {
		return cmp.Or(d.getFault(), err)
	}
	return err
}

// writeBatch saves what fill adds to a batch, with one sync. Set and Delete cannot fail on that batch. It requires writeLock.
func (d *disk) writeBatch(fill func(*pebble.Batch) error) error {
	return d.writeBatchWithHeader(new(d.header), fill)
}

// writeBatchWithHeader is writeBatch that also replaces the header by next.
func (d *disk) writeBatchWithHeader(next *header, fill func(*pebble.Batch) error) error {
	return d.useInstance(func(current *instance) error {
		err := current.db.Write(func(batch *pebble.Batch) error {
			if err := fill(batch); err != nil || batch.Empty() && *next == d.header {
				return err
			}
			next.sequence, next.uptime = next.sequence+1, d.getUptime()
			_ = batch.Set([]byte{headerKey}, encodeValue(next), nil)
			_ = batch.Delete(makeSequenceKey(d.header.sequence), nil)
			var marker []byte
			if d.hasIncidentIndex {
				marker = incidentIndexMarker
			}
			return batch.Set(makeSequenceKey(next.sequence), marker, nil)
		})
		if err == nil {
			d.header = *next
		}
		return err
	})
}

func (d *disk) readValue(key []byte, value storedValue) (isFound bool, err error) {
	err = d.useInstance(func(current *instance) (err error) {
		var encoded []byte
		if encoded, isFound, err = current.db.Get(key); isFound && err == nil {
			err = decodeValue(key, encoded, value)
		}
		return err
	})
	return isFound && err == nil, err
}

func (d *disk) useIterator(use func(*pebble.Iterator) error) error {
	return d.useInstance(func(current *instance) error { return current.db.UseIterator(use) })
}

func (d *disk) scanRange(lower, upper []byte, isDescending bool, visit kv.Visitor) error {
	return d.useInstance(func(current *instance) error { return current.db.Scan(lower, upper, isDescending, visit) })
}

func (d *disk) scanPrefix(prefix []byte, visit kv.Visitor) error {
	return d.scanRange(prefix, kv.FindUpperBound(prefix), false, visit)
}

// scanValues decodes the value of each key with prefix.
func scanValues[T any, Pointer interface {
	*T
	storedValue
}](d *disk, prefix byte, visit func(key []byte, value T)) error {
	return d.scanPrefix([]byte{prefix}, func(key, encoded []byte) error {
		var value T
		err := decodeValue(key, encoded, Pointer(&value))
		if err == nil {
			visit(key, value)
		}
		return err
	})
}
