package decision

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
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

// HasRetry reports whether Retries lists id.
func (r *Record) HasRetry(id ID) bool {
	return slices.ContainsFunc(r.Retries, func(retry Attempt) bool { return retry.ID == id })
}

// AddRetry copies Retries, which saved records and outstanding batches share.
func (r *Record) AddRetry(retry *Attempt) { r.Retries = append(slices.Clone(r.Retries), *retry) }

// AttemptSource is read access to a node's stored attempts of type T.
type AttemptSource[T any] struct {
	ListTagged func(Tag) ([]*T, error)
	// Find returns nil for an unknown ID.
	Find func(ID) (*T, error)
	// ListLinks returns the stored attempt itself, and then any others that it names.
	ListLinks func(*T) []Attempt
}

// CollectAttempts returns the attempts that have one of tags or ids, and those that a tag or retry_of links to them,
// oldest first. It continues after an error, so that reads which return ErrPending share a batch.
func CollectAttempts[T any](tags []Tag, ids []ID, source AttemptSource[T]) (attempts []*T, err error) {
	found, isTagVisited, isIDVisited := map[ID]*T{}, map[Tag]bool{}, map[ID]bool{{}: true}
	tags, ids = slices.Clone(tags), slices.Clone(ids)
	addAttempt := func(attempt *T) {
		links := source.ListLinks(attempt)
		if id := links[0].ID; found[id] == nil {
			found[id], isIDVisited[id] = attempt, true
			for _, link := range links {
				tags, ids = append(tags, link.Tags...), append(ids, link.RetryOf)
			}
		}
	}
	for len(tags)+len(ids) > 0 {
		for ; len(tags) > 0; tags = tags[1:] {
			if tag := tags[0]; !isTagVisited[tag] {
				tagged, listErr := source.ListTagged(tag)
				isTagVisited[tag], err = true, cmp.Or(err, listErr)
				for _, attempt := range tagged {
					addAttempt(attempt)
				}
			}
		}
		for ; len(ids) > 0; ids = ids[1:] {
			if id := ids[0]; !isIDVisited[id] {
				attempt, findErr := source.Find(id)
				if isIDVisited[id], err = true, cmp.Or(err, findErr); attempt != nil {
					addAttempt(attempt)
				}
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(found), CompareIDs) {
		attempts = append(attempts, found[id])
	}
	return attempts, err
}
