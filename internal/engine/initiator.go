package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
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
	d.record = decision.Record{
		Spec:     decision.Spec{Action: request.Action, Test: request.Test, RetryOf: request.RetryOf},
		OpenedBy: request.OpenedBy, IdempotencyKey: request.IdempotencyKey,
	}
	if request.IdempotencyKey != "" {
		d.record.RequestDigest = digestRequest(request, d.terms.Members)
		if d.repeatOf, err = e.findRepeat(now, &d); !d.repeatOf.IsZero() || err != nil {
			return d, err
		}
	}
	if reason := e.findNotReadyReason(now); reason != "" {
		return d, decision.NewRetryError(decision.CodeUnavailable, "the station is not ready: %s", reason)
	}
	if err := d.terms.resolveExecuteAt(now, request.ExecuteAt); err != nil {
		return d, err
	}
	if d.record.Spec.PriorBound, err = e.sumPriorBounds(now, request.RetryOf); err != nil {
		return d, err
	}
	if len(e.live) >= maxLiveDecisions/2 {
		return d, decision.NewRetryError(decision.CodeBusy, "the station has %d live decisions, its limit", len(e.live))
	}
	return d, nil
}

// applyPlan completes the draft's spec with the members, rounds and times of planned.
func (d *draft) applyPlan(planned decision.Spec) {
	fixed := &d.record.Spec
	planned.Action, planned.Test, planned.RetryOf, planned.PriorBound = fixed.Action, fixed.Test, fixed.RetryOf, fixed.PriorBound
	d.record.Spec = planned
}

// findRepeat returns the decision that the draft's idempotency key already opened, or zero.
func (e *Engine) findRepeat(now clock.Now, d *draft) (decision.ID, error) {
	members := make([]fleet.StationID, len(d.terms.Members))
	for index, member := range d.terms.Members {
		members[index] = member.ID
	}
	first, err := e.findKeyHolder(now, d.record.IdempotencyKey, members)
	if err != nil || first == nil {
		return decision.ID{}, err
	}
	isSame := first.RequestDigest == d.record.RequestDigest
	if spec := &first.Spec; first.IdempotencyKey == "" {
		// The request was lost with the disk, and the members hold only the spec.
		isSame = spec.Action == d.record.Spec.Action && spec.Test == d.record.Spec.Test && slices.Equal(spec.Members, members)
	}
	if !isSame {
		return decision.ID{}, decision.NewError(decision.CodeConflict, "idempotency_key", "the key opened decision %v with a different request", first.Spec.ID)
	}
	return first.Spec.ID, nil
}

// findKeyHolder returns the record that was opened with key, or nil if there is none or it was refused.
func (e *Engine) findKeyHolder(now clock.Now, key string, members []fleet.StationID) (*decision.Record, error) {
	if m := e.liveKeys[key]; m != nil && m.record.Reason != decision.ReasonDuplicate {
		return &m.record, nil
	}
	first, err := e.reconciler.FindRepeat(e.correctClock(now), key, members)
	if first == nil {
		return nil, err
	}
	// The refusal may not be on disk yet.
	if m := e.live[first.Spec.ID]; m != nil && m.record.Reason == decision.ReasonRefused {
		return nil, nil
	}
	return first, nil
}

// drawID returns the ID of a new decision, which holds a digest of its idempotency key if it has one.
func (e *Engine) drawID(now clock.Now, key string) (decision.ID, error) {
	var random [decision.IDRandomBytes]byte
	if _, err := io.ReadFull(e.random, random[:]); err != nil {
		return decision.ID{}, fmt.Errorf("draw decision ID: %w", err)
	}
	id := decision.NewID(now.Wall, e.self.ID, decision.DeriveIDSuffix(key, random))
	if id.HasKey() && (e.live[id] != nil || e.reconciler.MayHaveRecord(id)) {
		return decision.ID{}, decision.NewRetryError(decision.CodeUnavailable, "an earlier request with this idempotency key may have used the ID %s", id)
	}
	return id, nil
}

// sumPriorBounds returns the summed bound of the attempts up to previous, which may be zero. It refuses
// unless previous has provably switched nothing; each attempt before it passed the same test.
func (e *Engine) sumPriorBounds(now clock.Now, previous decision.ID) (float64, error) {
	if previous.IsZero() {
		return 0, nil
	}
	view, err := e.Get(now, previous)
	if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Code == decision.CodeNotFound {
		return 0, newInvalidError("retry_of", "this station is not a known member of decision %s", previous)
	} else if err != nil {
		return 0, err
	}
	hasEveryMemberFailed := len(view.FailedBy) > 0 && len(view.FailedBy) == len(view.Spec.Members)
	if view.Group != protocol.GroupAllNoGo && !hasEveryMemberFailed && !view.Spec.Test {
		return 0, decision.NewError(decision.CodeConflict, "retry_of", "decision %s may switch or have switched equipment: its status is %q and its group is %q",
			previous, view.Status, cmp.Or(view.Group, protocol.GroupUncertain))
	}
	// The subtraction keeps a rounding error in the sum from adding a whole step.
	return math.Ceil(view.Spec.TotalSplitBound()*decision.BoundSteps-1e-6) / decision.BoundSteps, nil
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
	delete(e.liveKeys, m.record.IdempotencyKey)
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
