package engine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// GO needs every member's YES and its claim of level 0. So one member alone can make a cancellation hold for
// the whole action: it ends the attempts that are open, and voteNoIfBlocked ends those that arrive later.

// cancellation is the request of a caller.
type cancellation struct {
	note, caller string
	// isFromCentre means that every member gets the request, so this one neither asks nor tells the others.
	isFromCentre bool
}

// Cancel cancels the action of a decision. It replaces this member's vote by a NO, which is possible until it
// claims a level: at commit_at, or later if it has not voted or withholds the claim. The cancellation of a
// decision that is already NO-GO for the whole group is saved too. caller names the token. Unless
// IsSaved(id), an Answer follows.
//
// Unlike other calls, Cancel votes before it returns decision.ErrPending, because a read must not delay it past commit_at.
func (e *Engine) Cancel(now clock.Now, id decision.ID, note, caller string) error {
	return e.cancelAction(now, id, cancellation{note: note, caller: caller})
}

func (h centreHost) Cancel(now clock.Now, id decision.ID, note, caller string) error {
	return h.cancelAction(now, id, cancellation{note: note, caller: caller, isFromCentre: true})
}

func (e *Engine) cancelAction(now clock.Now, id decision.ID, request cancellation) error {
	if err := validateText("note", request.note, decision.MaxNoteBytes); err != nil {
		return err
	}
	if err := validateText("cancelled_by", request.caller, decision.MaxCallerBytes); err != nil {
		return err
	}
	view, err := e.Get(now, id)
	isOnlyAttempt := false
	switch m := e.live[id]; {
	case decision.GetErrorCode(err) == decision.CodeNotFound && !request.isFromCentre:
		return e.cancelUninvited(now, id, request, err)
	case err != nil:
		return err
	case m != nil && m.member.CanCancel():
		// The YES has proven that no other attempt may switch.
		isOnlyAttempt = m.member.GetLatest().Vote == protocol.VoteYes
	case view.Group == protocol.GroupAllNoGo || m != nil && m.isAllNoGo():
	case m == nil || m.isRestored || m.member.IsClosed():
		return newClosedError("")
	default:
		return decision.NewError(decision.CodeTooLate, "", "commit_at was %s, and the levels have started", formatTime(id.CreatedAt().Add(m.record.Spec.CommitAt)))
	}
	e.cancelAttempts(now, e.listLiveAttempts(&view.Spec), request)
	if !isOnlyAttempt {
		err = e.completeCancellation(now, &view, request)
	}
	if err == nil {
		e.awaitSave(id)
	}
	return err
}

// cancelUninvited votes NO in a decision whose proposal is still under way. It returns notFound if there is none.
func (e *Engine) cancelUninvited(now clock.Now, id decision.ID, request cancellation, notFound error) error {
	spec, err := e.reconciler.FetchSpec(e.correctClock(now), id)
	if spec == nil || !e.canJoin(now, spec) {
		return cmp.Or(err, notFound)
	}
	other, err := e.cancelLinkedAttempts(now, spec, request)
	if err != nil {
		return err
	}
	record := decision.Record{Spec: *spec, VotedAt: decision.TruncateTime(now.Wall)}
	record.MarkCancelled(e.correctClock(now).Wall, request.note, request.caller)
	record.Reason = decision.ReasonCancelled
	if err := e.reconciler.AddVetoedRecord(e.correctClock(now), record); err != nil {
		return err
	}
	e.startNotice(now, spec, vetoNotice{isNo: true, veto: record.GetVeto(), cancelledAt: record.CancelledAt})
	e.awaitSave(id)
	return checkNoOtherAttempt(other)
}

// maxReadWait is the usual limit of the time between a Cancel that returned decision.ErrPending and its repetition.
const maxReadWait = 250 * time.Millisecond

// hasJustCancelled reports whether the present call of Cancel has ended the decision, so that no retry can have followed.
func (e *Engine) hasJustCancelled(now clock.Now, id decision.ID) bool {
	m := e.live[id]
	return m != nil && m.record.Vote == protocol.VoteNo && m.record.Reason == decision.ReasonCancelled && now.Mono-m.closedAt < maxReadWait
}

func (m *membership) isAllNoGo() bool {
	return m.member.IsClosed() && m.member.InferGroup() == protocol.GroupAllNoGo
}

// listLiveAttempts returns the live decisions that share a tag with spec, some of them repeatedly. A test is no attempt of another decision's action.
func (e *Engine) listLiveAttempts(spec *decision.Spec) (attempts []*membership) {
	for _, tag := range spec.ListTags() {
		attempts = append(attempts, e.liveByTag[tag]...)
	}
	return slices.DeleteFunc(attempts, func(m *membership) bool { return m.record.Spec.ID != spec.ID && (spec.Test || m.record.Spec.Test) })
}

// cancelAttempts votes NO in each of attempts that allows it. An element may be nil.
func (e *Engine) cancelAttempts(now clock.Now, attempts []*membership, request cancellation) {
	var cancelled []*membership
	for _, m := range attempts {
		if m != nil && m.member.CanCancel() {
			m.record.MarkCancelled(e.correctClock(now).Wall, request.note, request.caller)
			m.record.VotedAt = decision.TruncateTime(now.Wall)
			m.voteNo(decision.ReasonCancelled, request.note)
			m.startVetoNotice(now)
			cancelled = append(cancelled, m)
		}
	}
	// All vote first, so that none ends as the duplicate of another.
	for _, m := range cancelled {
		m.advance(now)
	}
}

// completeCancellation saves the cancellation of view, which is NO-GO, and tests the other attempts of its action.
func (e *Engine) completeCancellation(now clock.Now, view *decision.View, request cancellation) error {
	spec := &view.Spec
	// The first write stops an automatic retry during the wait. A write at each repetition would discard the awaited read.
	if err := e.saveCancellation(now, spec, request, false); err != nil {
		return err
	}
	other, err := e.cancelLinkedAttempts(now, spec, request)
	if other.IsZero() && err == nil {
		other, err = e.reconciler.FindRetryWithoutSelf(e.correctClock(now), spec, request.isFromCentre || e.hasJustCancelled(now, spec.ID))
		// The repetition of this member's own cancellation needs no more answers than the first call did.
		if decision.GetErrorCode(err) == decision.CodeTimeout && view.Reason == decision.ReasonCancelled && view.Vote == protocol.VoteNo {
			err = nil
		}
	}
	if decision.GetErrorCode(err) != "" {
		return decision.NewError(decision.CodeTimeout, "", "decision %s is NO-GO, but another attempt of its action may switch: %v", spec.ID, err)
	} else if err == nil {
		err = e.saveCancellation(now, spec, request, true)
	}
	return cmp.Or(checkNoOtherAttempt(other), err)
}

// checkNoOtherAttempt refuses a cancellation unless other is zero.
func checkNoOtherAttempt(other decision.ID) error {
	if other.IsZero() {
		return nil
	}
	refusal := decision.NewError(decision.CodeTooLate, "", "decision %s is an attempt of the same action that this station cannot cancel; it may switch or have switched equipment", other)
	refusal.Attempt = other
	return refusal
}

// saveCancellation marks a decision that is NO-GO as cancelled. It replaces an earlier Record.CancelledAt only if isRenewal.
func (e *Engine) saveCancellation(now clock.Now, spec *decision.Spec, request cancellation, isRenewal bool) error {
	markRecord := func(record *decision.Record) (isChanged bool) {
		if isChanged = isRenewal || record.CancelledAt.IsZero(); isChanged {
			record.MarkCancelled(e.correctClock(now).Wall, request.note, request.caller)
		}
		// The member whose NO gave this reason sends the notice.
		if isChanged && !request.isFromCentre && record.Reason != decision.ReasonCancelled {
			e.startNotice(now, spec, vetoNotice{veto: decision.Veto{Note: request.note}, cancelledAt: record.CancelledAt})
		}
		return isChanged
	}
	m := e.live[spec.ID]
	if m == nil {
		return e.reconciler.SaveCancellation(e.correctClock(now), spec.ID, markRecord)
	}
	if markRecord(&m.record) {
		m.markRecordDirty()
	}
	return nil
}

// cancelLinkedAttempts returns another attempt of spec's action that this station holds and cannot end, or zero.
func (e *Engine) cancelLinkedAttempts(now clock.Now, spec *decision.Spec, request cancellation) (other decision.ID, err error) {
	attempts, err := e.reconciler.ListSwitchingAttempts(spec)
	for _, attempt := range attempts {
		m := e.live[attempt.Spec.ID]
		e.cancelAttempts(now, []*membership{m}, request)
		hasNoYes := m != nil && m.member.GetLatest().Vote != protocol.VoteYes
		if attempt.Spec.ID != spec.ID && (!hasNoYes || attempt.VoidsRetries()) {
			other = attempt.Spec.ID
		}
	}
	return other, err
}

// voteNoIfBlocked votes NO in place of the controller's YES if the action is cancelled or the key already has a closed decision.
func (m *membership) voteNoIfBlocked(now clock.Now) (isBlocked bool, err error) {
	blocking, isCancellation, err := m.engine.reconciler.FindBlockingAttempt(m.engine.correctClock(now), &m.record.Spec)
	switch {
	case isCancellation:
		m.voteNoAsCancelled(now, blocking)
	case blocking != nil:
		m.voteNoAsDuplicate(now, blocking.Spec.ID)
	}
	return blocking != nil, err
}

func (m *membership) voteNoAsCancelled(now clock.Now, cancelled *decision.Record) {
	note := cancelled.Note
	if cancelled.Reason != decision.ReasonCancelled || note == "" {
		note = fmt.Sprintf("decision %s of the same action was cancelled", cancelled.Spec.ID)
	}
	m.record.CancelledBy = cancelled.CancelledBy
	m.voteNo(decision.ReasonCancelled, note)
	m.advance(now)
}
