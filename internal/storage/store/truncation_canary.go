package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// chown -R leaves the same content and times as a copy over the existing files that preserves times. The canary tells them
// apart. It is a block that is reserved far beyond the end of a log segment, so no copy holds it. cp, tar and rsync
// truncate the file that they overwrite, which frees the block. It needs no update, and so is valid after a power loss.

const (
	// canaryOffset is beyond any segment, and beyond what a file system reserves for a growing file by itself.
	canaryOffset = 1 << 30
	// fiemapRequest is FS_IOC_FIEMAP of linux/fs.h.
	fiemapRequest = 0xc020660b
)

// fiemapHeader is struct fiemap of linux/fiemap.h. With an extentCount of zero the kernel only counts the extents.
type fiemapHeader struct {
	start, length                      uint64
	flags, mappedCount, extentCount, _ uint32
}

// findCanary fails on a file system that does not list extents.
func findCanary(descriptor uintptr) (found bool, err error) {
	header := fiemapHeader{start: canaryOffset, length: pageBytes}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, fiemapRequest, uintptr(unsafe.Pointer(&header))); errno != 0 {
		return false, errno
	}
	return header.mappedCount > 0, nil
}

// hasCanary reports whether nothing has truncated the segment since reserveCanary.
func (s *segment) hasCanary() bool {
	found, _ := findCanary(s.file.Fd())
	return found
}

// reserveCanary reports whether the canary is on disk. It requires that the log holds every confirmed write, or says that the
// disk is lost. After an error a change of the segment's attributes counts as a restore.
func (s *segment) reserveCanary() bool {
	found, err := findCanary(s.file.Fd())
	if err != nil || !found && unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_KEEP_SIZE, canaryOffset, pageBytes) != nil {
		return false
	}
	return s.file.Sync() == nil && s.hasCanary()
}
