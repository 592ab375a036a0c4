package scada

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	protocol "github.com/otfabric/go-iec104"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// maxConnectionsPerMaster covers redundant connections, and those that have died and await t1.
	maxConnectionsPerMaster = 32
	acceptRetryInterval     = 100 * time.Millisecond
	// connectionLogBurst warnings about connections are logged at once, and then one a second.
	connectionLogBurst = 20
)

// connectionLog takes the warnings that any host can cause, those of the library too.
type connectionLog struct {
	protocol.Logger
	logger  *slog.Logger
	limiter *rate.Limiter
}

func newConnectionLog(logger *slog.Logger) connectionLog {
	return connectionLog{protocol.NopLogger(), logger, rate.NewLimiter(1, connectionLogBurst)}
}

func (l connectionLog) Warnf(format string, arguments ...any) {
	if l.limiter.Allow() {
		l.logger.Warn(fmt.Sprintf(format, arguments...))
	}
}

// masterListener accepts only the listed masters, each within its own limit, and fails only once it is closed.
type masterListener struct {
	net.Listener
	server *Server
	log    connectionLog
	// slots is used only by Accept, which the library calls from one goroutine.
	slots map[*Master]*semaphore.Weighted
}

func (l *masterListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil {
			l.log.Warnf("cannot accept a connection: %v", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		master := l.server.findMaster(connection.RemoteAddr())
		if master != nil && l.slots[master] == nil {
			l.slots[master] = semaphore.NewWeighted(maxConnectionsPerMaster)
		}
		switch slots := l.slots[master]; {
		case master == nil:
			l.log.Warnf("refused a connection from an address that masters does not list: %v", connection.RemoteAddr())
		case !slots.TryAcquire(1):
			l.log.Warnf("refused a connection of the master %q, which has the limit of %d", master.Name, maxConnectionsPerMaster)
		default:
			return &masterConnection{connection, sync.OnceFunc(func() { slots.Release(1) })}, nil
		}
		connection.Close()
	}
}

type masterConnection struct {
	net.Conn
	releaseSlot func()
}

func (c *masterConnection) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}
