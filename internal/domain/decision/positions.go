package decision

import (
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Positions is what the members' reports say of their equipment.
type Positions struct {
	Switched protocol.MemberSet
	// NotSwitched is Record.GetNotSwitched. ReportedFailed leaves out the members that have merely missed execution.
	NotSwitched, ReportedFailed protocol.MemberSet
	// Late is the members in Missed that were handed execute outside its window.
	Missed, Late                protocol.MemberSet
	Conflicting, TimeUnverified protocol.MemberSet
}

// GetPositions returns what is known at the station self.
func (r *Record) GetPositions(self fleet.StationID) Positions {
	positions := Positions{Switched: r.Switched, NotSwitched: r.GetNotSwitched(), ReportedFailed: r.Failed, Missed: r.GetMissed(self), TimeUnverified: r.TimeUnverifiedBy}
	positions.NotSwitched |= positions.Missed &^ r.Switched
	index, _ := r.Spec.FindMember(self)
	if r.WasLate {
		positions.Late = protocol.OnlyMember(index)
	}
	if r.HasConflictingResult || r.Conflicting.Has(index) {
		positions.Conflicting = protocol.OnlyMember(index)
	}
	return positions
}

// Contradictions has the members that need an operator although their decision is resolved.
type Contradictions struct {
	// Each of these has the members with such a report, which no resolution knew of or explains.
	Failed, Missed, Conflicting, TimeUnverified protocol.MemberSet
	// Disputed are not switched according to one resolution, and switched according to another, or to a report that none knew of.
	Disputed protocol.MemberSet
}

// FindContradictions compares the resolutions in the list with each other, and with reported.
func (r *Resolution) FindContradictions(reported Positions) Contradictions {
	var known Positions
	var statedSwitched, statedFailed protocol.MemberSet
	for ; r != nil; r = r.Next {
		failed := r.Failed | r.KnownFailed&^r.Switched
		statedFailed, statedSwitched = statedFailed|failed, statedSwitched|^failed
		known.Switched |= r.KnownSwitched
		// A station counts every member that has missed execution as not switched, and a centre only those that took no execute.
		known.NotSwitched |= r.KnownFailed | r.KnownMissed
		known.ReportedFailed |= r.KnownReportedFailed
		known.Missed |= r.KnownMissed
		known.Conflicting |= r.KnownConflicting
		known.TimeUnverified |= r.KnownTimeUnverified
		// A resolution of an earlier format recorded only KnownFailed, which now implies one of the other two sets.
		if r.KnownReportedFailed|r.KnownMissed == 0 {
			known.ReportedFailed, known.Missed = known.ReportedFailed|r.KnownFailed, known.Missed|r.KnownFailed
		}
	}
	return Contradictions{
		Failed:         statedSwitched & (reported.NotSwitched&^known.NotSwitched | reported.ReportedFailed&^known.ReportedFailed),
		Missed:         (statedSwitched | reported.Switched | reported.Late) & reported.Missed &^ known.Missed,
		Conflicting:    reported.Conflicting &^ known.Conflicting,
		TimeUnverified: reported.TimeUnverified &^ known.TimeUnverified,
		Disputed:       statedFailed & (statedSwitched | reported.Switched&^known.Switched),
	}
}
