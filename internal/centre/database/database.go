// Package database is a control centre's disk: a summary of every decision of the fleet, indexes by
// time, member and alarm, and each station's position in its reports. Everything in it but
// the alarm history, past names and idempotency keys is a copy of what stations hold, and they send again what it loses.
package database

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

const (
	formatVersion = 4
	lockName      = "LOCK"
)

// Options configure Open.
type Options struct {
	Directory string
	// Retention is the least age at which history is deleted. Zero keeps it for ever.
	Retention time.Duration
	// FS and Logger default to vfs.Default and no log.
	FS     vfs.FS
	Logger *slog.Logger
}

// Station is what a centre stores about one station.
type Station struct {
	// Receipt, ResumeFrom and ReportedAt are those of feed.Acknowledgement.
	Receipt                feed.Receipt
	ResumeFrom, ReportedAt time.Time
	// PreviousReceipt is the last one of the series before that of Receipt.
	PreviousReceipt feed.Receipt
	LastContact     time.Time
	Health          feed.Health
	// revisionChanges are those since the station last had the centre's own revision, oldest first. The slice is immutable.
	revisionChanges []revisionChange
	// LastAcknowledgement is in memory only. Without it a station may repeat a report.
	LastAcknowledgement feed.Acknowledgement
	// CaughtUpAt is in memory only: the time of the last report that left the station with no backlog.
	CaughtUpAt time.Time
	// contactStart is in memory only: the time of the first report after the last gap.
	contactStart time.Time
}

func (s *Station) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &s.Receipt, math.MaxUint64)
	c.Time(&s.ResumeFrom)
	c.Time(&s.LastContact)
	feed.CodeHealth(c, &s.Health, true)
	if !c.IsDecoding() || c.HasInput() { // Format 1 ends here.
		c.Time(&s.ReportedAt)
	}
	if !c.IsDecoding() || c.HasInput() { // Format 2 ends here.
		codec.Unsigned(c, &s.PreviousReceipt, math.MaxUint64)
	}
	if len(s.revisionChanges) > 0 || c.HasInput() {
		s.codeRevisionChanges(c)
	}
}

// header is part of every write.
type header struct {
	version int
	// prunedBefore is the end of the newest day that has been deleted. format2PrunedBefore is the same
	// for earlier formats, which went by the clock alone, so it may be in the future.
	prunedBefore, format2PrunedBefore time.Time
	// sequence counts the writes.
	sequence uint64
	uptime   time.Duration
	// unindexedBefore is where IndexMigratedSummaries continues, or zero.
	unindexedBefore decision.ID
	// format2Before is above the IDs of the summaries of format 2 that still lack their alarm history.
	format2Before decision.ID
	// fingerprint is that of the directory that the database was last known to be current in. Earlier formats have none.
	fingerprint [16]byte
	// stateIndexVersion is that of the index by state, from unindexedBefore on.
	stateIndexVersion int
}

func (h *header) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &h.version, math.MaxInt32)
	if c.Time(&h.format2PrunedBefore); h.version < 3 {
		return
	}
	c.Time(&h.prunedBefore)
	codec.Unsigned(c, &h.sequence, math.MaxUint64)
	codec.Signed(c, &h.uptime)
	if c.Fixed(h.unindexedBefore[:]); h.version > 3 {
		c.Fixed(h.format2Before[:])
	}
	if h.version > 3 && (!c.IsDecoding() || c.HasInput()) {
		c.Fixed(h.fingerprint[:])
	}
	if h.version > 3 && (!c.IsDecoding() || c.HasInput()) {
		codec.Unsigned(c, &h.stateIndexVersion, math.MaxInt32)
	}
}

// Database is safe for concurrent use.
type Database struct {
	options       Options
	directory     *store.GuardedDirectory
	directoryLock io.Closer
	// current is nil while the directory cannot be read, and after Close.
	current atomic.Pointer[instance]
	// reopenCause is why current is nil or read-only.
	reopenCause                         atomic.Pointer[error]
	isShortOfSpace, isIncomplete, isNew atomic.Bool
	names                               atomic.Pointer[nameTable]

	// writeLock orders transactions, and is held during a sync. It guards the uptime, and changes of current.
	writeLock      chan struct{}
	writeStartedAt atomic.Pointer[time.Time]
	header         header
	// namedRevision is that of the fleet whose names were last saved.
	namedRevision fleet.Revision
	loadedAt      time.Time
	uptimeAtLoad  time.Duration

	// mutex guards the copies in memory. Changing them needs writeLock too.
	mutex       sync.Mutex
	stations    map[fleet.StationID]Station
	alarmCounts alarm.Counts
	// refills holds each refill.until.
	refills map[fleet.StationID]time.Time
	// timerStarts holds each Summary.GetTimerStart that is set.
	timerStarts map[decision.ID]time.Time
	// stationAlarms is replaced, never modified.
	stationAlarms map[StationAlarmKey]StationAlarm
}

// Open opens the database, and creates it if it is absent. It reads the stations and the open alarms,
// whatever the size of the history. On a disk that takes no writes it succeeds with a Database.GetFault.
func Open(options Options) (*Database, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	d := &Database{options: options, writeLock: make(chan struct{}, 1)}
	err := d.lockDirectory()
	if err == nil {
		err = d.openDirectory()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), d.Close())
	}
	return d, nil
}

func (d *Database) lockDirectory() error {
	fs, path := d.options.FS, d.options.Directory
	if _, err := fs.Stat(path); err != nil {
		if err := cmp.Or(fs.MkdirAll(path, 0o755), durable.SyncDirectory(fs.OpenDir, fs.PathDir(path))); err != nil {
			return err
		}
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockName))
	if errors.Is(err, syscall.EROFS) {
		// The lock of the enclosing data directory still keeps a second process out.
		lock, err = fs.Open(fs.PathJoin(path, lockName))
	}
	if err == nil {
		d.directoryLock = lock
		d.directory, err = store.GuardDirectory(fs, path, lockName)
	}
	return err
}

// loadState replaces the copies in memory.
func (d *Database) loadState(isReadOnly bool) error {
	d.header = header{version: formatVersion}
	isFound, err := d.readValue([]byte{headerKey}, &d.header)
	if d.isNew.Store(!isFound && err == nil); d.isNew.Load() {
		d.header.stateIndexVersion = stateIndexVersion
	}
	d.header.fingerprint = cmp.Or(d.header.fingerprint, d.directory.Fingerprint)
	if pebble.IsCorruptionError(err) && !isReadOnly {
		return errHeaderDamaged
	}
	if d.header.version < 1 || d.header.version > formatVersion {
		return fmt.Errorf("its format version is %d, expected 1 to %d", d.header.version, formatVersion)
	}
	if err == nil {
		err = d.verifySequence()
	}
	err = d.tolerateDamage(err)
	if d.loadedAt, d.uptimeAtLoad = time.Now(), d.header.uptime; err == nil && !isReadOnly {
		err = d.prepareForWrites()
	}
	for _, load := range []func() error{d.loadStations, d.loadRefills, d.countAlarms, d.loadTimers, d.loadStationAlarms, d.loadNames} {
		if err == nil {
			err = d.tolerateDamage(load())
		}
	}
	return err
}

func (d *Database) prepareForWrites() (err error) {
	if d.header.version == 1 {
		err = d.migrateFormat1()
	}
	if err != nil {
		return err
	}
	if d.header.version == 2 {
		err = d.migrateFormat2()
	} else {
		err = d.restoreOperations()
	}
	if err == nil && d.header.version == 3 {
		err = d.migrateFormat3()
	}
	if err == nil && d.header.stateIndexVersion != stateIndexVersion {
		err = d.resetStateIndex()
	}
	if err == nil {
		err = d.tolerateDamage(d.backfillTagIndex())
	}
	if err != nil {
		return err
	}
	return d.useDisk(d.resetOperationLog)
}

func (d *Database) loadStations() error {
	stations := map[fleet.StationID]Station{}
	err := d.scanPrefix([]byte{stationPrefix}, func(key, value []byte) error {
		var station Station
		err := decodeValue(key, value, &station)
		stations[parseStationKey(key)] = station
		return err
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stations = stations
	return err
}

func (d *Database) countAlarms() error {
	var counts alarm.Counts
	err := d.scanPrefix([]byte{alarmPrefix}, func(key, _ []byte) error {
		counts[key[1]]++
		return nil
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.alarmCounts = counts
	return err
}

// Close waits for the disk operations in progress, and releases the directory. Call it once.
func (d *Database) Close() error {
	d.writeLock <- struct{}{}
	defer d.unlockWrites()
	err := d.replaceInstance(nil)
	if d.reopenCause.Store(nil); d.directoryLock != nil {
		err = errors.Join(err, d.directoryLock.Close())
	}
	return err
}

// writeBatch saves what fill adds to a batch, with one sync. Set and Delete cannot fail on that batch. It requires writeLock.
func (d *Database) writeBatch(fill func(*pebble.Batch) error) error {
	return d.writeBatchWithHeader(new(d.header), fill)
}

// writeBatchWithHeader is writeBatch that also replaces the header by next.
func (d *Database) writeBatchWithHeader(next *header, fill func(*pebble.Batch) error) error {
	return d.useDisk(func(current *instance) error {
		batch := current.db.NewBatch()
		defer batch.Close()
		if err := fill(batch); err != nil || batch.Empty() && *next == d.header {
			return err
		}
		next.sequence, next.uptime = next.sequence+1, d.getUptime()
		_ = batch.Set([]byte{headerKey}, encodeValue(next), nil)
		_ = batch.Delete(makeSequenceKey(d.header.sequence), nil)
		_ = batch.Set(makeSequenceKey(next.sequence), nil, nil)
		err := cmp.Or(batch.Commit(pebble.Sync), current.fence.VerifyUsable())
		if err == nil {
			d.header = *next
		}
		return err
	})
}

// ListStations returns every station that has ever reported.
func (d *Database) ListStations() map[fleet.StationID]Station {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.stations)
}

// GetAlarmCounts returns the number of decisions with an open alarm of each type.
func (d *Database) GetAlarmCounts() alarm.Counts {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.alarmCounts
}

// GetDiskBytes returns the size of the files.
func (d *Database) GetDiskBytes() (byteCount uint64) {
	_ = d.useDisk(func(current *instance) error {
		byteCount = current.db.Metrics().DiskSpaceUsage()
		return nil
	})
	return byteCount
}

type storedValue interface{ codeFields(*codec.Coder) }

// emptyValue is the value of an index entry.
type emptyValue struct{}

func (emptyValue) codeFields(*codec.Coder) {}

func encodeValue(value storedValue) []byte {
	const usualBytes = 256
	c := codec.Coder{Output: make([]byte, 0, usualBytes)}
	value.codeFields(&c)
	return c.Output
}

// errUndecodable is damage that the checksums of the tables have not shown.
var errUndecodable = errors.New("corrupt")

func decodeValue(key, encoded []byte, value storedValue) error {
	c := codec.NewDecoder(encoded)
	value.codeFields(c)
	if err := c.Finish(); err != nil {
		return fmt.Errorf("the value of key %x is %w: %w", key, errUndecodable, err)
	}
	return nil
}

func (d *Database) readValue(key []byte, value storedValue) (isFound bool, err error) {
	err = d.useDisk(func(current *instance) error {
		encoded, closer, err := current.db.Get(key)
		if err != nil {
			return err
		}
		return errors.Join(decodeValue(key, encoded, value), closer.Close())
	})
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
