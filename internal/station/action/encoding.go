package action

import (
	"fmt"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	// maxDecodedAttempts bounds the decoder's memory. It leaves room for the attempts that nodes open before they hear of
	// the one that reaches maxAttemptCount.
	maxDecodedAttempts = 4 * decision.MaxAttempts
	maxExtensionBytes  = 1024
)

// Encode returns the form that is stored and sent.
func (s State) Encode() []byte { return codec.Encode(s.Code) }

// DecodeState reads the result of Encode. Empty input is the zero state.
func DecodeState(encoded []byte) (state State, err error) {
	if len(encoded) == 0 {
		return State{}, nil
	}
	decoder := codec.NewDecoder(encoded)
	state.Code(decoder)
	if err := decoder.Finish(); err != nil {
		return State{}, fmt.Errorf("decode an action state of %d bytes: %w", len(encoded), err)
	}
	return state, nil
}

// NewSavedAction returns the write that stores state, which has an attempt or a refusal.
func NewSavedAction(id decision.ActionID, state State) decision.SavedAction {
	saved := decision.SavedAction{ID: id, State: state.EncodeForStorage()}
	if len(state.Refusals) > 0 {
		saved.ExpiresWith = decision.GetLowestID(state.Refusals[0].ID.GetTime())
	}
	if count := len(state.Attempts); count > 0 && decision.CompareIDs(state.Attempts[count-1].ID, saved.ExpiresWith) > 0 {
		saved.ExpiresWith = state.Attempts[count-1].ID
	}
	return saved
}

// EncodeForStorage is Encode without the older refused attempts, whose number has no limit.
func (s State) EncodeForStorage() []byte {
	s.dropOldRefusedAttempts()
	return s.Encode()
}

// Code codes the state inside a message.
func (s *State) Code(c *codec.Coder) {
	codec.Unsigned(c, &s.Closed, decision.MaxAttempts)
	var previous Attempt
	codec.Slice(c, &s.FirstGroups, maxDecodedAttempts, func(group *decision.FirstGroup) {
		group.Code(c)
		c.Require(len(group.Members) > 0)
		previous.Members = group.Members
	})
	codec.Slice(c, &s.Attempts, maxDecodedAttempts, func(attempt *Attempt) {
		attempt.code(c, &previous)
		previous = *attempt
	})
	codec.Slice(c, &s.Cancellations, decision.MaxActionCancellations, func(cancellation *decision.ActionCancellation) { cancellation.Code(c) })
	c.Delimited(s.codeExtension)
	c.Require(isIncreasing(s.Refusals, compareRefusals) && isIncreasing(s.FirstGroups, compareFirstGroups) && isIncreasing(s.Attempts, compareAttemptIDs) && isIncreasing(s.Cancellations, compareCancellationIDs))
}

// codeExtension codes the fields that release 0.5.0 skips. A later version may append others.
func (s *State) codeExtension(c *codec.Coder) {
	if len(s.Refusals) == 0 && !c.HasInput() {
		return
	}
	keys := map[decision.KeyDigest]bool{}
	codec.Slice(c, &s.Refusals, maxRefusals, func(refusal *Refusal) {
		c.Fixed(refusal.Key[:])
		codec.Unsigned(c, &refusal.ID, math.MaxUint32-1)
		c.Require(!keys[refusal.Key])
		keys[refusal.Key] = true
	})
}

// Code codes the reply inside a message.
func (r *Reply) Code(c *codec.Coder) {
	r.State.Code(c)
	c.Time(&r.LostBefore)
}

// code leaves out what equals previous.
func (a *Attempt) code(c *codec.Coder, previous *Attempt) {
	hasGroup, hasListed := !slices.Equal(a.Members, previous.Members), !slices.Equal(a.Listed, previous.Listed)
	hasFailedBy, hasExtension := a.FailedBy != 0, false
	c.Flags(&hasGroup, &hasListed, &hasFailedBy, &hasExtension, &a.HasNewKey)
	c.Fixed(a.ID[:])
	codec.Unsigned(c, &a.Number, decision.MaxAttempts)
	codec.Unsigned(c, &a.Rounds, protocol.MaxRounds)
	c.Milliseconds(&a.VoteBy, decision.MaxDeadline)
	codec.Unsigned(c, &a.Status, uint64(StatusSwitched))
	codec.Unsigned(c, &a.Endings, math.MaxUint8)
	if hasGroup {
		decision.CodeMembers(c, &a.Members)
	} else if c.IsDecoding() {
		a.Members = previous.Members
	}
	if hasListed {
		decision.CodeCancellationIDs(c, &a.Listed)
	} else if c.IsDecoding() {
		a.Listed = previous.Listed
	}
	if hasFailedBy {
		codec.Unsigned(c, &a.FailedBy, math.MaxUint64)
	}
	if hasExtension {
		skipExtension(c)
	}
	c.Require(!a.ID.IsZero() && a.Number > 0 && len(a.Members) > 0)
}

// skipExtension codes a block in which a later version may add fields that this one can ignore.
func skipExtension(c *codec.Coder) { c.Text(new(string), maxExtensionBytes) }

func isIncreasing[T any](elements []T, compare func(a, b T) int) bool {
	for index := 1; index < len(elements); index++ {
		if compare(elements[index-1], elements[index]) >= 0 {
			return false
		}
	}
	return true
}
