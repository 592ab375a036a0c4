package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// fingerprint identifies the files themselves, as opposed to their content, so a copy has another.
//
// It covers the inode number and birth time of the identity file and both log segments. The birth
// time matters because inode numbers are reused at once. It also covers the identity file's change
// time, which reveals a copy made over the existing files. It omits the device number, which can
// change at a reboot.
type fingerprint [16]byte

// changeTimeUse says whether a fingerprint covers the identity file's change time. The one that a
// migration saves cannot, because the rename that follows sets it.
type changeTimeUse bool

const (
	includeChangeTime changeTimeUse = true
	omitChangeTime    changeTimeUse = false
)

func readFingerprint(options *Options, identityFileName string, segmentFileNames [2]string, use changeTimeUse) (fingerprint, error) {
	digest := sha256.New()
	err := describeFile(digest, options.FS, options.getPath(identityFileName), use)
	for _, name := range segmentFileNames {
		err = errors.Join(err, describeFile(digest, options.FS, options.getPath(logName, name), omitChangeTime))
	}
	return fingerprint(digest.Sum(nil)), err
}

// readContentFingerprint has the identity file's modification time in place of its change time, so chmod and chown leave it alone.
// isLogUntouched means that the last change of each segment was a write. A copy that preserves times sets them after its writes.
func readContentFingerprint(options *Options) (result fingerprint, isLogUntouched bool, err error) {
	files, err := readFingerprint(options, identityName, segmentNames, omitChangeTime)
	if err != nil {
		return result, false, err
	}
	isLogUntouched = true
	for _, name := range segmentNames {
		info, err := options.FS.Stat(options.getPath(logName, name))
		if err != nil {
			return result, false, err
		}
		status, hasInode := info.Sys().(*syscall.Stat_t)
		isLogUntouched = isLogUntouched && (!hasInode || status.Ctim == status.Mtim)
	}
	info, err := options.FS.Stat(options.getPath(identityName))
	if err != nil {
		return result, false, err
	}
	digest := sha256.Sum256(fmt.Append(files[:], info.ModTime().UnixNano()))
	return fingerprint(digest[:]), isLogUntouched, nil
}

const fingerprintHalfBytes = len(fingerprint{}) / 2

// joinFingerprints returns the one to save. Its first half is that of earlier formats.
func joinFingerprints(withChangeTime, content fingerprint) fingerprint {
	copy(withChangeTime[fingerprintHalfBytes:], content[:])
	return withChangeTime
}

func (f fingerprint) matchesSaved(saved fingerprint, isLogUntouched bool) bool {
	return bytes.Equal(f[:fingerprintHalfBytes], saved[:fingerprintHalfBytes]) ||
		isLogUntouched && bytes.Equal(f[fingerprintHalfBytes:], saved[fingerprintHalfBytes:])
}

func describeFile(out io.Writer, fs vfs.FS, path string, use changeTimeUse) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return nil // An in-memory file system has no inodes.
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	fmt.Fprintln(out, status.Ino)
	if use == includeChangeTime {
		fmt.Fprintln(out, status.Ctim.Nano())
	}
	// Old kernels and some file systems have no birth time.
	var extended unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
		fmt.Fprintln(out, extended.Btime.Sec, extended.Btime.Nsec)
	}
	return nil
}
