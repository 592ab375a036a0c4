package store

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// Names inside a data directory.
const (
	lockName     = "LOCK"
	identityName = "IDENTITY"
	// draftIdentityName exists for as long as the first initialisation is incomplete.
	draftIdentityName = "IDENTITY.draft"
	// migratedIdentityName becomes the identity file when a migration is complete.
	migratedIdentityName = "IDENTITY.migrated"
	namesName            = "NAMES"
	logName              = "log"
	// draftLogName is the log directory until its files are complete.
	draftLogName = "log.draft"
	archiveName  = "archive"
)

// identity is the content of the identity file, which only a migration replaces.
type identity struct {
	Format  int             `json:"format"`
	Station fleet.StationID `json:"station_id"`
	LogSalt uint32          `json:"log_salt"`
}

// CheckDirectory reports whether directory is uninitialised, or belongs to station and has a known
// format. It changes nothing, and may run beside the station.
func CheckDirectory(directory string, station fleet.StationID) error {
	if _, err := readIdentity(vfs.Default, directory, station); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func readIdentity(fs vfs.FS, directory string, station fleet.StationID) (identity, error) {
	content, err := kv.ReadFile(fs, fs.PathJoin(directory, identityName))
	if err != nil {
		return identity{}, err
	}
	// A field of another type still leaves Format decoded, so an unknown version is named as such.
	var stored identity
	err = json.Unmarshal(content, &stored)
	switch {
	case stored.Format < 0 || stored.Format > FormatVersion:
		return identity{}, fmt.Errorf("%w %d: this build reads versions 1 to %d", ErrUnknownFormat, stored.Format, FormatVersion)
	case err != nil || stored.Format == 0:
		return identity{}, fmt.Errorf("%w: %s is not a JSON object with a format version", ErrCorrupt, identityName)
	case stored.Station != station:
		return identity{}, fmt.Errorf("%w: it holds station ID %d, and this station has ID %d", ErrWrongStation, stored.Station, station)
	}
	return stored, nil
}

// writeIdentity overwrites the file in place, so that a draft never ceases to exist.
func writeIdentity(options *Options, name string, content identity) error {
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	file, err := options.FS.OpenReadWrite(options.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The fixed width covers whatever an earlier attempt left in the file.
	if _, err = file.WriteAt(fmt.Appendf(nil, "%-79s\n", encoded), 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// createEmptyLog creates the log directory atomically, with a state that marks the disk as lost.
func createEmptyLog(options *Options, salt uint32) error {
	fs, draftPath := options.FS, options.getPath(draftLogName)
	empty := newWorkingSet()
	empty.isDiskLost = true
	return runSteps(
		func() error { return fs.RemoveAll(draftPath) },
		func() error { return kv.CreateDirectory(fs, draftPath) },
		func() error { return initialiseLog(fs, draftPath, salt, 0, empty.appendCheckpoint(nil)) },
		func() error { return fs.Rename(draftPath, options.getPath(logName)) },
		func() error { return durable.SyncDirectory(fs.OpenDir, options.Directory) },
	)
}

// initialiseDirectory creates an empty store. The identity file gets its name last, so an attempt
// that failed at any step is discarded by the next.
func initialiseDirectory(options *Options) (identity, error) {
	fs := options.FS
	draftPath, logPath, archivePath := options.getPath(draftIdentityName), options.getPath(logName), options.getPath(archiveName)
	if _, err := fs.Stat(draftPath); errors.Is(err, os.ErrNotExist) {
		for _, path := range []string{logPath, archivePath} {
			if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
				return identity{}, errors.Join(fmt.Errorf("%w: %s exists, and %s is missing", ErrCorrupt, path, identityName), err)
			}
		}
	} else if err != nil {
		return identity{}, err
	}

	var salt [4]byte
	rand.Read(salt[:])
	created := identity{Format: FormatVersion, Station: options.Station, LogSalt: binary.LittleEndian.Uint32(salt[:])}
	if err := runSteps(
		func() error { return writeIdentity(options, draftIdentityName, created) },
		func() error { return durable.SyncDirectory(fs.OpenDir, options.Directory) },
		func() error { return errors.Join(fs.RemoveAll(logPath), fs.RemoveAll(archivePath)) },
		func() error { return kv.CreateDirectory(fs, archivePath) },
		func() error { return createEmptyLog(options, created.LogSalt) },
		func() error { return useClosedArchive(options, kv.ModeCreate, func(*archive) error { return nil }) },
		func() error { return fs.Rename(draftPath, options.getPath(identityName)) },
	); err != nil {
		return identity{}, fmt.Errorf("initialise: %w", err)
	}
	return created, nil
}

// guardDirectory watches the files on which a start depends.
func guardDirectory(options *Options, segmentFileNames [2]string) (kv.Guard, error) {
	return kv.NewGuard(options.FS, options.getPath(identityName), options.getPath(archiveName),
		options.getPath(logName, segmentFileNames[0]), options.getPath(logName, segmentFileNames[1]))
}
