package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	flushThresholdBytes = 16 << 10
	// streamWriteTimeout is how long a listener may block a write, or leave data unacknowledged.
	streamWriteTimeout = 5 * time.Second
)

var (
	errListenerBehind = errors.New("the listener fell behind the event ring")
	errListenerClosed = errors.New("the controller closed the connection before execute")
	errWindowClosed   = errors.New("the execution window closed before execute was written")
)

// InterlockInput is exported because huma ignores the fields of an unexported embedded struct.
type InterlockInput struct {
	HasInterlock bool `header:"Gonogo-Interlock" doc:"While a controller with this header is connected, the station acts only on a yes that was also cast with it."`
}

type eventsInput struct {
	InterlockInput
	Role        client.Role `query:"role" enum:"observer,controller" default:"observer" doc:"Only a controller receives execute. A station lets its group reach GO only while one is connected."`
	Cursor      string      `query:"cursor" doc:"The last id line received. Without one, the stream starts with the events that need action now."`
	HasRechecks bool        `header:"Gonogo-Recheck" doc:"With Gonogo-Interlock: the controller repeats its yes after each check. When it connects or answers heartbeats again, the station waits for the next one."`
	LastEventID string      `header:"Last-Event-ID" doc:"Overrides cursor."`
	Heartbeat   bool        `header:"Gonogo-Heartbeat" doc:"Required of a controller: the stream has a heartbeat event every second, and counts as connected only while the controller answers them."`
}

// eventStream serves one listener.
type eventStream struct {
	*server
	subscription
	output streamOutput
	// calls is nil unless the connection is upgraded.
	calls  *callReader
	buffer bytes.Buffer
	// catchUp, while its time is set, is sent in place of position: a listener that disconnects before
	// the catch-up ends must repeat the rest of it.
	catchUp    cursor
	backlogIDs map[string]bool
	entries    []*entry
	// executor is nil at a control centre.
	executor     Executor
	wasOverdue   bool
	hasSentStart bool
}

func (s *server) streamEvents(ctx context.Context, input *eventsInput) (*huma.StreamResponse, error) {
	executor, isStation := s.Backend.(Executor)
	if input.Role == client.RoleController {
		if !isStation {
			return nil, decision.NewError(decision.CodeInvalid, "role", "a control centre never sends execute; connect the controller to its station")
		} else if !input.Heartbeat {
			return nil, decision.NewError(decision.CodeInvalid, "Gonogo-Heartbeat",
				`a controller must send the header "Gonogo-Heartbeat: true", and POST the data of each heartbeat event to /v1/heartbeat`)
		}
	}
	from, err := parseCursor(cmp.Or(input.LastEventID, input.Cursor))
	if err != nil {
		return nil, err
	}
	return newStreamResponse(func(writer http.ResponseWriter, request *http.Request) {
		ctx, disconnect := context.WithCancel(request.Context())
		defer disconnect()
		added := &listener{
			id: rand.Text(), role: input.Role, wake: make(chan struct{}, 1), disconnect: disconnect, startedAt: time.Now(),
			socket: findRawSocket(ctx), hasRechecks: input.HasRechecks && input.Role == client.RoleController,
		}
		added.hasInterlock.Store(input.HasInterlock && input.Role == client.RoleController)
		subscribed, err := s.Hub.subscribe(added, from)
		if err != nil {
			s.describeError(err).write(writer)
			return
		}
		defer s.Hub.unsubscribe(subscribed.listener)
		if subscribed.socket != nil {
			if err := setUserTimeout(subscribed.socket, streamWriteTimeout); err != nil {
				s.Logger.Warn("cannot set TCP_USER_TIMEOUT on an event stream", "error", err)
			}
		}
		stream := &eventStream{server: s, subscription: subscribed, executor: executor}
		if input.Role == client.RoleController && isUpgradeRequested(request) {
			err = stream.runUpgraded(ctx, writer, from)
		} else {
			stream.output = startResponseOutput(writer)
			err = stream.run(ctx, from)
		}
		if err != nil && ctx.Err() == nil && !s.Hub.isClosed() {
			s.Logger.Warn("event listener disconnected", "role", input.Role, "address", request.RemoteAddr, "error", err)
		}
	}), nil
}

// runUpgraded is run on a connection that also carries the controller's calls.
func (e *eventStream) runUpgraded(ctx context.Context, writer http.ResponseWriter, from cursor) error {
	// The HTTP server neither waits for this connection nor closes it.
	e.upgradedStreams.Add(1)
	defer e.upgradedStreams.Done()
	defer context.AfterFunc(e.closed, e.disconnect)()
	connection, err := upgradeConnection(ctx, writer)
	if err != nil {
		return err
	}
	defer findConnection(ctx).Close()
	e.output, e.calls = connection, e.newCallReader(connection.input)
	go func() {
		defer e.disconnect()
		if err := e.calls.serveCalls(ctx); errors.Is(err, bufio.ErrTooLong) {
			e.Logger.Warn("a controller is disconnected for a line above the limit", "limit_bytes", maxBodyBytes, "token", getCallerName(ctx))
		}
	}()
	return e.run(ctx, from)
}

func (e *eventStream) run(ctx context.Context, from cursor) error {
	var replayed <-chan replayBatch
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
	keepalive := clock.WaitForTick(client.KeepaliveInterval)
	var heartbeats <-chan time.Time
	if e.role == client.RoleController {
		heartbeats = clock.WaitForTick(client.HeartbeatInterval)
	}
	var replies <-chan callReply
	if e.calls != nil {
		replies = e.calls.replies
	}
	for checkpointDue, hubClosed := true, e.Hub.closed; ; {
		now := e.Hub.now()
		if err := e.writePublished(ctx); err != nil {
			return err
		}
		if checkpointDue {
			e.position.time = now // An idle listener's cursor stays recent, which keeps a later replay short.
			e.writeCheckpoint()
		}
		if err := e.flush(); err != nil || hubClosed == nil && (e.calls == nil || e.calls.pendingCount.Load() == 0) {
			return err
		}
		checkpointDue = false
		select {
		case <-e.wake:
		case batch, hasMore := <-replayed:
			if err := e.writeReplayed(ctx, batch, from.time); err != nil {
				return err
			}
			if checkpointDue = true; !hasMore {
				replayed = nil
				e.endCatchUp()
			}
		case <-keepalive:
			checkpointDue, keepalive = true, clock.WaitForTick(client.KeepaliveInterval)
		case <-heartbeats:
			heartbeats = clock.WaitForTick(client.HeartbeatInterval)
			if err := e.writeHeartbeat(ctx); err != nil {
				return err
			}
		case reply := <-replies:
			if err := e.calls.encodeReply(&e.buffer, reply); err != nil {
				return err
			}
		case <-hubClosed:
			hubClosed = nil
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
// A controller with an interlock also gets those with a YES, which it may not have approved.
func (e *eventStream) writeBacklogEvent(ctx context.Context, event decision.Event) error {
	if event.Type == decision.EventProposed {
		getCtx, cancel := context.WithTimeout(ctx, backendTimeout)
		defer cancel()
		view, err := e.Backend.Get(getCtx, event.View.Spec.ID)
		if decision.GetErrorCode(err) == decision.CodeNotFound {
			return nil
		}
		needsVote := view.Vote == protocol.VoteNone && !e.Hub.now().After(getVoteBy(&view.Spec))
		needsApproval := view.Vote == protocol.VoteYes && e.hasInterlock.Load()
		if err != nil || view.Status != decision.StatusPending || !needsVote && !needsApproval {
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
	if err := e.encodeEvent(event, time.Time{}); err != nil || e.buffer.Len() < flushThresholdBytes {
		return err
	}
	return e.flush()
}

// sendExecute is the only path by which an execute reaches a listener. Earlier events are flushed first,
// so that the result of the last write is that of the execute alone.
func (e *eventStream) sendExecute(ctx context.Context, event decision.Event) error {
	if e.role != client.RoleController {
		return nil
	}
	if err := e.flush(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	return e.executor.DeliverExecute(ctx, event.View.Spec.ID, func(expiresAt time.Time) error {
		if !e.isOpen() {
			return errListenerClosed // The kernel would accept the write.
		}
		if err := e.encodeEvent(event, expiresAt); err != nil {
			return err
		}
		return e.flushBy(expiresAt)
	})
}

// encodeEvent derives valid_for, sent_at and elapsed from one reading of the clock, so that no pause can move their
// sum past expiresAt. Only an execute uses expiresAt.
func (e *eventStream) encodeEvent(event decision.Event, expiresAt time.Time) error {
	converted := e.views.getGroupNames(&event.View.Spec).convertEvent(&event)
	now := time.Now()
	if event.Type == decision.EventExecute {
		if !now.Before(expiresAt) {
			return errWindowClosed
		}
		converted.ValidFor, converted.SentAt = client.Duration(expiresAt.Sub(now)), new(e.Hub.readClock(now))
	}
	return e.encodeMessage(now, string(event.Type), converted)
}

func (e *eventStream) encodeMessage(now time.Time, eventType string, data any) error {
	e.writePosition(now)
	e.buffer.WriteString("event: ")
	e.buffer.WriteString(eventType)
	e.buffer.WriteString("\ndata: ")
	if err := json.NewEncoder(&e.buffer).Encode(data); err != nil {
		return err
	}
	return e.buffer.WriteByte('\n')
}

func (e *eventStream) writeCheckpoint() {
	e.buffer.WriteString(": keepalive\n")
	e.writePosition(time.Now())
	e.buffer.WriteByte('\n')
}

func (e *eventStream) writePosition(now time.Time) {
	current := e.position
	if !e.catchUp.time.IsZero() {
		current = e.catchUp
	}
	if !e.hasSentStart {
		e.hasSentStart = true
		start := e.Hub.readClock(e.startedAt)
		fmt.Fprintf(&e.buffer, "start: {\"process\":%q,\"uptime\":%q}\n", start.Process, start.Uptime)
	}
	fmt.Fprintf(&e.buffer, "elapsed: %.3fs\nid: ", now.Sub(e.startedAt).Truncate(time.Millisecond).Seconds())
	e.buffer.Write(current.appendText(e.buffer.AvailableBuffer()))
	e.buffer.WriteByte('\n')
}

func (e *eventStream) flush() error { return e.flushBy(time.Now().Add(streamWriteTimeout)) }

func (e *eventStream) flushBy(deadline time.Time) error {
	if e.buffer.Len() == 0 {
		return nil
	}
	defer e.buffer.Reset()
	return e.output.writeBy(deadline, e.buffer.Bytes())
}
