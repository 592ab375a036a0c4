package modbus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// requestBytes is the length of a request for one value, with its header.
const requestBytes = 12

func newDevices(c *config.Config) map[string]equipment.Device {
	devices := map[string]equipment.Device{}
	AddDevices(devices, new(equipment.Builder), c)
	return devices
}

// startListener returns a driver whose server does only what the test does.
func startListener(t *testing.T) (equipment.Device, *net.TCPListener) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	point := config.Point{Coil: new(config.Number(7)), Value: new(config.Number(1))}
	return newDevices(&config.Config{Equipment: map[string]config.Equipment{"Q1": {Modbus: &config.Modbus{
		Address: listener.Addr().String(), Unit: new(config.Number(3)), RequestTimeout: time.Second,
		Positions: map[string]config.Position{"closed": {Command: &config.Command{Point: point}, Status: []config.Condition{{Point: point}}}},
	}}}})["Q1"], listener
}

func permitCommand() error { return nil }

func TestUnansweredCommandIsSentOnceAndAborted(t *testing.T) {
	device, listener := startListener(t)
	require.ErrorContains(t, device.SendCommand(t.Context(), "closed", permitCommand), "write 1 to coil 7")
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	received, err := io.ReadAll(connection)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Equal(t, []byte{3, 5, 0, 7, 0xFF, 0}, received[6:])
}

func TestNoCommandIsSentAfterItsDeadline(t *testing.T) {
	device, listener := startListener(t)
	expired, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	require.ErrorIs(t, device.SendCommand(expired, "closed", permitCommand), context.DeadlineExceeded)
	require.NoError(t, listener.SetDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := listener.Accept()
	require.Error(t, err)
}

func serveOneReadPerConnection(listener net.Listener) {
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		request := make([]byte, requestBytes)
		_, _ = io.ReadFull(connection, request)
		_, _ = connection.Write(append(request[:4], 0, 4, 3, 1, 1, 1))
		connection.Close()
	}
}

func TestReadSurvivesAClosedConnection(t *testing.T) {
	device, listener := startListener(t)
	go serveOneReadPerConnection(listener)
	for range 3 {
		state, err := device.ReadState(t.Context(), equipment.Priority{}, false)
		require.NoError(t, err)
		require.Equal(t, "closed", state.Position)
	}
}

func TestLoadIncludesTheTimeToConnect(t *testing.T) {
	const connectTime = 100 * time.Millisecond
	device, listener := startListener(t)
	go serveOneReadPerConnection(listener)
	device.Driver.(*driver).connection.dialer.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(connectTime)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	for range 3 {
		_, err := device.ReadState(t.Context(), equipment.Priority{}, true)
		require.NoError(t, err)
	}
	load := device.EstimateLoad("closed")
	require.GreaterOrEqual(t, min(load.ReadTime, load.WriteTime), connectTime)
}

func TestOnlyRequestsAfterCommitAtOutlastTheServersName(t *testing.T) {
	device, listener := startListener(t)
	go serveOneReadPerConnection(listener)
	for _, priority := range []equipment.Priority{{}, {Urgency: equipment.UrgencyCheck}, {IsAfterCommit: true}} {
		_, err := device.ReadState(t.Context(), priority, false)
		require.NoError(t, err)
		// The resolver refuses this name with no query.
		device.Driver.(*driver).connection.dialer.Address = "no such name:502"
	}
	_, err := device.ReadState(t.Context(), equipment.Priority{}, false)
	require.ErrorContains(t, err, "no such name")
}

// dropIncomingSegments makes the kernel discard, and not acknowledge, what arrives for connection, as a firewall that has lost it does.
func dropIncomingSegments(connection *net.TCPConn) (err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	return cmp.Or(raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}), err)
}

func TestReadIsRepeatedOnANewConnectionIfItsSegmentIsNotAcknowledged(t *testing.T) {
	device, listener := startListener(t)
	device.Driver.(*driver).settings.RequestTimeout = 10 * time.Second
	filterErr := make(chan error, 1)
	go func() {
		connection, err := listener.AcceptTCP()
		if err == nil {
			defer connection.Close()
			request := make([]byte, requestBytes)
			_, _ = io.ReadFull(connection, request)
			_, _ = connection.Write(append(request[:4], 0, 4, 3, 1, 1, 1))
			err = dropIncomingSegments(connection)
		}
		filterErr <- err
		serveOneReadPerConnection(listener)
	}()
	_, err := device.ReadState(t.Context(), equipment.Priority{}, false)
	require.NoError(t, errors.Join(err, <-filterErr))
	_, err = device.ReadState(t.Context(), equipment.Priority{Urgency: equipment.UrgencyCheck}, false)
	require.NoError(t, err)
}

func TestUnitIsNotOverdueWithinTheTimeOfItsGatewaysOtherReads(t *testing.T) {
	const gatewayTime = 60 * time.Millisecond
	c := newConnection(equipment.NewDialer("gateway:502", nil))
	c.units[1].responseTimes.AddSample(time.Millisecond)
	c.times.NewDevice("other").RecordRead("status", gatewayTime)
	require.Greater(t, c.getSilenceTime(&c.units[1], request{times: new(latency.Window)}), 2*gatewayTime)
}
