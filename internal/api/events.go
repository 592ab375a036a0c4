package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/access"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	flushThresholdBytes = 16 << 10
	// streamWriteTimeout is how long a listener may block a write, or leave data unacknowledged.
	streamWriteTimeout = 5 * time.Second
)

var errListenerBehind = errors.New("the listener fell behind the event ring")

type eventsInput struct {
	Role        client.Role `query:"role" enum:"observer,controller" default:"observer" doc:"Only a controller receives execute. A station lets its group reach GO only while one is connected."`
	Cursor      string      `query:"cursor" doc:"The last id line received. Without one, the stream starts with the events that need action now."`
	LastEventID string      `header:"Last-Event-ID" doc:"Overrides cursor."`
}

// eventStream serves one listener.
type eventStream struct {
	*server
	subscription
	writer http.ResponseWriter
	buffer bytes.Buffer
	// catchUp, while its time is set, is sent in place of position: a listener that disconnects before
	// the catch-up ends must repeat the rest of it.
	catchUp    cursor
	backlogIDs map[string]bool
	entries    []*entry
	// startedAt is the origin of the elapsed lines, from which a client learns the age of an execute.
	startedAt time.Time
}

func (s *server) streamEvents(ctx context.Context, input *eventsInput) (*huma.StreamResponse, error) {
	if input.Role == client.RoleController {
		if err := s.requireScope(ctx, access.ScopeControl, "the controller role"); err != nil {
			return nil, err
		} else if s.findCentre() != nil {
			return nil, decision.NewError(decision.CodeInvalid, "role", "a control centre never sends execute; connect the controller to its station")
		}
	}
	from, err := parseCursor(cmp.Or(input.LastEventID, input.Cursor))
	if err != nil {
		return nil, err
	}
	return newStreamResponse(func(writer http.ResponseWriter, request *http.Request) {
		startedAt := time.Now()
		ctx, disconnect := context.WithCancel(request.Context())
		defer disconnect()
		subscribed, err := s.Hub.subscribe(input.Role, from, disconnect)
		if err != nil {
			s.describeError(err).write(writer)
			return
		}
		defer s.Hub.reportControllerChange(input.Role)
		defer s.Hub.unsubscribe(subscribed.listener)
		s.Hub.reportControllerChange(input.Role)
		if connection := findConnection(ctx); connection != nil {
			if err := setUserTimeout(connection.getSocket(), streamWriteTimeout); err != nil {
				s.Logger.Warn("cannot set TCP_USER_TIMEOUT on an event stream", "error", err)
			}
		}
		writer.Header().Set("Content-Type", "text/event-stream")
		writer.Header().Set("Cache-Control", "no-store, no-transform")
		writer.Header().Set("X-Accel-Buffering", "no") // By default nginx holds a response back until its buffer is full.
		writer.Header().Set("Connection", "close")     // The socket option must not outlive the stream.
		stream := &eventStream{server: s, subscription: subscribed, writer: writer, startedAt: startedAt}
		if err := stream.run(ctx, from); err != nil && ctx.Err() == nil && !s.Hub.isClosed() {
			s.Logger.Warn("event listener disconnected", "role", input.Role, "address", request.RemoteAddr, "error", err)
		}
	}), nil
}

func (e *eventStream) run(ctx context.Context, from cursor) error {
	var replayed <-chan []decision.View
	if !e.resumed {
		e.catchUp = cursor{time: cmp.Or(from.time, e.position.time)}
		if err := e.writeBacklog(ctx); err != nil {
			return err
		}
		if from.time.IsZero() {
			e.endCatchUp()
		} else {
			replayed = e.startReplay(ctx, from.time)
		}
	}
	keepalive := time.NewTicker(client.KeepaliveInterval)
	defer keepalive.Stop()
	for checkpointDue, closed := true, false; ; {
		now := e.Hub.now()
		if err := e.writePublished(ctx); err != nil {
			return err
		}
		if checkpointDue {
			e.position.time = now // An idle listener's cursor stays recent, which keeps a later replay short.
			e.writeCheckpoint()
		}
		if err := e.flush(streamWriteTimeout); err != nil || closed {
			return err
		}
		checkpointDue = false
		select {
		case <-e.wake:
		case views, hasMore := <-replayed:
			if err := e.writeReplayed(ctx, views, from.time); err != nil {
				return err
			}
			if checkpointDue = true; !hasMore {
				replayed = nil
				e.endCatchUp()
			}
		case <-keepalive.C:
			checkpointDue = true
		case <-e.Hub.closed:
			closed = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// writeBacklog writes the events that need action now, and those since the requested cursor that the ring holds.
func (e *eventStream) writeBacklog(ctx context.Context) error {
	e.backlogIDs = map[string]bool{}
	for _, published := range e.backlog {
		e.backlogIDs[published.FormatID()] = true
		if err := e.writeBacklogEvent(ctx, published.Event); err != nil {
			return err
		}
	}
	e.backlog = nil
	return nil
}

func (e *eventStream) endCatchUp() { e.catchUp, e.backlogIDs = cursor{}, nil }

// writeBacklogEvent is writeEvent, except that it drops a proposal that is closed to this station's vote.
func (e *eventStream) writeBacklogEvent(ctx context.Context, event decision.Event) error {
	if event.Type == decision.EventProposed {
		getCtx, cancel := context.WithTimeout(ctx, backendTimeout)
		defer cancel()
		view, err := e.Backend.Get(getCtx, event.View.Spec.ID)
		if hasCode(err, decision.CodeNotFound) {
			return nil
		}
		if err != nil || view.Status != decision.StatusPending || view.Vote != protocol.VoteNone || e.Hub.now().After(getVoteBy(&view.Spec)) {
			return err
		}
	}
	return e.writeEvent(ctx, event)
}

// writePublished writes the ring's events after position.
func (e *eventStream) writePublished(ctx context.Context) error {
	var ok bool
	if e.entries, ok = e.Hub.appendEntries(e.entries[:0], e.position.sequence); !ok {
		return errListenerBehind
	}
	for _, published := range e.entries {
		e.position.sequence, e.position.time = published.sequence, published.publishedAt
		if err := e.writeEvent(ctx, published.Event); err != nil {
			return err
		}
	}
	return nil
}

func (e *eventStream) writeEvent(ctx context.Context, event decision.Event) error {
	if event.Type == decision.EventExecute {
		return e.sendExecute(ctx, event)
	}
	if err := e.encodeEvent(event, 0); err != nil || e.buffer.Len() < flushThresholdBytes {
		return err
	}
	return e.flush(streamWriteTimeout)
}

// sendExecute is the only path by which an execute reaches a listener. Earlier events are flushed before
// the engine confirms, so that a blocked listener is not recorded as having executed.
func (e *eventStream) sendExecute(ctx context.Context, event decision.Event) error {
	if e.role != client.RoleController {
		return nil
	}
	if err := e.flush(streamWriteTimeout); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	requestedAt := time.Now()
	validFor, err := e.Backend.ConfirmExecute(ctx, event.View.Spec.ID)
	if err != nil || validFor <= 0 {
		return err
	}
	// A pause since the confirmation shortens the window. The event is sent anyway, for the controller to report.
	if err := e.encodeEvent(event, max(validFor-time.Since(requestedAt), 1)); err != nil {
		return err
	}
	return e.flush(decision.ExecuteWindow)
}

func (e *eventStream) encodeEvent(event decision.Event, validFor time.Duration) error {
	converted := e.getNames(event.View.Spec.ID).convertEvent(&event)
	converted.ValidFor = client.Duration(validFor)
	e.writePosition()
	e.buffer.WriteString("event: ")
	e.buffer.WriteString(string(event.Type))
	e.buffer.WriteString("\ndata: ")
	if err := json.NewEncoder(&e.buffer).Encode(converted); err != nil {
		return err
	}
	return e.buffer.WriteByte('\n')
}

func (e *eventStream) writeCheckpoint() {
	e.buffer.WriteString(": keepalive\n")
	e.writePosition()
	e.buffer.WriteByte('\n')
}

func (e *eventStream) writePosition() {
	current := e.position
	if !e.catchUp.time.IsZero() {
		current = e.catchUp
	}
	fmt.Fprintf(&e.buffer, "elapsed: %.3fs\nid: ", time.Since(e.startedAt).Seconds())
	e.buffer.Write(current.appendText(e.buffer.AvailableBuffer()))
	e.buffer.WriteByte('\n')
}

func (e *eventStream) flush(timeout time.Duration) error {
	if e.buffer.Len() == 0 {
		return nil
	}
	controller := http.NewResponseController(e.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := e.buffer.WriteTo(e.writer); err != nil {
		return err
	}
	return controller.Flush()
}
