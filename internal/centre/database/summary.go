package database

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// Summary is everything that a centre knows of one decision.
type Summary struct {
	ID decision.ID
	// Spec is nil until some entry has brought it.
	Spec *decision.Spec
	// Stations is Spec.Members, or the stations that have reported while Spec is nil. States is parallel to it.
	Stations []fleet.StationID
	States   []decision.MemberState
	// Reason is the most specific one that a member gave. HeldUpBy and Note belong to it.
	Reason decision.Reason
	feed.GroupState
	// ChangedAt is when the centre last stored a change.
	ChangedAt time.Time
	// IsOverdue means that the centre's own timer has expired, and that missing reports are an alarm.
	IsOverdue bool
	// Alarms is in order of onset. AcknowledgedBy is the last token that acknowledged one.
	Alarms         []Alarm
	AcknowledgedBy string
}

// Each of these lists is in the order in which a value can give way to another.
var (
	voteOrder   = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}
	statusOrder = []decision.Status{
		"", decision.StatusPending, decision.StatusUnsaved, decision.StatusUnknown, decision.StatusAbstained, decision.StatusNoGo, decision.StatusGo,
	}
	executionOrder    = []decision.Execution{decision.ExecutionNone, decision.ExecutionUnknown, decision.ExecutionMissed, decision.ExecutionExecuted}
	resultOrder       = []decision.Result{decision.ResultNone, decision.ResultSwitched, decision.ResultFailed}
	groupOrder        = []protocol.Group{protocol.GroupNone, protocol.GroupUncertain, protocol.GroupAllNoGo, protocol.GroupAllGo, protocol.GroupSplit}
	confirmationOrder = []decision.Confirmation{
		decision.ConfirmationNone, decision.ConfirmationPending, decision.ConfirmationUnconfirmed, decision.ConfirmationCompleted, decision.ConfirmationFailed,
	}
	// A reason that is not listed names a member's own cause, and outranks these.
	reasonOrder = []decision.Reason{
		decision.ReasonNone, decision.ReasonDiskLost, decision.ReasonRecovered, decision.ReasonThresholdReached, decision.ReasonRestarted,
		decision.ReasonBelowThreshold, decision.ReasonVotesMissing, decision.ReasonNoLocalVote, decision.ReasonVetoed,
	}
)

// compareInOrder ranks a value that order lacks above those that it has.
func compareInOrder[T ~string](order []T, a, b T) int {
	// The conversion turns -1 into the highest index.
	return cmp.Or(cmp.Compare(uint(slices.Index(order, a)), uint(slices.Index(order, b))), cmp.Compare(a, b))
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

// mergeEntry adds what station reported. The result does not depend on the order or the repetition
// of entries, and a station that has lost its disk cannot take back what it reported before.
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
	s.Missed, s.Failed, s.Switched, s.Conflicting = s.Missed|entry.Missed, s.Failed|entry.Failed, s.Switched|entry.Switched, s.Conflicting|entry.Conflicting
	s.OpenedBy, s.CancelledBy = max(s.OpenedBy, entry.OpenedBy), max(s.CancelledBy, entry.CancelledBy)
}

func mergeMemberState(state, reported *decision.MemberState) {
	if cmp.Or(compareInOrder(statusOrder, state.Status, reported.Status), compareInOrder(reasonOrder, state.Reason, reported.Reason)) < 0 {
		state.Status, state.Reason = reported.Status, reported.Reason
	}
	state.Vote = selectLater(voteOrder, state.Vote, reported.Vote)
	state.Execution = selectLater(executionOrder, state.Execution, reported.Execution)
	state.Result = selectLater(resultOrder, state.Result, reported.Result)
	state.HasLevel, state.Level = state.HasLevel || reported.HasLevel, max(state.Level, reported.Level)
	state.VotedAt, state.ResultAt = selectLatestTime(state.VotedAt, reported.VotedAt), selectLatestTime(state.ResultAt, reported.ResultAt)
}

func (s *Summary) mergeCause(entry *feed.Entry) {
	switch order := compareInOrder(reasonOrder, s.Reason, entry.Own.Reason); {
	case order < 0:
		s.Reason, s.HeldUpBy, s.Note = entry.Own.Reason, entry.HeldUpBy, entry.Note
	case order > 0:
	case s.Reason != decision.ReasonVotesMissing && s.Reason != decision.ReasonBelowThreshold:
		s.HeldUpBy, s.Note = s.HeldUpBy|entry.HeldUpBy, max(s.Note, entry.Note)
	case s.HeldUpBy == 0 || entry.HeldUpBy != 0 && cmp.Or(entry.HeldUpBy.Count()-s.HeldUpBy.Count(), cmp.Compare(entry.HeldUpBy, s.HeldUpBy)) < 0:
		// A member also lists those that it had merely not heard of yet, so the shortest list is the best.
		s.HeldUpBy = entry.HeldUpBy
	}
}

// selectMembers returns the indexes of the states that match.
func (s *Summary) selectMembers(matches func(*decision.MemberState) bool) (set protocol.MemberSet) {
	for index := range s.States {
		if matches(&s.States[index]) {
			set |= protocol.OnlyMember(index)
		}
	}
	return set
}

// GetStatus returns go if any member has GO, no_go if some member has another saved outcome, and otherwise pending.
func (s *Summary) GetStatus() decision.Status {
	switch {
	case s.Group == protocol.GroupAllGo || s.selectMembers(hasGo) != 0:
		return decision.StatusGo
	case s.selectMembers(hasSavedOutcome) != 0:
		return decision.StatusNoGo
	default:
		return decision.StatusPending
	}
}

// ExecuteAt returns when the members with GO execute, or the latest such time until one has reported it. It requires Spec.
func (s *Summary) ExecuteAt() time.Time { return s.Spec.ExecuteAt().Add(-s.Lead) }

func hasGo(state *decision.MemberState) bool { return state.Status == decision.StatusGo }

func hasSavedOutcome(state *decision.MemberState) bool { return state.Status.IsSaved() }

// inferGroup adds what the members' outcomes prove together, which the centre may know before any member does.
func (s *Summary) inferGroup() protocol.Group {
	withGo, saved, all := s.selectMembers(hasGo), s.selectMembers(hasSavedOutcome), protocol.AllMembers(len(s.States))
	switch {
	case s.Group == protocol.GroupSplit || withGo != 0 && withGo != saved:
		return protocol.GroupSplit
	case withGo == all:
		return protocol.GroupAllGo
	case saved == all:
		return protocol.GroupAllNoGo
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

// BuildView describes the decision as a whole. Without a spec it holds only the ID and the status.
func (s *Summary) BuildView(now time.Time) decision.View {
	view := decision.View{Spec: decision.Spec{ID: s.ID}, Status: s.GetStatus()}
	if s.Spec == nil {
		// One member's outcome is no statement about a group whose size is unknown.
		view.Status = decision.StatusRecovering
		return view
	}
	view.Spec, view.Members, view.Group = *s.Spec, s.States, s.inferGroup()
	view.OpenedBy, view.CancelledBy, view.AcknowledgedBy, view.ChangedAt = s.OpenedBy, s.CancelledBy, s.AcknowledgedBy, s.ChangedAt
	view.Resolution, view.ConflictingResultBy = s.Resolution, s.Spec.ListMembers(s.Conflicting)
	if view.Status == decision.StatusGo {
		view.Lead, view.Members = s.Lead, inferYesVotes(s.States)
	}
	if view.Status == decision.StatusPending {
		if s.IsOverdue && !s.Spec.Test {
			// The members may have reached GO after they lost contact.
			view.Confirmation, view.Unreported = decision.ConfirmationUnconfirmed, s.Spec.Members
		}
		if now.After(s.Spec.ExecuteAt()) {
			view.Status = decision.StatusRecovering
		}
		return view
	}
	reason, heldUpBy := s.explainOutcome()
	view.Reason, view.Note, view.HeldUpBy = reason, s.Note, s.Spec.ListMembers(heldUpBy)
	if view.Status == decision.StatusGo && !s.Spec.Test {
		s.describeExecution(now, &view)
	}
	if view.Status == decision.StatusGo && view.Group == protocol.GroupAllGo {
		view.Reason, view.HeldUpBy = decision.ReasonThresholdReached, nil
	}
	return view
}

// explainOutcome adds what only the members' reports together show: who restarted or was draining,
// where the others saw no more than a member that did not answer.
func (s *Summary) explainOutcome() (decision.Reason, protocol.MemberSet) {
	isTimeout := slices.Contains([]decision.Reason{decision.ReasonBelowThreshold, decision.ReasonVotesMissing, decision.ReasonUnreachable}, s.Reason)
	for _, reason := range []decision.Reason{decision.ReasonDraining, decision.ReasonRestarted} {
		members := s.selectMembers(func(state *decision.MemberState) bool { return state.Reason == reason })
		if s.Reason == reason && s.HeldUpBy == 0 || isTimeout && members != 0 && members.Covers(s.HeldUpBy) {
			return reason, members
		}
	}
	return s.Reason, s.HeldUpBy
}

// collectResults returns a record that holds the controllers' results.
func (s *Summary) collectResults() decision.Record {
	// s.Failed includes members that missed execution, and those may have reported ResultSwitched since.
	switched := s.selectMembers(func(state *decision.MemberState) bool { return state.Result == decision.ResultSwitched })
	return decision.Record{
		Spec: *s.Spec, Confirmation: s.Confirmation,
		Switched: s.Switched | switched,
		Failed:   s.Failed&^switched | s.selectMembers(func(state *decision.MemberState) bool { return state.Result == decision.ResultFailed }),
	}
}

func (s *Summary) describeExecution(now time.Time, view *decision.View) {
	results := s.collectResults()
	view.Confirmation = s.Confirmation
	isFinal := s.Confirmation == decision.ConfirmationCompleted || s.Confirmation == decision.ConfirmationFailed
	if (s.Confirmation != decision.ConfirmationNone || s.Spec.GathersResults()) && !isFinal {
		view.Confirmation = results.InferConfirmation(s.IsOverdue)
	}
	if view.Confirmation == decision.ConfirmationFailed || view.Confirmation == decision.ConfirmationUnconfirmed {
		view.FailedBy, view.Unreported = s.Spec.ListMembers(results.Failed), s.Spec.ListMembers(results.GetUnreported())
	}
	executed := s.selectMembers(func(state *decision.MemberState) bool { return state.Execution == decision.ExecutionExecuted })
	switch view.MissedBy = s.Spec.ListMembers(s.Missed); {
	case s.Missed != 0:
		view.Execution = decision.ExecutionMissed
	case view.Confirmation == decision.ConfirmationCompleted || executed.Count() == len(s.States):
		view.Execution = decision.ExecutionExecuted
	case now.Before(view.ExecuteAt()):
		view.Execution = decision.ExecutionScheduled
	}
}

// codeFields describes the stored form of everything but the ID.
func (s *Summary) codeFields(c *codec.Coder) {
	codec.Optional(c, &s.Spec, func(spec *decision.Spec) { feed.CodeSpec(c, spec, s.ID) })
	if s.Spec == nil {
		codec.Slice(c, &s.Stations, protocol.MaxMembers, func(station *fleet.StationID) { codec.Unsigned(c, station, uint64(fleet.MaxStationID)) })
	} else {
		s.Stations = s.Spec.Members
	}
	if c.IsDecoding() {
		s.States = make([]decision.MemberState, len(s.Stations))
	}
	var members feed.MemberCoder
	for index := range s.States {
		members.CodeState(c, &s.States[index], s.ID)
	}
	feed.CodeReason(c, &s.Reason)
	feed.CodeGroupState(c, &s.GroupState)
	var format1Acknowledged AlarmSet
	codec.Unsigned(c, &format1Acknowledged, uint64(allAlarms))
	c.Text(&s.AcknowledgedBy, decision.MaxCallerBytes)
	c.Time(&s.ChangedAt)
	if c.IsDecoding() && !c.HasInput() {
		s.restoreFormat1Alarms(format1Acknowledged)
		return
	}
	c.Flags(&s.IsOverdue)
	codec.Slice(c, &s.Alarms, maxAlarms, func(alarm *Alarm) { alarm.codeFields(c) })
}
