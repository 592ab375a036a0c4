package action

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Status is what is known of the effect of an attempt. The higher status wins a merge. The values are part of the encoding.
type Status uint8

// Statuses. StatusGo is above StatusNoGo, because a disk that was rolled back can produce a false all_no_go, and no false GO.
const (
	StatusOpen Status = iota
	// StatusNoGo means all_no_go, or a test that has ended.
	StatusNoGo
	// StatusGo means that some member has GO.
	StatusGo
	// StatusFailed means that every member with GO has reported failed. Some devices may have moved.
	StatusFailed
	// StatusResolved means that an operator has found no member switched.
	StatusResolved
	// StatusSwitched means evidence of a switch.
	StatusSwitched
)

// IsVoid reports whether the attempt has switched nothing, and never will.
func (s Status) IsVoid() bool { return s == StatusNoGo || s == StatusResolved }

// PermitsOthers reports whether another attempt of the action may run.
func (s Status) PermitsOthers() bool { return s.IsVoid() || s == StatusFailed }

// Endings is the set of the reasons for which members have ended an attempt. The values are part of the encoding.
type Endings uint8

// Endings.
const (
	EndedAsCancelled Endings = 1 << iota
	EndedAsDuplicate
	EndedAsRefused
	EndedOtherwise
	// EndedAsDraft means that a member has ended a retry that it had seen only in its round. It may have been proposed all the same.
	EndedAsDraft
	// EndedAsTest means that a test has ended, and some member has GO or may. It replaces the reason, so any other ending proves NO-GO.
	EndedAsTest
)

// NewEndings returns the set with reason alone, or the empty set for decision.ReasonNone.
func NewEndings(reason decision.Reason) Endings {
	switch reason {
	case decision.ReasonNone:
		return 0
	case decision.ReasonCancelled:
		return EndedAsCancelled
	case decision.ReasonDuplicate:
		return EndedAsDuplicate
	case decision.ReasonRefused:
		return EndedAsRefused
	default:
		return EndedOtherwise
	}
}

// IsWithdrawn reports whether the attempt leaves its number to a repeat of its request.
func (e Endings) IsWithdrawn() bool { return e&(EndedAsDuplicate|EndedAsRefused|EndedAsDraft) != 0 }

// Attempt is what any node may know of one decision of an action.
type Attempt struct {
	ID decision.ID
	// Number and Listed are those of decision.Lineage.
	Number  int
	Listed  []decision.CancellationID
	Members []fleet.StationID
	// Rounds is that of the spec, or zero until the retry is planned. The attempt's split bound is its inverse.
	Rounds int
	// VoteBy is that of the spec, or zero if unknown. It tells a member with no invitation when to stop expecting one.
	VoteBy time.Duration

	Status  Status
	Endings Endings
	// FailedBy is, from StatusFailed on, the members that had GO.
	FailedBy protocol.MemberSet
	// HasNewKey is that of the initiator's record.
	HasNewKey bool
}

// NewAttempt returns the open attempt of spec.
func NewAttempt(spec *decision.Spec) Attempt {
	return Attempt{
		ID: spec.ID, Number: max(spec.Lineage.Number, 1), Listed: spec.Lineage.Listed, Members: spec.Members,
		Rounds: spec.Rounds, VoteBy: spec.VoteBy,
	}
}

// HasMember reports whether station is in the attempt's group.
func (a *Attempt) HasMember(station fleet.StationID) bool {
	_, isMember := slices.BinarySearch(a.Members, station)
	return isMember
}

// merge adds what other, which has the same ID, knows.
func (a *Attempt) merge(other *Attempt) (isChanged bool) {
	status, endings, failedBy := max(a.Status, other.Status), a.Endings|other.Endings, a.FailedBy|other.FailedBy
	isChanged = status != a.Status || endings != a.Endings || failedBy != a.FailedBy ||
		other.VoteBy > a.VoteBy || other.Rounds > a.Rounds || other.HasNewKey && !a.HasNewKey
	a.Status, a.Endings, a.FailedBy = status, endings, failedBy
	a.VoteBy, a.Rounds, a.HasNewKey = max(a.VoteBy, other.VoteBy), max(a.Rounds, other.Rounds), a.HasNewKey || other.HasNewKey
	return isChanged
}

// comparePrecedence orders attempts by number and then by ID. Of two open attempts the greater one runs.
func comparePrecedence(a, b Attempt) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), decision.CompareIDs(a.ID, b.ID))
}

// FromSpec returns the state that has only the open attempt of spec.
func FromSpec(spec *decision.Spec) State {
	state := State{Attempts: []Attempt{NewAttempt(spec)}}
	if spec.Lineage.IsZero() {
		state.FirstGroups = []decision.FirstGroup{{Members: spec.Members}}
	} else if len(spec.Lineage.FirstGroup.Members) > 0 {
		state.FirstGroups = []decision.FirstGroup{spec.Lineage.FirstGroup}
	}
	return state
}

// FromRecord returns the state that record implies at the node self, so a record needs no saved state beside it.
// The result depends on the threshold once record has an outcome, so pass only what the node may already publish.
func FromRecord(record *decision.Record, self fleet.StationID) State {
	state := FromSpec(&record.Spec)
	attempt := &state.Attempts[0]
	attempt.Status, attempt.Endings, attempt.HasNewKey = inferStatus(record, self), NewEndings(record.Reason), record.HasNewKey
	if attempt.Status == StatusFailed {
		attempt.FailedBy = record.Failed
	} else if record.Spec.Test && attempt.Status == StatusNoGo && record.Group != protocol.GroupAllNoGo {
		attempt.Endings = EndedAsTest
	}
	// Another member may have missed that the opening call was refused.
	if self == record.Spec.ID.Initiator() && record.Outcome != protocol.OutcomeNone && !attempt.Endings.IsWithdrawn() {
		state.Closed = attempt.Number
	}
	return state
}

func inferStatus(record *decision.Record, self fleet.StationID) Status {
	hasGo := record.Outcome == protocol.OutcomeGo || record.SavedGo|record.Failed != 0 ||
		record.Group == protocol.GroupAllGo || record.Group == protocol.GroupSplit
	switch {
	case record.Spec.Test && (record.Outcome != protocol.OutcomeNone || record.Group != protocol.GroupNone):
		return StatusNoGo
	case record.HasSwitchEvidence():
		return StatusSwitched
	case record.Resolution != nil && record.HasEveryMemberFailed(self):
		return StatusResolved
	case record.Failed != 0 && record.HasEveryMemberFailed(self):
		return StatusFailed
	case hasGo:
		return StatusGo
	case record.Group == protocol.GroupAllNoGo:
		return StatusNoGo
	default:
		return StatusOpen
	}
}
