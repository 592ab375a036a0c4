package engine

import (
	"errors"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// This file applies each change of an action's state to the station's own decisions, and the reverse.

// ActionHistory is what a centre's reports say of actions. Its methods are called in Read.Run.
type ActionHistory interface {
	// FindSpec returns nil for a decision that no station has reported.
	FindSpec(id decision.ID) (*decision.Spec, error)
	LoadActionState(id decision.ActionID) (action.State, error)
}

// SetActionHistory makes a centre's node answer from history too.
func (e *Engine) SetActionHistory(history ActionHistory) {
	e.centre.loadActionState, e.centre.findSpec = history.LoadActionState, history.FindSpec
}

// advanceActions runs the reviews, the rounds and the calls until none has more to do.
func (e *Engine) advanceActions(now clock.Now) {
	for hasRunCalls := true; hasRunCalls; {
		e.reviewActions(now)
		hasProgress := e.actions.Advance(now, e.origin.GetDiskLoss(e.correctClock(now)))
		e.calls.isDue = e.calls.isDue || hasProgress
		hasRunCalls = e.advanceCalls(now)
	}
}

func (e *Engine) reviewActions(now clock.Now) {
	for actions := e.actions.TakeUnreviewed(); len(actions) > 0; actions = e.actions.TakeUnreviewed() {
		for _, a := range actions {
			if errors.Is(e.reviewAction(now, a), decision.ErrPending) {
				e.actions.DeferReview(a)
			}
		}
	}
}

// reviewAction loads the action if need be, and draws the consequences of its state. A NO in a live decision waits for no read.
func (e *Engine) reviewAction(now clock.Now, a *actionsync.Action) (pending error) {
	if loadID := a.GetLoadID(); loadID != 0 {
		if stored, err := e.records.Reader.LoadAction(a.ID(), loadID, e.centre.loadActionState); errors.Is(err, decision.ErrPending) {
			pending = err
		} else {
			for _, record := range stored.Records {
				// The table gets the record of a live attempt after each sync.
				if m := e.live[record.Spec.ID]; m == nil || m.action.Action != a {
					stored.State.Merge(action.FromRecord(record, e.self.ID))
				}
			}
			e.actions.CompleteLoad(a, stored.State, err)
		}
	}
	if pending == nil && e.hasNewEvidence[a] {
		e.spreadEvidence(now, a)
	}
	for _, attempt := range a.State().Attempts {
		if m := e.live[attempt.ID]; m != nil {
			// A reply that omits this member's unsaved NO would say that it can no longer vote.
			if m.advance(now); attempt.Status == action.StatusOpen && m.isAllNoGo() && m.HasPendingWrite() {
				pending = decision.ErrPending
			}
		} else if a.CheckLoaded() == nil && attempt.HasMember(e.self.ID) && errors.Is(e.reviewStoredAttempt(now, a, &attempt), decision.ErrPending) {
			pending = decision.ErrPending
		}
	}
	return pending
}

// reviewStoredAttempt takes an attempt that includes this station and is not live.
func (e *Engine) reviewStoredAttempt(now clock.Now, a *actionsync.Action, attempt *action.Attempt) (err error) {
	switch state := a.State(); attempt.Status {
	case action.StatusOpen:
		return e.vetoUninvited(now, a, attempt)
	case action.StatusNoGo:
		if cancellation := findEndingCancellation(state, attempt); cancellation != nil {
			_, err = e.records.AmendNoGo(e.correctClock(now), attempt.ID, func(record *decision.Record) bool { return record.MarkCancelled(cancellation) })
		}
	case action.StatusGo, action.StatusSwitched:
		if state.FindObstacle(*attempt).Cause == action.CauseSwitched {
			var entry *lifecycle.Entry
			if entry, err = e.records.FindEntry(e.correctClock(now), attempt.ID); entry != nil {
				err = e.records.MarkRepeatedSwitch(entry)
			}
		}
	}
	return err
}

// findEndingCancellation returns the earliest cancellation that attempt does not list, or nil. It is nil for any attempt
// but those with the highest number.
func findEndingCancellation(state *action.State, attempt *action.Attempt) (earliest *decision.ActionCancellation) {
	if len(state.Cancellations) == 0 || slices.ContainsFunc(state.Attempts, func(other action.Attempt) bool { return other.Number > attempt.Number }) {
		return nil
	}
	for index := range state.Cancellations {
		if cancellation := &state.Cancellations[index]; !slices.Contains(attempt.Listed, cancellation.ID) && (earliest == nil || cancellation.At.Before(earliest.At)) {
			earliest = cancellation
		}
	}
	return earliest
}

// vetoUninvited votes NO in an open attempt of which the station has no record, if that cannot run or is overdue. Nothing
// else could end an attempt whose initiator has crashed during its round.
func (e *Engine) vetoUninvited(now clock.Now, a *actionsync.Action, attempt *action.Attempt) error {
	id, corrected := attempt.ID, e.correctClock(now)
	age, isDraft := corrected.Wall.Sub(id.CreatedAt()), attempt.Rounds == 0
	reason := decision.ReasonNoLocalVote
	switch obstacle := a.State().FindObstacle(*attempt); {
	case e.calls.drafts[id]:
		return nil
	case obstacle.RequiresNo() && obstacle.Cause != action.CauseClosed:
		reason, _ = obstacle.GetReason()
	case obstacle.Cause != action.CauseClosed && id.Initiator() != e.self.ID && age <= attempt.VoteBy+2*e.settings.MaxClockError:
		return nil
	}
	entry, err := e.records.FindEntry(corrected, id)
	// A rollback or a slow clock can hide a disk loss. Once the attempt has ended, the status of a GO outranks this NO.
	mayHideLoss := !isDraft && age < decision.MaxDeadline && (e.mayPredateStart(now, id) ||
		e.origin.HasEarlierDisk() && e.origin.MayLackOpenDecisions() && now.Mono < e.origin.StartedAt+attempt.VoteBy)
	switch {
	case entry != nil && !entry.HasPendingWrite():
		e.actions.AddRecord(a, entry.GetSaved())
	case entry == nil && err == nil && !mayHideLoss && !e.origin.MayHaveErasedRecord(corrected, id):
		if isDraft {
			// Perhaps no station has its spec, so it must leave its number to another request.
			e.actions.Veto(a, id, decision.ReasonRefused)
		}
		e.actions.Veto(a, id, reason)
	}
	return err
}

// observeBatch takes the records of each batch before its sync, so it misses no path by which a record comes to contradict
// what other nodes may take for proven. The ordinary result of a GO contradicts nothing.
func (e *Engine) observeBatch(batch *decision.Batch) {
	for index := range batch.Records {
		record := &batch.Records[index]
		isOrdinary := !record.HasConflictingResult && record.Conflicting == 0 && record.Resolution == nil && record.Outcome != protocol.OutcomeNone
		if record.HasSwitchEvidence() && !isOrdinary {
			e.addEvidence(record.Spec.GetActionID(), action.FromSpec(&record.Spec), record.Spec.ID)
		}
	}
}

// observeSwitch takes in that the decision id has switched equipment. Unlike observeBatch it waits for no disk.
func (e *Engine) observeSwitch(id decision.ID) {
	for _, m := range e.live {
		if _, isFound := m.action.State().FindAttempt(id); isFound && m.GetID() != id && !m.Latest.Spec.Test {
			e.addEvidence(m.action.ID(), *m.action.State(), id)
		}
	}
}

// addEvidence marks the attempt id of known as switched.
func (e *Engine) addEvidence(actionID decision.ActionID, known action.State, id decision.ID) {
	a := e.actions.Acquire(actionID)
	defer e.actions.Release(a)
	if held, _ := a.State().FindAttempt(id); held.Status != action.StatusSwitched {
		attempt, _ := known.FindAttempt(id)
		attempt.Status, e.hasNewEvidence[a] = action.StatusSwitched, true
		e.actions.AddUnsaved(a, action.State{FirstGroups: known.FirstGroups, Attempts: []action.Attempt{attempt}})
	}
}

// spreadEvidence tells the other nodes of a switch that another attempt does not expect. Without such an attempt it leaves that
// to recovery, which tells the members at a slower pace.
func (e *Engine) spreadEvidence(now clock.Now, a *actionsync.Action) {
	delete(e.hasNewEvidence, a)
	active := *a.State()
	active.Attempts = slices.DeleteFunc(slices.Clone(active.Attempts), func(attempt action.Attempt) bool { return attempt.Status.PermitsOthers() })
	if len(active.Attempts) > 1 {
		e.actions.Spread(now, a, actionsync.Question{Change: active, Priority: rpc.PriorityUrgent}, actionsync.SpreadTime)
	}
}
