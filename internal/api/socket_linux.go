package api

import (
	"errors"
	"net"
	"syscall"
	"time"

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

// setUserTimeout makes the kernel close connection once sent data stays unacknowledged for timeout.
// Without it, writes to a peer that has lost power succeed for about 15 minutes.
func setUserTimeout(connection net.Conn, timeout time.Duration) error {
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return errors.New("the listener's connections do not expose their sockets")
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
