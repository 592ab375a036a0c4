package operations

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
)

const (
	// maxDraftAge is the age at which a retry is no longer opened, because the process has paused or its clock has stepped.
	maxDraftAge = action.RoundTimeout + time.Second
	// draftSpreadTime is how long the round of a retry goes on after its caller's answer, for the silent nodes.
	draftSpreadTime = time.Minute
)

// openCall is an Open or a ConfirmRefusal. Its steps are, in order: the key (open_key.go), the lineage, the action's
// state, admission, for a retry its round, and the decision. Any of them can end in a repeat or a refusal.
type openCall struct {
	*Call
	service *Service
	request decision.Request
	// members is the stations that the request names and that can be members, in order of ID.
	members []fleet.StationID
	key     keyState
	// previous is the spec of RetryOf, and lineage that of the new attempt.
	previous *decision.Spec
	lineage  decision.Lineage
	// hasAskedMembers means that a round has brought the action's state up to date.
	hasAskedMembers bool
	// draftID, unless zero, is the retry whose round is running. It was created at draftedAt.
	draftID   decision.ID
	draftedAt clock.Now
	startedAt time.Duration
	refusal   error
	// savedRefusal, unless zero, is the ID under which the call's round saves refusal.
	savedRefusal decision.RefusalID
}

// Open validates, plans and admits a decision, or finds the one that its idempotency key has opened. The call ends once
// the decision is on disk and its route has accepted it. It sets Call.View and Call.IsRepeat.
func (s *Service) Open(now clock.Now, request decision.Request) *Call {
	c := s.newOpenCall(now, request)
	if request.IdempotencyKey == "" {
		return s.startCall(now, c.Call, c.findLineage)
	}
	return s.startCall(now, c.Call, c.queueForKey)
}

// ConfirmRefusal is the end of Open for a request that a centre refuses. previous is the spec of its RetryOf, or nil. The call
// ends with refusal, with an error that says less, or with the decision that an earlier send has opened.
func (s *Service) ConfirmRefusal(now clock.Now, request decision.Request, previous *decision.Spec, refusal error) *Call {
	c := s.newOpenCall(now, request)
	if c.previous = previous; previous != nil {
		c.action, c.lineage.Number = s.Actions.Acquire(previous.GetActionID()), previous.GetLineage().Number+1
	}
	return s.startCall(now, c.Call, c.refuse(refusal))
}

func (s *Service) newOpenCall(now clock.Now, request decision.Request) *openCall {
	c := &openCall{Call: &Call{}, service: s, request: request, startedAt: now.Mono}
	c.lineage = decision.Lineage{Number: 1, Listed: decision.ListRefusal(nil, request.AfterRefusal)}
	for _, name := range append(slices.Clip(request.Members), s.Self.Name) {
		if station := s.Fleet.FindByName(name); station != nil && station.CanBeMember() {
			c.members = append(c.members, station.ID)
		}
	}
	slices.Sort(c.members)
	c.members = slices.Compact(c.members)
	if request.RetryOf.IsZero() && request.IdempotencyKey != "" {
		c.action = s.Actions.Acquire(decision.NewKeyActionID(request.IdempotencyKey, request.Action, request.Test))
	}
	c.cleanUp = func(now clock.Now) {
		c.endDraft(now)
		c.leaveKeyQueue()
		if conflict, isRefusal := errors.AsType[*decision.Error](c.Err); isRefusal && conflict.Code == decision.CodeConflict {
			c.completeConflict(now, conflict)
			c.noteNamedAttempt(conflict.Attempt)
		}
	}
	return c
}

// completeConflict adds what the rules do not know: the request's field, and the age of a refusal.
func (c *openCall) completeConflict(now clock.Now, conflict *decision.Error) {
	switch s := c.service; {
	case conflict.Refusal != 0 && c.action != nil:
		conflict.RefusalAge = max(conflict.RefusalAge, s.Actions.GetRefusalAge(now, c.action, conflict.Refusal, s.Origin.StartedAt))
	case conflict.Field != "":
	case c.request.RetryOf.IsZero():
		conflict.Field = "idempotency_key"
	default:
		conflict.Field = "retry_of"
	}
}

func (c *openCall) getKeyDigest() decision.KeyDigest {
	return decision.NewKeyDigest(c.request.IdempotencyKey)
}

// findLineage ties a retry to its action.
func (c *openCall) findLineage(now clock.Now) (next step, err error) {
	s, request := c.service, &c.request
	if request.RetryOf.IsZero() {
		return c.checkAction, nil
	}
	if c.previous, err = s.findSpec(now, c.Call, request.RetryOf, c.members); err != nil {
		return nil, err
	}
	if c.previous == nil {
		if related := cmp.Or(s.calls.relatedAttempts[request.RetryOf], c.search.relatedID); !related.IsZero() {
			return c.deriveLostSpec(related), nil
		}
		notMember := c.newNotMemberError()
		switch view, err := s.Get(now, request.RetryOf); {
		case err == nil:
			return nil, decision.NewError(decision.CodeConflict, "retry_of", "decision %s may have switched equipment: its status is %q", request.RetryOf, view.Status)
		case decision.GetErrorCode(err) != decision.CodeNotFound:
			return nil, err
		case !c.search.hasInitiatorReply:
			return nil, decision.NewRetryError(decision.CodeUnavailable, "this station has no record of decision %s, and its initiator does not answer", request.RetryOf)
		case request.MayBeRepeat() && slices.ContainsFunc(c.members, func(member fleet.StationID) bool {
			return member != s.Self.ID && !slices.Contains(c.search.responders, member)
		}):
			return nil, decision.NewError(decision.CodeTimeout, "", "this request has opened nothing (%v), but a silent member may have opened an earlier one with its key", notMember)
		}
		return nil, notMember
	}
	c.action = s.Actions.Acquire(c.previous.GetActionID())
	s.recoverRecord(now, c.Call, c.previous)
	return c.deriveLineage, nil
}

func (c *openCall) newNotMemberError() error {
	return newInvalidError("retry_of", "this station is not a known member of decision %s", c.request.RetryOf)
}

// deriveLineage needs the previous attempt's spec, and its action.
func (c *openCall) deriveLineage(clock.Now) (step, error) {
	s, request := c.service, &c.request
	c.lineage.Number = c.previous.GetLineage().Number + 1
	lineage, err := decision.NewRetryLineage(c.previous, request)
	if !s.IsMemberOf(c.previous) {
		err = c.newNotMemberError()
	}
	if err != nil {
		return c.refuse(err), nil
	}
	c.lineage = lineage
	s.Actions.AddUnsaved(c.action, action.FromSpec(c.previous))
	return c.checkAction, nil
}

// checkAction opens only what is runnable in the station's own state. It tests admission before any round, so that busy is prompt.
func (c *openCall) checkAction(now clock.Now) (step, error) {
	var obstacle action.Obstacle
	if c.action != nil {
		if err := c.action.CheckReviewed(); err != nil {
			return nil, err
		}
		if next := c.findRepeat(); next != nil {
			return next, nil
		}
		obstacle = c.action.State().FindOpeningObstacle(c.getKeyDigest(), &c.lineage)
	}
	needsRound := !c.hasAskedMembers && c.needsFirstRound(now, obstacle)
	// A request that is still invalid or infeasible gets that answer again.
	if obstacle.Cause != action.CauseNone && obstacle.Cause != action.CauseRefused && !needsRound {
		return nil, obstacle.NewConflict()
	}
	plan, err := c.service.admit(now, &c.request, now)
	if err == nil && c.previous != nil && !c.hasAskedMembers {
		err = c.service.Network.CheckRoundLoad(now, c.members)
	}
	switch {
	case decision.GetErrorCode(err) == decision.CodeBusy && obstacle.Cause == action.CauseGo:
		return nil, obstacle.NewConflict()
	case err != nil:
		return c.refuse(err), nil
	case obstacle.Cause == action.CauseRefused:
		return nil, obstacle.NewConflict()
	case needsRound && c.previous == nil:
		return c.startLookup(now), nil
	case needsRound:
		c.startRound(now, actionsync.Question{Change: action.FromSpec(c.previous)})
		return c.judgePreparation, nil
	}
	id, err := c.service.drawID(now, c.request.IdempotencyKey)
	switch {
	case err != nil:
		return nil, err
	case c.previous == nil:
		return c.startDecision(now, id, &plan)
	}
	draft := decision.Spec{ID: id, Members: c.members, RetryOf: c.previous.ID, Lineage: c.lineage, VoteBy: min(plan.Spec.VoteBy+maxDraftAge, decision.MaxDeadline)}
	if _, isHeld := c.action.State().FindAttempt(id); isHeld {
		return nil, newUsedIDError(id)
	}
	c.draftID, c.draftedAt, c.service.calls.drafts[id] = id, now, true
	c.startRound(now, actionsync.Question{Change: action.FromSpec(&draft)})
	return c.judgeRetry, nil
}

// needsFirstRound reports whether the other nodes may know something that changes the answer.
func (c *openCall) needsFirstRound(now clock.Now, obstacle action.Obstacle) bool {
	switch {
	case c.previous == nil:
		return obstacle.Cause == action.CauseNone && c.mayLackKey(now)
	case obstacle.Cause == action.CauseNone:
		// Each refused draft stays in the state, so after one the station waits for a quorum before it adds another.
		return slices.ContainsFunc(c.action.State().Attempts, func(attempt action.Attempt) bool {
			return attempt.Number == c.lineage.Number && attempt.Rounds == 0 && attempt.ID.Initiator() == c.service.Self.ID
		})
	default:
		return obstacle.Cause == action.CauseAwaited || obstacle.Cause == action.CauseGo
	}
}

func (c *openCall) startRound(now clock.Now, question actionsync.Question) {
	question.Priority = c.service.chooseRoundPriority()
	c.service.setRound(c.Call, c.service.Actions.StartRound(now, c.action, question))
}

// judgePreparation brings the state up to date before a retry.
func (c *openCall) judgePreparation(now clock.Now) (next step, err error) {
	if next := c.findRepeat(); next != nil {
		return next, nil
	}
	if err := c.round.JudgePreparation(c.getKeyDigest(), &c.lineage, c.round.GetElapsed(now)); err != nil {
		return nil, err
	}
	c.hasAskedMembers = true
	return c.checkAction, nil
}

// judgeRetry opens the draft once a quorum has saved it. The plan allows for the time that this has taken.
func (c *openCall) judgeRetry(now clock.Now) (step, error) {
	s := c.service
	if err := c.round.JudgeRetry(c.draftID, c.round.GetElapsed(now)); decision.GetErrorCode(err) == decision.CodeConflict {
		// The attempt in the way may be that of an earlier send.
		c.endDraft(now)
		if next := c.findRepeat(); next != nil {
			return next, nil
		}
		return nil, err
	} else if err != nil {
		return nil, err
	}
	if age := now.Wall.Sub(c.draftedAt.Wall); age < 0 || age > maxDraftAge {
		return nil, decision.NewRetryError(decision.CodeUnavailable, "the station's clock has moved by %v during the round of the retry", age.Round(time.Millisecond))
	}
	plan, err := s.admit(now, &c.request, c.draftedAt)
	if err != nil {
		return c.refuse(err), nil
	}
	plan.Spec.RetryOf, plan.Spec.Lineage, plan.Spec.PriorBound = c.previous.ID, c.lineage, c.action.State().GetPriorBound(c.previous)
	next, err := c.startDecision(now, c.draftID, &plan)
	c.endDraft(now)
	return next, err
}

// endDraft lets the draft's round go on without the caller. A draft that has not become a decision never will.
func (c *openCall) endDraft(now clock.Now) {
	s, id := c.service, c.draftID
	if id.IsZero() {
		return
	}
	if delete(s.calls.drafts, id); s.live.Get(id) == nil {
		s.Actions.Abandon(c.action, id)
	}
	s.Actions.ContinueRound(now, c.round, draftSpreadTime, nil)
	c.draftID, c.round = decision.ID{}, nil
}

// awaitAdmission returns the step that ends the call with the decision of spec, once that is on disk and accepted by its route.
func (c *openCall) awaitAdmission(spec *decision.Spec) step {
	s, m := c.service, c.service.live.Get(spec.ID)
	c.ID = spec.ID
	return func(now clock.Now) (next step, err error) {
		switch {
		case m != nil && m.GetRefusal() != nil:
			c.ID, c.IsRepeat = decision.ID{}, false
			return c.refuse(m.GetRefusal()), nil //nolint:nilerr // The next step returns the refusal.
		case m != nil && !s.IsSaved(c.ID):
			return nil, decision.ErrPending
		}
		c.View, err = s.describeSpec(now, spec)
		return nil, err
	}
}

// refuse returns the step that ends the call with refusal. A refusal that says that nothing has switched needs a round first,
// if an earlier send or attempt may exist. An overloaded node never waits for one.
func (c *openCall) refuse(refusal error) step {
	s, request, code := c.service, &c.request, decision.GetErrorCode(refusal)
	return func(now clock.Now) (step, error) {
		s.countRefusal(refusal)
		c.endDraft(now)
		switch {
		case request.KeyScope == decision.KeyScopeCentres && !s.Self.IsCentre, request.Test:
			return nil, refusal // A centre confirms the refusals of its requests itself.
		case code == decision.CodeBusy && request.IdempotencyKey != "" && request.KeyUse == decision.KeyUseRepeat:
			return nil, decision.NewError(decision.CodeTimeout, "", "this request has opened nothing (%v), and the node is too busy to rule out an earlier one with its key", refusal)
		case code != decision.CodeInvalid && code != decision.CodeInfeasible, c.action == nil, c.previous == nil && !request.MayBeRepeat():
			return nil, refusal
		}
		c.refusal = refusal
		c.startRefusalRound(now, action.State{})
		return c.judgeRefusal, nil
	}
}

func (c *openCall) startRefusalRound(now clock.Now, change action.State) {
	question := actionsync.Question{Change: change}
	if c.previous != nil {
		question.Change.Merge(action.FromSpec(c.previous))
	}
	if c.request.MayBeRepeat() {
		question.Named, question.Optional = c.members, c.listRenamingCandidates()
	}
	c.startRound(now, question)
}

func (c *openCall) judgeRefusal(now clock.Now) (step, error) {
	if next := c.findRepeat(); next != nil {
		return next, nil
	}
	switch other, err := c.round.JudgeRefusal(c.round.GetElapsed(now)); {
	case decision.GetErrorCode(err) == decision.CodeTimeout:
		return nil, decision.NewError(decision.CodeTimeout, "", "this request has opened nothing (%v), but %v", c.refusal, err)
	case err != nil:
		return nil, err
	case other.IsZero() && c.mayMissRenamedMember(now):
		return nil, decision.NewError(decision.CodeTimeout, "",
			"this request has opened nothing (%v), but a silent station may be a renamed member with an earlier decision of its key", c.refusal)
	case other.IsZero():
		return c.closeKey(now)
	default:
		conflict := decision.NewError(decision.CodeConflict, "", "this request has opened nothing (%v), but attempt %s of its action may switch or have switched equipment", c.refusal, other)
		conflict.Attempt = other
		return nil, conflict
	}
}

// closeKey follows a round that has found no attempt that may switch. An earlier send may still be on its way, so the call
// ends with its refusal only after a second round has saved that at the members.
func (c *openCall) closeKey(now clock.Now) (step, error) {
	refusal, _ := errors.AsType[*decision.Error](c.refusal)
	switch {
	case !c.request.MayBeRepeat() || len(c.members) == 0:
		return nil, c.refusal
	case c.savedRefusal == 0:
		saved := c.round.State.NewRefusal(c.getKeyDigest(), decision.GetLowestRefusalID(now.Wall))
		c.savedRefusal = saved.ID
		c.startRefusalRound(now, action.State{Refusals: []action.Refusal{saved}})
		return c.judgeRefusal, nil
	case c.round.GetElapsed(now) > actionsync.MaxRefusalTime:
		return nil, decision.NewError(decision.CodeTimeout, "", "this request has opened nothing (%v), but the node has paused while it saved that refusal", c.refusal)
	}
	c.service.Actions.MarkRefusalAnswered(now, c.action, c.savedRefusal)
	answer := *refusal
	answer.Refusal = c.savedRefusal
	return nil, &answer
}

func (s *Service) countRefusal(err error) {
	if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Code == decision.CodeBusy {
		s.Counters.Busy++
	} else if ok && refusal.Code == decision.CodeInfeasible {
		s.Counters.Infeasible++
	}
}
