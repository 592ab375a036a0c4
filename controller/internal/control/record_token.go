package control

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// recordToken proves to a standby that every command so far has its record in state.json. It is a byte in a named pipe, which
// the kernel keeps while any process has the pipe open, and which can be removed while the disk is full or hangs.
// Its absence is always safe. A nil *recordToken is never present.
type recordToken struct{ descriptor int }

// openRecordToken returns nil if directory has no such pipe and cannot get one.
func openRecordToken(directory string) (*recordToken, error) {
	// A hidden name keeps it out of a backup by cp directory/*, which would block on it.
	path := filepath.Join(directory, ".standby.pipe")
	_ = unix.Mkfifo(path, 0o600) // The next call sees the effect of any error.
	if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().Type() != fs.ModeNamedPipe {
		return nil, nil
	}
	// The update of an access time could wait for the disk. Only the pipe's owner may omit it.
	const flags = unix.O_RDWR | unix.O_NONBLOCK | unix.O_CLOEXEC
	descriptor, err := unix.Open(path, flags|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) {
		descriptor, err = unix.Open(path, flags, 0)
	}
	if err != nil {
		// This process could not remove a token that a standby keeps.
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return &recordToken{descriptor}, nil
}

func (t *recordToken) isPresent() bool {
	if t == nil {
		return false
	}
	byteCount, err := unix.IoctlGetUint32(t.descriptor, unix.TIOCINQ)
	return err == nil && byteCount > 0
}

// insert must precede this process's first operation.
func (t *recordToken) insert() {
	if t != nil && !t.isPresent() {
		_, _ = unix.Write(t.descriptor, []byte{1}) // After an error the token is absent.
	}
}

// remove must precede each command that has no record.
func (t *recordToken) remove() {
	for t.isPresent() {
		_, _ = unix.Read(t.descriptor, make([]byte, 1)) // The loop's condition sees the result.
	}
}

func (t *recordToken) close() {
	if t != nil {
		_ = unix.Close(t.descriptor) // A pipe has no data to flush.
	}
}
