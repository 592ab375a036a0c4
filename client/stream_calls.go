package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// StreamProtocol is the value of the header Upgrade with which a controller's event connection also carries its calls.
	StreamProtocol = "gonogo-events"
	// MaxStreamCalls is the number of unanswered calls that a station accepts on one such connection.
	MaxStreamCalls = 256

	// streamCallTimeout is how long a call waits for the connection, which may be lost without notice, before it becomes an HTTP request.
	streamCallTimeout = time.Second
	// maxStreamCallBytes is above the size of any valid call. The station describes a longer one in an HTTP response.
	maxStreamCallBytes = 4 << 10
	// messageQueueLength is the number of messages that may wait for Stream.Next without delaying a reply.
	messageQueueLength = 64
)

// errNoStreamReply means that the call must be made as an HTTP request. It may have taken effect already.
var errNoStreamReply = errors.New("the event connection did not answer the call")

// callChannel is an upgraded event connection. It has a reading goroutine, so that a reply arrives while nobody calls Stream.Next.
// It is safe for concurrent use.
type callChannel struct {
	connection io.ReadWriteCloser
	// messages has everything but replies. It closes after readErr is set.
	messages chan sseMessage
	readErr  error
	closed   <-chan struct{}

	writeMutex sync.Mutex
	// writeTimer closes the connection if a write blocks.
	writeTimer *time.Timer

	mutex      sync.Mutex
	lastNumber uint64
	// pending also has the calls that their callers have abandoned, since the station counts those.
	pending map[uint64]chan sseMessage
}

// startCallChannel reads connection until that fails or ctx ends.
func startCallChannel(ctx context.Context, connection io.ReadWriteCloser) *callChannel {
	closed := make(chan struct{})
	c := &callChannel{connection: connection, messages: make(chan sseMessage, messageQueueLength), closed: closed, pending: map[uint64]chan sseMessage{}}
	c.writeTimer = time.AfterFunc(time.Hour, func() { connection.Close() })
	c.writeTimer.Stop()
	go func() {
		c.readErr = c.readMessages(ctx)
		close(closed)
		close(c.messages)
	}()
	return c
}

func (c *callChannel) readMessages(ctx context.Context) error {
	for reader := newSSEReader(c.connection); ; {
		message, err := reader.readMessage()
		if err != nil {
			return err
		}
		if message.isReply {
			c.deliverReply(message)
			continue
		}
		select {
		case c.messages <- message:
		case <-ctx.Done():
			return net.ErrClosed
		}
	}
}

func (c *callChannel) deliverReply(message sseMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replies := c.pending[message.callNumber]; replies != nil {
		replies <- message
		delete(c.pending, message.callNumber)
	}
}

// readMessage returns the next message that is not a reply.
func (c *callChannel) readMessage() (sseMessage, error) {
	message, isOpen := <-c.messages
	if !isOpen {
		return message, c.readErr
	}
	return message, nil
}

// registerCall returns a nil channel if the connection cannot answer a further call promptly.
func (c *callChannel) registerCall() (number uint64, replies chan sseMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) == MaxStreamCalls || len(c.messages) == cap(c.messages) {
		return 0, nil
	}
	c.lastNumber++
	c.pending[c.lastNumber] = make(chan sseMessage, 1)
	return c.lastNumber, c.pending[c.lastNumber]
}

// makeCall decodes the reply into response, or asks for a reply without data if that is nil.
func (c *callChannel) makeCall(ctx context.Context, request call, hasInterlock bool, response any) error {
	message, isValid := encodeCall(request, hasInterlock, response == nil)
	if !isValid || ctx.Err() != nil {
		return errNoStreamReply
	}
	number, replies := c.registerCall()
	if replies == nil || c.writeMessage(append(strconv.AppendUint(append(message, "call: "...), number, 10), '\n')) != nil {
		return errNoStreamReply
	}
	timeout := time.NewTimer(streamCallTimeout)
	defer timeout.Stop()
	select {
	case reply := <-replies:
		return decodeReply(reply, response)
	case <-ctx.Done():
		return &TransportError{context.Cause(ctx)}
	case <-timeout.C:
	case <-c.closed:
	}
	select {
	case reply := <-replies: // A stopping station closes the connection right after its last reply.
		return decodeReply(reply, response)
	default:
		return errNoStreamReply
	}
}

// answerHeartbeat takes the data of a heartbeat event. A failure shows in the next read.
func (c *callChannel) answerHeartbeat(data []byte, hasInterlock bool) {
	if message, isValid := encodeCall(call{operation: "heartbeat", body: json.RawMessage(data)}, hasInterlock, false); isValid {
		_ = c.writeMessage(message)
	}
}

// writeMessage adds the empty line that ends message.
func (c *callChannel) writeMessage(message []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.writeTimer.Reset(streamCallTimeout)
	defer c.writeTimer.Stop()
	_, err := c.connection.Write(append(message, '\n'))
	return err
}

// encodeCall returns the lines of request, without its number. isValid is false if they cannot express it.
func encodeCall(request call, hasInterlock, isBrief bool) (message []byte, isValid bool) {
	message, isValid = make([]byte, 0, 160), true
	appendField := func(name, value string) {
		if value != "" {
			message = append(append(append(append(message, name...), ": "...), value...), '\n')
			isValid = isValid && !strings.ContainsAny(value, "\r\n")
		}
	}
	appendField("operation", request.operation)
	appendField("decision", request.decisionID)
	appendField("checked_at", request.header.Get(checkedAtHeader))
	if hasInterlock {
		appendField("interlock", "true")
	}
	if isBrief {
		appendField("brief", "true")
	}
	if request.body != nil {
		data, err := json.Marshal(request.body)
		isValid = isValid && err == nil
		appendField("data", string(data))
	}
	return message, isValid && len(message) <= maxStreamCallBytes
}

func decodeReply(reply sseMessage, response any) (err error) {
	if reply.refusal != nil {
		return reply.refusal
	} else if response != nil {
		err = json.Unmarshal(reply.data, response)
	}
	if err != nil {
		return &TransportError{err}
	}
	return nil
}
