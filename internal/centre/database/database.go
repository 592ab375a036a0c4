// Package database is a control centre's disk: a summary of every decision of the fleet, indexes by
// time, member and alarm, and each station's position in its reports. Everything in it but
// the alarm history, past names and idempotency keys is a copy of what stations hold, and they send again what it loses.
package database

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const formatVersion = 4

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
	Disk            feed.DiskHistory
	// LastAcknowledgement is in memory only. Without it a station may repeat a report.
	LastAcknowledgement feed.Acknowledgement
	// CaughtUpAt is in memory only: the time of the last report that left the station with no backlog.
	CaughtUpAt time.Time
	// DeliveredUntil is in memory only: the database has every change that the station made before it. HasBacklog means that
	// the station's last report left later changes undelivered.
	DeliveredUntil time.Time
	HasBacklog     bool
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
	disk                  disk
	cache                 cache
	isShortOfSpace, isNew atomic.Bool
	// namedRevision is that of the fleet whose names were last saved. It requires disk.writeLock.
	namedRevision fleet.Revision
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
	d := &Database{disk: disk{options: options, writeLock: make(chan struct{}, 1)}}
	err := d.disk.lockDirectory()
	if err == nil {
		err = d.disk.openDirectory(d.loadState)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), d.Close())
	}
	return d, nil
}

// loadState replaces the copies in memory.
func (d *Database) loadState(isReadOnly bool) error {
	d.disk.header = header{version: formatVersion}
	isFound, err := d.disk.readValue([]byte{headerKey}, &d.disk.header)
	if d.isNew.Store(!isFound && err == nil); d.isNew.Load() {
		d.disk.header.stateIndexVersion = stateIndexVersion
	}
	d.disk.hasIncidentIndex = d.isNew.Load()
	d.disk.header.fingerprint = cmp.Or(d.disk.header.fingerprint, d.disk.fingerprint)
	if pebble.IsCorruptionError(err) && !isReadOnly {
		return errHeaderDamaged
	}
	if d.disk.header.version < 1 || d.disk.header.version > formatVersion {
		return fmt.Errorf("its format version is %d, expected 1 to %d", d.disk.header.version, formatVersion)
	}
	// An earlier header has no sequence number, although migrateFormat1 writes the key of one.
	if err == nil && d.disk.header.version >= 3 {
		err = d.disk.verifySequence()
	}
	err = d.disk.tolerateDamage(err)
	if d.disk.loadedAt, d.disk.uptimeAtLoad = time.Now(), d.disk.header.uptime; err == nil && !isReadOnly {
		err = d.prepareForWrites()
	}
	if err != nil {
		return err
	}
	if err = cmp.Or(d.cache.load(&d.disk), d.disk.tolerateDamage(d.loadTimers())); err != nil {
		return err
	}
	if err = d.loadIncidents(); err == nil && !isReadOnly && !d.disk.hasIncidentIndex {
		err = d.rebuildIncidentIndex()
	}
	return d.disk.tolerateDamage(err)
}

func (d *Database) prepareForWrites() (err error) {
	if d.disk.header.version == 1 {
		err = d.migrateFormat1()
	}
	if err != nil {
		return err
	}
	if d.disk.header.version == 2 {
		err = d.disk.migrateFormat2()
	} else {
		err = d.restoreOperations()
	}
	if err == nil && d.disk.header.version == 3 {
		err = d.disk.migrateFormat3()
	}
	if err == nil && d.disk.header.stateIndexVersion != stateIndexVersion {
		err = d.disk.resetStateIndex()
	}
	if err == nil {
		err = d.disk.tolerateDamage(d.backfillTagIndex())
	}
	if err != nil {
		return err
	}
	return d.disk.useInstance(d.disk.resetOperationLog)
}

// Close waits for the disk operations in progress, and releases the directory. Call it once.
func (d *Database) Close() error { return d.disk.close() }

// FindStation returns the zero value for a station that has never reported.
func (d *Database) FindStation(id fleet.StationID) (station Station, hasReported bool) {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	station, hasReported = d.cache.stations[id]
	return station, hasReported
}

// ListStations returns every station that has ever reported. The copy takes 8 MB for 20,000 stations, so prefer FindStation.
func (d *Database) ListStations() map[fleet.StationID]Station {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	return maps.Clone(d.cache.stations)
}

// GetAlarmCounts returns the number of decisions with an open alarm of each type.
func (d *Database) GetAlarmCounts() alarm.Counts {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	return d.cache.alarmCounts
}

// GetDiskBytes returns the size of the files.
func (d *Database) GetDiskBytes() (byteCount uint64) {
	_ = d.disk.useInstance(func(current *instance) error {
		byteCount = current.db.GetMetrics().DiskSpaceUsage()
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
