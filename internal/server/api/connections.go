package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"syscall"
)

const (
	// maxPendingBytes bounds the input of all requests that have not been admitted. net/http keeps up to 20 bytes for each byte of a header.
	maxPendingBytes = 1 << 20
	// usualClientHelloBytes do not count in maxPendingBytes once the TLS handshake has begun, so that simultaneous clients all connect.
	usualClientHelloBytes = 4 << 10
)

type connectionKey struct{}

// connectionTable bounds the number of connections and their pending input. At either limit it closes the connection that has been
// without an admitted request for longest, so neither idle connections nor refused requests can lock a caller out.
type connectionTable struct {
	limit int

	mutex                       sync.Mutex
	openCount, pendingByteCount int
	// idle holds each open *trackedConnection that is not serving an admitted request, oldest first.
	idle list.List
}

// trackedConnection is the connection below TLS.
type trackedConnection struct {
	net.Conn
	table *connectionTable

	// The table's mutex guards these fields. idleElement is nil unless the connection is open and idle.
	idleElement      *list.Element
	pendingByteCount int
	isClosed         bool
	// cancel ends the context of the connection's requests, so that an evicted one frees its memory.
	cancel context.CancelFunc
}

// trackingListener adds each accepted connection to table.
type trackingListener struct {
	net.Listener
	table *connectionTable
}

func (l trackingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	t := l.table
	added := &trackedConnection{Conn: connection, table: t, cancel: func() {}}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added.idleElement = t.idle.PushBack(added)
	if t.openCount++; t.openCount > t.limit {
		t.idle.Front().Value.(*trackedConnection).evictLocked()
	}
	return added, nil
}

func (c *trackedConnection) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.addPendingBytes(byteCount)
	return byteCount, err
}

// addPendingBytes has no effect on a connection in use. byteCount may be negative.
func (c *trackedConnection) addPendingBytes(byteCount int) {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.idleElement == nil {
		return
	}
	byteCount = max(byteCount, -c.pendingByteCount)
	c.pendingByteCount += byteCount
	t.pendingByteCount += byteCount
	for element := t.idle.Front(); element != nil && t.pendingByteCount > maxPendingBytes; {
		oldest := element.Value.(*trackedConnection)
		if element = element.Next(); oldest != c && oldest.pendingByteCount > 0 {
			oldest.evictLocked()
		}
	}
}

func (c *trackedConnection) Close() error {
	c.table.mutex.Lock()
	c.removeLocked()
	c.table.mutex.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *trackedConnection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}

func (c *trackedConnection) evictLocked() {
	c.removeLocked()
	c.Conn.Close()
}

func (c *trackedConnection) removeLocked() {
	if !c.isClosed {
		c.endIdleLocked()
		c.isClosed = true
		c.table.openCount--
		c.cancel()
	}
}

// newConnectionContext is an http.Server.ConnContext.
func newConnectionContext(ctx context.Context, connection net.Conn) context.Context {
	c := getTrackedConnection(connection)
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	ctx, c.cancel = context.WithCancel(ctx)
	if c.isClosed {
		c.cancel()
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

func (c *trackedConnection) endIdleLocked() {
	if c.idleElement != nil {
		c.table.idle.Remove(c.idleElement)
		c.table.pendingByteCount -= c.pendingByteCount
		c.idleElement, c.pendingByteCount = nil, 0
	}
}

// startUse keeps the connection from being evicted until setIdle. It fails if maxShare of the limit is in use already.
func (c *trackedConnection) startUse(maxShare float64) bool {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if float64(t.openCount-t.idle.Len()) >= maxShare*float64(t.limit) {
		return false
	}
	c.endIdleLocked()
	return true
}

// setIdle makes the connection the newest idle one, with no pending input.
func (c *trackedConnection) setIdle() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.endIdleLocked(); !c.isClosed {
		c.idleElement = c.table.idle.PushBack(c)
	}
}

// getTrackedConnection requires a connection that Server.Serve has accepted. Closing the result cannot block on the peer, as closing the TLS layer can.
func getTrackedConnection(connection net.Conn) *trackedConnection {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return connection.(*trackedConnection)
}

// findConnection returns nil for a request that Server.Serve did not accept.
func findConnection(ctx context.Context) *trackedConnection {
	connection, _ := ctx.Value(connectionKey{}).(*trackedConnection)
	return connection
}

// findRawSocket returns the socket of the request's connection, or nil.
func findRawSocket(ctx context.Context) (raw syscall.RawConn) {
	if connection := findConnection(ctx); connection != nil {
		if socket, ok := connection.Conn.(syscall.Conn); ok {
			raw, _ = socket.SyscallConn() // It fails only for a connection without a descriptor.
		}
	}
	return raw
}
