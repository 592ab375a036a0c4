// Package store keeps one station's decisions on disk.
//
// A write goes to a small write-ahead log, with one sync, and then to an in-memory working set.
// Finished records move from there to a pebble archive in the background. A restart reads only the
// log, whatever the archive holds. Reads see confirmed writes only, and never wait for a sync.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// FormatVersion is the version of the data directory that this build writes. Open migrates earlier ones.
const FormatVersion = 5

// drainTimeName is decision.Recovered.DrainedAt in JSON.
const drainTimeName = "DRAIN_TIME"

// maxUnarchivedRecords bounds the working set while the archive cannot be written.
const maxUnarchivedRecords = 16_384

// Reasons for which Open refuses a directory.
var (
	ErrLocked        = errors.New("in use by another process")
	ErrUnknownFormat = errors.New("unknown disk format version")
	ErrWrongStation  = errors.New("belongs to another station")
	ErrCorrupt       = kv.ErrCorrupt
)

var errClosed = errors.New("store is closed")

// Options configure Open.
type Options struct {
	Directory string
	Station   fleet.StationID
	// Retention is the age at which finished records are deleted, by both Now and the uptime. Zero keeps them for ever.
	Retention time.Duration
	// FS, Now and Logger default to vfs.Default, time.Now and no log.
	FS     vfs.FS
	Now    func() time.Time
	Logger *slog.Logger
}

func (o *Options) getPath(names ...string) string {
	return o.FS.PathJoin(append([]string{o.Directory}, names...)...)
}

// Store is safe for concurrent use.
type Store struct {
	options       Options
	directoryLock io.Closer
	guard         kv.Guard
	files         *sideFiles
	openedAt      time.Time
	uptimeAtOpen  time.Duration
	// lostLogs and recoveredGap are constant after Open.
	lostLogs     lostLogs
	recoveredGap decision.HistoryGap
	// isLogBehindArchive means that Open found an older log than archive.
	isLogBehindArchive bool
	// isRestoredCopy means that Open has found the files of a used store to be copies.
	isRestoredCopy bool
	historyGap     historyGapFile
	clock          clockHistory
	// archive may be empty while archiveErr is set. Only the maintenance goroutine replaces it.
	archive kv.Slot[*archive]

	// writeMutex is held during a sync, so no read takes it.
	writeMutex sync.Mutex
	log        *writeAheadLog
	marker     markerKeeper
	payload    []byte

	// mutex is never held during I/O.
	mutex                        sync.Mutex
	working                      *workingSet
	logErr, archiveErr, namesErr error

	// namesMutex is held while names is saved.
	namesMutex sync.Mutex
	names      atomic.Pointer[nameTable]
	savedNames *nameTable

	maintenanceRequests chan struct{}
	stopMaintenance     context.CancelFunc
	maintenance         sync.WaitGroup
}

// Open locks the directory, initialises or migrates it if needed, and recovers its state. Except for
// those two steps it works on a full disk, which GetFailure then reports.
func Open(options Options) (*Store, decision.Recovered, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{options: options, openedAt: time.Now(), maintenanceRequests: make(chan struct{}, 1)}
	s.files = &sideFiles{options: &s.options, guard: &s.guard}
	s.historyGap.files, s.clock.files, s.marker.options = s.files, s.files, &s.options
	recovered, err := s.recoverState()
	if err != nil {
		_ = s.releaseFiles() // err is the cause of any error here.
		return nil, decision.Recovered{}, fmt.Errorf("data directory %s: %w", options.Directory, err)
	}
	var ctx context.Context
	ctx, s.stopMaintenance = context.WithCancel(context.Background())
	s.maintenance.Go(func() { s.runMaintenance(ctx) })
	return s, recovered, nil
}

// Write saves batch atomically, with one sync. After an error the batch may or may not be found at
// the next start, and the store works again as soon as the disk does.
func (s *Store) Write(batch *decision.Batch) error {
	change, err := newChange(batch)
	if err != nil {
		return err
	}
	names := s.names.Load()
	for index, entry := range change.entries {
		// Without a renamed member, every version gives the same names.
		entry.namesVersion = s.findNamesVersion(entry.id, slices.ContainsFunc(batch.Records[index].Spec.Members, names.wasRenamed))
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err = s.commitChange(&change); err == nil && batch.HistoryGap != nil {
		s.historyGap.unsaved.Store(&savedHistoryGap{LostBefore: batch.LostBefore, HistoryGap: *batch.HistoryGap})
		s.requestMaintenance()
	}
	if err == nil && !batch.DrainedAt.IsZero() {
		_ = s.files.writeJSON(drainTimeName, batch.DrainedAt) // An absent or earlier time only attributes more NO-GO to a drain.
	}
	return err
}

// commitChange requires writeMutex.
func (s *Store) commitChange(c *change) error {
	isCheckpoint, err := s.encodePayload(c)
	if err != nil {
		return err
	}
	if err = s.writePayload(isCheckpoint); err != nil {
		s.setLogFailure(err)
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.working.applyChange(c)
	s.working.sequence, s.logErr = s.log.sequence, nil
	if s.working.countUnarchived() >= archiveBatchRecords && s.archiveErr == nil {
		s.requestMaintenance()
	}
	return nil
}

// encodePayload puts c in payload, after the whole state if the log needs a checkpoint.
func (s *Store) encodePayload(c *change) (isCheckpoint bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.log == nil {
		return false, errClosed
	}
	if s.working.countUnarchived() >= maxUnarchivedRecords && !c.isEmpty() {
		return false, errors.Join(fmt.Errorf("%d finished records wait for the archive, which is the limit", s.working.countUnarchived()), s.archiveErr)
	}
	if err := s.working.checkLevels(c.levels); err != nil {
		return false, err
	}
	if s.payload = c.appendChange(s.payload[:0]); s.log.hasRoom(len(s.payload)) {
		return false, nil
	}
	s.working.uptime = s.getUptime()
	s.payload = c.appendChange(s.working.appendCheckpoint(s.payload[:0]))
	return true, nil
}

func (s *Store) writePayload(isCheckpoint bool) error {
	write := s.log.appendFrame
	if isCheckpoint {
		// Every write after a failure is a checkpoint, so this keeps the retries out of a lost directory.
		if err := s.verifyDirectory(); err != nil {
			return err
		}
		write = s.log.writeCheckpoint
	}
	if err := write(s.payload); err != nil {
		return err
	}
	// Only a check after the sync shows that the payload went where the next start will read it.
	// Maintenance verifies the other paths.
	if err := s.guard.VerifyPath(s.log.segments[s.log.active].path); err != nil {
		return err
	}
	return s.marker.update(s.log, isCheckpoint, s.guard)
}

// verifyDirectory requires writeMutex.
func (s *Store) verifyDirectory() error {
	if err := s.guard.VerifyPaths(); err != nil {
		return err
	}
	return s.log.verifyLastFrame()
}

func (s *Store) getLogFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.logErr
}

// setLogFailure requires writeMutex. The log may now hold a change that the working set lacks, so only
// a checkpoint may follow.
func (s *Store) setLogFailure(err error) {
	s.log.requireCheckpoint()
	s.mutex.Lock()
	wasLost := s.getDirectoryLoss() != nil
	s.logErr = err
	s.mutex.Unlock()
	if errors.Is(err, kv.ErrDirectoryLost) && !wasLost {
		s.options.Logger.Error("no outcome is saved or reported", "error", err)
	}
}

// GetFailure returns a disk error that the store has not yet recovered from, or nil. It never waits for I/O.
func (s *Store) GetFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.logErr, s.archiveErr, s.namesErr)
}

// Close waits for disk operations in progress and releases the directory. Call it once.
func (s *Store) Close() error {
	s.stopMaintenance()
	s.maintenance.Wait()
	s.historyGap.save()
	return s.releaseFiles()
}

func (s *Store) releaseFiles() error {
	err := s.archive.Replace(nil)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.log != nil {
		err = errors.Join(err, s.log.close())
		s.log = nil
	}
	if s.directoryLock != nil {
		err = errors.Join(err, s.directoryLock.Close())
	}
	return err
}
