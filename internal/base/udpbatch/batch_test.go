package udpbatch

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// openSocket returns a socket that has every address of the loopback interface, and no other.
func openSocket(t testing.TB, domain int) (descriptor int, port uint16) {
	t.Helper()
	descriptor, err := unix.Socket(domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if domain == unix.AF_INET6 && err != nil {
		t.Skip("the host has no IPv6: ", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	require.NoError(t, unix.BindToDevice(descriptor, "lo"))
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1))
	if domain == unix.AF_INET6 {
		require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet6{}))
	} else {
		require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{}))
	}
	address, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	if address, isIPv6 := address.(*unix.SockaddrInet6); isIPv6 {
		return descriptor, uint16(address.Port)
	}
	return descriptor, uint16(address.(*unix.SockaddrInet4).Port)
}

func receiveDatagrams(t *testing.T, descriptor, expectedCount int) (datagrams []Datagram) {
	t.Helper()
	testutil.WaitUntil(t, "all datagrams arrive", func() bool {
		receiver := NewReceiver(4)
		count, err := receiver.ReceiveBatch(descriptor)
		require.NoError(t, err)
		for index := range count {
			datagrams = append(datagrams, receiver.GetDatagram(index))
		}
		return len(datagrams) >= expectedCount
	})
	return datagrams
}

func TestSenderUsesSourceIfHostHasIt(t *testing.T) {
	for _, test := range []struct {
		domain                        int
		source, destination, expected string
	}{
		{unix.AF_INET, "127.0.0.9", "127.0.0.1", "127.0.0.9"},
		{unix.AF_INET, "192.0.2.77", "127.0.0.1", "127.0.0.1"},
		{unix.AF_INET6, "127.0.0.9", "127.0.0.1", "127.0.0.9"},
		{unix.AF_INET6, "192.0.2.77", "127.0.0.1", "127.0.0.1"},
		{unix.AF_INET6, "::1", "127.0.0.1", "127.0.0.1"},
		{unix.AF_INET6, "::1", "::1", "::1"},
		{unix.AF_INET6, "2001:db8::77", "::1", "::1"},
		{unix.AF_INET6, "127.0.0.9", "::1", "::1"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			descriptor, port := openSocket(t, test.domain)
			source, destination := netip.MustParseAddr(test.source), netip.AddrPortFrom(netip.MustParseAddr(test.destination), port)
			if destination.Addr().Is6() && unix.Sendto(descriptor, nil, 0, &unix.SockaddrInet6{Port: int(port), Addr: destination.Addr().As16()}) != nil {
				t.Skip("the host has no IPv6 loopback address")
			} else if destination.Addr().Is6() {
				receiveDatagrams(t, descriptor, 1)
			}
			sender := &Sender{IsIPv6: test.domain == unix.AF_INET6}
			// Port 0 is refused with the same error as a foreign source, and must not affect the rest.
			sender.AddDatagram(source, netip.AddrPortFrom(destination.Addr(), 0), nil)
			for !sender.IsFull() {
				sender.AddDatagram(source, destination, []byte("data"))
			}
			require.Equal(t, 1, sender.SendBatch(descriptor), "refused count")
			for _, datagram := range receiveDatagrams(t, descriptor, Capacity-1) {
				require.Equal(t, netip.AddrPortFrom(netip.MustParseAddr(test.expected), port), datagram.Source, "source")
				require.Equal(t, "data", string(datagram.Payload), "payload")
			}
		})
	}
}

func TestReceiverReportsDestinationTimeAndTruncation(t *testing.T) {
	descriptor, port := openSocket(t, unix.AF_INET)
	destination := netip.MustParseAddr("127.1.2.3")
	var sender Sender
	sender.AddDatagram(netip.Addr{}, netip.AddrPortFrom(destination, port), []byte("oversize"))
	require.Zero(t, sender.SendBatch(descriptor), "refused count")
	datagram := receiveDatagrams(t, descriptor, 1)[0]
	if datagram.Destination != destination || datagram.QueuedAt.IsZero() || datagram.ByteCount != 8 || string(datagram.Payload) != "over" {
		t.Errorf("received %+v", datagram)
	}
}

// BenchmarkLoopback is the kernel's part of a datagram, as the mean of sending and receiving one in full batches.
func BenchmarkLoopback(b *testing.B) {
	descriptor, port := openSocket(b, unix.AF_INET)
	address, payload := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port), make([]byte, 34)
	sender, receiver := new(Sender), NewReceiver(len(payload))
	for b.Loop() {
		for !sender.IsFull() {
			sender.AddDatagram(netip.Addr{}, address, payload)
		}
		require.Zero(b, sender.SendBatch(descriptor), "refused datagrams")
		for remainingCount := Capacity; remainingCount > 0; {
			count, err := receiver.ReceiveBatch(descriptor)
			require.NoError(b, err)
			remainingCount -= count
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(2*Capacity*b.N), "ns/datagram")
}
