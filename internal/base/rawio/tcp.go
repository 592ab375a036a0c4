// Package rawio reads and writes a non-blocking socket without entering the Go scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which polls once and sleeps again. In a process that is mostly
// idle, those two context switches cost more than the call. See journal/decisions/member-cpu.md.
package rawio

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawReads is the number of reads in a row that find data, after which a read wakes the monitor thread. While that
// sleeps, nothing preempts the reader or polls the other sockets.
const maxRawReads = 16

// WrapConnection returns a connection that reads and writes with raw system calls, or connection itself unless that is plain TCP.
// Only one goroutine at a time may read.
func WrapConnection(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, _ := tcp.SyscallConn() // It fails only for a connection without a descriptor.
	return &tcpConnection{TCPConn: tcp, raw: raw}
}

// tcpConnection waits in the runtime's poller as a net.TCPConn does, so deadlines and Close have their usual effect.
type tcpConnection struct {
	*net.TCPConn
	raw syscall.RawConn
	// readCount is the number of reads since the last one that had to wait.
	readCount int
}

func (c *tcpConnection) Read(buffer []byte) (count int, err error) {
	if c.readCount++; c.readCount > maxRawReads || len(buffer) == 0 {
		c.readCount = 0
		return c.TCPConn.Read(buffer)
	}
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) (isDone bool) {
		if count, errno = transferBytes(unix.SYS_READ, descriptor, buffer); errno == unix.EAGAIN {
			c.readCount = 0
		}
		return errno != unix.EAGAIN
	})
	if err = cmp.Or(err, os.NewSyscallError("read", toError(errno))); err == nil && count == 0 {
		err = io.EOF
	}
	return count, err
}

func (c *tcpConnection) Write(data []byte) (writtenCount int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; errno == 0 && writtenCount < len(data); {
			var count int
			count, errno = transferBytes(unix.SYS_WRITE, descriptor, data[writtenCount:])
			writtenCount += count
		}
		return errno != unix.EAGAIN
	})
	return writtenCount, cmp.Or(err, os.NewSyscallError("write", toError(errno)))
}

// transferBytes calls read or write on a non-blocking descriptor. buffer must not be empty.
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func toError(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}
