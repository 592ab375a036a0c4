package equipment

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// Socket is a TCP connection to a server. Close discards unsent data.
type Socket interface {
	net.Conn
	// HasUnacknowledgedData reports whether the server's TCP has yet to acknowledge bytes that were written.
	HasUnacknowledgedData() bool
	// PeekInput does not block, and consumes nothing.
	PeekInput() InputState
}

// InputState says what the next read of a Socket would find.
type InputState uint8

const (
	// InputNone means that the read would block.
	InputNone InputState = iota
	// InputData means that the server has sent bytes.
	InputData
	// InputClosedByServer includes a reset.
	InputClosedByServer
	// InputClosedLocally follows Close.
	InputClosedLocally
)

type kernelSocket struct{ *net.TCPConn }

// newKernelSocket takes ownership of connection.
func newKernelSocket(connection *net.TCPConn) (Socket, error) {
	// Otherwise the kernel would go on retransmitting a command that has timed out, and switch the device whenever the network returns.
	if err := connection.SetLinger(0); err != nil {
		connection.Close()
		return nil, err
	}
	return kernelSocket{connection}, nil
}

// useDescriptor does not call use if the socket is closed.
func (s kernelSocket) useDescriptor(use func(descriptor int)) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // It fails only for a closed socket.
	}
}

func (s kernelSocket) HasUnacknowledgedData() (hasData bool) {
	s.useDescriptor(func(descriptor int) {
		byteCount, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		hasData = err == nil && byteCount > 0
	})
	return hasData
}

func (s kernelSocket) PeekInput() InputState {
	state := InputClosedLocally
	s.useDescriptor(func(descriptor int) {
		switch byteCount, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT); {
		case errors.Is(err, unix.EAGAIN):
			state = InputNone
		case byteCount > 0:
			state = InputData
		default:
			state = InputClosedByServer
		}
	})
	return state
}
