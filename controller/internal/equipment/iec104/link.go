package iec104

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	protocol "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/client"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

var (
	errConnectionLost = errors.New("the connection was lost")
	errNotSent        = errors.New("not sent")
)

// link is one TCP connection with data transfer started. The library does the framing, the sequence numbers and the timers.
// Its matching of responses is not used: that takes the confirmation of a select for that of an execute, and accepts test frames.
type link struct {
	client *client.Client
	socket *deadlineSocket
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	// handleResponse is nil between exchanges.
	handleResponse func(*asdu.ASDU)
	// commandTimeouts has the commands that the outstation has accepted and not terminated, with the end of their operate_timeout.
	commandTimeouts map[commandPoint]time.Time
}

type commandPoint struct {
	commonAddress asdu.CommonAddr
	address       asdu.IOA
}

// deadlineSocket fails a write after deadline. Unlike the timer of a context, that cannot be late after a pause of the process.
type deadlineSocket struct {
	equipment.Socket
	deadline atomic.Pointer[time.Time]
}

func (s *deadlineSocket) Write(frame []byte) (int, error) {
	if deadline := s.deadline.Load(); deadline != nil {
		if err := s.SetWriteDeadline(*deadline); err != nil {
			return 0, err
		}
	}
	return s.Socket.Write(frame)
}

// DialContext hands the open socket to the library.
func (s *deadlineSocket) DialContext(context.Context, string, string) (net.Conn, error) {
	return s, nil
}

// startLink takes ownership of socket.
func startLink(ctx context.Context, socket equipment.Socket) (l *link, err error) {
	l = &link{socket: &deadlineSocket{Socket: socket}, commandTimeouts: map[commandPoint]time.Time{}}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	// An acknowledgement for each frame suits every k and t1 that an outstation may have.
	parameters := apci.DefaultParams()
	parameters.W = 1
	l.client, err = client.Dial(ctx, socket.RemoteAddr().String(), client.WithDialer(l.socket), client.WithParams(parameters),
		client.WithHandler(l), client.WithStateHandler(func(state protocol.State, cause error) {
			if state == protocol.StateDisconnected {
				l.cancel(errors.Join(errConnectionLost, cause))
			}
		}))
	if err != nil {
		socket.Close()
		return nil, err
	}
	return l, nil
}

// HandleASDU implements client.Handler.
func (l *link) HandleASDU(message *asdu.ASDU) {
	if message.Test || message.First() == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if message.Type.IsProcessCommand() && (message.Cause == asdu.CauseActivationTerm || isRefusal(message)) {
		delete(l.commandTimeouts, commandPoint{message.CommonAddr, message.First().Address()})
	}
	if l.handleResponse != nil {
		l.handleResponse(message)
	}
}

func isRefusal(response *asdu.ASDU) bool { return response.Negative || response.Cause.IsUnknown() }

func (l *link) recordCommand(point commandPoint, operateTimeout time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commandTimeouts[point] = time.Now().Add(operateTimeout)
}

func (l *link) hasCommandInProgress() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, timeoutAt := range l.commandTimeouts {
		if time.Now().Before(timeoutAt) {
			return true
		}
	}
	return false
}

func (l *link) setResponseHandler(handleResponse func(*asdu.ASDU)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handleResponse = handleResponse
}

// exchangeMessages sends request, unless the deadline of ctx has passed, and returns the first message of its common address for which
// isLast returns true. The protocol has no transaction IDs, so any error closes the link, and no response can outlive its request.
// An error that wraps errNotSent proves that the outstation has not received request.
func (l *link) exchangeMessages(ctx context.Context, request *asdu.ASDU, isLast func(*asdu.ASDU) bool) (*asdu.ASDU, error) {
	responses := make(chan *asdu.ASDU, 1)
	l.setResponseHandler(func(message *asdu.ASDU) {
		if message.CommonAddr == request.CommonAddr && isLast(message) {
			l.handleResponse = nil
			responses <- message
		}
	})
	defer l.setResponseHandler(nil)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		l.socket.deadline.Store(&deadline)
	}
	err := l.client.Send(ctx, request)
	l.socket.deadline.Store(nil)
	if err != nil {
		l.close()
		return nil, fmt.Errorf("%w: %w: %w", errNotSent, errConnectionLost, err)
	}
	select {
	case response := <-responses:
		return response, nil
	case <-ctx.Done():
		err = fmt.Errorf("no response: %w", context.Cause(ctx))
	case <-l.ctx.Done():
		err = context.Cause(l.ctx)
	}
	// This also waits for the handler, which may have received the response meanwhile.
	if l.close(); len(responses) > 0 {
		return <-responses, nil
	}
	return nil, err
}

// close discards unsent data.
func (l *link) close() {
	l.cancel(errConnectionLost)
	_ = l.client.Close() // It returns no error.
}
