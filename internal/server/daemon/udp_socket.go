package daemon

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/udpbatch"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

const (
	batchDatagrams = udpbatch.Capacity
	// receiveSlotBytes is above the largest valid datagram. A truncated one fails authentication.
	receiveSlotBytes = 1280
	// socketBufferBytes holds about two seconds of a relay's traffic, at the kernel's accounting.
	socketBufferBytes = 1 << 20
)

// udpBinding is the part of a udpSocket that a change of address replaces.
type udpBinding struct {
	connection *net.UDPConn
	raw        syscall.RawConn
	descriptor int
	// closer owns descriptor.
	closer io.Closer
}

// udpSocket moves batches of datagrams without allocating.
type udpSocket struct {
	uplink       fleet.UplinkID
	bindingMutex sync.Mutex
	udpBinding
	// receiveBufferBytes is what the kernel granted, which net.core.rmem_max caps silently.
	receiveBufferBytes int
	sendErrors         atomic.Uint64
	// source is the preferred source address, or the zero address.
	source atomic.Pointer[netip.Addr]

	incoming *udpbatch.Receiver
	outgoing udpbatch.Sender
}

func listenUDP(address netip.AddrPort) (*udpSocket, error) {
	return listenUDPWith(net.ListenConfig{}, address, fleet.Primary)
}

func listenUDPWith(listener net.ListenConfig, address netip.AddrPort, uplink fleet.UplinkID) (*udpSocket, error) {
	packetConnection, err := listener.ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return nil, err
	}
	connection := packetConnection.(*net.UDPConn)
	socket := &udpSocket{uplink: uplink, udpBinding: udpBinding{connection: connection, closer: connection}, incoming: udpbatch.NewReceiver(receiveSlotBytes)}
	socket.source.Store(&netip.Addr{})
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
		s.raw.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) }),
	)
	timestampErr := unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
	domain, domainErr := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	doubledBytes, bufferErr := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	s.outgoing.IsIPv6, s.receiveBufferBytes = domain == unix.AF_INET6, doubledBytes/2
	return errors.Join(err, timestampErr, domainErr, bufferErr)
}

func (s *udpSocket) getBinding() udpBinding {
	s.bindingMutex.Lock()
	defer s.bindingMutex.Unlock()
	return s.udpBinding
}

// swapBinding exchanges the bindings of s and of the unused socket spare. Closing spare then moves
// receiveBatches to the new one. It must not run during sendDatagrams.
func (s *udpSocket) swapBinding(spare *udpSocket) {
	s.bindingMutex.Lock()
	defer s.bindingMutex.Unlock()
	s.udpBinding, spare.udpBinding = spare.udpBinding, s.udpBinding
	s.outgoing.IsIPv6 = spare.outgoing.IsIPv6
}

func (s *udpSocket) getLocalAddress() netip.AddrPort {
	return s.getBinding().connection.LocalAddr().(*net.UDPAddr).AddrPort()
}

// setSourceAddress makes a socket that is bound to all interfaces use address for transport.SourceFleet whenever
// the host has it. Binding address instead would fail behind NAT and while its interface is down.
func (s *udpSocket) setSourceAddress(address netip.Addr) {
	if !s.getLocalAddress().Addr().IsUnspecified() {
		address = netip.Addr{}
	}
	s.source.Store(&address)
}

// receiveBatches calls handleBatch for each batch of datagrams, until the socket closes or
// handleBatch returns false. handleBatch reads them with getDatagram.
func (s *udpSocket) receiveBatches(handleBatch func(count int) bool) error {
	for {
		binding := s.getBinding()
		if err := s.receiveOnBinding(binding, handleBatch); binding == s.getBinding() {
			return err
		}
	}
}

func (s *udpSocket) receiveOnBinding(binding udpBinding, handleBatch func(count int) bool) error {
	var failure error
	err := binding.raw.Read(func(uintptr) (isDone bool) {
		for {
			var count int
			switch count, failure = s.incoming.ReceiveBatch(binding.descriptor); {
			case failure != nil || count > 0 && !handleBatch(count):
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

func (s *udpSocket) getDatagram(index int) udpbatch.Datagram { return s.incoming.GetDatagram(index) }

// sendDatagrams sends those of the socket's link. It drops and counts what the kernel refuses, as the network might. It is not safe for
// concurrent use, nor after close.
func (s *udpSocket) sendDatagrams(datagrams []engine.Datagram) {
	s.sendThrough(&s.outgoing, s.descriptor, datagrams)
}

// sendThrough is sendDatagrams for a caller with its own Sender, which keeps descriptor open.
func (s *udpSocket) sendThrough(outgoing *udpbatch.Sender, descriptor int, datagrams []engine.Datagram) {
	sources := [...]netip.Addr{transport.SourceFleet: *s.source.Load(), transport.SourceRouted: {}, transport.SourceBackup: {}}
	// A zone names an interface of the station's own host, so the zones of the peers' addresses mean nothing here.
	outgoing.ScopeID = findZoneIndex(descriptor, sources[transport.SourceFleet].Zone())
	for index, datagram := range datagrams {
		switch {
		case datagram.Source.GetUplink() != s.uplink:
		case datagram.IsPeerSilent && s.isSendBufferHalfFull():
			s.sendErrors.Add(1)
		default:
			outgoing.AddDatagram(sources[datagram.Source], datagram.Address, datagram.Payload)
		}
		if outgoing.IsFull() || index == len(datagrams)-1 {
			s.sendErrors.Add(uint64(outgoing.SendBatch(descriptor)))
		}
	}
}

// findZoneIndex returns the index of the interface that zone names or numbers, or zero if there is none now.
func findZoneIndex(descriptor int, zone string) uint32 {
	if zone == "" {
		return 0
	}
	if index, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(index)
	}
	index, _ := findInterfaceIndex(descriptor, zone)
	return index
}

// findInterfaceIndex replaces net.InterfaceByName, which needs a netlink socket that the service's sandbox refuses.
func findInterfaceIndex(descriptor int, name string) (uint32, error) {
	request, err := unix.NewIfreq(name)
	if err == nil {
		err = unix.IoctlIfreq(descriptor, unix.SIOCGIFINDEX, request)
	}
	if err != nil {
		return 0, err
	}
	return request.Uint32(), nil
}

// isSendBufferHalfFull limits the datagrams for silent peers. Each occupies the buffer until address resolution
// fails, so they could leave no room for the peers that answer.
func (s *udpSocket) isSendBufferHalfFull() bool {
	values, err := s.readMemoryInfo()
	return err == nil && values[unix.SK_MEMINFO_WMEM_ALLOC] > values[unix.SK_MEMINFO_SNDBUF]/2
}

// readKernelDrops returns the number of datagrams that the kernel dropped at this socket.
func (s *udpSocket) readKernelDrops() (uint32, error) {
	values, err := s.readMemoryInfo()
	return values[unix.SK_MEMINFO_DROPS], err
}

func (s *udpSocket) readMemoryInfo() (values [unix.SK_MEMINFO_VARS]uint32, err error) {
	var errno syscall.Errno
	err = s.getBinding().raw.Control(func(descriptor uintptr) {
		length := uint32(unsafe.Sizeof(values))
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&length)), 0)
	})
	if errno != 0 {
		return values, errno
	}
	return values, err
}

func (s *udpSocket) close() error { return s.getBinding().closer.Close() }
