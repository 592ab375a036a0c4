package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
)

type connectionKey struct{}

// connectionTable bounds the number of connections. At the limit it closes the one that has been
// without an authorized request for longest, so idle connections cannot lock a controller out.
type connectionTable struct {
	limit int

	mutex        sync.Mutex
	byConnection map[net.Conn]*trackedConnection
	// idle holds each *trackedConnection that is not serving an authorized request, oldest first.
	idle list.List
}

type trackedConnection struct {
	net.Conn
	table       *connectionTable
	idleElement *list.Element
}

// addConnection is an http.Server.ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, connection net.Conn) context.Context {
	added := &trackedConnection{Conn: connection, table: t}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byConnection[connection], added.idleElement = added, t.idle.PushBack(added)
	if len(t.byConnection) > t.limit {
		oldest := t.idle.Front().Value.(*trackedConnection)
		t.removeLocked(oldest.Conn)
		getSocket(oldest.Conn).Close() // Closing the TLS layer could block on the peer.
	}
	return context.WithValue(ctx, connectionKey{}, added)
}

// handleStateChange is an http.Server.ConnState.
func (t *connectionTable) handleStateChange(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeLocked(connection)
	}
}

func (t *connectionTable) removeLocked(connection net.Conn) {
	if tracked := t.byConnection[connection]; tracked != nil {
		t.idle.Remove(tracked.idleElement) // It has no effect on a connection in use.
		delete(t.byConnection, connection)
	}
}

func (c *trackedConnection) setInUse(isInUse bool) {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idle.Remove(c.idleElement)
	if !isInUse && t.byConnection[c.Conn] != nil {
		c.idleElement = t.idle.PushBack(c)
	}
}

// getSocket returns the connection below TLS.
func getSocket(connection net.Conn) net.Conn {
	if secured, ok := connection.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return connection
}

// findConnection returns nil for a request that no http.Server of NewServer accepted.
func findConnection(ctx context.Context) *trackedConnection {
	connection, _ := ctx.Value(connectionKey{}).(*trackedConnection)
	return connection
}

// findRawSocket returns the socket of the request's connection, or nil.
func findRawSocket(ctx context.Context) (raw syscall.RawConn) {
	if connection := findConnection(ctx); connection != nil {
		if socket, ok := getSocket(connection.Conn).(syscall.Conn); ok {
			raw, _ = socket.SyscallConn() // It fails only for a connection without a descriptor.
		}
	}
	return raw
}

// trackConnectionUse keeps a connection from being closed as idle while next serves an authorized request on it.
func trackConnectionUse(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection := findConnection(request.Context()); connection != nil && !publicPaths[request.URL.Path] {
			connection.setInUse(true)
			defer connection.setInUse(false)
		}
		next.ServeHTTP(writer, request)
	})
}
