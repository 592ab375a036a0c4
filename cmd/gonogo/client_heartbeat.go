package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/client"
)

// unreadPollInterval is short, because no execute is printed during the wait.
const unreadPollInterval = 5 * time.Millisecond

// unreadCountRequests has the ioctl that counts the unread bytes of each type of file that a program reads.
var unreadCountRequests = map[fs.FileMode]uint{fs.ModeNamedPipe: unix.TIOCINQ, fs.ModeSocket: unix.SIOCOUTQ}

// waitForOutputReader returns once the program that reads standard output, if there is one, has shown that it runs by
// reading a heartbeat line. The buffer between them would otherwise hide its hang.
func (s *stationSession) waitForOutputReader(ctx context.Context) error {
	output, isFile := s.stdout.(*os.File)
	if !isFile {
		return nil
	}
	info, err := output.Stat()
	if err != nil {
		return err
	}
	request, hasReader := unreadCountRequests[info.Mode().Type()]
	if !hasReader {
		return nil
	}
	if err := s.print(map[string]string{"type": client.HeartbeatEvent}, client.HeartbeatEvent+"\n"); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if unreadCount, err := unix.IoctlGetUint32(int(output.Fd()), request); err != nil || unreadCount == 0 {
			return err
		}
		// With no events requested, poll ends early only once the reader has gone.
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(output.Fd())}}, int(unreadPollInterval.Milliseconds())); err == nil && count > 0 {
			return fmt.Errorf("write standard output: %w", unix.EPIPE)
		}
	}
	return ctx.Err()
}
