package proxy

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	// receiveBufferBytes is the requested socket buffer; the kernel caps it at net.core.rmem_max.
	receiveBufferBytes = 8 << 20
	// networkHeaderOffset is SKF_NET_OFF, the base of the IP header in a classic BPF program.
	networkHeaderOffset = 0xfff00000
)

// openWorkerSockets opens socketCount UDP sockets that share one new port on the loopback
// interface. The kernel hands a datagram from 127.S.x.y to the socket with index S-1, so it
// arrives at the worker that owns its sender.
func openWorkerSockets(socketCount int) (descriptors []int, port uint16, err error) {
	defer func() {
		if err != nil {
			closeDescriptors(descriptors)
			descriptors, err = nil, fmt.Errorf("open proxy socket: %w", err)
		}
	}()
	for range socketCount {
		descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return descriptors, 0, err
		}
		descriptors = append(descriptors, descriptor)
		if port, err = bindWorkerSocket(descriptor, port); err != nil {
			return descriptors, 0, err
		}
	}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: networkHeaderOffset + 13},
		{Code: unix.BPF_ALU | unix.BPF_SUB | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	if socketCount > 1 {
		err = unix.SetsockoptSockFprog(descriptors[0], unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}
	return descriptors, port, err
}

// bindWorkerSocket binds descriptor to port, or to a free port if port is 0, and returns the port.
func bindWorkerSocket(descriptor int, port uint16) (uint16, error) {
	enableReuse := func() error { return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }
	// Only a wildcard address receives for all of 127.0.0.0/8, so the device keeps the socket private.
	if err := unix.BindToDevice(descriptor, "lo"); err != nil {
		return 0, fmt.Errorf("SO_BINDTODEVICE (unprivileged since Linux 5.7): %w", err)
	}
	err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	if err != nil {
		return 0, err
	}
	// With SO_REUSEPORT set before the first bind, the kernel could pick another run's port.
	if port != 0 {
		if err := enableReuse(); err != nil {
			return 0, err
		}
	}
	if err := unix.Bind(descriptor, &unix.SockaddrInet4{Port: int(port)}); err != nil {
		return 0, err
	}
	address, err := unix.Getsockname(descriptor)
	if err != nil {
		return 0, err
	}
	return uint16(address.(*unix.SockaddrInet4).Port), enableReuse()
}

func closeDescriptors(descriptors []int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}
