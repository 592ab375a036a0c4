package decision

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/protocol"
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
	// HeldUpBy is the members that the initiator waited for in vain, if IsTimeout.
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
	veto := Veto{Kind: VetoKind(max(slices.Index(vetoReasons[:], r.Reason), 0)), Note: r.Note}
	if veto.IsTimeout() {
		veto.HeldUpBy = r.HeldUpBy
	}
	return veto
}
