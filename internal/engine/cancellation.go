package engine

import (
	"fmt"
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// GO needs every member's YES and its claim of level 0. So one member alone can make a cancellation hold for
// the whole action: it ends the attempts that are open, and voteNoIfBlocked ends those that arrive later.

// Cancel cancels the action of a decision. It replaces this member's vote by a NO, which is possible until it
// claims a level: at commit_at, or later if it has not voted or withholds the claim. The cancellation of a
// decision that is already NO-GO for the whole group is saved too. caller names the token. Unless
// IsSaved(id), an Answer follows.
//
// Unlike other calls, Cancel votes before it returns decision.ErrPending, because a read must not delay it past commit_at.
func (e *Engine) Cancel(now clock.Now, id decision.ID, note, caller string) error {
	if err := validateText("note", note, decision.MaxNoteBytes); err != nil {
		return err
	}
	if err := validateText("cancelled_by", caller, decision.MaxCallerBytes); err != nil {
		return err
	}
	view, err := e.Get(now, id)
	isOnlyAttempt := false
	switch m := e.live[id]; {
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
	e.cancelAttempts(now, e.listLiveAttempts(&view.Spec), note, caller)
	if !isOnlyAttempt {
		err = e.completeCancellation(now, &view.Spec, note, caller)
	}
	if err == nil {
		e.awaitSave(id)
	}
	return err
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
func (e *Engine) cancelAttempts(now clock.Now, attempts []*membership, note, caller string) {
	var cancelled []*membership
	for _, m := range attempts {
		if m != nil && m.member.CanCancel() {
			m.markCancelled(now, caller)
			m.record.VotedAt = decision.TruncateTime(now.Wall)
			m.voteNo(decision.ReasonCancelled, note)
			cancelled = append(cancelled, m)
		}
	}
	// All vote first, so that none ends as the duplicate of another.
	for _, m := range cancelled {
		m.advance(now)
	}
}

func (m *membership) markCancelled(now clock.Now, caller string) {
	m.record.MarkCancelled(m.engine.correctClock(now).Wall, caller)
	m.markRecordDirty()
}

// completeCancellation saves the cancellation of spec, which is NO-GO, and tests the other attempts of its action.
func (e *Engine) completeCancellation(now clock.Now, spec *decision.Spec, note, caller string) error {
	attempts, err := e.reconciler.ListSwitchingAttempts(spec)
	if decision.GetErrorCode(err) != "" {
		return decision.NewError(decision.CodeTimeout, "", "decision %s is NO-GO, but another attempt of its action may switch: %v", spec.ID, err)
	} else if err != nil {
		return err
	}
	if m := e.live[spec.ID]; m != nil {
		m.markCancelled(now, caller)
	} else if err := e.reconciler.SaveCancellation(e.correctClock(now), spec.ID, caller); err != nil {
		return err
	}
	for _, attempt := range attempts {
		m := e.live[attempt.Spec.ID]
		e.cancelAttempts(now, []*membership{m}, note, caller)
		hasNoYes := m != nil && m.member.GetLatest().Vote != protocol.VoteYes
		if attempt.Spec.ID != spec.ID && (!hasNoYes || attempt.VoidsRetries()) {
			refusal := decision.NewError(decision.CodeTooLate, "", "decision %s is an attempt of the same action that this station cannot cancel; it may switch or have switched equipment", attempt.Spec.ID)
			refusal.Attempt, err = attempt.Spec.ID, refusal
		}
	}
	return err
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
