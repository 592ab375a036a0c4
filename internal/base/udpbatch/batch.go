// Package udpbatch receives and sends batches of UDP datagrams with recvmmsg and sendmmsg.
//
// golang.org/x/net/ipv4 has the same calls, but allocates an address for each datagram. The calls
// here never block, so they bypass the Go scheduler, which would wake another thread for each.
package udpbatch

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Capacity is the number of datagrams in a full batch.
const Capacity = 32

// controlBytes holds one IP_PKTINFO or IPV6_PKTINFO message and one SO_TIMESTAMP message.
const controlBytes = 96

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	byteCount uint32
}

// batch is the memory of one system call.
type batch struct {
	headers [Capacity]messageHeader
	vectors [Capacity]unix.Iovec
	// addresses has room for either address family.
	addresses [Capacity]unix.RawSockaddrInet6
	// controls has an element type that gives each row the alignment of a struct cmsghdr.
	controls [Capacity][controlBytes / 8]uint64
	count    int
}

// setHeader points the header at index to payload, and to its own address and control buffers.
func (b *batch) setHeader(index int, payload []byte) {
	b.vectors[index].Base = unsafe.SliceData(payload)
	b.vectors[index].SetLen(len(payload))
	b.headers[index].Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&b.addresses[index])), Namelen: unix.SizeofSockaddrInet6,
		Iov: &b.vectors[index], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&b.controls[index])),
	}
}

// getPortBytes returns the big-endian port, which has the same offset in both address families.
func getPortBytes(address *unix.RawSockaddrInet6) []byte {
	return (*[2]byte)(unsafe.Pointer(&address.Port))[:]
}

func getControlData(control *unix.Cmsghdr) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(control), unix.CmsgLen(0))
}
