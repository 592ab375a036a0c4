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

	"github.com/pelham-grid/gonogo/controller/internal/config"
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

	// recordTermination takes the termination of each execute.
	recordTermination func(*asdu.ASDU)
	// isSynchronized means that no response to a request of an earlier link can follow. The active request of the connection owns it.
	isSynchronized bool

	mutex sync.Mutex
	// exchanges has the unanswered requests by their subject, which is an *interrogation or a commandPoint.
	exchanges map[any]*exchange
	// respondedAt is the time of the last message that answers a request, of whichever link.
	respondedAt time.Time
	// hasSentEvents means that the outstation has sent any other message. A backlog of those can separate old responses by any time.
	hasSentEvents atomic.Bool
}

// exchange is a request that has been sent. The protocol has no transaction IDs, so it stays open on its link after a timeout,
// and takes its late response.
type exchange struct {
	link          *link
	commonAddress asdu.CommonAddr
	sentAt        time.Time
	// isLast takes each message of commonAddress, with the link's mutex, until it returns true for the response.
	isLast func(*asdu.ASDU) bool
	// answered ends once response is set.
	answered     context.Context
	markAnswered context.CancelFunc
	response     *asdu.ASDU
	// hasOutlastedNewLink means that the outstation has the request, and has accepted no other link. The active request of the connection owns it.
	hasOutlastedNewLink bool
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
func startLink(ctx context.Context, socket equipment.Socket, recordTermination func(*asdu.ASDU)) (l *link, err error) {
	l = &link{socket: &deadlineSocket{Socket: socket}, recordTermination: recordTermination, exchanges: map[any]*exchange{}}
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
	isInterrogated := asdu.QOIStation.Cause() <= message.Cause && message.Cause <= (asdu.QOIStation+config.MaxInterrogationGroup).Cause()
	if isInterrogated || message.Cause == asdu.CauseActivationCon || message.Cause == asdu.CauseActivationTerm {
		l.respondedAt = time.Now()
	} else {
		l.hasSentEvents.Store(true)
	}
	if message.Type.IsProcessCommand() && message.Cause == asdu.CauseActivationTerm && !isSelect(message.First()) {
		l.recordTermination(message)
	}
	for subject, open := range l.exchanges {
		if message.CommonAddr == open.commonAddress && open.isLast(message) {
			delete(l.exchanges, subject)
			open.response = message
			open.markAnswered()
		}
	}
}

func isRefusal(response *asdu.ASDU) bool { return response.Negative || response.Cause.IsUnknown() }

// findExchange returns the unanswered request on subject, or nil.
func (l *link) findExchange(subject any) *exchange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.exchanges[subject]
}

// startExchange sends request, unless the deadline of ctx has passed. It replaces an open exchange on subject.
// An error proves that the outstation has not received request.
func (l *link) startExchange(ctx context.Context, subject any, request *asdu.ASDU, isLast func(*asdu.ASDU) bool) (*exchange, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	started := &exchange{link: l, commonAddress: request.CommonAddr, sentAt: time.Now(), isLast: isLast}
	started.answered, started.markAnswered = context.WithCancel(context.Background())
	l.mutex.Lock()
	l.exchanges[subject] = started
	l.mutex.Unlock()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		l.socket.deadline.Store(&deadline)
	}
	err := l.client.Send(ctx, request)
	l.socket.deadline.Store(nil)
	if err != nil {
		l.close()
		return nil, fmt.Errorf("%w: %w: %w", errNotSent, errConnectionLost, err)
	}
	return started, nil
}

// wait returns nil once e has its response.
func (e *exchange) wait(ctx context.Context) (err error) {
	select {
	case <-e.answered.Done():
	case <-ctx.Done():
		err = fmt.Errorf("no response: %w", context.Cause(ctx))
	case <-e.link.ctx.Done():
		// This waits for the handler, which may have received the response meanwhile.
		e.link.close()
		err = context.Cause(e.link.ctx)
	}
	if e.isAnswered() {
		return nil
	}
	return err
}

func (e *exchange) isAnswered() bool { return e.answered.Err() != nil }

// waitForSilence returns true once no response has arrived for silenceTime, or false if one arrives later than timeout.
func (l *link) waitForSilence(silenceTime, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); ; {
		l.mutex.Lock()
		respondedAt := l.respondedAt
		l.mutex.Unlock()
		delay := time.Until(respondedAt.Add(silenceTime))
		if delay <= 0 || respondedAt.After(deadline) {
			return delay <= 0
		}
		time.Sleep(delay)
	}
}

// close discards unsent data.
func (l *link) close() {
	l.cancel(errConnectionLost)
	_ = l.client.Close() // It returns no error.
}
