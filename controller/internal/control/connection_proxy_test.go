package control

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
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
	listener, proxy := s.network.listen(s.t), &connectionProxy{}
	s.t.Cleanup(proxy.closeConnections)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			proxy.connectionCount.Add(1)
			proxy.connections.Store(connection, true)
			go proxy.forwardConnection(connection, s)
		}
	}()
	settings := s.writeConfig(listener.Addr().String(), "50ms")
	for _, device := range settings.Equipment {
		device.Modbus.RequestTimeout = waitTimeout
	}
	s.replaceSwitchgear(settings)
	return proxy
}

func (p *connectionProxy) forwardConnection(connection net.Conn, s *substation) {
	defer connection.Close()
	time.Sleep(time.Duration(p.setupTime.Load()))
	upstream, err := s.network.DialContext(s.ctx, "tcp", s.server.address)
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
