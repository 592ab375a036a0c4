package kv

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// Mode says what Open may do to a directory.
type Mode uint8

const (
	// ModeWrite requires an existing database.
	ModeWrite Mode = iota
	// ModeCreate is ModeWrite that creates a database if the directory has no table and no log.
	ModeCreate
	// ModeReadOnly needs no free space.
	ModeReadOnly
)

// errorLogInterval limits the log while reads of a damaged table keep failing.
const errorLogInterval = 10 * time.Second

// Options configure Open. Guard and OnFailure are optional.
type Options struct {
	FS        vfs.FS
	Directory string
	Mode      Mode
	Logger    *slog.Logger
	// Tune sets pebble's sizes and policies.
	Tune  func(*pebble.Options)
	Guard Guard
	// OnFailure is called at a failure, and must not block.
	OnFailure func()
}

// Open opens a directory that the caller has locked. The error for a missing or damaged database matches ErrCorrupt.
func Open(options Options) (*DB, error) {
	logger := pebbleLogger{options.Logger.With("database", options.Directory), &rate.Sometimes{Interval: errorLogInterval}}
	d := &DB{options: options, fence: newFence(&options, logger)}
	err := d.openPebble(logger)
	if err == nil {
		if err = cmp.Or(d.GetFailure(), d.verifySequenceNumbers()); err == nil {
			return d, nil
		}
		_ = d.db.Close() // err is the cause of any error here.
	}
	if err = cmp.Or(d.GetFailure(), err); pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, MarkMissingAsCorrupt(err)
}

func (d *DB) openPebble(logger pebbleLogger) error {
	options := &d.options
	names, err := options.FS.List(options.Directory)
	if err == nil && options.Mode != ModeReadOnly {
		err = resyncManifests(options.FS, options.Directory, names)
	}
	if err != nil {
		return err
	}
	// Without its marker file pebble would start a new database, and delete the tables and the log.
	hasData := slices.ContainsFunc(names, func(name string) bool { return isTable(name) || strings.HasSuffix(name, ".log") })
	open := func() (err error) {
		settings := &pebble.Options{
			FS: d.fence, Logger: logger, ReadOnly: d.IsReadOnly(), ErrorIfNotExists: hasData || options.Mode != ModeCreate,
			// Pinned, so that a library upgrade cannot change the disk format. It checksums table footers.
			FormatMajorVersion: pebble.FormatTableFormatV6,
			// The statistics job ends the process if a table is truncated.
			DisableTableStats:       true,
			DisableConsistencyCheck: d.isDamaged.Load(),
			EventListener: &pebble.EventListener{
				DataCorruption: func(info pebble.DataCorruptionInfo) {
					d.isDamaged.Store(true)
					logger.Errorf("%s is damaged: %v", info.Path, info.Details)
				},
				BackgroundError: func(err error) {
					// Pebble avoids a corrupt table by itself, but retries other errors in a tight loop.
					if !pebble.IsCorruptionError(err) {
						d.RecordFailure(err)
					}
				},
			},
		}
		options.Tune(settings)
		d.hasLog = !settings.DisableWAL
		d.db, err = pebble.Open(options.Directory, settings)
		return err
	}
	if err = open(); isTableSizeError(err) {
		d.isDamaged.Store(true)
		err = open()
	}
	return err
}

// isTableSizeError reports whether pebble refuses a database only for truncated tables. It has one line for each table, and no error type.
func isTableSizeError(err error) bool {
	return err != nil && strings.Count(err.Error(), "object size mismatch") == strings.Count(err.Error(), "\n")+1
}

// verifySequenceNumbers fails if a table has a sequence number that pebble has yet to assign. Its keys would be invisible, and
// the compaction after a write would panic. That follows damage to the second record of a manifest, which pebble takes for
// a torn write: the first lists the tables, but not the last sequence number.
func (d *DB) verifySequenceNumbers() error {
	levels, err := d.db.SSTables()
	snapshot := d.db.NewSnapshot()
	defer snapshot.Close()
	next := d.db.Metrics().Snapshots.EarliestSeqNum
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			return fmt.Errorf("%w: the manifest ends before write %d, and table %s holds write %d", ErrCorrupt, next, table.FileNum, table.LargestSeqNum)
		}
	}
	return err
}

type pebbleLogger struct {
	logger *slog.Logger
	errors *rate.Sometimes
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.errors.Do(func() { l.logger.Error("a database operation failed", "error", fmt.Sprintf(format, args...)) })
}

// Fatalf is left with violations of pebble's own invariants, since the fence hides write errors. It
// panics in a new goroutine, where no recover and no deferred call can keep the process alive.
func (pebbleLogger) Fatalf(format string, args ...any) {
	go panic("the database cannot continue: " + fmt.Sprintf(format, args...))
	select {}
}
