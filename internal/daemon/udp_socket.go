package daemon

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/engine"
)

const (
	batchDatagrams = 32
	// receiveSlotBytes is above the largest valid datagram. A truncated one fails authentication.
	receiveSlotBytes = 1280
	// socketBufferBytes holds about two seconds of a relay's traffic, at the kernel's accounting.
	socketBufferBytes = 1 << 20
)

// udpSocket moves batches of datagrams without allocating. Its system calls never block, so it
// makes them without telling the Go scheduler, which would wake another thread for each.
type udpSocket struct {
	connection *net.UDPConn
	raw        syscall.RawConn
	descriptor uintptr
	isIPv6     bool
	// receiveBufferBytes is what the kernel granted, which net.core.rmem_max caps silently.
	receiveBufferBytes int
	sendErrors         atomic.Uint64

	incoming, outgoing messageBatch
	payloads           [batchDatagrams][receiveSlotBytes]byte
}

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

type messageBatch struct {
	headers [batchDatagrams]messageHeader
	vectors [batchDatagrams]unix.Iovec
	// addresses has room for either address family.
	addresses [batchDatagrams]unix.RawSockaddrInet6
}

func (b *messageBatch) setPayload(index int, payload []byte) {
	b.vectors[index].Base = unsafe.SliceData(payload)
	b.vectors[index].SetLen(len(payload))
	b.headers[index].Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&b.addresses[index])), Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[index], Iovlen: 1,
	}
}

func getPortBytes(address *unix.RawSockaddrInet6) []byte {
	return (*[2]byte)(unsafe.Pointer(&address.Port))[:]
}

func (b *messageBatch) getAddress(index int) netip.AddrPort {
	raw := &b.addresses[index]
	ip := netip.AddrFrom16(raw.Addr).Unmap()
	if raw.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr)
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(getPortBytes(raw)))
}

// setAddress leaves an IPv6 address on an IPv4 socket for the kernel to refuse.
func (b *messageBatch) setAddress(index int, address netip.AddrPort, isIPv6Socket bool) {
	raw := &b.addresses[index]
	if ip := address.Addr().Unmap(); ip.Is4() && !isIPv6Socket {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	} else {
		*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: ip.As16()}
	}
	binary.BigEndian.PutUint16(getPortBytes(raw), address.Port())
}

func listenUDP(address netip.AddrPort) (*udpSocket, error) {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	socket := &udpSocket{connection: connection}
	for index := range socket.payloads {
		socket.incoming.setPayload(index, socket.payloads[index][:])
	}
	if err := socket.configureOptions(); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return socket, nil
}

func (s *udpSocket) configureOptions() (err error) {
	if s.raw, err = s.connection.SyscallConn(); err != nil {
		return err
	}
	err = errors.Join(
		s.connection.SetReadBuffer(socketBufferBytes),
		s.connection.SetWriteBuffer(socketBufferBytes),
		s.raw.Control(func(descriptor uintptr) { s.descriptor = descriptor }),
	)
	domain, domainErr := unix.GetsockoptInt(int(s.descriptor), unix.SOL_SOCKET, unix.SO_DOMAIN)
	doubledBytes, bufferErr := unix.GetsockoptInt(int(s.descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
	s.isIPv6, s.receiveBufferBytes = domain == unix.AF_INET6, doubledBytes/2
	return errors.Join(err, domainErr, bufferErr)
}

func (s *udpSocket) getLocalAddress() netip.AddrPort {
	return s.connection.LocalAddr().(*net.UDPAddr).AddrPort()
}

// receiveBatches calls handleBatch for each batch of datagrams, until the socket closes or
// handleBatch returns false. handleBatch reads them with getDatagram.
func (s *udpSocket) receiveBatches(handleBatch func(count int) bool) error {
	var failure error
	err := s.raw.Read(func(descriptor uintptr) (isDone bool) {
		for {
			count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&s.incoming.headers)), batchDatagrams, 0, 0, 0)
			switch {
			case errno == unix.EAGAIN:
				return false
			case errno != 0:
				failure = errno
				return true
			case !handleBatch(int(count)):
				return true
			case count < batchDatagrams:
				// The queue was emptied, and the next datagram makes the socket ready again.
				return false
			}
			// Under a flood this loop never waits. An ordinary system call wakes the runtime's
			// monitor, which then polls the API's sockets.
			_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
			runtime.Gosched()
		}
	})
	return errors.Join(failure, err)
}

func (s *udpSocket) getDatagram(index int) (from netip.AddrPort, payload []byte) {
	return s.incoming.getAddress(index), s.payloads[index][:s.incoming.headers[index].length]
}

// sendDatagrams drops and counts what the kernel refuses, as the network might. It is not safe for
// concurrent use, nor after close.
func (s *udpSocket) sendDatagrams(datagrams []engine.Datagram) {
	for len(datagrams) > 0 {
		count := min(len(datagrams), batchDatagrams)
		for index := range count {
			s.outgoing.setPayload(index, datagrams[index].Payload)
			s.outgoing.setAddress(index, datagrams[index].Address, s.isIPv6)
		}
		sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, s.descriptor, uintptr(unsafe.Pointer(&s.outgoing.headers)), uintptr(count), 0, 0, 0)
		if errno != 0 {
			// An error refers to the first datagram only.
			s.sendErrors.Add(1)
			sent = 1
		}
		datagrams = datagrams[sent:]
	}
}

// readKernelDrops returns the number of datagrams that the kernel dropped at this socket.
func (s *udpSocket) readKernelDrops() (uint32, error) {
	var values [unix.SK_MEMINFO_VARS]uint32
	var errno syscall.Errno
	err := s.raw.Control(func(descriptor uintptr) {
		length := uint32(unsafe.Sizeof(values))
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&length)), 0)
	})
	if errno != 0 {
		return 0, errno
	}
	return values[unix.SK_MEMINFO_DROPS], err
}

func (s *udpSocket) close() error { return s.connection.Close() }
