package database

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// Each of these lists is in the order in which a value can give way to another.
var (
	voteOrder   = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}
	statusOrder = []decision.Status{
		"", decision.StatusPending, decision.StatusUnsaved, decision.StatusUnknown, decision.StatusAbstained, decision.StatusNoGo, decision.StatusGo,
	}
	executionOrder    = []decision.Execution{decision.ExecutionNone, decision.ExecutionUnknown, decision.ExecutionExecuted, decision.ExecutionMissed}
	resultOrder       = []decision.Result{decision.ResultNone, decision.ResultSwitched, decision.ResultFailed}
	groupOrder        = []protocol.Group{protocol.GroupNone, protocol.GroupUncertain, protocol.GroupAllNoGo, protocol.GroupAllGo, protocol.GroupSplit}
	confirmationOrder = []decision.Confirmation{
		decision.ConfirmationNone, decision.ConfirmationPending, decision.ConfirmationUnconfirmed, decision.ConfirmationFailed, decision.ConfirmationCompleted,
	}
	// A reason that is not listed names a member's own cause, and outranks these.
	reasonOrder = []decision.Reason{
		decision.ReasonNone, decision.ReasonDiskLost, decision.ReasonRecovered, decision.ReasonThresholdReached, decision.ReasonRestarted,
		// A member with ReasonBelowThreshold knows that no vote was missing.
		decision.ReasonVotesMissing, decision.ReasonBelowThreshold, decision.ReasonUnreachable, decision.ReasonNoLocalVote, decision.ReasonVetoed,
	}
)

// compareInOrder ranks a value that order lacks above those that it has.
func compareInOrder[T ~string](order []T, a, b T) int {
	// The conversion turns -1 into the highest index.
	return cmp.Or(cmp.Compare(uint(slices.Index(order, a)), uint(slices.Index(order, b))), cmp.Compare(a, b))
}

// compareReasons ranks a cancellation above every other reason, since an operator was told that it took effect.
func compareReasons(a, b decision.Reason) int {
	highest := []decision.Reason{decision.ReasonCancelled}
	return cmp.Or(cmp.Compare(slices.Index(highest, a), slices.Index(highest, b)), compareInOrder(reasonOrder, a, b))
}

func selectLater[T ~string](order []T, a, b T) T {
	if compareInOrder(order, a, b) < 0 {
		return b
	}
	return a
}

func selectLatestTime(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

// mergeEntry adds what station reported. Except for HasResolution and WasLate, the result does not depend on the order or the
// repetition of entries, and a station that has lost its disk cannot take back what it reported before.
func (s *Summary) mergeEntry(station fleet.StationID, entry *feed.Entry) {
	if s.Spec == nil && entry.Spec != nil {
		states := make([]decision.MemberState, len(entry.Spec.Members))
		for index, reporter := range s.Stations {
			if memberIndex, isMember := entry.Spec.FindMember(reporter); isMember {
				states[memberIndex] = s.States[index]
			}
		}
		s.Spec, s.Stations, s.States = entry.Spec, entry.Spec.Members, states
	}
	index, isListed := slices.BinarySearch(s.Stations, station)
	if !isListed {
		if s.Spec != nil || len(s.Stations) == protocol.MaxMembers {
			return
		}
		s.Stations, s.States = slices.Insert(s.Stations, index, station), slices.Insert(s.States, index, decision.MemberState{})
	}
	mergeMemberState(&s.States[index], &entry.Own)
	s.mergeCause(entry)
	s.mergeResolution(index, entry.Resolution)

	if s.Group == protocol.GroupAllGo && entry.Group == protocol.GroupAllNoGo || s.Group == protocol.GroupAllNoGo && entry.Group == protocol.GroupAllGo {
		s.Group = protocol.GroupSplit
	}
	s.Group = selectLater(groupOrder, s.Group, entry.Group)
	s.Confirmation = selectLater(confirmationOrder, s.Confirmation, entry.Confirmation)
	s.Threshold, s.Lead, s.Raised = max(s.Threshold, entry.Threshold), max(s.Lead, entry.Lead), s.Raised|entry.GetTransientAlarms()
	s.Missed, s.Switched, s.Conflicting = s.Missed|entry.Missed, s.Switched|entry.Switched, s.Conflicting|entry.Conflicting
	s.Failed |= entry.Failed &^ entry.Missed // A station counts a late member as failed, although it may have switched.
	s.TimeUnverified |= entry.TimeUnverified
	s.OpenedBy, s.CancelledBy = max(s.OpenedBy, entry.OpenedBy), max(s.CancelledBy, entry.CancelledBy)
}

func mergeMemberState(state, reported *decision.MemberState) {
	if cmp.Or(compareInOrder(statusOrder, state.Status, reported.Status), compareReasons(state.Reason, reported.Reason)) < 0 {
		state.Status, state.Reason = reported.Status, reported.Reason
	}
	state.Vote = selectLater(voteOrder, state.Vote, reported.Vote)
	state.WasLate = inferLateExecution(state, reported)
	state.Execution = selectLater(executionOrder, state.Execution, reported.Execution)
	state.HasLevel, state.Level = state.HasLevel || reported.HasLevel, max(state.Level, reported.Level)
	state.VotedAt = selectLatestTime(state.VotedAt, reported.VotedAt)
	if reported.Result == decision.ResultNone {
		return
	}
	state.HasBothResults = state.HasBothResults || state.Result != decision.ResultNone && state.Result != reported.Result
	if state.Result == decision.ResultNone || compareResults(reported, state) < 0 {
		state.Result, state.ResultAt = reported.Result, reported.ResultAt
	}
}

// inferLateExecution returns the merged WasLate. A member that has recovered ExecutionMissed from its group cannot exclude
// a late execution, but its earlier disk could.
func inferLateExecution(state, reported *decision.MemberState) bool {
	if lacksHandover(state) && reported.Reason == decision.ReasonRecovered {
		return false
	}
	executions := []decision.Execution{state.Execution, reported.Execution}
	return state.WasLate || reported.WasLate ||
		slices.Contains(executions, decision.ExecutionExecuted) && slices.Contains(executions, decision.ExecutionMissed)
}

// compareResults orders a member's results by time. One that it has recovered from the group has none, and comes last.
func compareResults(a, b *decision.MemberState) int {
	// The conversion turns the zero time into the highest value.
	return cmp.Or(cmp.Compare(uint64(a.ResultAt.UnixMilli()), uint64(b.ResultAt.UnixMilli())), compareInOrder(resultOrder, b.Result, a.Result))
}
