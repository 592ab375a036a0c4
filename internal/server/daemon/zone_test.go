package daemon

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/udpbatch"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func TestZoneOfTheOwnAddressSelectsTheInterface(t *testing.T) {
	loopback, err := net.InterfaceByName("lo")
	require.NoError(t, err)
	socket, err := listenUDPWith(net.ListenConfig{}, netip.MustParseAddrPort("127.0.0.1:0"), transport.SourceFleet.GetUplink())
	require.NoError(t, err)
	defer socket.close()
	for address, expected := range map[string]int{"fe80::1%lo": loopback.Index, "fe80::1%7": 7, "fe80::1%absent0": 0, "fd00::1": 0} {
		var sender udpbatch.Sender
		socket.source.Store(new(netip.MustParseAddr(address)))
		socket.sendThrough(&sender, socket.descriptor, []engine.Datagram{})
		require.EqualValues(t, expected, sender.ScopeID, address)
	}
	require.Equal(t, netip.MustParseAddr("127.0.0.1"), findInterfaceAddress(socket.descriptor, "lo"))
}
