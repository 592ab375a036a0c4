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
// It is an empty file that each write of the log replaces by a new inode, before the write is confirmed. The seconds of its
// modification time are a digest of the boot, and the nanoseconds are a digest of that inode plus the frame's sequence number.
// A copy cannot bring an earlier inode back, so the marker shows whether a later frame was confirmed. It is never synced,
// so it proves nothing after a reboot.
const (
	markerName      = "LAST_WRITE"
	draftMarkerName = "LAST_WRITE.draft"
	markerModulus   = uint64(time.Second)
	// maxMarkerLag frames can follow the last marker that reached the disk.
	maxMarkerLag = 100_000
)

// markerEvidence is what the marker shows about the log.
type markerEvidence uint8

const (
	markerShowsNothing markerEvidence = iota
	markerShowsCurrentLog
	markerShowsRestore
)

// readBootID returns nil if it is unreadable.
func readBootID() []byte {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return bootID
}

// digestMarker returns the expected and the actual modification time of marker.
func digestMarker(marker vfs.File, bootID []byte, sequence uint64) (expected, actual time.Time, err error) {
	var status unix.Statx_t
	if err := unix.Statx(int(marker.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_MTIME|unix.STATX_BTIME, &status); err != nil {
		return expected, actual, err
	} else if status.Mask&unix.STATX_BTIME == 0 || len(bootID) == 0 {
		return expected, actual, errors.ErrUnsupported // Inode numbers alone are reused at once.
	}
	bootDigest, inodeDigest := sha256.Sum256(bootID), sha256.Sum256(fmt.Append(nil, status.Ino, status.Btime.Sec, status.Btime.Nsec))
	// The seconds are a date before 2002.
	seconds := binary.LittleEndian.Uint64(bootDigest[:]) % markerModulus
	nanoseconds := (binary.LittleEndian.Uint64(inodeDigest[:])%markerModulus + sequence) % markerModulus
	return time.Unix(int64(seconds), int64(nanoseconds)), time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)), nil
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
		err = os.Chtimes(path, time.Time{}, modifiedAt)
	}
	// A file system with coarser times would make every marker look like a copy.
	if _, actual, statErr := digestMarker(marker, s.options.bootID, 0); err == nil && (statErr != nil || !actual.Equal(modifiedAt)) {
		err = errors.ErrUnsupported
	}
	return errors.Join(err, marker.Close())
}

func (s *Store) readMarker() markerEvidence {
	marker, err := s.options.FS.Open(s.options.getPath(markerName))
	if err != nil {
		return markerShowsNothing
	}
	defer marker.Close()
	last := s.log.last
	expected, actual, err := digestMarker(marker, s.options.bootID, last.sequence)
	if err != nil || expected.Unix() != actual.Unix() {
		return markerShowsNothing
	}
	switch lag := (markerModulus + uint64(expected.Nanosecond()) - uint64(actual.Nanosecond())) % markerModulus; {
	case lag == 0, lag == last.sequence-last.confirmedSequence: // A crash can come between a frame's sync and its marker.
		return markerShowsCurrentLog
	case lag <= maxMarkerLag:
		return markerShowsNothing
	default:
		return markerShowsRestore
	}
}
