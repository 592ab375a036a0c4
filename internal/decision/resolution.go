package decision

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// Resolution is an operator's statement that the position of every member's equipment is known, and
// that the incident is closed. It is immutable, and changes no Result or Confirmation.
type Resolution struct {
	// By is a token's name, then @ and the centre's name.
	By   string
	At   time.Time
	Note string
	// Switched and Failed are the members whose result the operator entered.
	Switched, Failed protocol.MemberSet
	// KnownFailed is the members that the centre knew not to have switched.
	KnownFailed protocol.MemberSet
}

// Code is part of the disk formats of stations and centres.
func (r *Resolution) Code(c *codec.Coder) {
	c.Text(&r.By, MaxCallerBytes)
	c.Time(&r.At)
	c.Text(&r.Note, MaxNoteBytes)
	for _, set := range []*protocol.MemberSet{&r.Switched, &r.Failed, &r.KnownFailed} {
		codec.Unsigned(c, set, math.MaxUint64)
	}
}

// GetExplained returns the members whose failure to switch the operator knew of. That of any other member is a new alarm.
func (r *Resolution) GetExplained() protocol.MemberSet { return r.Failed | r.KnownFailed }

// HasSwitched reports whether the operator entered some member as switched. r may be nil.
func (r *Resolution) HasSwitched() bool { return r != nil && r.Switched != 0 }

// SelectResolution returns the earlier one, so that all nodes agree if two centres resolve a decision
// at once. Either may be nil. If they are equal it returns held.
func SelectResolution(held, received *Resolution) *Resolution {
	if held == nil || received != nil && cmp.Or(received.At.Compare(held.At), cmp.Compare(received.By, held.By)) < 0 {
		return received
	}
	return held
}
