// Package protocol is the level protocol of Varghese and Lynch, extended to members that crash.
// It reads no clock, network or disk. docs/internals/proof.md proves the split bound for this code.
package protocol

import (
	"crypto/rand"
	"fmt"
	"io"
	"iter"
	"math/big"
	"math/bits"
)

// Limits of one decision.
const (
	MinMembers = 2
	MaxMembers = 64
	MaxRounds  = 10_000
)

// Level is an information level: level L+1 exists only after every member has saved level L.
type Level uint16

// MemberSet is a set of indexes into a decision's member list.
type MemberSet uint64

// AllMembers returns the set of all indexes below memberCount.
func AllMembers(memberCount int) MemberSet { return MemberSet(1)<<memberCount - 1 }

// OnlyMember returns the set that holds index alone.
func OnlyMember(index int) MemberSet { return 1 << index }

// Has reports whether index is in the set.
func (s MemberSet) Has(index int) bool { return s&OnlyMember(index) != 0 }

// Covers reports whether other is a subset of s.
func (s MemberSet) Covers(other MemberSet) bool { return other&^s == 0 }

// Count returns the size of the set.
func (s MemberSet) Count() int { return bits.OnesCount64(uint64(s)) }

// Indexes iterates over the set in increasing order.
func (s MemberSet) Indexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// State says that Level exists, and that every member in Seen has a YES vote and at least Level
// on its disk. A true State stays true, so delay, duplication and reordering cannot falsify it.
type State struct {
	Level Level
	Seen  MemberSet
}

// Merge combines two states. It is idempotent, commutative and associative.
func (s State) Merge(other State) State {
	switch {
	case other.Level > s.Level:
		return other
	case other.Level == s.Level:
		s.Seen |= other.Seen
	}
	return s
}

// Raise creates the next level if Seen covers all. The bound holds whenever that happens.
func (s State) Raise(all MemberSet) State {
	if s.Seen.Covers(all) {
		return State{Level: s.Level + 1}
	}
	return s
}

// DrawThreshold draws K uniformly from 1..rounds.
func DrawThreshold(random io.Reader, rounds int) (Level, error) {
	draw, err := rand.Int(random, big.NewInt(int64(rounds)))
	if err != nil {
		return 0, fmt.Errorf("draw threshold: %w", err)
	}
	return Level(draw.Int64() + 1), nil
}
