package daemon

import (
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func TestDatagramsThatAwaitAddressResolutionLeaveRoomForOthers(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its network namespace with it.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("cannot create a network namespace:", err)
	}
	const script = "ip link set lo up && ip link add near type veth peer name far && ip address add 192.0.2.1/24 dev near && ip link set near up && ip link set far up"
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script).CombinedOutput(); err != nil {
		t.Skipf("cannot create a veth pair: %v: %s", err, output)
	}
	socket, err := listenUDP(netip.MustParseAddrPort("0.0.0.0:0"))
	require.NoError(t, err)
	defer socket.close()
	receiver, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer receiver.Close()

	var datagrams []engine.Datagram
	for index := range 8000 {
		absent := netip.AddrFrom4([4]byte{192, 0, 2, byte(10 + index%40)})
		datagrams = append(datagrams, engine.Datagram{Address: netip.AddrPortFrom(absent, 7400), Payload: make([]byte, 80), IsPeerSilent: true})
	}
	socket.sendDatagrams(append(datagrams, engine.Datagram{Address: receiver.LocalAddr().(*net.UDPAddr).AddrPort(), Payload: []byte("level")}))
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err = receiver.Read(make([]byte, 16))
	require.NoError(t, err)
}
