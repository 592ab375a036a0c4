package database

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// inferGroup adds what the members' outcomes prove together, which the centre may know before any member does.
func (s *Summary) inferGroup() protocol.Group {
	withGo, saved, all := s.selectMembers(hasGo), s.selectMembers(hasSavedOutcome), protocol.AllMembers(len(s.States))
	switch {
	case s.Group == protocol.GroupSplit || withGo != 0 && withGo != saved:
		return protocol.GroupSplit
	case withGo == all:
		return protocol.GroupAllGo
	case saved&^s.selectMembers(hasUnprovenNoGo) == all:
		return protocol.GroupAllNoGo
	case saved != 0:
		return cmp.Or(s.Group, protocol.GroupUncertain)
	default:
		return s.Group
	}
}

// inferYesVotes returns states with the votes that any member's GO proves. It does not modify states.
func inferYesVotes(states []decision.MemberState) []decision.MemberState {
	states = slices.Clone(states)
	for index := range states {
		states[index].Vote = cmp.Or(states[index].Vote, protocol.VoteYes)
	}
	return states
}

// MergeEntry adds the entry of station to s, in memory only.
func (s *Summary) MergeEntry(station fleet.StationID, entry *feed.Entry) {
	s.mergeEntry(station, entry)
}

// BuildViewWithEntry merges the entry of station into s, in memory only, and returns BuildView.
func (s *Summary) BuildViewWithEntry(now time.Time, station fleet.StationID, entry *feed.Entry) decision.View {
	s.mergeEntry(station, entry)
	return s.BuildView(now)
}

// BuildView is BuildGroupView with the members' states.
func (s *Summary) BuildView(now time.Time) decision.View {
	view := s.BuildGroupView(now)
	if view.Status == decision.StatusGo {
		view.Members = inferYesVotes(s.States)
	} else if s.Spec != nil {
		view.Members = s.States
	}
	return view
}

// BuildGroupView describes the decision as a whole. Without a spec it holds only the ID and the status.
func (s *Summary) BuildGroupView(now time.Time) decision.View {
	view := decision.View{Spec: decision.Spec{ID: s.ID}, Status: s.GetStatus()}
	if s.Spec == nil {
		// One member's outcome is no statement about a group whose size is unknown.
		view.Status = InferUnreportedStatus(now, s.ID)
		return view
	}
	positions := s.findPositions()
	view.Spec, view.Group = *s.Spec, s.inferGroup()
	view.OpenedBy, view.CancelledBy, view.AcknowledgedBy, view.ChangedAt = s.OpenedBy, s.CancelledBy, s.AcknowledgedBy, s.ChangedAt
	view.Resolution, view.ConflictingResultBy = s.Resolution, s.Spec.ListMembers(positions.Conflicting)
	view.IsResolutionInDoubt = s.Resolution != nil && s.getUnresolvedAlarms().Without(alarm.Unsaved) != 0
	if view.Status == decision.StatusGo {
		view.Lead = s.Lead
	}
	if view.Status == decision.StatusPending {
		if s.IsOverdue && !s.Spec.Test {
			// The members may have reached GO after they lost contact.
			view.Confirmation, view.Unreported = decision.ConfirmationUnconfirmed, s.Spec.Members
		}
		view.Status = s.inferUnprovenStatus(now)
		return view
	}
	reason, heldUpBy := s.explainOutcome()
	view.Reason, view.Note, view.HeldUpBy = reason, s.Note, s.Spec.ListMembers(heldUpBy)
	if view.Status == decision.StatusNoGo && view.Group != protocol.GroupAllNoGo {
		// Another member may have GO, and a saved outcome must never change.
		view.Status = s.inferUnprovenStatus(now)
	}
	if view.Status == decision.StatusGo && !s.Spec.Test {
		s.describeExecution(now, positions, &view)
	}
	if view.Status == decision.StatusGo {
		// The reason belongs to the outcome. Where a group is not unanimous, each member's state has its own.
		view.Reason, view.Note, view.HeldUpBy = decision.ReasonThresholdReached, "", nil
	}
	return view
}

// reportTimeout after its deadline, a decision that has no timer is no longer in progress.
const reportTimeout = time.Minute

// InferUnreportedStatus returns the status of a decision whose spec the centre lacks.
func InferUnreportedStatus(now time.Time, id decision.ID) decision.Status {
	if now.Sub(id.CreatedAt()) > decision.MaxDeadline+reportTimeout {
		return decision.StatusUnknown
	}
	return decision.StatusRecovering
}

// inferUnprovenStatus returns the status while no member has reported GO, and some may have it.
func (s *Summary) inferUnprovenStatus(now time.Time) decision.Status {
	hasOutcome := s.selectMembers(hasSavedOutcome) != 0
	switch {
	case s.IsOverdue || s.Resolution != nil || (s.Spec.Test || hasOutcome) && now.Sub(s.Spec.ExecuteAt()) > reportTimeout:
		return decision.StatusUnknown
	case hasOutcome || now.After(s.Spec.ExecuteAt()):
		return decision.StatusRecovering
	default:
		return decision.StatusPending
	}
}

func (s *Summary) describeExecution(now time.Time, positions decision.Positions, view *decision.View) {
	view.Confirmation = s.inferConfirmation(positions)
	if view.Confirmation == decision.ConfirmationFailed || view.Confirmation == decision.ConfirmationUnconfirmed {
		view.FailedBy, view.Unreported = s.Spec.ListMembers(positions.NotSwitched), s.Spec.ListMembers(s.findUnreported(positions))
	}
	executed := s.selectMembers(func(state *decision.MemberState) bool { return state.Execution == decision.ExecutionExecuted })
	view.TimeUnverifiedBy = s.Spec.ListMembers(s.TimeUnverified)
	switch view.MissedBy = s.Spec.ListMembers(s.Missed); {
	case s.Missed != 0:
		view.Execution = decision.ExecutionMissed
	case view.Confirmation == decision.ConfirmationCompleted || executed.Count() == len(s.States):
		view.Execution = decision.ExecutionExecuted
	case now.Before(view.ExecuteAt().Add(-s.Spec.GetMaxSkew())):
		view.Execution = decision.ExecutionScheduled
	}
}
