package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// Vote is CastVote without a note.
func (e *Engine) Vote(now clock.Now, id decision.ID, vote protocol.Vote) error {
	return e.CastVote(now, id, vote, "")
}

// SetControllerConnected says whether at least one controller is listening for execute.
func (e *Engine) SetControllerConnected(now clock.Now, isConnected bool) {
	e.now, e.isControllerConnected = now, isConnected
}

// Cancel replaces this member's vote by a NO, which is possible until commit_at. caller names the
// token. Unless IsSaved(id), an Answer follows.
func (e *Engine) Cancel(now clock.Now, id decision.ID, note, caller string) error {
	return e.CastVote(now, id, protocol.VoteNo, note)
}

// ReportResult records what the equipment did after execute. Unless IsSaved(id), an Answer follows.
// Repeating a result is harmless.
func (e *Engine) ReportResult(now clock.Now, id decision.ID, result decision.Result) error {
	return decision.NewError(decision.CodeUnavailable, "", "this build does not record results")
}

// CastVote records the controller's vote, and for a NO its reason. Unless IsSaved(id), an Answer
// follows. Repeating a vote is harmless.
func (e *Engine) CastVote(now clock.Now, id decision.ID, vote protocol.Vote, note string) error {
	if err := validateVote(vote); err != nil {
		return err
	}
	defer e.awaitSave(id)
	view, err := e.Get(now, id)
	m := e.live[id]
	if m != nil {
		latest, _ := m.member.GetUnsaved()
		view.Vote = latest.Vote
		if view.Vote == protocol.VoteNone && m.proposedAt > 0 {
			e.planner.NoteVoteDelay(now.Mono - m.proposedAt)
		}
	}
	switch {
	case err != nil:
		return err
	case view.Vote == vote:
		return nil
	case view.Vote == protocol.VoteNo && m != nil && m.isRefusal():
		return decision.NewError(decision.CodeConflict, "vote", "the station has voted %q itself, for the reason %q", view.Vote, m.record.Reason)
	case view.Vote != protocol.VoteNone:
		return decision.NewError(decision.CodeConflict, "vote", "the station has already voted %q, and a vote is final", view.Vote)
	case m == nil || m.isRestored || m.member.IsClosed():
		return decision.NewError(decision.CodeTooLate, "vote", "the decision has closed, or the station has restarted since its proposal")
	case vote == protocol.VoteYes && now.Mono > m.createdAt+m.record.Spec.VoteBy:
		return decision.NewError(decision.CodeTooLate, "vote", "vote_by was %s", id.CreatedAt().Add(m.record.Spec.VoteBy).Format(time.RFC3339Nano))
	case vote == protocol.VoteYes && (!e.reconciler.IsCaughtUp() || e.getClockError(now) != 0):
		return newRetryError(decision.CodeUnavailable, "the station cannot vote YES: %s", e.findNotReadyReason(now))
	case vote == protocol.VoteYes && m.getClockStep(now) != 0:
		return newRetryError(decision.CodeUnavailable, "the station cannot vote YES: its clock has stepped by %v since the proposal, beyond max_clock_error of %v",
			m.getClockStep(now).Round(time.Millisecond), e.settings.MaxClockError)
	}
	m.member.CastVote(vote)
	m.advance(now)
	return nil
}

// findLive returns a live decision with its timers run, or nil.
func (e *Engine) findLive(now clock.Now, id decision.ID) *membership {
	e.now = now
	if m := e.live[id]; m != nil && now.Mono >= m.getCloseAt() {
		m.advance(now)
	}
	return e.live[id]
}

// Get returns a decision. It may start a recovery; a decided event follows if that proves an outcome.
func (e *Engine) Get(now clock.Now, id decision.ID) (decision.View, error) {
	if m := e.findLive(now, id); m != nil {
		return m.buildView(now), nil
	}
	e.confirmStart(now)
	return e.reconciler.Get(e.correctClock(now), id)
}

// Describe is Get for a record that the caller has just read from the store, as in a listing.
func (e *Engine) Describe(now clock.Now, record *decision.Record) (decision.View, error) {
	if m := e.findLive(now, record.Spec.ID); m != nil {
		return m.buildView(now), nil
	}
	return e.reconciler.Describe(e.correctClock(now), record)
}

// Inspect returns the reports known so far and asks the members that have not reported. Poll it.
func (e *Engine) Inspect(now clock.Now, id decision.ID) (decision.Inspection, error) {
	if m := e.findLive(now, id); m != nil {
		return decision.Inspection{}, decision.NewError(decision.CodeTooEarly, "", "the decision can be inspected once its execution is settled, by %s",
			m.record.Spec.ExecuteNotAfter().Format(time.RFC3339Nano))
	}
	return e.reconciler.Inspect(e.correctClock(now), id)
}

// ConfirmExecute records that a controller is being handed the execute event, and reports whether
// the execution window is still open by the monotonic clock. Hand the event over only on true. It may
// be called once for each listener. With no call inside the window, the execution is missed.
func (e *Engine) ConfirmExecute(now clock.Now, id decision.ID) bool {
	m := e.findLive(now, id)
	if m == nil {
		m = e.executed[id]
	}
	if m == nil {
		return false
	}
	if m.record.Execution == decision.ExecutionDue {
		m.record.Execution = decision.ExecutionExecuted
		m.markRecordDirty()
	}
	return m.record.Execution == decision.ExecutionExecuted && now.Mono <= m.getExecuteAt()+decision.ExecuteWindow
}
