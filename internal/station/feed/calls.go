package feed

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

type callKey struct {
	centre fleet.StationID
	id     uint64
}

type loggedCall struct {
	key      callKey
	forgetAt time.Duration
}

// answeredCall is a call whose write has ended, with err if it was refused.
type answeredCall struct {
	key      callKey
	decision decision.ID
	err      error
	// isRepeat means that the call found its change already made.
	isRepeat bool
}

// callLog makes a call that writes run at most once. Without it, a copy of a refused call could
// open the decision after the operator was told that nothing was opened.
type callLog struct {
	// replies holds nil while a call waits for its write.
	replies map[callKey][]byte
	// order is oldest first. A call is not forgotten before an older one.
	order   []loggedCall
	waiting map[decision.ID][]answeredCall
	// held has the answered calls whose reply waits for a read of the disk.
	answered, held []answeredCall
	// actionPings has the IDs of the last pings about an action, oldest first.
	actionPings []uint64
}

// addActionPing returns false for a copy of a recent ping. On a slow link, a copy arrives after the centre has its answer.
func (l *callLog) addActionPing(id uint64) (isNew bool) {
	const maxActionPings = 64
	if isNew = !slices.Contains(l.actionPings, id); isNew {
		l.actionPings = append(l.actionPings[max(len(l.actionPings)+1-maxActionPings, 0):], id)
	}
	return isNew
}

func newCallLog() callLog {
	return callLog{replies: map[callKey][]byte{}, waiting: map[decision.ID][]answeredCall{}}
}

func (l *callLog) forgetExpired(now clock.Now) {
	for ; len(l.order) > 0 && now.Mono >= l.order[0].forgetAt; l.order = l.order[1:] {
		delete(l.replies, l.order[0].key)
	}
}

// serveCall returns false if the call has to wait for a read of the disk.
func (s *Station) serveCall(now clock.Now, from *sender, call *Call) (isServed bool) {
	key := callKey{from.centre, call.ID}
	var reply *Reply
	switch call.Operation {
	case OperationGet:
		// A centre that asks is waiting for the entry, which has the level and threshold that a view lacks.
		if queued := from.items[call.Decision]; queued != nil && queued.isQueued {
			from.offerEntry(now, queued.entry, priorityUrgent)
		}
		reply = s.describeDecision(now, call.Decision)
	case OperationPing:
		// A call that is issued after the reply passes the test of applyWrite, with both clocks at their limits.
		if now.Mono-s.config.StartedAt < 4*s.config.MaxClockError {
			return true
		}
		if len(call.Responders) > 0 && !s.fleet.FindByID(key.centre).CanOperate {
			return true
		}
		if reply = s.answerPing(now, call); call.IsCancellation && reply != nil && reply.IsAvailable {
			return s.serveCancellationPing(now, key, call, reply)
		}
	case OperationPlan:
		reply = s.planDecision(now, call)
	default:
		return s.serveWrite(now, key, call)
	}
	if reply != nil {
		s.sendReply(key, reply)
	}
	return reply != nil
}

func (s *Station) answerPing(now clock.Now, call *Call) *Reply {
	if age := now.Wall.Sub(call.IssuedAt); age.Abs() > CallLifetime {
		return describeError(decision.NewError(decision.CodeUnavailable, "", "the clocks of the station and the centre differ by about %v", age.Abs().Round(time.Second)))
	}
	reply := &Reply{IsAvailable: true, AnsweredAt: now.Wall, MayLackAttempts: s.host.MayLackAttempts(now, call.EndedSpec)}
	var err error
	if call.EndedSpec != nil {
		reply.Attempt, reply.MaySwitch, err = s.host.FindLocalSwitchingAttempt(call.EndedSpec)
		if err == nil && !reply.MaySwitch && !call.IsCancellation && len(call.Responders) == 0 {
			reply.AddedMembers, err = s.host.ListAddedMembers(call.EndedSpec)
			reply.AddedMembers = reply.AddedMembers[:min(len(reply.AddedMembers), protocol.MaxMembers)]
		}
		if err == nil && !reply.MaySwitch && len(call.Responders) > 0 {
			s.host.DenyRetries(now, call.EndedSpec, call.Responders)
		} else if err == nil && !reply.MaySwitch && !call.IsCancellation && s.calls.addActionPing(call.ID) {
			s.host.LogActionAnswer(now, call.EndedSpec)
		}
	} else if len(call.KeyTags) > 0 {
		reply.Attempt, reply.MaySwitch, err = s.host.FindKeyOwner(call.KeyTags)
		if reply.Attempt.IsZero() && reply.MaySwitch {
			reply.MayLackAttempts, reply.MaySwitch = true, false
		}
	}
	if err != nil {
		return describeError(err)
	}
	return reply
}

// serveCancellationPing sends reply once the cancellation is on disk. Until then the centre repeats the call.
func (s *Station) serveCancellationPing(now clock.Now, key callKey, call *Call, reply *Reply) (isServed bool) {
	if call.EndedSpec == nil || !s.fleet.FindByID(key.centre).CanOperate {
		return true
	}
	isSaved, err := s.host.LearnCancellation(now, call.EndedSpec, s.identifyCancellation(now, key.centre, call))
	if isSaved {
		s.sendReply(key, reply)
	}
	return !errors.Is(err, decision.ErrPending)
}

// identifyCancellation replaces a call.IssuedAt that is missing, as from an earlier version. One that seems to be ahead stays,
// since the station's whole tower may be behind, and an earlier time would precede a retry that is already open.
func (s *Station) identifyCancellation(now clock.Now, centre fleet.StationID, call *Call) decision.Cancellation {
	if call.IssuedAt.IsZero() {
		corrected, _ := s.host.GetCorrectedTime(now)
		call.IssuedAt = decision.TruncateTime(corrected)
	}
	return decision.Cancellation{Origin: centre, At: call.IssuedAt}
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

func (s *Station) serveWrite(now clock.Now, key callKey, call *Call) (isServed bool) {
	log := &s.calls
	log.forgetExpired(now)
	if reply, isRepeat := log.replies[key]; isRepeat || len(log.order) == maxRememberedCalls {
		if reply != nil {
			s.output = append(s.output, Envelope{Peer: key.centre, Payload: reply, IsUrgent: true})
		}
		return true
	}
	id, err := s.applyWrite(now, s.fleet.FindByID(key.centre), call)
	if errors.Is(err, decision.ErrPending) {
		return false
	}
	log.replies[key], log.order = nil, append(log.order, loggedCall{key, now.Mono + replyRetention + s.getMaxPostdating(call)})
	// A centre counts a refusal that names another attempt as a saved cancellation.
	refusal, isRefusal := errors.AsType[*decision.Error](err)
	hasWrite := err == nil || call.Operation == OperationCancel && isRefusal && !refusal.Attempt.IsZero()
	if !hasWrite || s.host.IsSaved(id) {
		log.answered = append(log.answered, answeredCall{key, id, err, true})
	} else {
		log.waiting[id] = append(log.waiting[id], answeredCall{key: key, err: err, isRepeat: call.Operation == OperationOpen && !s.host.WasJustOpened(id)})
	}
	return true
}

// getMaxPostdating returns what a centre of an earlier version may have added to call.IssuedAt, so that a retry follows a cancellation by every clock.
func (s *Station) getMaxPostdating(call *Call) time.Duration {
	if call.Request.RetryOf.IsZero() {
		return 0
	}
	return 2 * s.config.MaxClockError
}

var errCallExpired = errors.New("the call is too old, or older than this process")

func (s *Station) applyWrite(now clock.Now, centre *fleet.Station, call *Call) (decision.ID, error) {
	if !centre.CanOperate {
		return decision.ID{}, decision.NewError(decision.CodeInvalid, "", "the member's fleet file does not permit centre %q to operate", centre.Name)
	}
	if call.Operation == OperationCancel {
		return call.Decision, s.host.Cancel(now, call.Decision, call.Note, call.Caller, s.identifyCancellation(now, centre.ID, call))
	}
	if call.Operation == OperationResolve {
		return call.Decision, s.host.Resolve(now, call.Decision, call.Resolution)
	}
	// The log says nothing of a call that it has forgotten, or that the previous process received.
	age := now.Wall.Sub(call.IssuedAt)
	if age > CallLifetime || -age > CallLifetime+s.getMaxPostdating(call) || age+2*s.config.MaxClockError > now.Mono-s.config.StartedAt {
		return decision.ID{}, errCallExpired
	}
	// The host looks the key up, and makes a refusal hold, even if the fleet lacks a member.
	request, resolveErr := s.resolveRequest(call)
	id, err := s.host.Open(now, request)
	if resolveErr != nil && decision.GetErrorCode(err) == decision.CodeInvalid {
		err = resolveErr
	}
	return id, err
}

// resolveRequest returns the whole request even with an error. An unknown member has the empty name.
func (s *Station) resolveRequest(call *Call) (request decision.Request, err error) {
	request = call.Request
	request.ReceivedAt, request.HasCentreTime = call.IssuedAt, !call.HasStationTime
	request.KeyScope, request.Members = decision.KeyScopeCentres, make([]string, len(call.Members))
	for index, id := range call.Members {
		if member := s.fleet.FindByID(id); member != nil {
			request.Members[index] = member.Name
		} else {
			err = decision.NewError(decision.CodeInvalid, "members", "the member's fleet file (revision %v) has no station with ID %d", s.fleet.GetRevision(), id)
		}
	}
	if err == nil && call.MemberNames != (NamesDigest{}) && call.MemberNames != DigestNames(s.fleet, call.Members) {
		request.HasMismatchedNames = true
		err = decision.NewError(decision.CodeInvalid, "members",
			"the member's fleet file (revision %v) gives these stations other names than the centre's; reload the one that is out of date", s.fleet.GetRevision())
	}
	return request, err
}

// ObserveAnswer takes each engine.Answer.
func (s *Station) ObserveAnswer(id decision.ID, err error) {
	for index, call := range s.calls.waiting[id] {
		s.calls.answered = append(s.calls.answered, answeredCall{call.key, id, cmp.Or(err, call.err), call.isRepeat || index > 0 || id.Initiator() != s.config.Self})
	}
	delete(s.calls.waiting, id)
}

func (s *Station) replyToAnswered(now clock.Now) {
	for _, call := range s.calls.answered {
		var reply *Reply
		if call.err != nil {
			reply = describeError(call.err)
		} else if reply = s.describeDecision(now, call.decision); reply == nil {
			s.calls.held = append(s.calls.held, call)
			continue
		} else {
			reply.IsRepeat, reply.Refusal = call.isRepeat, nil // The write took effect, even if it cannot be read now.
			reply.IsLoneCancellation = reply.Entry != nil && reply.Entry.Own.Reason == decision.ReasonCancelled && s.host.HasCancelledAlone(call.decision)
		}
		encoded := s.sendReply(call.key, reply)
		if _, isLogged := s.calls.replies[call.key]; isLogged {
			s.calls.replies[call.key] = encoded
		}
	}
	s.calls.answered = nil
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

// describeError returns nil for decision.ErrPending.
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

func (s *Station) sendReply(key callKey, reply *Reply) []byte {
	reply.CallID = key.id
	encoded := Encode(reply)
	s.output = append(s.output, Envelope{Peer: key.centre, Payload: encoded, IsUrgent: true})
	return encoded
}
