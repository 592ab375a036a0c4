package api

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// maxRequestAge keeps the time of a request within the range of an ID.
const maxRequestAge = 365 * 24 * time.Hour

// arrivalListener returns each TCP connection as an *arrivalConnection.
type arrivalListener struct{ net.Listener }

// NewArrivalListener lets a server date requests by the kernel's receive times, so that a pause of the process does
// not move them. It belongs below TLS.
func NewArrivalListener(listener net.Listener) net.Listener { return arrivalListener{listener} }

func (l arrivalListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		raw, _ := socket.SyscallConn() // It fails only for a connection without a descriptor.
		return &arrivalConnection{TCPConn: socket, raw: raw, isIdle: true}, err
	}
	return connection, err
}

// arrivalConnection knows when its request would have arrived at a server that takes no time: at the first data since the
// last response, plus the waits for the client. So a request that a paused TLS handshake has held back is dated correctly too.
type arrivalConnection struct {
	*net.TCPConn
	raw syscall.RawConn

	mutex sync.Mutex
	// isIdle means that no data has been read since the last response.
	isIdle                          bool
	requestArrivalAt, dataArrivalAt time.Time
}

func (c *arrivalConnection) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	count, err := c.TCPConn.Read(buffer)
	if count == 0 {
		return count, err
	}
	arrivalAt, isClosed := getLastArrival(c.raw)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The last data of a client that has given up can be the alert that ends TLS, long after its request.
	if !isClosed || c.dataArrivalAt.IsZero() {
		c.dataArrivalAt = arrivalAt
	}
	if c.isIdle {
		c.requestArrivalAt, c.isIdle = c.dataArrivalAt, false
	} else {
		c.requestArrivalAt = c.requestArrivalAt.Add(max(c.dataArrivalAt.Sub(startedAt), 0))
	}
	return count, err
}

// markIdle follows a response. The server may have buffered the whole next request by then.
func (c *arrivalConnection) markIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestArrivalAt, c.isIdle = c.dataArrivalAt, true
}

func (c *arrivalConnection) getRequestArrival() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestArrivalAt
}

// dateRequest returns the decision.Request.ArrivedAt of the request of ctx. ageText is its header Gonogo-Request-Age.
func dateRequest(ctx context.Context, ageText string) (time.Time, error) {
	arrivalAt := time.Now()
	if connection := findConnection(ctx); connection != nil && !connection.requestArrivalAt.IsZero() {
		arrivalAt = connection.requestArrivalAt
	}
	if ageText == "" {
		return arrivalAt, nil
	}
	age, err := time.ParseDuration(ageText)
	if err != nil || age < 0 {
		return arrivalAt, decision.NewError(decision.CodeInvalid, "Gonogo-Request-Age", "%.64q is not a duration of at least 0s", ageText)
	}
	return arrivalAt.Add(-min(age, maxRequestAge)), nil
}
