package recovery

import (
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Endpoint is the part of rpc.Endpoint that the Reconciler uses.
type Endpoint interface {
	Start(now clock.Now, call rpc.Call) (rpc.CallID, error)
	SetBody(id rpc.CallID, body []byte)
	Cancel(id rpc.CallID)
	Reply(now clock.Now, request rpc.Request, body []byte)
	HasPacket(priority rpc.Priority) bool
	IsResponsive(peer fleet.StationID) bool
	ResetBackoff(now clock.Now, peer fleet.StationID)
}

// IsKind reports whether the events of kind go to Reconciler.HandleEvent, or at a centre to AnswerAtCentre.
func IsKind(kind rpc.Kind) bool {
	return kind == rpc.KindDecisionState || kind == rpc.KindRecentPage || kind == rpc.KindHistoryPage
}

// stateRequest is the rpc.Call.Owner of a request about one decision. A station has at most one outstanding.
type stateRequest struct {
	station fleet.StationID
	id      decision.ID
}

// sendRequest asks station until it answers, or replaces the content of the outstanding request. If the endpoint is full, the
// next round tries again.
func (r *Reconciler) sendRequest(now clock.Now, station fleet.StationID, request item, priority rpc.Priority, timeout time.Duration, replyBytes int) {
	key, body := stateRequest{station, request.id}, encodeStateRequest(&request)
	if call, isOutstanding := r.requests[key]; isOutstanding {
		r.config.RPC.SetBody(call, body)
	} else if call, err := r.config.RPC.Start(now, rpc.Call{
		Kind: rpc.KindDecisionState, Peers: []fleet.StationID{station}, Body: body, Priority: priority, Timeout: timeout,
		RetryInterval: minRetryDelay, ReplyBytes: replyBytes, Owner: key,
	}); err == nil {
		r.requests[key] = call
	}
}

func newSpecRequest(id decision.ID) item { return item{id: id, kind: itemForgotten, needsSpec: true} }

// requestSpec is sendRequest for a station that has no state to send.
func (r *Reconciler) requestSpec(now clock.Now, station fleet.StationID, id decision.ID, replyBytes int) {
	r.sendRequest(now, station, newSpecRequest(id), rpc.PriorityBulk, exchangeTimeout, replyBytes)
}

func (r *Reconciler) hasRequest(station fleet.StationID, id decision.ID) bool {
	return r.requests[stateRequest{station, id}] != 0
}

func (r *Reconciler) cancelRequest(station fleet.StationID, id decision.ID) {
	if key := (stateRequest{station, id}); r.hasRequest(station, id) {
		r.config.RPC.Cancel(r.requests[key])
		delete(r.requests, key)
	}
}

// isBudgetSpent reports whether background messages wait for the station's budget.
func (r *Reconciler) isBudgetSpent() bool { return r.config.RPC.HasPacket(rpc.PriorityBulk) }

// HandleEvent takes each event for which IsKind holds. A malformed message changes nothing.
func (r *Reconciler) HandleEvent(now clock.Now, event *rpc.Event) {
	if key, isStateRequest := event.Owner.(stateRequest); isStateRequest {
		r.cancelRequest(key.station, key.id)
	} else if event.Kind == rpc.KindRecentPage && event.Type == rpc.EventDone {
		r.endListRequest(now, event.Call)
	}
	if received, err := decodeMessage(event); err == nil && event.Peer != r.config.Self {
		r.handleMessage(now, &received)
	}
}

// handleMessage holds m back, with no effect so far, if it needs a read.
func (r *Reconciler) handleMessage(now clock.Now, m *message) {
	err := r.prefetchRecords(m)
	switch {
	case err != nil:
	case m.isRequest:
		var body []byte
		if body, err = r.answerMessage(now, m); err == nil {
			r.config.RPC.Reply(now, m.request, body)
		}
	case m.kind == rpc.KindDecisionState:
		r.receiveAnswer(now, m.from, &m.item)
	case m.kind == rpc.KindRecentPage:
		r.receiveListPage(now, m.from, m.list)
	default:
		err = r.receiveHistoryPage(now, m.from, m.list)
	}
	if errors.Is(err, decision.ErrPending) && len(r.heldMessages) < maxHeldMessages {
		r.heldMessages = append(r.heldMessages, *m)
	}
}

func (r *Reconciler) answerMessage(now clock.Now, m *message) (body []byte, err error) {
	switch m.kind {
	case rpc.KindRecentPage:
		return r.answerListRequest(m.from, m.list)
	case rpc.KindHistoryPage:
		return r.answerHistoryRequest(m.from, m.list)
	}
	e := r.findLiveEntry(now, m.item.id)
	if e == nil {
		if e, err = r.findEntry(now, m.item.id); err != nil {
			return nil, err
		}
	}
	answer := r.answerRequest(now, m.from, &m.item, e)
	if l := r.lookups[m.item.id]; l != nil && m.request.Priority == rpc.PriorityUrgent {
		r.expediteLookup(now, l, m.from)
	}
	return appendItem(nil, &answer), nil
}

// prefetchRecords starts all the reads of records that m needs, and returns decision.ErrPending until they are done.
func (r *Reconciler) prefetchRecords(m *message) (pending error) {
	ids := m.list.ids
	if m.kind == rpc.KindDecisionState && (m.isRequest || m.item.state.spec != nil) {
		ids = []decision.ID{m.item.id}
	}
	for _, id := range ids {
		if r.entries[id] != nil || r.config.Archive != nil {
			continue
		}
		if _, err := r.loadRecord(id); errors.Is(err, decision.ErrPending) {
			pending = err
		}
	}
	return pending
}
