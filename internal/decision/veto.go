package decision

import "slices"

// vetoReasons has the reasons for a NO that the whole group reports. Any other is ReasonVetoed to the others.
var vetoReasons = [...]Reason{ReasonVetoed, ReasonCancelled, ReasonRefused, ReasonDuplicate, ReasonCloned}

// VetoKind is the wire code of a NO's reason. Zero is ReasonVetoed.
type VetoKind uint8

// VetoKindCount is above every valid VetoKind.
const VetoKindCount = VetoKind(len(vetoReasons))

// Veto is what the group learns of one member's saved NO.
type Veto struct {
	Kind VetoKind
	// Note is at most MaxNoteBytes of UTF-8.
	Note string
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
	return Veto{Kind: VetoKind(max(slices.Index(vetoReasons[:], r.Reason), 0)), Note: r.Note}
}
