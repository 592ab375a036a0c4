package decision

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// An action is a request with its repeats and retries, and each decision that they open is an attempt.
// This file has what a Spec, a Batch or an Error says about an action. The rules are in package station/action.

const (
	// MaxAttempts is the number of attempts after which an action has no further retry.
	MaxAttempts = 1024
	// MaxActionCancellations is the number of cancellations after which no attempt of an action is runnable.
	MaxActionCancellations = 16
)

// ActionID names an action. It has the length of a Tag, since both are keys of one index.
type ActionID Tag

// NewActionID returns the ID of the action whose first attempt has the own tag first. With a key it is the same at
// every node and for every group.
func NewActionID(first Tag, actionText string, isTest bool) ActionID {
	encoded := strconv.AppendBool(make([]byte, 0, 2*MaxActionBytes), isTest)
	if first[len(first)-IDRandomBytes]&keyFlag != 0 {
		encoded = append(append(encoded, first[len(first)-IDRandomBytes:]...), actionText...)
	} else {
		encoded = append(append(encoded, 0), first[:]...)
	}
	digest := sha256.Sum256(encoded)
	return ActionID(digest[:])
}

// NewKeyActionID returns the ID of the action that a first request with key opens. key is not empty.
func NewKeyActionID(key, actionText string, isTest bool) ActionID {
	return NewActionID(NewID(time.Time{}, 0, DeriveIDSuffix(key, [IDRandomBytes]byte{})).buildTag(0), actionText, isTest)
}

func (id ActionID) String() string { return Tag(id).String() }

// HasDigestOf reports whether the decision was opened with key.
func (id ID) HasDigestOf(key string) bool {
	return key != "" && [IDRandomBytes]byte(id[len(id)-IDRandomBytes:]) == DeriveIDSuffix(key, [IDRandomBytes]byte{})
}

// CancellationID names one call that cancels an action. It is random, and zero stands for all the cancellations that an
// action had in a disk format before 5.
type CancellationID [5]byte

const cancellationIDPrefix = "c"

func (id CancellationID) String() string {
	return cancellationIDPrefix + idEncoding.EncodeToString(id[:])
}

// ParseCancellationID reads the text form, in either letter case.
func ParseCancellationID(text string) (CancellationID, error) {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(text), cancellationIDPrefix)
	digitCount := idEncoding.EncodedLen(len(CancellationID{}))
	decoded, err := idEncoding.DecodeString(digits)
	if !hasPrefix || err != nil || len(digits) != digitCount || len(decoded) != len(CancellationID{}) {
		return CancellationID{}, fmt.Errorf("cancellation ID %q is not %q and %d base-32 characters", text, cancellationIDPrefix, digitCount)
	}
	return CancellationID(decoded), nil
}

// CompareCancellationIDs orders IDs by their bytes.
func CompareCancellationIDs(a, b CancellationID) int { return bytes.Compare(a[:], b[:]) }

// CodeCancellationIDs codes at most MaxActionCancellations IDs.
func CodeCancellationIDs(c *codec.Coder, ids *[]CancellationID) {
	codec.Slice(c, ids, MaxActionCancellations, func(id *CancellationID) { c.Fixed(id[:]) })
}

// ActionCancellation is one call that cancels an action.
type ActionCancellation struct {
	ID CancellationID
	// Caller is a token name.
	Caller, Note string
	// At is in whole milliseconds. No rule depends on it. A node that has only the ID has none of the other fields.
	At time.Time
}

// Code is part of the wire and disk formats.
func (a *ActionCancellation) Code(c *codec.Coder) {
	c.Fixed(a.ID[:])
	c.Text(&a.Caller, MaxCallerBytes)
	c.Text(&a.Note, MaxNoteBytes)
	c.Time(&a.At)
}

// FirstGroup is the group of an action's first request. Every quorum is one of this group.
type FirstGroup struct {
	// Members is in increasing order.
	Members []fleet.StationID
	// NeedsAll means that only the whole group is a quorum. It marks a pair of a disk format before 5 that had another tie-break.
	NeedsAll bool
}

// Code is part of the wire and disk formats.
func (g *FirstGroup) Code(c *codec.Coder) {
	c.Flags(&g.NeedsAll)
	CodeMembers(c, &g.Members)
}

// CodeMembers codes a group in increasing order.
func CodeMembers(c *codec.Coder, members *[]fleet.StationID) {
	var previous fleet.StationID
	codec.Slice(c, members, protocol.MaxMembers, func(member *fleet.StationID) {
		gap := *member - previous - 1
		if codec.Unsigned(c, &gap, uint64(fleet.MaxStationID)); c.IsDecoding() {
			*member = previous + gap + 1
		}
		previous = *member
		c.Require(previous <= fleet.MaxStationID)
	})
}

// Lineage ties an attempt to its action. It is zero in a first attempt, whose spec implies every field, so read it
// with Spec.GetLineage.
type Lineage struct {
	ActionID ActionID
	// Number is 1 for a first request, and that of retry_of plus 1 for a retry. It is 1 in every attempt of a disk format before 5.
	Number int
	// Listed has the cancellations that the attempt may override, and at most one refusal (see ListRefusal), in increasing order.
	Listed []CancellationID
	// FirstGroup has no members in a retry of a disk format before 5 whose first attempt this node lacks.
	FirstGroup FirstGroup
	// PublishedID, unless zero, is the action_id of an action that was opened with a disk format before 5.
	PublishedID Tag
}

// IsZero reports whether the spec implies the lineage.
func (l *Lineage) IsZero() bool { return l.Number == 0 }

// Code codes a lineage that is not zero. It is part of the wire and disk formats.
func (l *Lineage) Code(c *codec.Coder) {
	c.Fixed(l.ActionID[:])
	codec.Unsigned(c, &l.Number, MaxAttempts)
	CodeCancellationIDs(c, &l.Listed)
	l.FirstGroup.Code(c)
	isPublished := l.PublishedID != Tag{}
	if c.Flags(&isPublished); isPublished {
		c.Fixed(l.PublishedID[:])
	}
	c.Require(!l.IsZero())
}

// GetLineage returns Lineage, or the one that a first attempt implies.
func (s *Spec) GetLineage() Lineage {
	if !s.Lineage.IsZero() {
		return s.Lineage
	}
	return Lineage{ActionID: NewActionID(s.GetOwnTag(), s.Action, s.Test), Number: 1, FirstGroup: FirstGroup{Members: s.Members}}
}

// GetActionID returns the key under which nodes hold the state of the action.
func (s *Spec) GetActionID() ActionID { return s.GetLineage().ActionID }

// FormatActionID returns the action_id of the API.
func (s *Spec) FormatActionID() string {
	return cmp.Or(ActionID(s.Lineage.PublishedID), s.GetActionID()).String()
}

// NewRetryLineage returns the lineage of request, which retries previous.
func NewRetryLineage(previous *Spec, request *Request) (Lineage, error) {
	lineage := previous.GetLineage()
	lineage.Number++
	lineage.Listed = ListRefusal(slices.Concat(lineage.Listed, request.AfterCancellations), request.AfterRefusal)
	switch {
	case request.Test != previous.Test:
		return Lineage{}, NewError(CodeInvalid, "retry_of", "a test retries only a test, and a real request only a real one; decision %s has test=%t", previous.ID, previous.Test)
	case lineage.Number > MaxAttempts:
		return Lineage{}, NewError(CodeConflict, "retry_of", "the action has had %d attempts, which is the limit", MaxAttempts)
	case len(lineage.Listed) > MaxActionCancellations:
		return Lineage{}, NewError(CodeInvalid, "after_cancellations", "the retry and its previous attempts name %d cancellations, and the limit is %d", len(lineage.Listed), MaxActionCancellations)
	}
	return lineage, nil
}

// UpgradeLineage sets the lineage of a spec from a format without one. publishedID is the action_id that it had.
// first is the earliest attempt that the node holds of the chain of retry_of, already upgraded, or nil to use s alone.
// Stations and centres must derive the same lineage, so both call this.
func (s *Spec) UpgradeLineage(publishedID Tag, first *Spec) {
	s.Lineage = Lineage{ActionID: NewActionID(publishedID, s.Action, s.Test), Number: 1, PublishedID: publishedID}
	switch {
	case s.RetryOf.IsZero():
		s.Lineage.FirstGroup = FirstGroup{Members: s.Members, NeedsAll: len(s.Members) == 2 && !s.ID.HasKey()}
	case first != nil && first.Test == s.Test:
		s.Lineage.ActionID, s.Lineage.FirstGroup = first.Lineage.ActionID, first.Lineage.FirstGroup
	case first != nil:
		// A test that retried a real action is the first attempt of its own.
		s.Lineage.FirstGroup = FirstGroup{Members: s.Members}
	}
}

// HasSwitchEvidence reports whether a controller or an operator has said that some member switched.
func (r *Record) HasSwitchEvidence() bool {
	return !r.Spec.Test && (r.Result == ResultSwitched || r.HasConflictingResult || r.Switched|r.Conflicting != 0 || r.Resolution.HasSwitched())
}

// CancelResult describes a cancellation that has succeeded, and so stops every attempt that does not list it.
type CancelResult struct {
	ID CancellationID
	// ConfirmedBy is the stations that have saved the cancellation, in increasing order.
	ConfirmedBy []fleet.StationID
}

// ActionStatus says whether any attempt of an action has switched or still may.
type ActionStatus struct {
	MaySwitch bool
	// Attempt is the one that may, or zero.
	Attempt       ID
	Cancellations []ActionCancellation
}

// KeyBinding stores a key that a station has answered as a repeat of the decision ID. Archive.FindIdempotencyKey finds it
// until retention deletes that decision.
type KeyBinding struct {
	Key string
	ID  ID
}

// SavedAction replaces what a station stores of an action beside its records.
type SavedAction struct {
	ID ActionID
	// State is in the encoding of package station/action.
	State []byte
	// ExpiresWith is the latest attempt, or an ID with the time of a later refusal. Retention deletes the state when it would delete that decision.
	ExpiresWith ID
}

// ActionArchive is read access to stored actions.
type ActionArchive interface {
	// FindAction returns the latest SavedAction.State or nil, and the IDs of the action's stored records in increasing order.
	FindAction(id ActionID) (state []byte, records []ID, err error)
	// ScanActions visits the stored states of all actions, in no order. An action can have several, which add up to its state.
	ScanActions(visit func(state []byte) error) error
}
