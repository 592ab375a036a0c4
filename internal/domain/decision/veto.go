package decision

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// vetoReasons has the reasons for a NO that the whole group reports. Any other is ReasonVetoed to the others.
var vetoReasons = [...]Reason{ReasonVetoed, ReasonCancelled, ReasonRefused, ReasonDuplicate, ReasonCloned, ReasonVotesMissing, ReasonUnreachable}

// VetoKind is the wire code of a NO's reason. Zero is ReasonVetoed.
type VetoKind uint8

// VetoKindCount is above every valid VetoKind.
const VetoKindCount = VetoKind(len(vetoReasons))

// Veto is what the group learns of one member's saved NO.
type Veto struct {
	Kind VetoKind
	// Note is at most MaxNoteBytes of UTF-8.
	Note string
	// HeldUpBy is the members for which the initiator's wait timed out, if IsTimeout.
	HeldUpBy protocol.MemberSet
}

// IsTimeout reports whether the NO is that of an initiator whose wait for other members has timed out.
func (v Veto) IsTimeout() bool {
	return v.GetReason() == ReasonVotesMissing || v.GetReason() == ReasonUnreachable
}

// GetReason returns the Reason of the members that learn of the veto.
func (v Veto) GetReason() Reason {
	if v.Kind >= VetoKindCount {
		return ReasonVetoed
	}
	return vetoReasons[v.Kind]
}

// GetVeto returns the veto of a record whose own vote is NO.
func (r *Record) GetVeto() Veto {
	reason := r.Reason
	if reason == ReasonNoLocalVote {
		reason = ReasonVotesMissing
	}
	veto := Veto{Kind: VetoKind(max(slices.Index(vetoReasons[:], reason), 0)), Note: r.Note}
	if veto.IsTimeout() {
		veto.HeldUpBy = r.HeldUpBy
	}
	return veto
}

// GetPublishedVote returns Vote, apart from the NO with which an initiator ends a wait: that is no controller's
// choice, so the vote that it replaced stays.
func (r *Record) GetPublishedVote() protocol.Vote {
	switch {
	case r.Reason == ReasonNoLocalVote:
		return protocol.VoteNone
	case r.Vote == protocol.VoteNo && r.GetVeto().IsTimeout():
		return protocol.VoteYes
	default:
		return r.Vote
	}
}
