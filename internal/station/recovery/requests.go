package recovery

import (
	"errors"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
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

// HandleEvent takes each event for which IsKind holds. A malformed message changes nothing.
func (r *Reconciler) HandleEvent(now clock.Now, event *rpc.Event) {
	if event.Owner == (memberProbe{}) {
		r.handleProbeEvent(now, event)
		return
	}
	if key, isStateRequest := event.Owner.(stateRequest); isStateRequest {
		r.cancelRequest(key.station, key.id)
	} else if event.Kind == rpc.KindRecentPage && event.Type == rpc.EventDone {
		r.catchUp.endListRequest(now, event.Call)
	}
	if received, err := decodeMessage(event); err == nil && event.Peer != r.config.Self {
		r.handleMessage(now, &received)
	}
}

// ResumeMessages follows the end or the timeout of a read.
func (r *Reconciler) ResumeMessages(now clock.Now) {
	held := r.heldMessages
	r.heldMessages = nil
	for index := range held {
		r.handleMessage(now, &held[index])
	}
}

// handleMessage holds m back, with no effect so far, if it needs a read.
func (r *Reconciler) handleMessage(now clock.Now, m *message) {
	r.ApplyChanges(now)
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
		r.catchUp.receiveListPage(now, m.from, m.list)
	default:
		err = r.history.receiveHistoryPage(now, m.from, m.list)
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
	e, err := r.findEntry(now, m.item.id)
	if err != nil {
		return nil, err
	}
	answer := r.answerRequest(now, m.from, &m.item, e)
	if l := r.finder.lookups[m.item.id]; l != nil && m.request.Priority == rpc.PriorityUrgent {
		r.finder.expediteLookup(now, l, m.from)
	}
	return codec.Encode(answer.code), nil
}

// prefetchRecords starts all the reads of records that m needs, and returns decision.ErrPending until they are done.
func (r *Reconciler) prefetchRecords(m *message) (pending error) {
	ids := m.list.IDs
	if m.kind == rpc.KindDecisionState && (m.isRequest || m.item.state.spec != nil) {
		ids = []decision.ID{m.item.id}
	}
	for _, id := range ids {
		if r.records.GetEntry(id) != nil || r.config.Archive != nil {
			continue
		}
		if _, err := r.records.Reader.LoadRecord(id); errors.Is(err, decision.ErrPending) {
			pending = err
		}
	}
	return pending
}
