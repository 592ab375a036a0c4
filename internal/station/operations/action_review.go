package operations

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

func (s *Service) reviewActions(now clock.Now) {
	for actions := s.Actions.TakeUnreviewed(); len(actions) > 0; actions = s.Actions.TakeUnreviewed() {
		for _, a := range actions {
			if errors.Is(s.reviewAction(now, a), decision.ErrPending) {
				s.Actions.DeferReview(a)
			}
		}
	}
}

// reviewAction loads the action if need be, and draws the consequences of its state. A NO in a live decision waits for no read.
func (s *Service) reviewAction(now clock.Now, a *actionsync.Action) (pending error) {
	if loadID := a.GetLoadID(); loadID != 0 {
		if stored, err := s.Records.Reader.LoadAction(a.ID(), loadID, s.loadActionState); errors.Is(err, decision.ErrPending) {
			pending = err
		} else {
			refusedCount := 0
			for _, record := range slices.Backward(stored.Records) {
				// vetoUninvited finds an older refused record, if some node has its attempt as open.
				if record.Reason == decision.ReasonRefused && record.Group == protocol.GroupAllNoGo && !record.HasSwitchEvidence() {
					if refusedCount++; refusedCount > action.MaxStoredRefusedAttempts {
						continue
					}
				}
				// The table gets the record of a live attempt after each sync.
				if m := s.live.Get(record.Spec.ID); m == nil || m.GetAction() != a {
					stored.State.Merge(action.FromRecord(record, s.Self.ID))
				}
			}
			s.Actions.CompleteLoad(a, stored.State, err)
		}
	}
	if pending == nil && s.hasNewEvidence[a] {
		s.spreadEvidence(now, a)
	}
	for _, attempt := range a.State().Attempts {
		if m := s.live.Get(attempt.ID); m != nil {
			// A reply that omits this member's unsaved NO would say that it can no longer vote.
			if m.Advance(now); attempt.Status == action.StatusOpen && m.IsAllNoGo() && m.HasPendingWrite() {
				pending = decision.ErrPending
			}
		} else if a.CheckLoaded() == nil && attempt.HasMember(s.Self.ID) && errors.Is(s.reviewStoredAttempt(now, a, &attempt), decision.ErrPending) {
			pending = decision.ErrPending
		}
	}
	return pending
}

// reviewStoredAttempt takes an attempt that includes this station and is not live.
func (s *Service) reviewStoredAttempt(now clock.Now, a *actionsync.Action, attempt *action.Attempt) (err error) {
	switch state := a.State(); attempt.Status {
	case action.StatusOpen:
		return s.vetoUninvited(now, a, attempt)
	case action.StatusNoGo:
		if cancellation := state.FindEndingCancellation(attempt); cancellation != nil {
			_, err = s.Records.AmendNoGo(s.CorrectClock(now), attempt.ID, func(record *decision.Record) bool { return record.MarkCancelled(cancellation) })
		}
	case action.StatusGo, action.StatusSwitched:
		if state.FindObstacle(*attempt).Cause == action.CauseSwitched {
			var entry *lifecycle.Entry
			if entry, err = s.Records.FindEntry(s.CorrectClock(now), attempt.ID); entry != nil {
				err = s.Records.MarkRepeatedSwitch(entry)
			}
		}
	}
	return err
}

// vetoUninvited votes NO in an open attempt of which the station has no record, if that cannot run or is overdue. Nothing
// else could end an attempt whose initiator has crashed during its round.
func (s *Service) vetoUninvited(now clock.Now, a *actionsync.Action, attempt *action.Attempt) error {
	id, corrected := attempt.ID, s.CorrectClock(now)
	age, isDraft := corrected.Wall.Sub(id.CreatedAt()), attempt.Rounds == 0
	reason := decision.ReasonNoLocalVote
	switch obstacle := a.State().FindObstacle(*attempt); {
	case s.calls.drafts[id]:
		return nil
	case obstacle.RequiresNo() && obstacle.Cause != action.CauseClosed:
		reason, _ = obstacle.GetReason()
	case obstacle.Cause != action.CauseClosed && id.Initiator() != s.Self.ID && age <= attempt.VoteBy+2*s.MaxClockError:
		return nil
	}
	entry, err := s.Records.FindEntry(corrected, id)
	// A rollback or a slow clock can hide a disk loss. Once the attempt has ended, the status of a GO outranks this NO.
	mayHideLoss := !isDraft && age < decision.MaxDeadline && (s.MayPredateStart(now, id) ||
		s.Origin.HasEarlierDisk() && id.CreatedAt().Before(s.Origin.GetLossTime().Add(decision.MaxDeadline)))
	switch {
	case entry != nil && !entry.HasPendingWrite():
		s.Actions.AddRecord(a, entry.GetSaved())
	case entry == nil && err == nil && !mayHideLoss && !s.Origin.MayHaveErasedRecord(corrected, id):
		if isDraft {
			// Perhaps no station has its spec, so it must leave its number to another request.
			s.Actions.Veto(a, id, decision.ReasonRefused)
		}
		s.Actions.Veto(a, id, reason)
	}
	return err
}

// ObserveBatch takes the records of each batch before its sync, so it misses no path by which a record comes to contradict
// what other nodes may take for proven. The ordinary result of a GO contradicts nothing.
func (s *Service) ObserveBatch(batch *decision.Batch) {
	for index := range batch.Records {
		record := &batch.Records[index]
		isOrdinary := !record.HasConflictingResult && record.Conflicting == 0 && record.Resolution == nil && record.Outcome != protocol.OutcomeNone
		if record.HasSwitchEvidence() && !isOrdinary {
			s.addEvidence(record.Spec.GetActionID(), action.FromSpec(&record.Spec), record.Spec.ID)
		}
	}
}

// observeSwitch takes in that the decision id has switched equipment. Unlike ObserveBatch it waits for no disk.
func (s *Service) observeSwitch(id decision.ID) {
	if m := s.live.Get(id); m != nil && len(m.GetAction().State().Attempts) == 1 {
		return // Any other live attempt would be in that state.
	}
	for m := range s.live.All() {
		if _, isFound := m.GetAction().State().FindAttempt(id); isFound && m.GetID() != id && !m.Latest.Spec.Test {
			s.addEvidence(m.GetAction().ID(), *m.GetAction().State(), id)
		}
	}
}

// addEvidence marks the attempt id of known as switched.
func (s *Service) addEvidence(actionID decision.ActionID, known action.State, id decision.ID) {
	a := s.Actions.Acquire(actionID)
	defer s.Actions.Release(a)
	if held, _ := a.State().FindAttempt(id); held.Status != action.StatusSwitched {
		attempt, _ := known.FindAttempt(id)
		attempt.Status, s.hasNewEvidence[a] = action.StatusSwitched, true
		s.Actions.AddUnsaved(a, action.State{FirstGroups: known.FirstGroups, Attempts: []action.Attempt{attempt}})
	}
}

// spreadEvidence tells the other nodes of a switch that another attempt does not expect. Without such an attempt it leaves that
// to recovery, which tells the members at a slower pace.
func (s *Service) spreadEvidence(now clock.Now, a *actionsync.Action) {
	delete(s.hasNewEvidence, a)
	active := *a.State()
	active.Attempts = slices.DeleteFunc(slices.Clone(active.Attempts), func(attempt action.Attempt) bool { return attempt.Status.PermitsOthers() })
	if len(active.Attempts) > 1 {
		s.Actions.Spread(now, a, actionsync.Question{Change: active, Priority: rpc.PriorityUrgent}, actionsync.SpreadTime)
	}
}
