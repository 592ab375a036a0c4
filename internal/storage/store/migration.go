package store

import (
	"fmt"

	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// migrateFormat1 converts the log, and returns the new identity. The archive needs no conversion,
// because each of its values shows its format, and connectArchive indexes its tags.
//
// Replacing the identity file is the commit point. Until then no file of format 1 is modified, and
// the next attempt starts again. Open removes the old segments afterwards.
func migrateFormat1(options *Options, stored identity) (identity, error) {
	working, err := recoverFormat1State(options, stored.LogSalt)
	if err != nil {
		return identity{}, err
	}
	fs, logPath := options.FS, options.getPath(logName)
	stored.Format = FormatVersion
	if err := runSteps(
		func() error { return writeIdentity(options, migratedIdentityName, stored) },
		// The fingerprint goes into the new log, so that log's files must exist first.
		func() error { return recreateSegments(fs, logPath) },
		func() (err error) {
			working.fingerprint, err = readFingerprint(options, migratedIdentityName, segmentNames, omitChangeTime)
			return err
		},
		func() error {
			return initialiseLog(fs, logPath, stored.LogSalt, working.sequence, working.appendCheckpoint(nil))
		},
		func() error { return durable.SyncDirectory(fs.OpenDir, options.Directory) },
		func() error { return fs.Rename(options.getPath(migratedIdentityName), options.getPath(identityName)) },
	); err != nil {
		return identity{}, fmt.Errorf("migrate from disk format 1: %w", err)
	}
	options.Logger.Info("migrated the data directory", "from_format", 1, "to_format", FormatVersion)
	return stored, nil
}

func recoverFormat1State(options *Options, salt uint32) (*workingSet, error) {
	var contents [2][]byte
	for index, name := range format1SegmentNames {
		var err error
		if contents[index], err = readDurableContent(options.FS, options.getPath(logName, name)); err != nil {
			return nil, kv.MarkMissingAsCorrupt(err)
		}
	}
	log, err := recoverFormat1Log(contents, salt)
	if err != nil {
		return nil, err
	}
	working, err := replayFrames(log.payloads, format1Payloads)
	if err != nil {
		return nil, err
	}
	current, err := readFingerprint(options, identityName, format1SegmentNames, includeChangeTime)
	if err != nil {
		return nil, err
	}
	// The new log's sequence numbers are higher, and would hide an archive that is ahead of the old log.
	var archivedSequence uint64
	if err := useClosedArchive(options, kv.ModeReadOnly, func(opened *archive) (err error) {
		archivedSequence, err = opened.getSequenceOr(working.archivedSequence)
		return err
	}); err != nil {
		return nil, err
	}
	if log.isTailDamaged {
		logDamagedTail(options.Logger, log.sequence)
	}
	working.isDiskLost = working.isDiskLost || log.isTailDamaged || current != working.fingerprint || archivedSequence > log.sequence
	working.sequence = max(log.sequence, archivedSequence)
	return working, nil
}

// migrateInPlace upgrades formats 2 to 4, whose records and log frames the current format reads. It replaces the identity
// file, so that an earlier build refuses the directory before rebuildIndex changes the archive. A checkpoint first
// saves the new file's fingerprint.
func (s *Store) migrateInPlace() error {
	options, fs := &s.options, s.options.FS
	stored, err := readIdentity(fs, options.Directory, options.Station)
	if _, isReadOnly := fs.(readOnlyFS); err != nil || stored.Format == FormatVersion || isReadOnly {
		return err
	}
	previousFormat := stored.Format
	stored.Format = FormatVersion
	syncDirectory := func() error { return durable.SyncDirectory(fs.OpenDir, options.Directory) }
	if err := runSteps(
		s.makeArchiveReadOnly,
		s.detectDiskLoss,
		func() error { return writeIdentity(options, migratedIdentityName, stored) },
		syncDirectory,
		func() (err error) {
			s.working.fingerprint, err = readFingerprint(options, migratedIdentityName, segmentNames, omitChangeTime)
			return err
		},
		func() error { return s.maintainLog(true) },
		func() error { return fs.Rename(options.getPath(migratedIdentityName), options.getPath(identityName)) },
		syncDirectory,
		func() (err error) {
			s.guard, err = guardDirectory(options, segmentNames)
			return err
		},
	); err != nil {
		return fmt.Errorf("migrate from disk format %d: %w", previousFormat, err)
	}
	options.Logger.Info("migrated the data directory", "from_format", previousFormat, "to_format", FormatVersion)
	return nil
}
