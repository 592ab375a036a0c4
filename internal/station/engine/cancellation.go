package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// GO needs every member's YES and its claim of level 0. So one member alone can make a cancellation hold for
// the whole action: it ends the attempts that are open, and voteNoIfBlocked ends those that arrive later.
// That leaves the retries without this member, so every cancellation succeeds only through completeCancellation.

// cancellation is the request of a caller.
type cancellation struct {
	id           decision.ID
	note, caller string
	// isFromCentre means that every member gets the request, so this one neither asks nor tells the others.
	isFromCentre bool
	identity     decision.Cancellation
}

func (c *cancellation) markRecord(now decision.ClockReading, record *decision.Record) (isChanged bool) {
	return record.MarkCancelled(now, c.identity, c.note, c.caller)
}

// coversLiveAttempt reports whether a cancellation from another node, which can have been long under way, applies to spec.
func (e *Engine) coversLiveAttempt(cancelled *decision.Spec, identity decision.Cancellation, spec *decision.Spec) bool {
	record := &decision.Record{Spec: *cancelled}
	if record.AddCancellation(decision.ClockReading{Wall: identity.At}, identity); !recovery.CoversAttempt(record, spec, nil) {
		return false
	}
	if spec.RequestedRetry.IsZero() {
		return true
	}
	// A read must not delay the NO. With fewer records, more retries are covered.
	attempts, _ := e.reconciler.ListActionRecords(spec.ListTags(), nil)
	return recovery.CoversAttempt(record, spec, attempts)
}

// getNoticeTime returns the time that a notice gives for a cancellation, or zero for none. The receiver takes the sender for
// the origin, so another node's cancellation gets a time that precedes every later request.
func (e *Engine) getNoticeTime(now clock.Now, identity decision.Cancellation) time.Time {
	if identity.Origin == e.self.ID || identity.At.IsZero() {
		return identity.At
	}
	// A centre's clock can be ahead by any time.
	at := slices.MinFunc([]time.Time{identity.At, e.correctClock(now).Wall}, time.Time.Compare)
	return decision.TruncateTime(at.Add(-4*e.settings.MaxClockError - time.Second))
}

// Cancel cancels the action of a decision. It replaces this member's vote by a NO, which is possible until it
// claims a level: at commit_at, or later if it has not voted or withholds the claim. The cancellation of a
// decision that is already NO-GO for the whole group is saved too. caller names the token. Unless
// IsSaved(id), an Answer follows.
//
// Unlike other calls, Cancel votes before it returns decision.ErrPending, because a read must not delay it past commit_at.
// It sets identity, which must be zero at first, and must be passed to each repetition. It replaces an identity that is too early by a member's clock.
func (e *Engine) Cancel(now clock.Now, id decision.ID, note, caller string, identity *decision.Cancellation) error {
	if identity.At.IsZero() {
		*identity = e.reconciler.IssueCancellation(e.correctClock(now))
	}
	err := e.cancelAction(now, cancellation{id: id, note: note, caller: caller, identity: *identity})
	if early, isEarly := errors.AsType[*recovery.EarlyCancellationError](err); isEarly {
		*identity = early.Replacement
		return e.Cancel(now, id, note, caller, identity)
	}
	return err
}

func (h centreHost) Cancel(now clock.Now, id decision.ID, note, caller string, identity decision.Cancellation) error {
	return h.cancelAction(now, cancellation{id: id, note: note, caller: caller, isFromCentre: true, identity: identity})
}

func (h centreHost) LearnCancellation(now clock.Now, spec *decision.Spec, identity decision.Cancellation) (isSaved bool, err error) {
	return h.reconciler.LearnCentreCancellation(h.correctClock(now), spec, identity)
}

func (e *Engine) cancelAction(now clock.Now, request cancellation) error {
	id := request.id
	if err := validateText("note", request.note, decision.MaxNoteBytes); err != nil {
		return err
	}
	if err := validateText("cancelled_by", request.caller, decision.MaxCallerBytes); err != nil {
		return err
	}
	view, err := e.Get(now, id)
	if err == nil && view.Spec.Rounds == 0 && e.reconciler.IsFetchingUninvited(id) {
		err = decision.NewError(decision.CodeNotFound, "id", "the proposal of decision %s has not arrived", id)
	}
	switch m := e.live[id]; {
	case m == nil && e.findEndingCall(now, id) != nil:
		view.Spec = e.findEndingCall(now, id).spec // Get shows no record before its first sync.
	case decision.GetErrorCode(err) == decision.CodeNotFound && (!request.isFromCentre || id.Initiator() != e.self.ID):
		return e.cancelUninvited(now, id, request, err)
	case err != nil:
		return err
	case m != nil && m.member.CanCancel():
		e.addEndingCall(now, endingCall{spec: view.Spec, identity: request.identity, wasOpen: true, hadYes: m.member.GetLatest().Vote == protocol.VoteYes, isLone: m.canCancelAlone(now)})
	case view.Group == protocol.GroupAllNoGo || m != nil && m.isAllNoGo():
	case m == nil || m.isRestored || m.member.IsClosed():
		return newClosedError("")
	default:
		return decision.NewError(decision.CodeTooLate, "", "commit_at was %s, and the levels have started", formatTime(id.CreatedAt().Add(m.record.Spec.CommitAt)))
	}
	e.cancelAttempts(now, e.listLiveAttempts(&view.Spec), request)
	return e.completeCancellation(now, &view.Spec, request)
}

// cancelUninvited votes NO in a decision whose proposal is still under way. It returns notFound if there is none.
func (e *Engine) cancelUninvited(now clock.Now, id decision.ID, request cancellation, notFound error) error {
	spec, err := e.reconciler.FetchSpec(e.correctClock(now), id)
	if spec == nil {
		return cmp.Or(err, notFound)
	}
	if !e.canJoin(now, spec) {
		// A centre needs a quorum to save the cancellation, and repeats its call.
		if request.isFromCentre && e.reconciler.FetchRecord(e.correctClock(now), id, id.Initiator()) {
			return decision.NewRetryError(decision.CodeUnavailable, "the station has missed decision %s, and is fetching it", id)
		}
		return notFound
	}
	record := decision.Record{Spec: *spec, VotedAt: decision.TruncateTime(now.Wall)}
	request.markRecord(e.getClockReading(now), &record)
	record.Reason = decision.ReasonCancelled
	if err := e.reconciler.AddVetoedRecord(e.correctClock(now), record); err != nil {
		return err
	}
	if !request.isFromCentre {
		e.startNotice(now, spec, vetoNotice{isNo: true, veto: record.GetVeto(), cancelledAt: request.identity.At})
	}
	// The others may have ended the decision long ago, so it does not count as open.
	e.addEndingCall(now, endingCall{spec: *spec, identity: request.identity})
	return e.completeCancellation(now, spec, request)
}

// canCancelAlone has those conditions of a lone cancellation that only the member can test: see decision.Spec.KeepsFirstGroup.
func (m *liveDecision) canCancelAlone(now clock.Now) bool {
	return now.Mono < m.getCommitAt() && m.getMissingVotes() == 0
}

func (m *liveDecision) isAllNoGo() bool {
	return m.member.IsClosed() && m.member.InferGroup() == protocol.GroupAllNoGo
}

// listLiveAttempts returns the live decisions that share a tag with spec, some of them repeatedly. A test is no attempt of another decision's action.
func (e *Engine) listLiveAttempts(spec *decision.Spec) (attempts []*liveDecision) {
	for _, tag := range spec.ListTags() {
		attempts = append(attempts, e.liveByTag[tag]...)
	}
	return slices.DeleteFunc(attempts, func(m *liveDecision) bool { return m.record.Spec.ID != spec.ID && (spec.Test || m.record.Spec.Test) })
}

// cancelAttempts votes NO in each of attempts that allows it. An element may be nil.
func (e *Engine) cancelAttempts(now clock.Now, attempts []*liveDecision, request cancellation) {
	var cancelled []*liveDecision
	for _, m := range attempts {
		if m != nil && m.member.CanCancel() && (!request.isFromCentre || m.record.Spec.ID == request.id || e.coversLiveAttempt(&decision.Spec{}, request.identity, &m.record.Spec)) {
			request.markRecord(e.getClockReading(now), &m.record)
			m.record.VotedAt = decision.TruncateTime(now.Wall)
			m.voteNo(decision.ReasonCancelled, request.note)
			e.startNotice(now, &m.record.Spec, vetoNotice{isNo: true, veto: m.record.GetVeto(), cancelledAt: e.getNoticeTime(now, request.identity)})
			cancelled = append(cancelled, m)
		}
	}
	// All vote first, so that none ends as the duplicate of another.
	for _, m := range cancelled {
		m.advance(now)
	}
}

// completeCancellation saves the cancellation of spec, which is NO-GO, and tests the other attempts of its action.
func (e *Engine) completeCancellation(now clock.Now, spec *decision.Spec, request cancellation) error {
	call := e.findEndingCall(now, spec.ID)
	if call == nil || call.identity != request.identity {
		if err := e.saveCancellation(now, spec, request); err != nil {
			return err
		}
	}
	other, err := e.findUncancelledAttempt(now, spec, request, cmp.Or(call, &endingCall{}))
	if errors.Is(err, decision.ErrPending) {
		return err
	}
	if call != nil {
		call.answeredAt = cmp.Or(call.answeredAt, now.Mono)
	}
	switch {
	case !other.IsZero():
		e.notifyPreviousGroup(now, spec, request)
		if request.isFromCentre {
			e.awaitSave(spec.ID) // The reply waits for the sync.
		}
		return newOtherAttemptError(spec.ID, other)
	case err != nil:
		return decision.NewError(decision.CodeTimeout, "", "decision %s is NO-GO, but another attempt of its action may switch: %v", spec.ID, err)
	}
	e.awaitSave(spec.ID)
	return nil
}

// findUncancelledAttempt returns another attempt of spec's action that this station cannot end, or zero.
func (e *Engine) findUncancelledAttempt(now clock.Now, spec *decision.Spec, request cancellation, call *endingCall) (other decision.ID, err error) {
	// A YES has proven that no other attempt with this member may switch.
	if !call.hadYes {
		if other, err = e.cancelLinkedAttempts(now, spec, request); !other.IsZero() || err != nil {
			return other, err
		}
	}
	if request.isFromCentre {
		return other, nil
	}
	other, err = e.reconciler.AskForRetryWithoutSelf(e.correctClock(now), spec, request.identity.At, call.wasOpen, call.isLone)
	if call.isLone && spec.RetryOf.IsZero() && !errors.Is(err, decision.ErrPending) {
		return other, nil // That holds even if the archive is unreadable.
	}
	return other, err
}

// notifyPreviousGroup passes the cancellation of a retry on to the members of the attempt before it, who end their other retries.
func (e *Engine) notifyPreviousGroup(now clock.Now, spec *decision.Spec, request cancellation) {
	if request.isFromCentre {
		return
	}
	records, _ := e.reconciler.ListActionRecords(spec.ListTags(), []decision.ID{spec.RetryOf}) // The caller gets a refusal in any case.
	for _, record := range records {
		if record.Spec.ID != spec.ID && (record.Spec.ID == spec.RetryOf || record.Spec.RetryOf.IsZero()) {
			e.startNotice(now, &record.Spec, vetoNotice{veto: decision.Veto{Note: request.note}, cancelledAt: request.identity.At})
		}
	}
}

func newOtherAttemptError(cancelled, other decision.ID) error {
	refusal := decision.NewError(decision.CodeTooLate, "",
		"decision %s is an attempt of the same action that this station cannot cancel; it may switch or have switched equipment, although %s is NO-GO", other, cancelled)
	refusal.Attempt = other
	return refusal
}

// saveCancellation marks a decision that is NO-GO as cancelled. A repetition writes nothing.
func (e *Engine) saveCancellation(now clock.Now, spec *decision.Spec, request cancellation) error {
	markRecord := func(record *decision.Record) (isChanged bool) {
		if isChanged = request.markRecord(e.getClockReading(now), record); isChanged && !request.isFromCentre {
			e.startNotice(now, spec, vetoNotice{veto: decision.Veto{Note: request.note}, cancelledAt: request.identity.At})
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
		e.cancelAttempts(now, []*liveDecision{m}, request)
		hasNoYes := m != nil && m.member.GetLatest().Vote != protocol.VoteYes
		if attempt.Spec.ID != spec.ID && (!hasNoYes || attempt.VoidsRetries()) {
			other = attempt.Spec.ID
		}
	}
	return other, err
}

// voteNoIfBlocked votes NO in place of the controller's YES if the action is cancelled or the key already has a closed decision.
func (m *liveDecision) voteNoIfBlocked(now clock.Now) (isBlocked bool, err error) {
	e, spec := m.engine, &m.record.Spec
	blocking, isCancellation, err := e.reconciler.FindBlockingAttempt(spec)
	if blocking == nil && err == nil && isCheckedRetry(spec) {
		var attempts []*decision.Record
		attempts, err = e.reconciler.ListActionRecords(spec.ListTags(), nil)
		if blocking = cmp.Or(e.findRedatedCancellation(now, spec, attempts), e.findUndatedCancellation(now, spec, attempts)); blocking != nil {
			isCancellation, err = true, nil
		}
	}
	switch {
	case isCancellation:
		m.voteNoAsCancelled(now, blocking)
	case blocking != nil:
		m.voteNoAsDuplicate(now, blocking.Spec.ID)
	}
	return blocking != nil, err
}

func (m *liveDecision) voteNoAsCancelled(now clock.Now, cancelled *decision.Record) {
	note := cancelled.Note
	if cancelled.Reason != decision.ReasonCancelled || note == "" {
		note = fmt.Sprintf("decision %s of the same action was cancelled", cancelled.Spec.ID)
	}
	m.record.CancelledBy = cancelled.CancelledBy
	m.voteNo(decision.ReasonCancelled, note)
	m.advance(now)
}
