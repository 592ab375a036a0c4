package feed

import (
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// callQueues has the calls of centres that have no reply yet.
type callQueues struct {
	// unread are served in the next Advance, and held once the host has finished a read of the disk.
	unread, held []rpc.Event
	// writes has the request of each handle of Host.Open and Host.Resolve.
	writes map[any]startedWrite
	// finished get their reply in the next Advance, and heldFinished after a read of the disk.
	finished, heldFinished []finishedWrite
}

type startedWrite struct {
	request rpc.Request
	// namesErr is the error of resolveRequest. It replaces the host's own decision.CodeInvalid.
	namesErr error
}

// finishedWrite is an open or resolve call that is on disk, or that was refused with err.
type finishedWrite struct {
	request  rpc.Request
	decision decision.ID
	isRepeat bool
	err      error
}

// HandleCall takes each event of rpc.KindCentreCall. It ignores one that is not from a centre.
func (s *Station) HandleCall(event rpc.Event) {
	// The endpoint delivers a write only once, and bounds their number. None is ever held.
	if s.findSender(event.Peer) != nil && (event.Request.IsAtMostOnce || len(s.calls.unread)+len(s.calls.held) < maxUnreadMessages) {
		s.calls.unread = append(s.calls.unread, event)
	}
}

// CompleteWrite takes the result of the Host.Open or Host.Resolve that returned handle, once that is on disk. It ignores any other handle.
func (s *Station) CompleteWrite(handle any, id decision.ID, isRepeat bool, err error) {
	if opened, isFound := s.calls.writes[handle]; isFound {
		if opened.namesErr != nil && decision.GetErrorCode(err) == decision.CodeInvalid {
			err = opened.namesErr
		}
		s.calls.finished = append(s.calls.finished, finishedWrite{opened.request, id, isRepeat, err})
		delete(s.calls.writes, handle)
	}
}

// RetryCalls repeats, in the next Advance, the calls of Host that returned decision.ErrPending.
func (s *Station) RetryCalls() {
	q := &s.calls
	q.unread, q.held = append(q.unread, q.held...), nil
	q.finished, q.heldFinished = append(q.finished, q.heldFinished...), nil
}

func (s *Station) advanceCalls(now clock.Now) {
	q := &s.calls
	for ; len(q.unread) > 0; q.unread = q.unread[1:] {
		if event := q.unread[0]; !s.serveCall(now, &event) {
			q.held = append(q.held, event)
		}
	}
	for ; len(q.finished) > 0; q.finished = q.finished[1:] {
		if write := q.finished[0]; !s.sendReply(now, write.request, s.describeWrite(now, &write)) {
			q.heldFinished = append(q.heldFinished, write)
		}
	}
}

// serveCall returns false if the call has to wait for a read of the disk.
func (s *Station) serveCall(now clock.Now, event *rpc.Event) (isServed bool) {
	call, err := DecodeCall(event.Body)
	from := s.findSender(event.Peer)
	if from == nil {
		return true
	}
	// A centre that asks is waiting for the entry, which has the level and threshold that a view lacks.
	if queued := from.items[call.Decision]; err == nil && call.Operation == OperationGet && queued != nil && queued.isQueued {
		from.offerEntry(now, queued.entry, priorityUrgent)
	}
	switch centre := s.fleet.FindByID(event.Peer); {
	case event.Type != rpc.EventRequest:
	case err != nil || call.Operation.IsWrite() && !event.Request.IsAtMostOnce:
		s.config.RPC.Reject(now, event.Request)
	case call.Operation.IsWrite() && !centre.CanOperate:
		s.sendReply(now, event.Request, describeError(decision.NewError(decision.CodeInvalid, "", "the member's fleet file does not permit centre %q to operate", centre.Name)))
	case call.Operation == OperationGet:
		return s.sendReply(now, event.Request, s.describeDecision(now, call.Decision))
	case call.Operation == OperationPing:
		// A call that is issued after the reply passes the test of startOpening, with both clocks at their limits.
		return now.Mono-s.config.StartedAt < 4*s.config.MaxClockError || s.sendReply(now, event.Request, s.answerPing(now, call))
	case call.Operation == OperationPlan:
		return s.sendReply(now, event.Request, s.planDecision(now, call))
	case call.Operation == OperationOpen:
		s.startOpening(now, event.Request, call)
	default:
		s.calls.writes[s.host.Resolve(now, call.Decision, call.Resolution)] = startedWrite{request: event.Request}
	}
	return true
}

func (s *Station) answerPing(now clock.Now, call *Call) *Reply {
	if age := now.Wall.Sub(call.IssuedAt).Abs(); age > CallLifetime {
		return describeError(decision.NewError(decision.CodeUnavailable, "", "the clocks of the station and the centre differ by about %v", age.Round(time.Second)))
	}
	if len(call.KeyTags) == 0 {
		return s.describeAction(now, call.Action)
	}
	owner, _, err := s.host.FindKeyOwner(call.KeyTags)
	if err != nil {
		return describeError(err)
	}
	return &Reply{IsAvailable: true, KeyOwner: owner}
}

func (s *Station) planDecision(now clock.Now, call *Call) *Reply {
	request, err := s.resolveRequest(call)
	if err != nil {
		return describeError(err)
	}
	plans, err := s.host.Plan(now, request)
	if err != nil {
		return describeError(err)
	}
	return &Reply{Plans: &plans}
}

func (s *Station) startOpening(now clock.Now, request rpc.Request, call *Call) {
	// The endpoint does not recognize a copy after rpc.ReplyRetention, or of a call that the previous process received.
	if age := now.Wall.Sub(call.IssuedAt); age.Abs() > CallLifetime || age+2*s.config.MaxClockError > now.Mono-s.config.StartedAt {
		s.sendReply(now, request, &Reply{})
		return
	}
	if call.ActionVersion != 0 && call.ActionVersion != s.actions.getVersion(call.Request.Action) {
		s.sendReply(now, request, describeError(decision.NewError(decision.CodeConflict, ActionVersionField, "the action has had another decision, or the station has restarted")))
		return
	}
	// The host looks the key up even if the fleet lacks a member.
	resolved, namesErr := s.resolveRequest(call)
	resolved.Centre = request.Peer
	s.calls.writes[s.host.Open(now, resolved)] = startedWrite{request, namesErr}
}

// resolveRequest returns the whole request even with an error. An unknown member has the empty name.
func (s *Station) resolveRequest(call *Call) (request decision.Request, err error) {
	request = call.Request
	request.KeyScope, request.Members = decision.KeyScopeCentres, make([]string, len(call.Members))
	for index, id := range call.Members {
		if member := s.fleet.FindByID(id); member != nil {
			request.Members[index] = member.Name
		} else {
			err = decision.NewError(decision.CodeInvalid, "members", "the member's fleet file (revision %v) has no station with ID %d", s.fleet.GetRevision(), id)
		}
	}
	if err == nil && call.MemberNames != DigestNames(s.fleet, call.Members) {
		request.HasMismatchedNames = true
		err = decision.NewError(decision.CodeInvalid, "members",
			"the member's fleet file (revision %v) gives these stations other names than the centre's; reload the one that is out of date", s.fleet.GetRevision())
	}
	return request, err
}

// describeWrite returns nil for decision.ErrPending, like describeDecision and describeError.
func (s *Station) describeWrite(now clock.Now, write *finishedWrite) *Reply {
	if write.err != nil {
		return describeError(write.err)
	}
	reply := s.describeDecision(now, write.decision)
	if reply != nil {
		reply.IsRepeat, reply.Refusal = write.isRepeat, nil // The write took effect, even if it cannot be read now.
	}
	return reply
}

func (s *Station) describeDecision(now clock.Now, id decision.ID) *Reply {
	view, err := s.host.Get(now, id)
	switch {
	case err != nil:
		return describeError(err)
	case view.Spec.Rounds == 0:
		return &Reply{}
	default:
		return &Reply{Entry: newViewEntry(&view, s.config.Self), Progress: Progress{view.MissingVotes, view.Unreachable, view.Status == decision.StatusPending}}
	}
}

func describeError(err error) *Reply {
	if errors.Is(err, decision.ErrPending) {
		return nil
	}
	refusal, isRefusal := errors.AsType[*decision.Error](err)
	if !isRefusal {
		return &Reply{}
	}
	copied := *refusal
	copied.Message = TruncateText(copied.Message, maxErrorBytes)
	return &Reply{Refusal: &copied}
}

// sendReply returns false for nil. It declines a call that it has not served, so that the centre turns to another member.
func (s *Station) sendReply(now clock.Now, request rpc.Request, reply *Reply) (isSent bool) {
	switch {
	case reply == nil:
		return false
	case reply.IsServed():
		s.config.RPC.Reply(now, request, reply.Encode())
	default:
		s.config.RPC.Decline(now, request, reply.Encode())
	}
	return true
}
