package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
)

const (
	// batchSize is the number of datagrams in one recvmmsg or sendmmsg call.
	batchSize = 64
	// receiveBufferBytes is the requested socket buffer; the kernel caps it at net.core.rmem_max.
	receiveBufferBytes = 8 << 20
	// controlBytes holds one IP_PKTINFO and one SO_TIMESTAMPNS message.
	controlBytes = 96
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
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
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

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	byteCount uint32
}

// messageBatch is the preallocated memory of one recvmmsg or sendmmsg call. The ipv4 package has
// the same calls, but allocates an address for each datagram.
type messageBatch struct {
	headers   [batchSize]messageHeader
	vectors   [batchSize]unix.Iovec
	addresses [batchSize]unix.RawSockaddrInet4
	// controls has an element type that gives each row the alignment of a struct cmsghdr.
	controls [batchSize][controlBytes / 8]uint64
	payloads [batchSize][linkmodel.MaxPayloadBytes]byte
	count    int
}

func newMessageBatch() *messageBatch {
	batch := new(messageBatch)
	for i := range batch.headers {
		batch.vectors[i].Base = &batch.payloads[i][0]
		batch.vectors[i].SetLen(linkmodel.MaxPayloadBytes)
		header := &batch.headers[i]
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(&batch.addresses[i])), unix.SizeofSockaddrInet4
		header.Iov, header.Iovlen = &batch.vectors[i], 1
		header.Control = (*byte)(unsafe.Pointer(&batch.controls[i]))
		header.SetControllen(controlBytes)
	}
	return batch
}

// receive replaces the batch with the datagrams that are waiting. It does not block.
func (b *messageBatch) receive(descriptor int) {
	for i := range b.count {
		b.headers[i].SetControllen(controlBytes)
	}
	// With MSG_TRUNC, byteCount is the real length of an oversize datagram.
	count, _, errno := unix.Syscall6(unix.SYS_RECVMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&b.headers)),
		batchSize, unix.MSG_DONTWAIT|unix.MSG_TRUNC, 0, 0)
	b.count = int(count)
	if errno != 0 {
		b.count = 0
	}
}

// receivedMessage describes one datagram of a received batch.
type receivedMessage struct {
	source      netip.AddrPort
	destination netip.Addr
	// queuedAt is when the kernel queued the datagram, on the wall clock.
	queuedAt time.Time
	// byteCount exceeds len(payload) for an oversize datagram.
	byteCount int
	payload   []byte
}

func (b *messageBatch) getMessage(index int) receivedMessage {
	header, address := &b.headers[index], &b.addresses[index]
	message := receivedMessage{
		source:    netip.AddrPortFrom(netip.AddrFrom4(address.Addr), binary.BigEndian.Uint16(getPortBytes(address))),
		byteCount: int(header.byteCount),
		payload:   b.payloads[index][:min(header.byteCount, linkmodel.MaxPayloadBytes)],
	}
	for offset := 0; offset+unix.CmsgLen(0) <= int(header.Controllen); {
		control := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(header.Control), offset))
		data := unsafe.Add(unsafe.Pointer(control), unix.CmsgLen(0))
		switch {
		case control.Level == unix.IPPROTO_IP && control.Type == unix.IP_PKTINFO:
			message.destination = netip.AddrFrom4((*unix.Inet4Pktinfo)(data).Addr)
		case control.Level == unix.SOL_SOCKET && control.Type == unix.SCM_TIMESTAMPNS:
			message.queuedAt = time.Unix((*unix.Timespec)(data).Unix())
		}
		offset += unix.CmsgSpace(int(control.Len) - unix.CmsgLen(0))
	}
	return message
}

// add copies payload into the batch, to be sent from source to destination. The batch must not be full.
func (b *messageBatch) add(source netip.Addr, destination netip.AddrPort, payload []byte) {
	header, address := &b.headers[b.count], &b.addresses[b.count]
	address.Family, address.Addr = unix.AF_INET, destination.Addr().As4()
	binary.BigEndian.PutUint16(getPortBytes(address), destination.Port())
	b.vectors[b.count].SetLen(copy(b.payloads[b.count][:], payload))
	control := (*unix.Cmsghdr)(unsafe.Pointer(header.Control))
	control.Level, control.Type = unix.IPPROTO_IP, unix.IP_PKTINFO
	control.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
	*(*unix.Inet4Pktinfo)(unsafe.Add(unsafe.Pointer(control), unix.CmsgLen(0))) = unix.Inet4Pktinfo{Spec_dst: source.As4()}
	header.SetControllen(unix.CmsgSpace(unix.SizeofInet4Pktinfo))
	b.count++
}

// send empties the batch and returns the number of datagrams that the kernel refused.
func (b *messageBatch) send(descriptor int) (failedCount int) {
	for next := 0; next < b.count; {
		sentCount, _, errno := unix.Syscall6(unix.SYS_SENDMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&b.headers[next])),
			uintptr(b.count-next), unix.MSG_DONTWAIT, 0, 0)
		switch errno {
		case 0:
			next += int(sentCount)
		case unix.EINTR:
		default:
			next++
			failedCount++
		}
	}
	b.count = 0
	return failedCount
}

func getPortBytes(address *unix.RawSockaddrInet4) []byte {
	return (*[2]byte)(unsafe.Pointer(&address.Port))[:]
}
