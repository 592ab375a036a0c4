// Package retry checks a retry against the attempts of its action that other stations hold. The votes of its own
// group cover only that group's disks, so a member asks the stations that the retry leaves out, and the control
// centres. docs/integrating/retries.md states the rules.
//
// A Checker is a deterministic state machine and is not safe for concurrent use.
package retry

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// State is what one node knows of one attempt. The states of an attempt merge by union. An open attempt has
// nothing but Attempt, so no state depends on a live threshold.
type State struct {
	decision.Attempt
	// HasSwitched is decision.Record.VoidsRetries, and overrides IsVoid, the proof that the attempt switches nothing.
	HasSwitched, IsVoid bool
	// IsResolved means that an operator has checked the equipment of every member.
	IsResolved bool
	// WithoutGo is the members that provably never had GO.
	WithoutGo protocol.MemberSet
	// LoneCancellers is the members that may confirm a cancellation without a quorum before LoneCancellationEnd, and EndedBy
	// the member whose NO has ended the attempt. These come from the station's own record, and no message has them.
	LoneCancellers, EndedBy protocol.MemberSet
	// NeedsCentre means that they can do so only through a centre.
	NeedsCentre         bool
	LoneCancellationEnd time.Time
}

// NewRecordState describes a record of the station self.
func NewRecordState(record *decision.Record, self fleet.StationID) State {
	view := decision.NewView(record, self)
	state := NewViewState(&view)
	state.HasSwitched = record.VoidsRetries()
	state.WithoutGo |= record.GetProvenNoGo()
	return state
}

// NewViewState returns what view shows of an attempt, apart from HasSwitched.
func NewViewState(view *decision.View) State {
	state := State{Attempt: decision.NewAttempt(&view.Spec), IsVoid: !view.MaySwitch(), IsResolved: view.Resolution != nil}
	if view.Group == protocol.GroupAllNoGo || view.Spec.Test {
		state.WithoutGo = protocol.AllMembers(len(state.Members))
	}
	if view.Reason == decision.ReasonRefused {
		state.Rounds = 0
	}
	return state
}

func (s *State) mergeState(other *State) {
	s.HasSwitched, s.IsVoid, s.IsResolved = s.HasSwitched || other.HasSwitched, s.IsVoid || other.IsVoid, s.IsResolved || other.IsResolved
	s.WithoutGo, s.Rounds = s.WithoutGo|other.WithoutGo, min(s.Rounds, other.Rounds)
	if !other.LoneCancellationEnd.IsZero() {
		s.LoneCancellers, s.EndedBy, s.LoneCancellationEnd = other.LoneCancellers, other.EndedBy, other.LoneCancellationEnd
		s.NeedsCentre = other.NeedsCentre
	}
}
