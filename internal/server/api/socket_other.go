//go:build !linux

package api

import (
	"syscall"
	"time"
)

// setUserTimeout does nothing: TCP_USER_TIMEOUT is specific to Linux.
func setUserTimeout(syscall.RawConn, time.Duration) error { return nil }

// isClosedByPeer leaves the detection to the connection's reader: POLLRDHUP is specific to Linux.
func isClosedByPeer(syscall.RawConn) bool { return false }

func getConnectionLimit() int { return maxConnections }
