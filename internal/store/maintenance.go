package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
)

const (
	// archiveBatchRecords trades the size of a checkpoint against the number of archive flushes.
	archiveBatchRecords = 256
	maintenanceInterval = 5 * time.Second
	reopenInterval      = time.Second
	pruneInterval       = time.Hour
	// pruneBatchRecords bounds the memory of one deletion, and the time for which it delays archiving.
	pruneBatchRecords = 10_000
)

func (s *Store) requestMaintenance() {
	select {
	case s.maintenanceRequests <- struct{}{}:
	default:
	}
}

// runMaintenance seals the log, archives, prunes, and reopens a failed archive.
func (s *Store) runMaintenance(ctx context.Context) {
	var prunedAt time.Time
	for {
		delay, requests := maintenanceInterval, s.maintenanceRequests
		if s.archive == nil {
			delay, requests = reopenInterval, nil
		}
		select {
		case <-ctx.Done():
			return
		case <-requests:
		case <-time.After(delay):
		}
		_ = s.sealLog(maintenanceInterval) // GetFailure reports the error.

		isPruneDue := time.Since(prunedAt) >= pruneInterval
		minRecords := archiveBatchRecords
		if isPruneDue {
			minRecords = 1
		}
		if s.maintainArchive(minRecords) != nil || !isPruneDue {
			continue
		}
		count, err := s.pruneExpired(ctx)
		if err != nil && ctx.Err() == nil {
			s.options.Logger.Error("pruning of expired decisions failed", "error", err)
		}
		if err == nil && count == pruneBatchRecords {
			s.requestMaintenance()
		} else {
			prunedAt = time.Now()
		}
	}
}

// maintainArchive opens the archive if needed, and moves the finished records to it if there are at
// least minRecords. A failure leaves the archive closed.
func (s *Store) maintainArchive(minRecords int) error {
	var err error
	if s.archive == nil {
		_, err = s.connectArchive()
	}
	if err == nil {
		err = errors.Join(s.archive.fs.getFailure(), s.archiveFinished(minRecords))
	}

	s.mutex.Lock()
	previous := s.archiveErr
	s.archiveErr = err
	s.mutex.Unlock()
	switch {
	case err != nil && previous == nil:
		s.options.Logger.Error("archive failed; reopening it until the disk works", "error", err)
	case err == nil && previous != nil:
		s.options.Logger.Info("archive works again")
	}
	if err != nil {
		_ = s.disconnectArchive() // err is the cause of any error here.
	}
	return err
}

func (s *Store) archiveFinished(minRecords int) error {
	var finished []*entry
	s.mutex.Lock()
	sequence := s.working.sequence
	if s.working.finishedCount >= minRecords {
		finished = s.working.selectEntries(func(e *entry) bool { return e.isFinished })
	}
	s.mutex.Unlock()
	if len(finished) == 0 {
		return nil
	}
	if err := s.archive.saveEntries(finished, sequence); err != nil {
		return fmt.Errorf("write archive: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range finished {
		s.working.removeEntry(entry)
	}
	s.working.archivedSequence = sequence
	return nil
}

// pruneExpired deletes one batch of expired records. Age counts from the newest archived record if
// that is earlier than the clock, so a clock that jumps ahead cannot erase the history.
func (s *Store) pruneExpired(ctx context.Context) (count int, err error) {
	if s.options.Retention == 0 {
		return 0, nil
	}
	var reference time.Time
	err = s.archive.scanRecords(Span{Descending: true}, func(newest decision.Record) bool {
		reference = newest.Spec.ID.CreatedAt()
		return false
	})
	if now := s.options.Now(); now.Before(reference) {
		reference = now
	}
	before := decision.NewID(reference.Add(-s.options.Retention), 0, [decision.IDRandomBytes]byte{})
	if err != nil || before == (decision.ID{}) {
		return 0, err
	}
	return s.archive.deleteOldest(ctx, before, pruneBatchRecords)
}

// connectArchive opens the archive, and returns the sequence number that it has reached.
func (s *Store) connectArchive() (uint64, error) {
	opened, err := openArchive(s.options.FS, s.options.getPath(archiveName), s.options.Logger, s.requestMaintenance)
	if err != nil {
		return 0, err
	}
	// Pebble takes a damaged end of its manifest for a torn write, and opens an older state.
	sequence, err := opened.getSequence()
	if expected := s.working.archivedSequence; err == nil && sequence < expected {
		err = fmt.Errorf("%w: the archive ends at log frame %d, and had reached frame %d", ErrCorrupt, sequence, expected)
	}
	if err != nil {
		return 0, errors.Join(err, opened.close())
	}
	s.replaceArchive(opened)
	return sequence, nil
}

func (s *Store) disconnectArchive() error {
	if previous := s.replaceArchive(nil); previous != nil {
		return previous.close()
	}
	return nil
}

func (s *Store) replaceArchive(next *archive) (previous *archive) {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	previous, s.archive = s.archive, next
	return previous
}
