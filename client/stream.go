package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"time"
)

// KeepaliveInterval is the longest time for which a station leaves an event stream silent.
const KeepaliveInterval = 5 * time.Second

const (
	idleTimeout = 3 * KeepaliveInterval
	// maxReconnectDelay is well below the 2 s execution window, so that a controller is back in time
	// for an execute that is due when the station returns.
	maxReconnectDelay = 250 * time.Millisecond
)

var (
	errIdle          = errors.New("no event, keepalive or heartbeat arrived in time")
	errLivenessCheck = errors.New("the liveness check failed")
)

// StreamState lets a new Stream continue where an earlier one stopped. Store it as JSON.
type StreamState struct {
	// Cursor is opaque. If it is empty, the stream starts with the events that need action now.
	Cursor string `json:"cursor,omitempty"`
	// HandledExecutes maps the IDs of recent execute events to their ExpiresAt.
	HandledExecutes map[string]time.Time `json:"handled_executes,omitempty"`
}

// StreamOptions configure a Stream.
type StreamOptions struct {
	// Role is RoleObserver if empty. Only RoleController receives execute.
	Role  Role
	State StreamState
	// OnDisconnect, if set, is called from Next each time that a connection or an attempt fails.
	OnDisconnect func(error)
	// CheckLiveness, if set, is called from Next before each heartbeat is answered. While it blocks, the
	// controller counts as hung. Next returns its error.
	CheckLiveness func(context.Context) error
	// Now replaces time.Now as the wall clock, which judges only an execute that has no ValidFor.
	Now func() time.Time
}

// Stream reads a station's events, and reconnects and resumes by itself. It drops repeated events, and
// returns each execute at most once and never after its window. It is not safe for
// concurrent use, except for WatchExecute; cancel its context to interrupt Next.
type Stream struct {
	client     *Client
	options    StreamOptions
	ctx        context.Context
	cancel     context.CancelFunc
	connection *streamConnection
	retryDelay time.Duration
	cursor     string
	recent     recentIDs
	executes   executeLog
	probe      clockProbe
	watches    executeWatches
	// previousClock is that of the last connection that had a message.
	previousClock streamClock
}

type streamConnection struct {
	body   io.Closer
	reader interface{ readMessage() (sseMessage, error) }
	// channel is the reader if the connection is upgraded. Otherwise heartbeats is set.
	channel    *callChannel
	heartbeats heartbeatQueue
	ctx        context.Context
	cancel     context.CancelCauseFunc
	idleTimer  *time.Timer
	clock      streamClock
}

// NewStream returns a stream that lasts until ctx ends or Close is called. It connects on first use.
func (c *Client) NewStream(ctx context.Context, options StreamOptions) *Stream {
	if options.Now == nil {
		options.Now = time.Now
	}
	stream := &Stream{client: c, options: options, cursor: options.State.Cursor}
	stream.ctx, stream.cancel = context.WithCancel(ctx)
	stream.watches.requestSlots = make(chan struct{}, maxWatchRequests)
	stream.executes.notAfter = map[string]time.Time{}
	maps.Copy(stream.executes.notAfter, options.State.HandledExecutes)
	return stream
}

// getIdleTimeout is short for a controller, which must be back for an execute soon after its link is.
func (s *Stream) getIdleTimeout() time.Duration {
	if s.options.Role == RoleController {
		return HeartbeatTimeout
	}
	return idleTimeout
}

// Connect makes one attempt to connect, unless the stream is connected. After it succeeds, Next returns
// every later event. Calling it is optional.
func (s *Stream) Connect() error {
	if s.connection != nil {
		return nil
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	idleTimer := time.AfterFunc(s.getIdleTimeout(), func() { cancel(errIdle) })
	requestedAt := time.Now()
	response, err := s.requestEvents(ctx) //nolint:bodyclose // disconnect closes it.
	idleTimer.Stop()
	if err != nil {
		cancel(nil)
		return err
	}
	s.connection = &streamConnection{body: response.Body, ctx: ctx, cancel: cancel, idleTimer: idleTimer, clock: newStreamClock(requestedAt, time.Now())}
	if upgraded, isWritable := response.Body.(io.ReadWriteCloser); isWritable && response.StatusCode == http.StatusSwitchingProtocols {
		channel := startCallChannel(ctx, upgraded)
		s.connection.reader, s.connection.channel = channel, channel
		s.client.channel.Store(channel)
		context.AfterFunc(ctx, func() {
			s.client.channel.CompareAndSwap(channel, nil)
			upgraded.Close()
		})
	} else {
		s.connection.reader, s.connection.heartbeats = newSSEReader(response.Body), s.client.startHeartbeatSender(ctx)
	}
	return nil
}

// requestEvents offers a controller's station the upgrade to StreamProtocol. A proxy may drop that offer, or refuse the request.
func (s *Stream) requestEvents(ctx context.Context) (*http.Response, error) {
	request := call{method: http.MethodGet, path: "/v1/events", query: url.Values{}, header: http.Header{heartbeatHeader: {"true"}}}
	setUnlessEmpty(request.query, "role", string(s.options.Role))
	setUnlessEmpty(request.query, "cursor", s.cursor)
	if s.client.canUpgrade && s.options.Role == RoleController {
		offer := request
		offer.header = http.Header{heartbeatHeader: {"true"}, "Connection": {"Upgrade"}, "Upgrade": {StreamProtocol}}
		if response, err := s.client.send(ctx, offer); !errors.Is(err, errForeignResponse) {
			return response, err
		}
	}
	return s.client.send(ctx, request)
}

// Next blocks until the next event. It fails only if the stream's context ends or if reconnecting
// cannot help, as with a wrong token. Call it again promptly: an execute is valid for 2 s, and a
// controller's heartbeats are answered only while Next reads them.
func (s *Stream) Next() (Event, error) {
	for s.ctx.Err() == nil {
		previousCursor := s.cursor
		event, err := s.readEvent()
		if err == nil {
			if s.acceptEvent(&event) {
				return event, nil
			}
			if s.ctx.Err() != nil {
				s.cursor = previousCursor // The next stream must get an execute that this one has left.
			}
			continue
		}
		s.disconnect()
		if s.ctx.Err() != nil {
			break
		}
		if isPermanent(err) || errors.Is(err, errLivenessCheck) {
			return Event{}, err
		}
		if s.options.OnDisconnect != nil {
			s.options.OnDisconnect(err)
		}
		s.retryDelay = min(max(2*s.retryDelay, 10*time.Millisecond), maxReconnectDelay)
		_ = sleep(s.ctx, s.retryDelay) // The loop condition reports cancellation.
	}
	return Event{}, s.ctx.Err()
}

// GetState returns the state after the last event that Next returned. To act on an execute at most
// once across restarts, save the state before acting; for other events, save it afterwards.
func (s *Stream) GetState() StreamState {
	return StreamState{Cursor: s.cursor, HandledExecutes: maps.Clone(s.executes.notAfter)}
}

// Close ends the stream.
func (s *Stream) Close() {
	s.cancel()
	s.disconnect()
}

func (s *Stream) disconnect() {
	if s.connection != nil {
		if s.connection.clock.start.Process != "" {
			s.previousClock = s.connection.clock
		}
		s.connection.cancel(nil)
		s.connection.body.Close()
		s.connection = nil
	}
}

func (s *Stream) readEvent() (Event, error) {
	if err := s.Connect(); err != nil {
		return Event{}, err
	}
	for {
		s.connection.idleTimer.Reset(s.getIdleTimeout())
		s.watches.setPendingRead(s.connection.cancel)
		message, err := s.connection.reader.readMessage()
		s.watches.setPendingRead(nil)
		s.connection.idleTimer.Stop()
		if err != nil {
			if cause := context.Cause(s.connection.ctx); errors.Is(cause, errIdle) || errors.Is(cause, errExecuteOverdue) {
				err = cause
				s.client.Close() // The station may have dropped the idle connections too.
			}
			return Event{}, &TransportError{err}
		}
		if message.start != nil {
			s.connection.clock.inheritSamples(s.previousClock, *message.start)
		}
		if message.eventType == HeartbeatEvent && s.options.CheckLiveness != nil {
			if err := s.options.CheckLiveness(s.ctx); err != nil {
				return Event{}, fmt.Errorf("%w: %w", errLivenessCheck, err)
			}
		}
		event, err := s.connection.decodeMessage(message, s.client.hasInterlocks.Load())
		if err != nil {
			return Event{}, &TransportError{fmt.Errorf("decode event: %w", err)}
		}
		sentAt := s.connection.clock.recordMessage(message.elapsed, message.receivedAt, event.SentAt != nil)
		if event.ValidFor > 0 {
			event.ExpiresAt = sentAt.Add(time.Duration(event.ValidFor))
		}
		if message.cursor != "" {
			s.cursor = message.cursor
		}
		if event.ID != "" {
			s.retryDelay = 0
			return event, nil
		}
	}
}

// decodeMessage returns the zero Event for a keepalive, and for a heartbeat, which it answers.
func (c *streamConnection) decodeMessage(message sseMessage, hasInterlock bool) (event Event, err error) {
	switch {
	case message.eventType == HeartbeatEvent && c.channel != nil:
		c.channel.answerHeartbeat(message.data, hasInterlock)
	case message.eventType == HeartbeatEvent:
		var heartbeat Heartbeat
		if err = json.Unmarshal(message.data, &heartbeat); err == nil {
			c.heartbeats.replacePending(heartbeat)
		}
	case len(message.data) > 0:
		err = json.Unmarshal(message.data, &event)
	}
	return event, err
}

// acceptEvent reports whether the caller gets event, and turns a stale execute into execute_expired.
func (s *Stream) acceptEvent(event *Event) bool {
	if event.Type != EventExecute {
		return s.recent.add(event.ID)
	}
	s.watches.recordReceipt(event.Decision.ID)
	now := time.Now()
	if event.ExpiresAt.IsZero() {
		event.ExpiresAt = now.Add(event.Decision.ExecuteNotAfter.Sub(s.options.Now()))
	}
	if !s.executes.add(event.ID, event.ExpiresAt, now) {
		return false
	}
	if event.SentAt != nil {
		if confirmedEnd := s.confirmWindow(event); confirmedEnd.Before(event.ExpiresAt) {
			event.ExpiresAt = confirmedEnd
		}
	}
	if time.Now().After(event.ExpiresAt) {
		// The end of the context may have interrupted confirmWindow, and the window may still be open for another stream.
		if s.ctx.Err() != nil {
			delete(s.executes.notAfter, event.ID)
			return false
		}
		event.Type, event.ID = EventExecuteExpired, event.Decision.ID+"."+string(EventExecuteExpired)
	}
	return true
}

func isPermanent(err error) bool {
	code := GetErrorCode(err)
	return code == CodeUnauthorized || code == CodeForbidden || code == CodeInvalid || code == CodeNotFound || isCertificateError(err)
}
