package decision

import (
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// GetProvenNoGo returns the members that are known to have closed without GO. An abstention is no such proof.
func (r *Record) GetProvenNoGo() protocol.MemberSet {
	// Level K+1 proves that every member had GO, so any other outcome comes from a disk that was rolled back.
	if r.Level > r.Threshold {
		return 0
	}
	return r.SavedNoGo &^ (r.Abstained | r.Switched | r.SavedGo)
}

// HasEveryMemberFailed reports whether every member has reported ResultFailed, has no GO, or was found unswitched by an
// operator. self is the node that holds the record. A member that has missed execution may still report ResultSwitched.
func (r *Record) HasEveryMemberFailed(self fleet.StationID) bool {
	failed := r.Failed | r.GetProvenNoGo()
	if selfIndex, isMember := r.Spec.FindMember(self); isMember && r.Outcome == protocol.OutcomeNoGo && !r.Abstained.Has(selfIndex) {
		failed |= protocol.OnlyMember(selfIndex)
	}
	if r.Resolution != nil {
		failed |= r.Resolution.Failed | r.Resolution.KnownFailed
	}
	return r.Switched == 0 && failed.Covers(protocol.AllMembers(len(r.Spec.Members)))
}
