package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// chown -R leaves the same times as a copy that is made over the existing files. The write marker tells them apart.
//
// It is an empty file that each write of the log replaces by a new inode, before the write is confirmed. The nanoseconds of its
// modification time are a digest of that inode, the frame's sequence number and the boot. A copy cannot bring an earlier inode
// back, so a matching digest proves that no later frame was confirmed. It is never synced, so it proves nothing after a reboot.
const (
	markerName      = "LAST_WRITE"
	draftMarkerName = "LAST_WRITE.draft"
)

// readBootID returns nil if it is unreadable.
func readBootID() []byte {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return bootID
}

// digestMarker returns the expected and the actual modification time of marker.
func digestMarker(marker vfs.File, bootID []byte, sequence uint64) (expected, actual unix.Timespec, err error) {
	var status unix.Statx_t
	if err := unix.Statx(int(marker.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_MTIME|unix.STATX_BTIME, &status); err != nil {
		return expected, actual, err
	} else if status.Mask&unix.STATX_BTIME == 0 || len(bootID) == 0 {
		return expected, actual, errors.ErrUnsupported // Inode numbers alone are reused at once.
	}
	digest := sha256.Sum256(fmt.Append(nil, status.Ino, status.Btime.Sec, status.Btime.Nsec, sequence, bootID))
	nanoseconds := binary.LittleEndian.Uint64(digest[:]) % uint64(time.Second)
	// The second before its birth keeps the time out of the future.
	expected = unix.NsecToTimespec(time.Unix(status.Btime.Sec-1, int64(nanoseconds)).UnixNano())
	return expected, unix.NsecToTimespec(time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)).UnixNano()), nil
}

// replaceMarker fails only if the marker of an earlier frame stays. It requires writeMutex.
func (s *Store) replaceMarker() error {
	if s.log.segments[0].file.Fd() == vfs.InvalidFd {
		return nil // An in-memory file system has no inodes.
	}
	fs, draftPath, path := s.options.FS, s.options.getPath(draftMarkerName), s.options.getPath(markerName)
	if s.createMarker(draftPath) == nil && fs.Rename(draftPath, path) == nil {
		return nil
	}
	_ = fs.Remove(draftPath) // The next write replaces it.
	return removeIfPresent(fs, path)
}

func (s *Store) createMarker(path string) error {
	marker, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	modifiedAt, _, err := digestMarker(marker, s.options.bootID, s.log.last.sequence)
	if err == nil {
		err = unix.UtimesNano(path, []unix.Timespec{modifiedAt, modifiedAt})
	}
	return errors.Join(err, marker.Close())
}

// hasCurrentMarker reports whether the marker proves that the log holds every confirmed frame.
func (s *Store) hasCurrentMarker() bool {
	marker, err := s.options.FS.Open(s.options.getPath(markerName))
	if err != nil {
		return false
	}
	defer marker.Close()
	// A crash can come between the last frame's sync and its marker.
	for _, sequence := range []uint64{s.log.last.sequence, s.log.last.confirmedSequence} {
		if expected, actual, err := digestMarker(marker, s.options.bootID, sequence); err == nil && expected == actual {
			return true
		}
	}
	return false
}
