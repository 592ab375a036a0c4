// Package database is a control centre's disk: a summary of every decision of the fleet, indexes by
// time, member and alarm, and each station's position in its reports. Everything in it but
// the alarm history, past names and idempotency keys is a copy of what stations hold, and they send again what it loses.
package database

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

const formatVersion = 2

const (
	// memTableBytes also bounds the log that a start has to replay.
	memTableBytes = 4 << 20
	// cacheBytes holds the memtables, and the index blocks of several days.
	cacheBytes = 128 << 20
	// bloomBitsPerKey gives 1% false positives.
	bloomBitsPerKey = 10
	maxCompactions  = 4
	// errorLogInterval limits the log while a flush keeps failing.
	errorLogInterval = 10 * time.Second
)

// Options configure Open.
type Options struct {
	Directory string
	// FS and Logger default to vfs.Default and no log.
	FS     vfs.FS
	Logger *slog.Logger
}

// Station is what a centre stores about one station.
type Station struct {
	// Receipt, ResumeFrom and ReportedAt are those of feed.Acknowledgement.
	Receipt                uint64
	ResumeFrom, ReportedAt time.Time
	LastContact            time.Time
	Health                 feed.Health
	// LastAcknowledgement is in memory only. Without it a station may repeat a report.
	LastAcknowledgement feed.Acknowledgement
}

func (s *Station) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &s.Receipt, math.MaxUint64)
	c.Time(&s.ResumeFrom)
	c.Time(&s.LastContact)
	feed.CodeHealth(c, &s.Health, true)
	if !c.IsDecoding() || c.HasInput() { // Format 1 ends here.
		c.Time(&s.ReportedAt)
	}
}

type header struct {
	version int
	// prunedBefore is the creation time below which decisions have been deleted.
	prunedBefore time.Time
}

func (h *header) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &h.version, math.MaxInt32)
	c.Time(&h.prunedBefore)
}

// Database is safe for concurrent use.
type Database struct {
	db             *pebble.DB
	options        Options
	isShortOfSpace atomic.Bool
	// openMutex is read-locked during each use of db, and stays locked after Close.
	openMutex sync.RWMutex
	// writeMutex orders transactions, and is held during a sync.
	writeMutex sync.Mutex
	names      atomic.Pointer[nameTable]

	// mutex guards the copies in memory. Changing them needs writeMutex too.
	mutex       sync.Mutex
	header      header
	stations    map[fleet.StationID]Station
	alarmCounts [AlarmTypeCount]int
	// timerStarts holds each Summary.GetTimerStart that is set.
	timerStarts map[decision.ID]time.Time
	// stationAlarms is replaced, never modified.
	stationAlarms map[StationAlarmKey]StationAlarm
}

// Open opens the database, and creates it if it is absent. It reads the stations and the open alarms,
// whatever the size of the history.
func Open(options Options) (*Database, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	fs, logger := &backoffFS{FS: options.FS}, pebbleLogger{options.Logger, &rate.Sometimes{Interval: errorLogInterval}}
	settings := &pebble.Options{
		FS: fs, Logger: logger, MemTableSize: memTableBytes, CacheSize: cacheBytes,
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			fs.recordFailure()
			logger.Errorf("%v", err)
		}},
		// Pinned, so that a library upgrade cannot change the disk format.
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		CompactionConcurrencyRange: func() (int, int) { return 1, maxCompactions },
	}
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	settings.Levels[len(settings.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	db, err := pebble.Open(options.Directory, settings)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", options.Directory, err)
	}
	d := &Database{db: db, options: options, header: header{version: formatVersion}, stations: map[fleet.StationID]Station{}}
	if err := d.loadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), db.Close())
	}
	return d, nil
}

func (d *Database) loadState() error {
	isFound, err := d.readValue([]byte{headerKey}, &d.header)
	switch {
	case d.header.version < 1 || d.header.version > formatVersion:
		err = fmt.Errorf("its format version is %d, expected 1 to %d", d.header.version, formatVersion)
	case err != nil:
	case !isFound:
		err = d.db.Set([]byte{headerKey}, encodeValue(&d.header), pebble.Sync)
	case d.header.version == 1:
		err = d.migrateFormat1()
	}
	if err != nil {
		return err
	}
	err = d.scanPrefix([]byte{stationPrefix}, func(key, value []byte) error {
		var station Station
		err := decodeValue(key, value, &station)
		d.stations[parseStationKey(key)] = station
		return err
	})
	return errors.Join(err, d.backfillTagIndex(), d.countAlarms(), d.loadTimers(), d.loadStationAlarms(), d.loadNames())
}

func (d *Database) countAlarms() error {
	var counts [AlarmTypeCount]int
	err := d.scanPrefix([]byte{alarmPrefix}, func(key, _ []byte) error {
		counts[key[1]]++
		return nil
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.alarmCounts = counts
	return err
}

var errClosed = errors.New("the centre's database is closed")

// Close waits for the disk operations in progress, and releases the directory. Call it once.
func (d *Database) Close() error {
	d.openMutex.Lock()
	return d.db.Close()
}

// useDisk runs use unless the database is closed. Calls may nest.
func (d *Database) useDisk(use func() error) error {
	if !d.openMutex.TryRLock() {
		return errClosed
	}
	defer d.openMutex.RUnlock()
	return use()
}

// writeBatch saves what fill adds to a batch, with one sync. Set and Delete cannot fail on that batch.
func (d *Database) writeBatch(fill func(*pebble.Batch) error) error {
	return d.useDisk(func() error {
		batch := d.db.NewBatch()
		defer batch.Close()
		if err := fill(batch); err != nil || batch.Empty() {
			return err
		}
		return batch.Commit(pebble.Sync)
	})
}

// ListStations returns every station that has ever reported.
func (d *Database) ListStations() map[fleet.StationID]Station {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.stations)
}

// GetAlarmCounts returns the number of decisions with an open alarm of each type.
func (d *Database) GetAlarmCounts() [AlarmTypeCount]int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.alarmCounts
}

// GetPrunedBefore returns the creation time below which decisions have been deleted.
func (d *Database) GetPrunedBefore() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.header.prunedBefore
}

// GetDiskBytes returns the size of the files.
func (d *Database) GetDiskBytes() (byteCount uint64) {
	_ = d.useDisk(func() error {
		byteCount = d.db.Metrics().DiskSpaceUsage()
		return nil
	})
	return byteCount
}

type storedValue interface{ codeFields(*codec.Coder) }

func encodeValue(value storedValue) []byte {
	const usualBytes = 256
	c := codec.Coder{Output: make([]byte, 0, usualBytes)}
	value.codeFields(&c)
	return c.Output
}

func decodeValue(key, encoded []byte, value storedValue) error {
	c := codec.NewDecoder(encoded)
	value.codeFields(c)
	if err := c.Finish(); err != nil {
		return fmt.Errorf("the value of key %x is corrupt: %w", key, err)
	}
	return nil
}

func (d *Database) readValue(key []byte, value storedValue) (isFound bool, err error) {
	err = d.useDisk(func() error {
		encoded, closer, err := d.db.Get(key)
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

type pebbleLogger struct {
	logger *slog.Logger
	errors *rate.Sometimes
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.errors.Do(func() { l.logger.Error("the centre's database failed", "error", fmt.Sprintf(format, args...)) })
}

// Fatalf ends the process, as after a failed write. Stations keep what it has not acknowledged.
func (pebbleLogger) Fatalf(format string, args ...any) {
	panic("the centre's database cannot continue: " + fmt.Sprintf(format, args...))
}
