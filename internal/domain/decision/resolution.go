package decision

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// MaxResolutions of one decision fit into a control message. A centre adds a further one after it has lost its disk, or for a later alarm.
const MaxResolutions = 8

// Resolution is an operator's statement that the position of every member's equipment is known, and
// that the incident is closed. It is immutable, and changes no Result or Confirmation.
//
// A *Resolution is the list of all resolutions of one decision, and nil is the empty list.
type Resolution struct {
	// By is a token's name, then @ and the centre's name.
	By   string
	At   time.Time
	Note string
	// Switched and Failed are the members whose result the operator entered.
	Switched, Failed protocol.MemberSet
	// KnownFailed is the centre's Positions.NotSwitched at that time, and the next fields are its other Positions.
	KnownFailed                                                                            protocol.MemberSet
	KnownSwitched, KnownReportedFailed, KnownMissed, KnownConflicting, KnownTimeUnverified protocol.MemberSet
	// Next was accepted by a centre that did not have this one, or the reverse. See MergeResolutions for the order.
	Next *Resolution
}

// Code codes the list. It is part of the disk formats of stations and centres.
func (r *Resolution) Code(c *codec.Coder) {
	// A station's format 3 and a centre's format 2 hold a single resolution, and start with By, which is never empty.
	var singleBy string
	if c.Text(&singleBy, MaxCallerBytes); singleBy != "" {
		r.By = singleBy
		r.codeCommonFields(c)
		return
	}
	for count := 1; r != nil; count, r = count+1, r.Next {
		c.Require(count <= MaxResolutions)
		r.codeFields(c)
		codec.Optional(c, &r.Next, func(*Resolution) {})
	}
}

func (r *Resolution) codeFields(c *codec.Coder) {
	c.Text(&r.By, MaxCallerBytes)
	r.codeCommonFields(c)
	for _, set := range []*protocol.MemberSet{&r.KnownSwitched, &r.KnownReportedFailed, &r.KnownMissed, &r.KnownConflicting, &r.KnownTimeUnverified} {
		codec.Unsigned(c, set, math.MaxUint64)
	}
}

func (r *Resolution) codeCommonFields(c *codec.Coder) {
	c.Time(&r.At)
	c.Text(&r.Note, MaxNoteBytes)
	for _, set := range []*protocol.MemberSet{&r.Switched, &r.Failed, &r.KnownFailed} {
		codec.Unsigned(c, set, math.MaxUint64)
	}
}

// ListAll returns a copy of each resolution in the list, with no Next.
func (r *Resolution) ListAll() (all []Resolution) {
	for ; r != nil; r = r.Next {
		all = append(all, *r)
		all[len(all)-1].Next = nil
	}
	return all
}

// HasSwitched reports whether any resolution in the list enters some member as switched.
func (r *Resolution) HasSwitched() bool {
	return r != nil && (r.Switched != 0 || r.Next.HasSwitched())
}

// MergeResolutions returns the union of two lists, which is held itself if received adds nothing. Those that
// enter a member as switched come first, so that a reader of only the first one still sees that. Then the earlier ones do.
func MergeResolutions(held, received *Resolution) (merged *Resolution) {
	if received == nil {
		return held
	}
	isEqual := func(a, b Resolution) bool { return compareResolutions(a, b) == 0 }
	all := slices.Concat(held.ListAll(), received.ListAll())
	slices.SortFunc(all, compareResolutions)
	all = slices.CompactFunc(all, isEqual)
	if all = all[:min(len(all), MaxResolutions)]; slices.EqualFunc(all, held.ListAll(), isEqual) {
		return held
	}
	for _, resolution := range slices.Backward(all) {
		resolution.Next, merged = merged, &resolution
	}
	return merged
}

func compareResolutions(a, b Resolution) int {
	var first, second codec.Coder
	a.codeFields(&first)
	b.codeFields(&second)
	return cmp.Or(cmp.Compare(min(b.Switched, 1), min(a.Switched, 1)), a.At.Compare(b.At), bytes.Compare(first.Output, second.Output))
}
