package proxy

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestBackupLinksHaveAddressesOfTheirOwn(t *testing.T) {
	const stationCount = 6
	for _, towers := range []string{"neighbour", "separate"} {
		for _, hostCount := range []int{1, 3} {
			world := newTestWorld(t, stationCount, 3, "fleet.backup_links=[{jitter: 0s}]", "fleet.backup_towers="+towers)
			network := startTestNetwork(t, world, hostCount, 2)
			for station := range stationCount {
				address := network.getProxy(station).GetPrivateAddress(world.GetLinkIndex(station, fleet.Backup))
				socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
				require.NoError(t, err)
				t.Cleanup(func() { socket.Close() })
				network.sockets = append(network.sockets, socket)
			}
			for sender := range world.CountLinks() {
				receiver := (5*sender + 4) % world.CountLinks()
				network.send(t, sender, receiver, []byte{byte(sender)})
				payload, source := network.receive(t, receiver)
				require.Equal(t, []byte{byte(sender)}, payload)
				require.Equal(t, network.getProxy(receiver).GetPublicAddress(sender), source)
			}
		}
	}
}
