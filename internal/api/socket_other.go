//go:build !linux

package api

import (
	"net"
	"time"
)

// setUserTimeout does nothing: TCP_USER_TIMEOUT is specific to Linux.
func setUserTimeout(net.Conn, time.Duration) error { return nil }

func getConnectionLimit() int { return maxConnections }
