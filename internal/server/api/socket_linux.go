package api

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getConnectionLimit leaves half of the process's file descriptors to the store.
func getConnectionLimit() int {
	var descriptors unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) != nil {
		return maxConnections
	}
	return int(min(descriptors.Cur/2, maxConnections))
}

// setUserTimeout makes the kernel close socket once sent data stays unacknowledged for timeout.
// Without it, writes to a peer that has lost power succeed for about 15 minutes.
func setUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// isClosedByPeer reports whether the kernel has received the end of the connection, read or not.
func isClosedByPeer(socket syscall.RawConn) bool {
	polled := unix.PollFd{Events: unix.POLLRDHUP}
	err := socket.Control(func(descriptor uintptr) {
		polled.Fd = int32(descriptor)
		// A zero timeout cannot block, so the call need not enter the runtime's scheduler as unix.Poll does.
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&unix.Timespec{})), 0, 0, 0)
		}
	})
	return err != nil || polled.Revents != 0
}
