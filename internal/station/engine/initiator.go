package engine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// This file holds the steps of Open that come before and after planning.

// validatedRequest is a request that has passed every check but planning and admission.
type validatedRequest struct {
	planParameters planParameters
	// record has the fields that the request fixes. Planning adds the rest of the spec.
	record decision.Record
	// cancelled, unless nil, is the attempt whose cancellation covers the draft.
	cancelled *decision.Record
	// otherRetry, unless zero, is another retry of the action that leaves this station out.
	otherRetry decision.ID
}

// prepareDraft takes the buildDraftRecord of a request whose key has no decision.
func (e *Engine) prepareDraft(now clock.Now, request *decision.Request, requested decision.Record) (d validatedRequest, err error) {
	if request.HasMismatchedNames && !request.IsLookup {
		return d, newInvalidError("members", "the caller's fleet file gives these stations other names")
	}
	if request.IsLookup {
		return d, decision.NewError(decision.CodeNotFound, "idempotency_key", "the station knows no decision with this key")
	}
	d.record = requested
	if d.planParameters, err = e.validateTerms(request); err == nil {
		err = validateProposal(request)
	}
	if err != nil {
		return d, err
	}
	if reason := e.findNotReadyReason(now); reason != "" {
		return d, decision.NewRetryError(decision.CodeUnavailable, "the station is not ready: %s", reason)
	}
	if err := d.planParameters.resolveExecuteAt(now, request.ExecuteAt); err != nil {
		return d, err
	}
	if err := e.inheritAction(now, &d.record.Spec); err != nil {
		return d, err
	}
	if err := e.checkOtherAttempts(&d.record.Spec); err != nil {
		return d, err
	}
	receivedAt := cmp.Or(request.ReceivedAt, now.Wall)
	if d.record.Spec.RequestedRetry, err = e.reconciler.FindRequestedRetry(&d.record.Spec, receivedAt, request.HasCentreTime); err != nil {
		return d, err
	}
	if blocking, isCancellation, err := e.reconciler.FindBlockingAttempt(&d.record.Spec); err != nil {
		return d, err
	} else if isCancellation {
		d.cancelled = blocking
	} else if blocking != nil && blocking.Reason == decision.ReasonRefused {
		return d, decision.NewError(decision.CodeConflict, "idempotency_key", "the key opened decision %s, whose retry may switch or have switched equipment", blocking.Spec.ID)
	}
	if d.record.Spec.FollowsRefusal, err = e.reconciler.HasRefusedKey(&d.record.Spec); err != nil {
		return d, err
	}
	if isCheckedRetry(&d.record.Spec) {
		if d.otherRetry, err = e.reconciler.FindRetryWithoutSelf(&decision.Spec{RetryOf: request.RetryOf, InheritedTag: d.record.Spec.InheritedTag}); err != nil {
			return d, err
		}
	}
	if err := e.checkRetry(now, &d.record.Spec, receivedAt); err != nil {
		return d, err
	}
	if len(e.live) >= maxLiveDecisions/2 {
		return d, decision.NewRetryError(decision.CodeBusy, "the station has %d live decisions, its limit", len(e.live))
	}
	return d, nil
}

// preferConflict returns refusal, which says that nothing has switched, unless spec is the retry of an action that may have.
func (e *Engine) preferConflict(now clock.Now, spec decision.Spec, refusal error) error {
	if spec.RetryOf.IsZero() {
		return refusal
	}
	if err := e.inheritAction(now, &spec); err != nil {
		return err
	}
	other, err := e.FindSwitchingAttempt(now, spec.RetryOf)
	if err == nil && !other.IsZero() {
		return decision.NewError(decision.CodeConflict, "retry_of", "decision %s is an attempt of the same action, and may switch or have switched equipment", other)
	}
	return cmp.Or(err, refusal)
}

// buildDraftRecord returns what request fixes. Without a key, the ID still lacks its random bytes.
func (e *Engine) buildDraftRecord(now clock.Now, request *decision.Request, members []*fleet.Station) decision.Record {
	record := decision.Record{OpenedBy: request.OpenedBy, Spec: decision.Spec{
		ID:     decision.NewID(now.Wall, e.self.ID, decision.DeriveIDSuffix(request.IdempotencyKey, [decision.IDRandomBytes]byte{})),
		Action: request.Action, Test: request.Test, RetryOf: request.RetryOf, KeyScope: request.KeyScope,
	}}
	for _, member := range members {
		record.Spec.Members = append(record.Spec.Members, member.ID)
	}
	if request.IdempotencyKey != "" {
		record.RequestDigest = addKeyToDigest(digestRequest(request, members), request.IdempotencyKey)
	}
	if request.KeyScope == decision.KeyScopeInitiator {
		record.IdempotencyKey = request.IdempotencyKey
	}
	return record
}

// applyPlan completes the draft's spec with the rounds and times of planned.
func (d *validatedRequest) applyPlan(planned decision.Spec) {
	fixed := &d.record.Spec
	planned.ID, planned.Action, planned.Test, planned.KeyScope = fixed.ID, fixed.Action, fixed.Test, fixed.KeyScope
	planned.RetryOf, planned.InheritedTag, planned.PriorBound = fixed.RetryOf, fixed.InheritedTag, fixed.PriorBound
	planned.FollowsRefusal, planned.RequestedRetry = fixed.FollowsRefusal, fixed.RequestedRetry
	d.record.Spec = planned
}

// findRepeat returns the decision that search finds for the idempotency key of request, or zero.
func (e *Engine) findRepeat(now clock.Now, request *decision.Request, requested *decision.Record, search func(clock.Now, *decision.Record) (*decision.Record, error)) (decision.ID, error) {
	if request.IdempotencyKey == "" {
		return decision.ID{}, nil
	}
	first, err := search(e.correctClock(now), requested)
	if first == nil {
		return decision.ID{}, err
	}
	if isSame, err := e.isSameRequest(now, first, request); err != nil {
		return decision.ID{}, err
	} else if !isSame {
		return decision.ID{}, decision.NewError(decision.CodeConflict, "idempotency_key", "the key opened decision %v with a different request", first.Spec.ID)
	}
	return first.Spec.ID, nil
}

func (e *Engine) mayHaveGroup(spec *decision.Spec, request *decision.Request) bool {
	return spec.MayHaveMembers(e.fleet, request.Members) || spec.MayHaveMembers(e.fleet, append(slices.Clip(request.Members), e.self.Name))
}

func (e *Engine) isSameRequest(now clock.Now, first *decision.Record, request *decision.Request) (isSame bool, err error) {
	spec, firstDigest := &first.Spec, first.RequestDigest
	if !e.mayHaveGroup(spec, request) || !spec.IsOpenedBy(request) {
		return false, nil
	}
	if firstDigest != 0 && (spec.KeyScope == request.KeyScope || spec.KeyScope == decision.KeyScopeBoth) {
		return hasRequestDigest(spec, *request, request.Vote, firstDigest), nil
	}
	if !spec.MeetsTerms(request) || request.Vote == protocol.VoteNo && first.Group != protocol.GroupAllNoGo {
		return false, nil
	}
	if spec.ID.Initiator() != e.self.ID {
		if firstDigest, err = e.reconciler.FetchRequestDigest(e.correctClock(now), spec.ID); err != nil {
			return false, err
		}
	}
	// Another node took the request, and its own vote is no part of this one. The digest can be lost with a disk.
	return firstDigest == 0 || slices.ContainsFunc([]protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}, func(vote protocol.Vote) bool {
		return hasRequestDigest(spec, *request, vote, firstDigest)
	}), nil
}

// hasRequestDigest reports whether request, with vote and the members of spec, has the Record.RequestDigest expected.
func hasRequestDigest(spec *decision.Spec, request decision.Request, vote protocol.Vote, expected uint64) bool {
	var members []*fleet.Station
	for _, id := range spec.Members {
		members = append(members, &fleet.Station{ID: id})
	}
	request.Vote = vote
	// A record from before disk format 4 has the digest without the key.
	digest := digestRequest(&request, members)
	return expected == digest || expected == addKeyToDigest(digest, request.IdempotencyKey)
}

// addKeyToDigest distinguishes two keys that give the same ID suffix. The result is stored, so its definition is part of the disk format.
func addKeyToDigest(requestDigest uint64, key string) uint64 {
	keyDigest := sha256.Sum256([]byte(key))
	return requestDigest ^ binary.BigEndian.Uint64(keyDigest[decision.IDRandomBytes:])
}

// completeID returns the ID of a new decision, given that of its draft.
func (e *Engine) completeID(id decision.ID) (decision.ID, error) {
	var random [decision.IDRandomBytes]byte
	if _, err := io.ReadFull(e.random, random[:]); err != nil {
		return decision.ID{}, fmt.Errorf("draw decision ID: %w", err)
	}
	switch {
	case !id.HasKey():
		return decision.NewID(id.CreatedAt(), e.self.ID, decision.DeriveIDSuffix("", random)), nil
	case e.live[id] != nil || e.reconciler.MayHaveRecord(id):
		return decision.ID{}, decision.NewRetryError(decision.CodeUnavailable, "an earlier request with this idempotency key may have used the ID %s", id)
	default:
		return id, nil
	}
}

// inheritAction gives a retry its action tag and the summed bound of the earlier attempts. It refuses
// unless spec.RetryOf has provably switched nothing, and the members rely on that.
func (e *Engine) inheritAction(now clock.Now, spec *decision.Spec) error {
	if spec.RetryOf.IsZero() {
		return nil
	}
	view, err := e.Get(now, spec.RetryOf)
	switch refusal, isRefusal := errors.AsType[*decision.Error](err); {
	case isRefusal && refusal.Code == decision.CodeNotFound:
		return newInvalidError("retry_of", "this station is not a known member of decision %s", spec.RetryOf)
	case err != nil:
		return err
	case view.Spec.Test && !spec.Test:
		// A test's answers and cancellation say nothing of other attempts.
		return decision.NewError(decision.CodeConflict, "retry_of", "decision %s is a test, so only a test can retry it", spec.RetryOf)
	case len(view.ConflictingResultBy) > 0:
		return decision.NewError(decision.CodeConflict, "retry_of", "decision %s may have switched equipment: a controller reported a conflicting result", spec.RetryOf)
	case view.MaySwitch():
		return decision.NewError(decision.CodeConflict, "retry_of", "decision %s may switch or have switched equipment: its status is %q and its group is %q",
			spec.RetryOf, view.Status, cmp.Or(view.Group, protocol.GroupUncertain))
	}
	spec.SetRetryOf(&view.Spec)
	return nil
}

// checkOtherAttempts refuses a draft whose action has an attempt that may switch. For the initiator's own
// YES it takes the place of voteYesUnlessDuplicate.
func (e *Engine) checkOtherAttempts(spec *decision.Spec) error {
	conflicts, err := e.reconciler.ListConflicts(spec)
	if len(conflicts) == 0 {
		return err
	}
	field := "retry_of"
	if spec.RetryOf.IsZero() {
		field = "idempotency_key"
	}
	return decision.NewError(decision.CodeConflict, field, "decision %s is an attempt of the same action, and may switch or have switched equipment", conflicts[0].Spec.ID)
}

// startOwnDecision makes a planned decision live. It claims nothing, and IsSaved stays false, until
// confirmReservation, refuseReservation, or its end by a NO or a timeout.
func (e *Engine) startOwnDecision(now clock.Now, d *validatedRequest, request *decision.Request) *liveDecision {
	m := e.addLiveDecision(now, d.record, false)
	m.isAwaitingReservation, m.retry.otherRetry = true, d.otherRetry
	if d.cancelled != nil {
		m.voteNoAsCancelled(now, d.cancelled)
		return m
	}
	if request.Vote != protocol.VoteNone {
		m.castVote(now, request.Vote, request.Note)
	}
	return m
}

// confirmReservation takes in that the route has capacity for the decision.
func (m *liveDecision) confirmReservation(now clock.Now) {
	if m.isAwaitingReservation {
		m.endReservationWait()
		m.advance(now)
		m.engine.answerSaved()
	}
}

func (m *liveDecision) endReservationWait() {
	if m.isAwaitingReservation {
		m.isAwaitingReservation = false
		m.engine.counters.Opened++
	}
}

// refuseReservation ends the decision with this member's NO, and fails the opening call with refusal.
// The Answer does not wait for the write, since a member that never claims a level allows no GO.
func (m *liveDecision) refuseReservation(now clock.Now, refusal *decision.Error) {
	e, id := m.engine, m.record.Spec.ID
	if !m.isAwaitingReservation || !m.member.CanCancel() {
		return
	}
	if repeats := m.listLiveRepeats(); len(repeats) > 0 {
		// A refusal would deny the decision of the key that has arrived since.
		m.voteNoAsDuplicate(now, repeats[0].record.Spec.ID)
		return
	}
	if other := m.retry.otherRetry; !other.IsZero() {
		m.voteNoAsDuplicate(now, other)
		return
	}
	e.refusals.addRefusal(now, &m.record.Spec)
	m.isAwaitingReservation = false
	m.record.IdempotencyKey, m.record.RequestDigest = "", 0
	m.voteNo(decision.ReasonRefused, "")
	m.advance(now)
	e.countRefusal(refusal)
	e.awaited = slices.DeleteFunc(e.awaited, func(other decision.ID) bool { return other == id })
	e.answers = append(e.answers, Answer{ID: id, Err: refusal})
}

func (e *Engine) countRefusal(err error) {
	if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Code == decision.CodeBusy {
		e.counters.Busy++
	} else if ok && refusal.Code == decision.CodeInfeasible {
		e.counters.Infeasible++
	}
}
