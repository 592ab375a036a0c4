package proxy

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBundleFromAnUnlistedAddressIsDropped(t *testing.T) {
	p := startTestNetwork(t, newTestWorld(t, 4, 2), 2, 1).proxies[0]
	outsider, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(p.mesh.peers[0].address))
	require.NoError(t, err)
	defer outsider.Close()
	_, err = outsider.Write(appendBundleHeader(nil, bundleHeader{runID: p.mesh.runID, host: 1}))
	require.NoError(t, err)
	waitForCounters(t, p, func(c Counters) bool { return c.Foreign == 1 })
}
