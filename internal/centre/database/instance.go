package database

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/storage/store"
)

const (
	// memTableBytes also bounds the log that a start has to replay.
	memTableBytes = 4 << 20
	// cacheBytes holds the memtables, and the index blocks of several days.
	cacheBytes = 128 << 20
	// bloomBitsPerKey gives 1% false positives.
	bloomBitsPerKey = 10
	maxCompactions  = 4
	// maxManifestBytes is small because a store.Fence rewrites the manifest at each change.
	maxManifestBytes = 256 << 10
	// errorLogInterval limits the log while reads of a damaged table keep failing.
	errorLogInterval = 10 * time.Second
)

var errClosed = errors.New("the centre's database is closed")

// instance is one pebble.Open of the directory. After a failed write only a new one is usable.
type instance struct {
	db    *pebble.DB
	fence store.Fence
	// failed ends at the fence's first failure.
	failed context.Context
	// operations is nil while the instance is read-only, or is still being loaded.
	operations *operationLog
	// openMutex is read-locked during each use of db, and stays locked after close.
	openMutex sync.RWMutex
}

func (d *Database) openInstance(isReadOnly bool) (*instance, error) {
	failed, markFailed := context.WithCancel(context.Background())
	fence, logger := d.directory.NewFence(markFailed), pebbleLogger{d.options.Logger, &rate.Sometimes{Interval: errorLogInterval}}
	settings := &pebble.Options{
		FS: fence, Logger: logger, MemTableSize: memTableBytes, CacheSize: cacheBytes, MaxManifestFileSize: maxManifestBytes, ReadOnly: isReadOnly,
		// The statistics job ends the process if a table is truncated.
		DisableTableStats: true,
		// A damaged table can stop the compactions for good, which must not stop the alarms.
		L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { logger.Errorf("%s is damaged: %v", info.Path, info.Details) },
			BackgroundError: func(err error) {
				// Pebble avoids a corrupt table by itself, but retries other errors in a tight loop.
				if !pebble.IsCorruptionError(err) {
					fence.RecordFailure(err)
				}
			},
		},
		// Pinned, so that a library upgrade cannot change the disk format.
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		CompactionConcurrencyRange: func() (int, int) { return 1, maxCompactions },
	}
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	settings.Levels[len(settings.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	// Without its marker file pebble would start a new database, and delete the tables and the log.
	names, err := fence.List(d.options.Directory)
	if err != nil {
		return nil, err
	}
	settings.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") })
	db, err := pebble.Open(d.options.Directory, settings)
	if failure := fence.GetFailure(); failure != nil || err != nil {
		if err == nil {
			_ = db.Close() // The failure is the cause of any error here.
		}
		return nil, cmp.Or(failure, err)
	}
	return &instance{db: db, fence: fence, failed: failed}, nil
}

// replaceInstance closes the current instance once its readers have ended. Either instance may be nil.
func (d *Database) replaceInstance(next *instance) error {
	previous := d.current.Swap(next)
	if previous == nil {
		return nil
	}
	previous.openMutex.Lock()
	previous.operations.close()
	return previous.db.Close()
}

// useDisk runs use unless the database is closed, or may hold a write that is not on disk. Calls may nest.
func (d *Database) useDisk(use func(*instance) error) error {
	current := d.current.Load()
	for current != nil && !current.openMutex.TryRLock() {
		current = d.current.Load()
	}
	if current == nil {
		return cmp.Or(d.GetFault(), errClosed)
	}
	defer current.openMutex.RUnlock()
	var err error
	if current.fence.GetFailure() == nil {
		err = use(current)
	}
	return cmp.Or(describeFault(current.fence.GetFailure()), err)
}

type pebbleLogger struct {
	logger *slog.Logger
	errors *rate.Sometimes
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.errors.Do(func() { l.logger.Error("the centre's database failed", "error", fmt.Sprintf(format, args...)) })
}

// Fatalf is left with violations of pebble's own invariants, since a store.Fence hides write errors. It
// panics in a new goroutine, where no recover and no deferred call can keep the process alive.
func (pebbleLogger) Fatalf(format string, args ...any) {
	go panic("the centre's database cannot continue: " + fmt.Sprintf(format, args...))
	select {}
}
