package decision

import (
	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	// MaxRegisteredRetries limits Record.Retries.
	MaxRegisteredRetries = 64
	maxAttemptTags       = 8
)

// Attempt is what a station outside a decision's group may know of its spec.
type Attempt struct {
	ID, RetryOf ID
	// Tags is Spec.ListTags.
	Tags    []Tag
	Members []fleet.StationID
	// Rounds is zero for a decision that adds no risk.
	Rounds int
}

// NewAttempt describes spec.
func NewAttempt(spec *Spec) Attempt {
	attempt := Attempt{ID: spec.ID, RetryOf: spec.RetryOf, Tags: spec.ListTags(), Members: spec.Members}
	if !spec.Test {
		attempt.Rounds = spec.Rounds
	}
	return attempt
}

// Code is part of the wire and disk formats.
func (a *Attempt) Code(c *codec.Coder) {
	c.Fixed(a.ID[:])
	isRetry := !a.RetryOf.IsZero()
	if c.Flags(&isRetry); isRetry {
		c.Fixed(a.RetryOf[:])
	}
	codec.Slice(c, &a.Tags, maxAttemptTags, func(tag *Tag) { c.Fixed(tag[:]) })
	var previous fleet.StationID
	codec.Slice(c, &a.Members, protocol.MaxMembers, func(member *fleet.StationID) {
		gap := *member - previous - 1
		if codec.Unsigned(c, &gap, uint64(fleet.MaxStationID)); c.IsDecoding() {
			*member = previous + gap + 1
		}
		previous = *member
	})
	codec.Unsigned(c, &a.Rounds, protocol.MaxRounds)
}
