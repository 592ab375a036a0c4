package udpbatch

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sender collects a batch to send. The zero value suits an AF_INET socket. It must not be copied
// after first use, and is not safe for concurrent use.
type Sender struct {
	// IsIPv6 says that the socket's domain is AF_INET6.
	IsIPv6 bool
	// ScopeID is the index of the interface for the next link-local destinations. With zero the kernel chooses one.
	ScopeID uint32
	batch
	sources  [Capacity]netip.Addr
	payloads []byte
}

// IsFull reports whether SendBatch must be called before the next AddDatagram.
func (s *Sender) IsFull() bool { return s.count == Capacity }

// AddDatagram copies payload into the batch. The kernel chooses the source address if source is the
// zero value, is of another family than destination, or is not an address of this host.
func (s *Sender) AddDatagram(source netip.Addr, destination netip.AddrPort, payload []byte) {
	// If append reallocates, earlier headers keep the old array alive.
	s.payloads = append(s.payloads, payload...)
	s.setHeader(s.count, s.payloads[len(s.payloads)-len(payload):])
	address, host := &s.addresses[s.count], destination.Addr().Unmap()
	if host.Is4() && !s.IsIPv6 {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: host.As4()}
	} else {
		// An AF_INET socket refuses this.
		*address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: host.As16(), Scope_id: s.ScopeID}
	}
	binary.BigEndian.PutUint16(getPortBytes(address), destination.Port())
	header := &s.headers[s.count]
	if source.Is4() && host.Is4() {
		setControl(header, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: source.As4()})
	} else if source.Is6() && host.Is6() {
		setControl(header, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: source.As16()})
	}
	s.sources[s.count] = source
	s.count++
}

func setControl[Data any](header *messageHeader, level, kind int32, data Data) {
	control, size := (*unix.Cmsghdr)(unsafe.Pointer(header.Control)), int(unsafe.Sizeof(data))
	control.Level, control.Type = level, kind
	control.SetLen(unix.CmsgLen(size))
	*(*Data)(getControlData(control)) = data
	header.SetControllen(unix.CmsgSpace(size))
}

// SendBatch empties the batch, and returns the number of datagrams that the kernel refused.
func (s *Sender) SendBatch(descriptor int) (refusedCount int) {
	for next := 0; next < s.count; {
		sentCount, errno := s.sendRange(descriptor, next, s.count)
		if s.headers[next].Controllen != 0 && (errno == unix.ENETUNREACH || errno == unix.EINVAL) {
			sentCount, errno = s.retryWithoutSource(descriptor, next)
		}
		if errno != 0 {
			refusedCount++
			sentCount = 1
		}
		next += sentCount
	}
	s.count, s.payloads = 0, s.payloads[:0]
	return refusedCount
}

// retryWithoutSource tells a source address that the host lacks from an unreachable destination,
// which fail with the same error. It drops the former from the rest of the batch.
func (s *Sender) retryWithoutSource(descriptor, index int) (sentCount int, errno unix.Errno) {
	s.headers[index].SetControllen(0)
	if sentCount, errno = s.sendRange(descriptor, index, index+1); errno != 0 {
		return sentCount, errno
	}
	for later := index + 1; later < s.count; later++ {
		if s.sources[later] == s.sources[index] {
			s.headers[later].SetControllen(0)
		}
	}
	return sentCount, 0
}

// sendRange sends a prefix of the datagrams from start to end. An error refers to the first one only.
func (s *Sender) sendRange(descriptor, start, end int) (sentCount int, errno unix.Errno) {
	sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&s.headers[start])),
		uintptr(end-start), unix.MSG_DONTWAIT, 0, 0)
	return int(sent), errno
}
