package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"syscall"

	"github.com/pelham-grid/gonogo/internal/storage/kv"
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
	err := kv.DescribeFile(digest, options.FS, options.getPath(identityFileName), bool(use))
	for _, name := range segmentFileNames {
		err = errors.Join(err, kv.DescribeFile(digest, options.FS, options.getPath(logName, name), false))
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
