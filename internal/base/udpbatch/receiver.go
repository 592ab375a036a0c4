package udpbatch

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receiver holds the most recent batch that a socket received. It is not safe for concurrent use.
type Receiver struct {
	batch
	payloads [Capacity][]byte
}

// NewReceiver returns a receiver that truncates datagrams to maxPayloadBytes.
func NewReceiver(maxPayloadBytes int) *Receiver {
	r := &Receiver{}
	memory := make([]byte, Capacity*maxPayloadBytes)
	for index := range r.payloads {
		r.payloads[index] = memory[index*maxPayloadBytes:][:maxPayloadBytes]
		r.setHeader(index, r.payloads[index])
		r.headers[index].SetControllen(controlBytes)
	}
	return r
}

// ReceiveBatch replaces the batch with the datagrams that are waiting, of which there may be none.
func (r *Receiver) ReceiveBatch(descriptor int) (count int, err error) {
	for index := range r.count {
		r.headers[index].SetControllen(controlBytes)
	}
	r.count = 0
	// With MSG_TRUNC, byteCount is the real length of an oversize datagram.
	received, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.headers)),
		Capacity, unix.MSG_DONTWAIT|unix.MSG_TRUNC, 0, 0)
	if errno == 0 {
		r.count = int(received)
	} else if errno != unix.EAGAIN {
		return 0, errno
	}
	return r.count, nil
}

// Datagram is one datagram of a received batch.
type Datagram struct {
	Source netip.AddrPort
	// Destination is set if the socket has the option IP_PKTINFO.
	Destination netip.Addr
	// QueuedAt is when the kernel queued the datagram. It is set if the socket has the option SO_TIMESTAMP.
	QueuedAt time.Time
	// ByteCount exceeds len(Payload) for a truncated datagram.
	ByteCount int
	// Payload is valid until the next ReceiveBatch.
	Payload []byte
}

// GetDatagram returns the datagram at index, which is below the count from ReceiveBatch.
func (r *Receiver) GetDatagram(index int) Datagram {
	header, address, payload := &r.headers[index], &r.addresses[index], r.payloads[index]
	host := netip.AddrFrom16(address.Addr).Unmap()
	if address.Family == unix.AF_INET {
		host = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(address)).Addr)
	}
	datagram := Datagram{
		Source:    netip.AddrPortFrom(host, binary.BigEndian.Uint16(getPortBytes(address))),
		ByteCount: int(header.byteCount), Payload: payload[:min(int(header.byteCount), len(payload))],
	}
	for offset := 0; offset+unix.CmsgLen(0) <= int(header.Controllen); {
		control := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(header.Control), offset))
		switch {
		case control.Level == unix.IPPROTO_IP && control.Type == unix.IP_PKTINFO:
			datagram.Destination = netip.AddrFrom4((*unix.Inet4Pktinfo)(getControlData(control)).Addr)
		case control.Level == unix.SOL_SOCKET && control.Type == unix.SCM_TIMESTAMP:
			datagram.QueuedAt = time.Unix((*unix.Timeval)(getControlData(control)).Unix())
		}
		offset += unix.CmsgSpace(int(control.Len) - unix.CmsgLen(0))
	}
	return datagram
}
