package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// This file holds the steps of Open that come before and after planning.

// draft is a request that has passed every check but planning and admission.
type draft struct {
	terms terms
	// record has the fields that the request fixes. Planning adds the rest of the spec.
	record decision.Record
	// repeatOf, unless zero, is the decision that the request has already opened, and all that is set.
	repeatOf decision.ID
}

func (e *Engine) prepareDraft(now clock.Now, request *decision.Request) (d draft, err error) {
	if d.terms, err = e.validateTerms(request); err == nil {
		err = validateProposal(request)
	}
	if err != nil {
		return d, err
	}
	d.record = e.buildDraftRecord(now, request, d.terms.Members)
	if request.IdempotencyKey != "" {
		if d.repeatOf, err = e.findRepeat(now, &d.record); !d.repeatOf.IsZero() || err != nil {
			return d, err
		}
	}
	if request.IsLookup {
		return d, decision.NewError(decision.CodeNotFound, "idempotency_key", "the station knows no decision with this key")
	}
	if reason := e.findNotReadyReason(now); reason != "" {
		return d, decision.NewRetryError(decision.CodeUnavailable, "the station is not ready: %s", reason)
	}
	if err := d.terms.resolveExecuteAt(now, request.ExecuteAt); err != nil {
		return d, err
	}
	if err := e.inheritAction(now, &d.record.Spec); err != nil {
		return d, err
	}
	if err := e.checkOtherAttempts(&d.record.Spec); err != nil {
		return d, err
	}
	if len(e.live) >= maxLiveDecisions/2 {
		return d, decision.NewRetryError(decision.CodeBusy, "the station has %d live decisions, its limit", len(e.live))
	}
	return d, nil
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
		record.RequestDigest = digestRequest(request, members)
	}
	if request.KeyScope == decision.KeyScopeInitiator {
		record.IdempotencyKey = request.IdempotencyKey
	}
	return record
}

// applyPlan completes the draft's spec with the rounds and times of planned.
func (d *draft) applyPlan(planned decision.Spec) {
	fixed := &d.record.Spec
	planned.ID, planned.Action, planned.Test, planned.KeyScope = fixed.ID, fixed.Action, fixed.Test, fixed.KeyScope
	planned.RetryOf, planned.InheritedTag, planned.PriorBound = fixed.RetryOf, fixed.InheritedTag, fixed.PriorBound
	d.record.Spec = planned
}

// findRepeat returns the decision that the idempotency key of requested has already opened, or zero.
func (e *Engine) findRepeat(now clock.Now, requested *decision.Record) (decision.ID, error) {
	first, err := e.reconciler.FindRepeat(e.correctClock(now), requested)
	if first == nil {
		return decision.ID{}, err
	}
	isSame := first.RequestDigest == requested.RequestDigest
	if first.RequestDigest == 0 {
		// Another member took the request, or it was lost with the disk. Only the spec remains to compare.
		a, b := &first.Spec, &requested.Spec
		isSame = a.Action == b.Action && a.Test == b.Test && a.RetryOf == b.RetryOf && slices.Equal(a.Members, b.Members)
	}
	if !isSame {
		return decision.ID{}, decision.NewError(decision.CodeConflict, "idempotency_key", "the key opened decision %v with a different request", first.Spec.ID)
	}
	return first.Spec.ID, nil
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
func (e *Engine) startOwnDecision(now clock.Now, record decision.Record, request *decision.Request) *membership {
	m := e.addMembership(now, record, false)
	m.isAwaitingReservation = true
	if request.Vote != protocol.VoteNone {
		m.castVote(now, request.Vote, request.Note)
	}
	return m
}

// confirmReservation takes in that the route has capacity for the decision.
func (m *membership) confirmReservation(now clock.Now) {
	if m.isAwaitingReservation {
		m.endReservationWait()
		m.advance(now)
		m.engine.answerSaved()
	}
}

func (m *membership) endReservationWait() {
	if m.isAwaitingReservation {
		m.isAwaitingReservation = false
		m.engine.counters.Opened++
	}
}

// refuseReservation ends the decision with this member's NO, and fails the opening call with refusal.
// The Answer does not wait for the write, since a member that never claims a level allows no GO.
func (m *membership) refuseReservation(now clock.Now, refusal *decision.Error) {
	e, id := m.engine, m.record.Spec.ID
	if !m.isAwaitingReservation || !m.member.CanCancel() {
		return
	}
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
