package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

const (
	// archiveBatchRecords trades the size of a checkpoint against the number of archive flushes.
	archiveBatchRecords = 256
	// maintenanceInterval is the time in which an idle store notices that its directory is lost or that
	// a failed disk works again.
	maintenanceInterval = time.Second
	pruneInterval       = time.Hour
	// probeBytes is the free space at which a failed archive is opened for writing again. With less, each
	// attempt would fail in the next flush and interrupt the reads in progress.
	probeBytes = 256 << 10
)

func (s *Store) requestMaintenance() {
	select {
	case s.maintenanceRequests <- struct{}{}:
	default:
	}
}

// runMaintenance verifies the directory, retries failed writes, archives and prunes.
func (s *Store) runMaintenance(ctx context.Context) {
	var prunedAt time.Time
	for {
		requests := s.maintenanceRequests
		if !s.isArchiveWritable() {
			requests = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-requests:
		case <-clock.WaitForTick(maintenanceInterval):
		}
		isPruneDue := time.Since(prunedAt) >= pruneInterval
		// The hourly checkpoint saves the uptime of an idle store.
		if errors.Is(s.maintainLog(isPruneDue && s.isArchiveWritable()), kv.ErrDirectoryLost) {
			continue
		}
		s.SaveNames()
		s.historyGap.save()
		s.clock.addSample(s.options.Now(), s.getUptime())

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

// maintainLog verifies the directory, and writes a checkpoint if one is due or the last write failed.
func (s *Store) maintainLog(isCheckpointDue bool) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if isCheckpointDue || s.getLogFailure() != nil {
		s.log.requireCheckpoint()
		return s.commitChange(&change{})
	}
	err := s.verifyDirectory()
	if err != nil {
		s.setLogFailure(err)
	}
	return err
}

// isArchiveWritable is for the maintenance goroutine.
func (s *Store) isArchiveWritable() bool {
	current := s.archive.Get()
	return current != nil && !current.db.IsReadOnly()
}

// maintainArchive makes the archive writable if needed, and moves the finished records to it if there
// are at least minRecords.
func (s *Store) maintainArchive(minRecords int) error {
	var err error
	if !s.isArchiveWritable() {
		if err = kv.ProbeFreeSpace(s.options.FS, s.options.getPath(archiveName), probeBytes); err == nil {
			err = s.connectArchive(kv.ModeWrite)
		}
	}
	if err == nil {
		err = s.archive.Get().db.GetFailure()
	}
	if err == nil {
		_ = s.repairArchive(s.archive.Get()) // It logs its failure, which need not stop the archiving.
		err = s.archiveFinished(minRecords)
	}
	if err != nil {
		err = fmt.Errorf("write archive: %w", errors.Join(err, s.makeArchiveReadOnly()))
	}
	s.setArchiveFailure(err)
	return err
}

// makeArchiveReadOnly keeps the history readable while the archive cannot be written.
func (s *Store) makeArchiveReadOnly() error {
	if current := s.archive.Get(); current != nil {
		if current.db.IsReadOnly() && current.db.GetFailure() == nil {
			return nil
		}
		// The failed database must not delete tables that its replacement uses.
		current.db.RecordFailure(kv.ErrNotOpen)
	}
	err := s.connectArchive(kv.ModeReadOnly)
	if err != nil {
		_ = s.archive.Replace(nil) // It returns the failure that is being handled.
	}
	return err
}

func (s *Store) setArchiveFailure(err error) {
	s.mutex.Lock()
	previous := s.archiveErr
	s.archiveErr = err
	s.mutex.Unlock()
	switch {
	case err != nil && previous == nil:
		s.options.Logger.Error("the archive is read-only until the disk works", "error", err)
	case err == nil && previous != nil:
		s.options.Logger.Info("the archive is writable again")
	}
}

func (s *Store) archiveFinished(minRecords int) error {
	var finished []*entry
	var sideValues []*sideValue
	s.mutex.Lock()
	sequence := s.working.sequence
	if s.working.countUnarchived() >= minRecords {
		finished, sideValues = s.working.selectEntries(func(e *entry) bool { return e.isFinished }), slices.Collect(maps.Values(s.working.sideValues))
	}
	s.mutex.Unlock()
	if len(finished)+len(sideValues) == 0 {
		return nil
	}
	if err := s.runWithRepair(s.archive.Get(), func(a *archive) error {
		earlier, err := a.listEarlierStates(finished)
		if err != nil {
			return err
		}
		return a.saveEntries(finished, append(earlier, sideValues...), sequence, s.getUptime())
	}); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range finished {
		s.working.removeEntry(entry)
	}
	for _, value := range sideValues {
		if s.working.sideValues[value.key] == value {
			delete(s.working.sideValues, value.key)
		}
	}
	s.working.archivedSequence = sequence
	return nil
}

// connectArchive replaces the archive in use by a newly opened one.
func (s *Store) connectArchive(mode kv.Mode) error {
	opened, err := openArchive(&s.options, mode, s.guard, s.requestMaintenance)
	if err != nil {
		return err
	}
	// A damaged block that cannot be removed yet fails only the reads that reach it.
	if err = s.runWithRepair(opened, s.verifyArchive); pebble.IsCorruptionError(err) {
		err = nil
	}
	if err == nil && mode != kv.ModeReadOnly {
		err = s.runWithRepair(opened, s.completeIndex)
		if opened.isIndexed = err == nil; pebble.IsCorruptionError(err) {
			err = nil
		}
	}
	if err != nil {
		return errors.Join(err, opened.Close())
	}
	_ = s.archive.Replace(opened) // The previous one is read-only, or its failure is known.
	return nil
}

func (s *Store) verifyArchive(opened *archive) error {
	spansErr := opened.loadLostSpans()
	// Pebble takes a damaged end of its manifest for a torn write, and opens an older state.
	sequence, err := opened.getSequence()
	if expected := s.working.archivedSequence; err == nil && sequence < expected {
		return fmt.Errorf("%w: the archive ends at log frame %d, and had reached frame %d", ErrCorrupt, sequence, expected)
	}
	return cmp.Or(err, spansErr)
}
