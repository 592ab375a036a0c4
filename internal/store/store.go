// Package store keeps one station's decisions on disk.
//
// A write goes to a small write-ahead log, with one sync, and then to an in-memory working set.
// Finished records move from there to a pebble archive in the background. A restart reads only the
// log, whatever the archive holds. Reads see confirmed writes only, and never wait for a sync.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// FormatVersion is the version of the data directory that this build reads and writes.
const FormatVersion = 1

// maxUnarchivedRecords bounds the working set while the archive cannot be written.
const maxUnarchivedRecords = 16_384

// Reasons for which Open refuses a directory.
var (
	ErrLocked        = errors.New("in use by another process")
	ErrUnknownFormat = errors.New("unknown disk format version")
	ErrWrongStation  = errors.New("belongs to another station")
	ErrCorrupt       = errors.New("corrupt")
)

var errClosed = errors.New("store is closed")

// Options configure Open.
type Options struct {
	Directory string
	Station   fleet.StationID
	// Retention is the age at which finished records are deleted. Zero keeps them for ever.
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

	// writeMutex is held during a sync, so no read takes it.
	writeMutex sync.Mutex
	log        *writeAheadLog
	frame      []byte
	// unsealedAt is the time of the last frame, or zero if that frame is empty. See sealLog.
	unsealedAt time.Time

	// mutex is never held during I/O.
	mutex      sync.Mutex
	working    *workingSet
	logErr     error
	archiveErr error

	// archiveMutex keeps archive open during a read. Only the maintenance goroutine replaces archive.
	archiveMutex sync.RWMutex
	archive      *archive

	maintenanceRequests chan struct{}
	stopMaintenance     context.CancelFunc
	maintenance         sync.WaitGroup
}

// Open locks the directory, initialises it if it is empty, and recovers its state.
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
	s := &Store{options: options, frame: make([]byte, frameHeaderBytes), maintenanceRequests: make(chan struct{}, 1)}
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

func (s *Store) recoverState() (decision.Recovered, error) {
	stored, err := s.claimDirectory()
	if err != nil {
		return decision.Recovered{}, err
	}
	var payloads [][]byte
	if s.log, payloads, err = openLog(s.options.FS, s.options.getPath(logName), stored.LogSalt); err != nil {
		return decision.Recovered{}, err
	}
	if s.working, err = replayFrames(payloads); err != nil {
		return decision.Recovered{}, err
	}
	s.working.sequence = s.log.sequence
	archivedSequence, err := s.connectArchive()
	if err != nil {
		return decision.Recovered{}, err
	}
	current, err := readFingerprint(&s.options)
	if err != nil {
		return decision.Recovered{}, err
	}
	// An archive that is ahead of the log means that the log alone was rolled back.
	if current != s.working.fingerprint || archivedSequence > s.log.sequence {
		s.working.fingerprint, s.working.isDiskLost = current, true
		s.log.sequence = max(s.log.sequence, archivedSequence)
		s.working.sequence = s.log.sequence
	}
	unfinished, err := s.working.decodeEntries(func(e *entry) bool { return !e.isFinished })
	return decision.Recovered{Unfinished: unfinished, DiskLost: s.working.isDiskLost, LostBefore: s.working.lostBefore, WasDrained: s.working.wasDrained}, err
}

// claimDirectory locks the directory and returns its identity.
func (s *Store) claimDirectory() (identity, error) {
	fs, directory := s.options.FS, s.options.Directory
	if err := createDirectory(fs, directory); err != nil {
		return identity{}, err
	}
	lock, err := fs.Lock(s.options.getPath(lockName))
	if _, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return identity{}, err
	} else if err != nil {
		return identity{}, fmt.Errorf("%w (%w)", ErrLocked, err)
	}
	s.directoryLock = lock
	stored, err := readIdentity(fs, directory, s.options.Station)
	if errors.Is(err, os.ErrNotExist) {
		stored, err = initialiseDirectory(&s.options)
	}
	if err != nil {
		return identity{}, err
	}
	// The identity file's new name may be unsynced, from this start or an interrupted one.
	return stored, syncDirectory(fs, directory)
}

// Write saves batch atomically, with one sync. After an error the batch may or may not be found at
// the next start, and the store works again as soon as the disk does.
func (s *Store) Write(batch *decision.Batch) error {
	change, err := newChange(batch)
	if err != nil {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unsealedAt = time.Now()
	return s.commitChange(&change)
}

// commitChange requires writeMutex.
func (s *Store) commitChange(c *change) error {
	if err := s.encodeFrame(c); err != nil {
		return err
	}
	err := s.log.writeFrame(s.frame)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.logErr = err; err != nil {
		return err
	}
	s.working.applyChange(c)
	s.working.sequence = s.log.sequence
	if s.working.finishedCount >= archiveBatchRecords && s.archiveErr == nil {
		s.requestMaintenance()
	}
	return nil
}

func (s *Store) encodeFrame(c *change) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.log == nil {
		return errClosed
	}
	if s.working.finishedCount >= maxUnarchivedRecords {
		return errors.Join(fmt.Errorf("%d finished records wait for the archive, which is the limit", s.working.finishedCount), s.archiveErr)
	}
	if err := s.working.checkLevels(c.levels); err != nil {
		return fmt.Errorf("invalid batch: %w", err)
	}
	s.frame = s.frame[:frameHeaderBytes]
	if s.log.isCheckpointDue() {
		s.frame = s.working.appendCheckpoint(s.frame)
	}
	s.frame = c.appendTo(s.frame)
	return nil
}

// sealLog follows the last frame with an empty one, if it is at least minAge old. Damage to the
// last frame looks like a torn write, so that frame should hold nothing. It also retries a failed log.
func (s *Store) sealLog(minAge time.Duration) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.unsealedAt.IsZero() || time.Since(s.unsealedAt) < minAge {
		return nil
	}
	err := s.commitChange(&change{})
	if err == nil {
		s.unsealedAt = time.Time{}
	}
	return err
}

// GetFailure returns the disk error that the store has not yet recovered from, or nil.
func (s *Store) GetFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(s.logErr, s.archiveErr)
}

// Close waits for disk operations in progress and releases the directory. Call it once.
func (s *Store) Close() error {
	s.stopMaintenance()
	s.maintenance.Wait()
	return errors.Join(s.sealLog(0), s.releaseFiles())
}

func (s *Store) releaseFiles() error {
	err := s.disconnectArchive()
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
