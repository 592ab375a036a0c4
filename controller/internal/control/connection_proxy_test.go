package control

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

// connectionProxy forwards TCP connections to the modbusServer of a substation.
type connectionProxy struct {
	// setupTime is the time.Duration by which the first request of each new connection is delayed.
	setupTime       atomic.Int64
	connectionCount atomic.Int64
	// connections has a net.Conn as each key.
	connections sync.Map
}

// startConnectionProxy puts the proxy in front of every device, and sets each request_timeout to waitTimeout.
func (s *substation) startConnectionProxy() *connectionProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	proxy := &connectionProxy{}
	s.t.Cleanup(func() {
		listener.Close()
		proxy.closeConnections()
	})
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			proxy.connectionCount.Add(1)
			proxy.connections.Store(connection, true)
			go proxy.forwardConnection(connection, s.server.address)
		}
	}()
	settings := writeSubstationConfig(s.t, s.directory, listener.Addr().String(), "50ms")
	for _, device := range settings.Equipment {
		device.Modbus.RequestTimeout = waitTimeout
	}
	s.replaceSwitchgear(settings)
	return proxy
}

func (p *connectionProxy) forwardConnection(connection net.Conn, serverAddress string) {
	defer connection.Close()
	time.Sleep(time.Duration(p.setupTime.Load()))
	upstream, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer upstream.Close()
	// A copy ends with an error when either side closes.
	go func() { _, _ = io.Copy(connection, upstream) }()
	_, _ = io.Copy(upstream, connection)
}

func (p *connectionProxy) closeConnections() {
	for connection := range p.connections.Range {
		connection.(net.Conn).Close()
	}
}
