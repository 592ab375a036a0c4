package actionsync

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// maxHeldRequests of one action allow two rounds of each member at once. A sender repeats one that is evicted.
const maxHeldRequests = 2 * protocol.MaxMembers

// requestBody is the body of a request of rpc.KindActionState. Later versions may append fields to it, and to replyBody.
type requestBody struct {
	id decision.ActionID
	// needsForwarding means that the sender reaches no quorum, so the receiver runs a round of its own.
	needsForwarding bool
	state           action.State
}

func (b *requestBody) code(c *codec.Coder) {
	c.Fixed(b.id[:])
	c.Flags(&b.needsForwarding)
	b.state.Code(c)
}

type replyBody struct {
	// isEqual means that the state is that of the request, and is left out.
	isEqual bool
	action.Reply
}

func (b *replyBody) code(c *codec.Coder) {
	c.Flags(&b.isEqual)
	b.Code(c)
}

// heldRequest waits for its action to be settled.
type heldRequest struct {
	rpc.Request
	state action.State
}

// HandleEvent takes an event of rpc.KindActionState. A malformed body changes nothing.
func (t *Table) HandleEvent(now clock.Now, event *rpc.Event) {
	if round, isOwn := event.Owner.(*Round); isOwn {
		t.handleRoundEvent(now, round, event)
		return
	}
	var body requestBody
	sender := t.fleet.FindByID(event.Peer)
	if event.Type != rpc.EventRequest || codec.DecodePrefix(event.Body, body.code) != nil || sender == nil || t.actions[body.id] == nil && len(t.actions) >= maxActions {
		return
	}
	a := t.Acquire(body.id)
	defer t.Release(a)
	if sender.CanBeMember() || sender.CanOperate {
		t.mergeMessage(now, a, body.state)
		if body.needsForwarding && !t.fleet.FindByID(t.self).IsCentre {
			t.Spread(now, a, Question{Change: body.state, Priority: rpc.PriorityBulk}, SpreadTime)
		}
	}
	if !slices.ContainsFunc(a.requests, func(held heldRequest) bool { return held.Request == event.Request }) {
		a.requests = append(a.requests[max(len(a.requests)+1-maxHeldRequests, 0):], heldRequest{event.Request, body.state})
		t.RequestReview(a) // An attempt may have become overdue.
	}
}

func (t *Table) answerRequests(now clock.Now, a *Action, loss decision.DiskLoss) {
	if a.loadID == 0 && a.loadError != nil {
		a.requests = nil
	}
	for _, request := range a.requests {
		// This is all that the state of a centre that only observes can change: it closes the number of an attempt that has ended.
		if slices.ContainsFunc(a.state.Attempts, func(attempt action.Attempt) bool {
			return attempt.Number == request.state.Closed && attempt.Status.IsVoid()
		}) {
			t.Merge(a, action.State{Closed: request.state.Closed})
		}
	}
	if len(a.requests) == 0 || !a.isSettled() {
		return
	}
	for _, request := range a.requests {
		reply := replyBody{Reply: a.buildReply(&request.state, loss)}
		if reply.isEqual = request.state.Covers(reply.State) && reply.State.Covers(request.state); reply.isEqual {
			reply.State = action.State{}
		}
		t.endpoint.Reply(now, request.Request, codec.Encode(reply.code))
	}
	a.requests = nil
}

// buildReply counts a first boot as a loss if the action is older than it.
func (a *Action) buildReply(request *action.State, loss decision.DiskLoss) action.Reply {
	if attempts := a.state.Attempts; !loss.IsReplacement && (len(attempts) == 0 || attempts[0].ID.CreatedAt().After(loss.Until)) {
		loss.Until = time.Time{}
	}
	return action.Reply{State: a.state.Summarize(request), LostBefore: loss.Until}
}
