package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

func (s *Store) recoverState() (decision.Recovered, error) {
	stored, err := s.claimDirectory()
	if err == nil && stored.Format == 1 {
		err = runSteps(func() error { return s.recoverReadOnlyFormat1(stored) }, s.recoverArchive, s.recoverNames)
	} else if err == nil {
		err = runSteps(func() error { return s.recoverLog(stored) }, s.migrateInPlace, s.recoverArchive, s.upgradeWorkingSet, s.recoverNames, s.recoverMarker)
	}
	if err != nil {
		return decision.Recovered{}, err
	}
	s.clock.load(s.uptimeAtOpen)
	s.recoverHistoryGap()
	working := s.working
	unfinished, err := working.decodeEntries(func(e *entry) bool { return !e.isFinished })
	var drainedAt time.Time
	_ = s.files.readJSON(drainTimeName, &drainedAt) // The time may be zero.
	return decision.Recovered{
		DrainedAt: drainedAt, DroppedUntil: s.GetDroppedUntil(),
		Unfinished: unfinished, DiskLost: working.isDiskLost, LostBefore: working.lostBefore, DiskOrigin: working.diskOrigin,
		WasDrained: working.wasDrained, CrashFreeSince: working.crashFreeSince, PrunedUntil: s.archive.Get().getPrunedUntil(),
	}, err
}

// claimDirectory locks the directory and returns its identity, whose format is at least 2 unless the file system is read-only.
func (s *Store) claimDirectory() (identity, error) {
	fs, directory := s.options.FS, s.options.Directory
	if err := kv.CreateDirectory(fs, directory); err != nil {
		return identity{}, err
	}
	lock, err := fs.Lock(s.options.getPath(lockName))
	if errors.Is(err, syscall.EROFS) {
		fs = readOnlyFS{fs}
		s.options.FS, s.logErr = fs, errReadOnly
		lock, err = fs.Lock(s.options.getPath(lockName))
	}
	if _, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return identity{}, err
	} else if err != nil {
		return identity{}, fmt.Errorf("%w (%w)", ErrLocked, err)
	}
	s.directoryLock = lock
	stored, err := readIdentity(fs, directory, s.options.Station)
	if errors.Is(err, os.ErrNotExist) {
		stored, err = initialiseDirectory(&s.options)
	} else if _, isReadOnly := fs.(readOnlyFS); err == nil && stored.Format == 1 && !isReadOnly {
		stored, err = migrateFormat1(&s.options, stored)
	}
	if err != nil {
		return identity{}, err
	}
	// The identity file's new name may be unsynced, from this start or an interrupted one.
	return stored, durable.SyncDirectory(fs.OpenDir, directory)
}

// recoverReadOnlyFormat1 reads the log without its migration. The segments are open only to refuse each write.
func (s *Store) recoverReadOnlyFormat1(stored identity) (err error) {
	if s.working, err = recoverFormat1State(&s.options, stored.LogSalt); err != nil {
		return err
	}
	if s.log, err = openSegments(s.options.FS, s.options.getPath(logName), format1SegmentNames, stored.LogSalt); err != nil {
		return err
	}
	s.guard, err = guardDirectory(&s.options, format1SegmentNames)
	return err
}

func (s *Store) recoverLog(stored identity) (err error) {
	s.lostLogs = readLostLogs(s.files)
	logPath := s.options.getPath(logName)
	if _, err := s.options.FS.Stat(logPath); errors.Is(err, os.ErrNotExist) {
		s.options.Logger.Error("the log is missing; recent decisions and open alarms come from the other members", "path", logPath)
		// The empty log comes last, since it removes the evidence of the loss.
		from := findEarliestLoggedTime(&s.options)
		if err := runSteps(
			func() error { return s.lostLogs.addLoss(s.files, from) },
			func() error { return s.historyGap.addLoss(from) },
			func() error { return createEmptyLog(&s.options, stored.LogSalt) },
		); err != nil {
			return err
		}
	}
	var payloads [][]byte
	if s.log, payloads, err = openLog(s.options.FS, logPath, stored.LogSalt); errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w (to keep the archived history, move only %s away)", err, logPath)
	} else if err != nil {
		return err
	}
	if s.working, err = replayFrames(payloads, currentPayloads); err != nil {
		return err
	}
	s.working.sequence, s.uptimeAtOpen = s.log.last.sequence, s.working.uptime
	for _, name := range format1SegmentNames {
		if err := kv.RemoveIfPresent(s.options.FS, s.options.getPath(logName, name)); err != nil {
			return err
		}
	}
	s.guard, err = guardDirectory(&s.options, segmentNames)
	return err
}

func (s *Store) recoverArchive() error {
	err := s.connectArchive(kv.ModeWrite)
	if err == nil || errors.Is(err, ErrCorrupt) {
		return err
	}
	if readErr := s.makeArchiveReadOnly(); readErr != nil {
		return errors.Join(err, readErr)
	}
	s.setArchiveFailure(fmt.Errorf("write archive: %w", err))
	return nil
}

func (s *Store) recoverNames() (err error) {
	s.savedNames, err = readNameTable(&s.options)
	s.names.Store(s.savedNames)
	return err
}

// recoverMarker keeps the marker as evidence until the log has saved a loss that it shows.
func (s *Store) recoverMarker() error {
	isLossSaved := s.working.isDiskLost
	err := s.detectDiskLoss()
	if err == nil && (isLossSaved || !s.working.isDiskLost) {
		_ = s.marker.replace(s.log) // The first write repeats it.
	}
	return err
}

// detectDiskLoss sets isDiskLost unless the log provably holds every confirmed write.
func (s *Store) detectDiskLoss() error {
	current, currentErr := readFingerprint(&s.options, identityName, segmentNames, includeChangeTime)
	migrated, migratedErr := readFingerprint(&s.options, identityName, segmentNames, omitChangeTime)
	archivedSequence, archiveErr := s.archive.Get().getSequenceOr(s.working.archivedSequence)
	unmodified, isLogUntouched, unmodifiedErr := readContentFingerprint(&s.options)
	stored, identityErr := readIdentity(s.options.FS, s.options.Directory, s.options.Station)
	if err := errors.Join(identityErr, unmodifiedErr, currentErr, migratedErr, archiveErr); err != nil {
		return err
	}
	// This file exists only if migrateInPlace was interrupted. After an error the fingerprint matches no other.
	interrupted, _ := readFingerprint(&s.options, migratedIdentityName, segmentNames, omitChangeTime)
	if s.log.isTailDamaged {
		logDamagedTail(s.options.Logger, s.working.sequence)
	}
	current = joinFingerprints(current, unmodified)
	isJustMigrated := slices.Contains([]fingerprint{migrated, interrupted}, s.working.fingerprint)
	marker := s.marker.readEvidence(s.log, stored.Format >= firstCanaryFormat && !isJustMigrated)
	isCopy := !current.matchesSaved(s.working.fingerprint, isLogUntouched || marker == markerShowsCurrentLog) && !isJustMigrated
	// A copy may leave the identity file alone, since that never changes.
	isCopy = isCopy || marker == markerShowsRestore || !isLogUntouched && marker != markerShowsCurrentLog
	s.isLogBehindArchive, s.isRestoredCopy = archivedSequence > s.working.sequence, isCopy && s.working.fingerprint != fingerprint{}
	s.working.fingerprint = current
	s.working.isDiskLost = s.working.isDiskLost || isCopy || s.isLogBehindArchive || s.log.isTailDamaged
	s.working.sequence, s.log.sequence = max(s.working.sequence, archivedSequence), max(s.log.sequence, archivedSequence)
	return nil
}

// IsRestoredCopy reports whether Open has found a copy of a directory that had been in use.
func (s *Store) IsRestoredCopy() bool { return s.isRestoredCopy }

func logDamagedTail(logger *slog.Logger, lastSequence uint64) {
	logger.Error("the end of the log is damaged and confirmed writes may be missing; earlier outcomes come from the other members",
		"last_readable_frame", lastSequence)
}
