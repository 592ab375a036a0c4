package runner

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	temporaryPattern = "gonogo-run-*"
	memoryDirectory  = "/dev/shm"
	// maxStationsOnDisk is the largest fleet whose temporary directory is on disk. A station under
	// load syncs about 40 times a second, and one disk carries about 16,000 syncs a second.
	maxStationsOnDisk = 300
	markerName        = "gonogo-run.id"
	stationsName      = "stations"
)

// runDirectory holds the files of one host's stations. Its marker file is locked while it is in
// use, and names the run that the data belongs to.
type runDirectory struct {
	path        string
	isTemporary bool
	// isReused means that the stations' data is from an earlier start of the same run.
	isReused bool
	marker   *os.File
}

// openRunDirectory opens path, or a temporary directory if path is empty. It deletes the stations
// of any run other than runID.
func openRunDirectory(path, runID string, preferMemory bool) (directory *runDirectory, err error) {
	directory = &runDirectory{isTemporary: path == ""}
	if directory.isTemporary {
		runID = temporaryRunID
		parent := os.TempDir()
		if preferMemory && isMemoryFileSystem(memoryDirectory) {
			parent = memoryDirectory
		}
		removeAbandonedDirectories(parent)
		path, err = os.MkdirTemp(parent, temporaryPattern)
	} else {
		err = os.MkdirAll(path, 0o755)
	}
	if err != nil {
		return nil, err
	}
	if directory.path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	if _, err := os.Stat(directory.join(markerName)); errors.Is(err, fs.ErrNotExist) {
		if entries, _ := os.ReadDir(directory.path); containsRunFile(entries) {
			return nil, fmt.Errorf("directory %s has files that a run would overwrite and no %s; choose an empty directory", path, markerName)
		}
	}
	if directory.marker, err = lockMarker(directory.path, os.O_CREATE); err != nil {
		return nil, err
	}
	if err := directory.claim(runID); err != nil {
		directory.close()
		return nil, err
	}
	return directory, nil
}

func isDirectoryOfRun(path, runID string) bool {
	storedID, err := os.ReadFile(filepath.Join(path, markerName))
	return err == nil && string(storedID) == runID
}

func containsRunFile(entries []fs.DirEntry) bool {
	for _, entry := range entries {
		switch entry.Name() {
		case stationsName, fleetFileName, tokenFileName, faultTableName:
			return true
		}
	}
	return false
}

func (d *runDirectory) claim(runID string) error {
	previousID, err := io.ReadAll(d.marker)
	if d.isReused = string(previousID) == runID; err != nil || d.isReused {
		return err
	}
	if err := errors.Join(os.RemoveAll(d.join(stationsName)), d.marker.Truncate(0)); err != nil {
		return err
	}
	if _, err := d.marker.WriteAt([]byte(runID), 0); err != nil {
		return err
	}
	// If a power loss dropped the marker, the rejoining run would delete the stations' data.
	parent, err := os.Open(d.path)
	if err != nil {
		return err
	}
	defer parent.Close()
	return errors.Join(d.marker.Sync(), parent.Sync())
}

func lockMarker(directory string, extraFlags int) (*os.File, error) {
	marker, err := os.OpenFile(filepath.Join(directory, markerName), os.O_RDWR|extraFlags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(marker.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		marker.Close()
		return nil, fmt.Errorf("directory %s is in use by another run: %w", directory, err)
	}
	return marker, nil
}

// removeAbandonedDirectories deletes the temporary directories of runners that were killed. A
// runner writes its marker only after locking it, so an empty marker may belong to a live one.
func removeAbandonedDirectories(parent string) {
	paths, _ := filepath.Glob(filepath.Join(parent, temporaryPattern))
	for _, path := range paths {
		if info, err := os.Stat(filepath.Join(path, markerName)); err != nil || info.Size() == 0 {
			continue
		}
		if marker, err := lockMarker(path, 0); err == nil {
			if runID, _ := io.ReadAll(marker); string(runID) == temporaryRunID {
				_ = os.RemoveAll(path)
			}
			marker.Close()
		}
	}
}

// temporaryRunID is the marker of a temporary directory, which no run can rejoin.
const temporaryRunID = "temporary"

func isMemoryFileSystem(path string) bool {
	var info unix.Statfs_t
	return unix.Statfs(path, &info) == nil && (uint32(info.Type) == unix.TMPFS_MAGIC || uint32(info.Type) == unix.RAMFS_MAGIC)
}

func (d *runDirectory) join(names ...string) string {
	return filepath.Join(d.path, filepath.Join(names...))
}

func (d *runDirectory) close() {
	if d.isTemporary {
		_ = os.RemoveAll(d.path)
	}
	d.marker.Close()
}
