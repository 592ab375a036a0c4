package rawio

import (
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls in this file are only for tmpfs, where they block no longer than an access to memory. On a disk that stalls,
// a raw call would stop the whole process at its next garbage collection.

// workingDirectory is unix.AT_FDCWD as an argument of a system call.
const workingDirectory = ^uintptr(-unix.AT_FDCWD - 1)

// IsOnTmpfs reports whether the open file with descriptor is on tmpfs.
func IsOnTmpfs(descriptor uintptr) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(descriptor), &status) == nil && status.Type == unix.TMPFS_MAGIC
}

// IsPathOnTmpfs reports whether path exists on tmpfs.
func IsPathOnTmpfs(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && status.Type == unix.TMPFS_MAGIC
}

// ReadAt has the contract of io.ReaderAt.
func ReadAt(descriptor uintptr, buffer []byte, offset int64) (int, error) {
	return transferAt(unix.SYS_PREADV, descriptor, buffer, offset, io.EOF)
}

// WriteAt has the contract of io.WriterAt.
func WriteAt(descriptor uintptr, data []byte, offset int64) (int, error) {
	return transferAt(unix.SYS_PWRITEV, descriptor, data, offset, io.ErrShortWrite)
}

// transferAt uses the vectored calls, which take their offset in the same way on every architecture.
func transferAt(trap, descriptor uintptr, buffer []byte, offset int64, errNoProgress error) (totalCount int, _ error) {
	for totalCount < len(buffer) {
		vector, position := unix.Iovec{Base: &buffer[totalCount]}, uint64(offset)+uint64(totalCount)
		vector.SetLen(len(buffer) - totalCount)
		switch count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(position), uintptr(position>>32), 0); {
		case errno == unix.EINTR:
		case errno != 0:
			return totalCount, errno
		case count == 0:
			return totalCount, errNoProgress
		default:
			totalCount += int(count)
		}
	}
	return totalCount, nil
}

// SyncData is fdatasync.
func SyncData(descriptor uintptr) error {
	_, _, errno := unix.RawSyscall(unix.SYS_FDATASYNC, descriptor, 0, 0)
	return toError(errno)
}

// Path is a file's path in the form that the kernel takes.
type Path struct{ bytes *byte }

// NewPath returns a Path for which every call fails if path contains a zero byte.
func NewPath(path string) Path {
	pointer, _ := unix.BytePtrFromString(path)
	return Path{pointer}
}

// ReadFileID returns the st_dev and st_ino of path.
func ReadFileID(path Path) (device, inode uint64, _ error) {
	var status unix.Statx_t
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, workingDirectory, uintptr(unsafe.Pointer(path.bytes)), 0, unix.STATX_INO, uintptr(unsafe.Pointer(&status)), 0)
	return unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino, toError(errno)
}

// ExchangePaths is renameat2 with RENAME_EXCHANGE.
func ExchangePaths(first, second Path) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_RENAMEAT2, workingDirectory, uintptr(unsafe.Pointer(first.bytes)), workingDirectory, uintptr(unsafe.Pointer(second.bytes)), unix.RENAME_EXCHANGE, 0)
	return toError(errno)
}

func toError(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}
