package decision

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A cancellation covers a caller's retry unless it is proven to be earlier, in one of two ways. It is dated before
// the request by every clock, or the retry's initiator held it before the request. Spec.RequestedRetry has the time for
// the first proof, and a digest of the cancellations for the second.

// MaxCancellations limits Record.Cancellations. The earliest gives way.
const MaxCancellations = 16

// Cancellation identifies one call that cancels an action. It is the same at every member.
type Cancellation struct {
	// Origin is the node that the caller asked, or zero in a record of an earlier version.
	Origin fleet.StationID
	// At is from the CancellationClock of Origin.
	At time.Time
}

// HeldCancellation is a Cancellation in a record.
type HeldCancellation struct {
	Cancellation
	// LearnedAt is by the clocks of the record's station.
	LearnedAt ClockReading
}

// ClockReading is one instant by both clocks of a station.
type ClockReading struct {
	Wall time.Time
	// Mono is by the clock ClockID. Both are zero in a record of an earlier version, and at a centre.
	Mono    time.Duration
	ClockID ClockID
}

func compareCancellations(a, b Cancellation) int {
	return cmp.Or(a.At.Compare(b.At), cmp.Compare(a.Origin, b.Origin))
}

// CancellationClock gives each cancellation of one process another time.
type CancellationClock struct{ last time.Time }

// IssueTime returns a whole millisecond after now. It follows a clock that has stepped back by more than a second.
func (c *CancellationClock) IssueTime(now time.Time) time.Time {
	if now = TruncateTime(now); now.After(c.last) || c.last.Sub(now) > time.Second {
		c.last = now
	}
	c.last = c.last.Add(time.Millisecond)
	return c.last
}

// IsCancelled reports whether this station has taken a cancellation of the decision, or has learned of one.
func (r *Record) IsCancelled() bool { return r.Reason == ReasonCancelled || !r.CancelledAt.IsZero() }

// ListCancellations returns Cancellations, or the one that an earlier version has stored.
func (r *Record) ListCancellations() []HeldCancellation {
	if len(r.Cancellations) == 0 && !r.CancelledAt.IsZero() {
		return []HeldCancellation{{Cancellation{At: r.CancelledAt}, ClockReading{Wall: r.CancelledAt}}}
	}
	return r.Cancellations
}

// AddCancellation takes in a cancellation at the time now. It copies Cancellations, which saved records and outstanding batches share.
func (r *Record) AddCancellation(now ClockReading, added Cancellation) (isChanged bool) {
	held := r.ListCancellations()
	index, isHeld := slices.BinarySearchFunc(held, added, func(a HeldCancellation, b Cancellation) int { return compareCancellations(a.Cancellation, b) })
	if isHeld || index == 0 && len(held) == MaxCancellations {
		return false
	}
	now.Wall = now.Wall.UTC()
	held = slices.Insert(slices.Clone(held), index, HeldCancellation{added, now})
	r.Cancellations = held[max(len(held)-MaxCancellations, 0):]
	if r.CancelledAt = r.CancelledAt.Add(time.Millisecond); added.At.After(r.CancelledAt) {
		r.CancelledAt = added.At
	}
	return true
}

// MarkCancelled is AddCancellation for a call by the token caller. CancelledBy names only the first, and the note of a veto stays.
func (r *Record) MarkCancelled(now ClockReading, added Cancellation, note, caller string) (isChanged bool) {
	previousCaller, previousNote := r.CancelledBy, r.Note
	if r.Reason != ReasonCancelled {
		r.CancelledBy = cmp.Or(r.CancelledBy, caller)
	}
	if r.Reason != ReasonVetoed {
		r.Note = cmp.Or(r.Note, note)
	}
	return r.AddCancellation(now, added) || r.CancelledBy != previousCaller || r.Note != previousNote
}

// CollectCancellations returns the cancellations of those attempts that are no tests.
func CollectCancellations(attempts []*Record) (held []HeldCancellation) {
	for _, attempt := range attempts {
		if !attempt.Spec.Test {
			held = append(held, attempt.ListCancellations()...)
		}
	}
	return held
}

// digestCancellations returns 24 bits for those of held that are dated after the time after, and their number.
func digestCancellations(held []HeldCancellation, after time.Time) (digest fleet.StationID, count int) {
	var selected []Cancellation
	for _, cancellation := range held {
		if cancellation.At.After(after) {
			selected = append(selected, cancellation.Cancellation)
		}
	}
	slices.SortFunc(selected, compareCancellations)
	selected = slices.CompactFunc(selected, func(a, b Cancellation) bool { return compareCancellations(a, b) == 0 })
	if len(selected) == 0 {
		return 0, 0
	}
	var encoded []byte
	for _, cancellation := range selected {
		encoded = binary.AppendVarint(binary.AppendUvarint(encoded, uint64(cancellation.Origin)), cancellation.At.UnixMilli())
	}
	sum := sha256.Sum256(encoded)
	return fleet.StationID(binary.BigEndian.Uint64(sum[:])%uint64(fleet.MaxStationID)) + 1, len(selected)
}

// NewRequestedRetry returns the Spec.RequestedRetry of a caller's retry. Its request did not arrive before receivedAt, by the
// clock of the station that has held.
func NewRequestedRetry(receivedAt time.Time, maxClockError time.Duration, held []HeldCancellation) ID {
	earliest := TruncateTime(receivedAt.Add(-2 * maxClockError))
	known := slices.DeleteFunc(slices.Clone(held), func(cancellation HeldCancellation) bool { return !cancellation.LearnedAt.Wall.Before(receivedAt) })
	digest, _ := digestCancellations(known, earliest)
	return NewID(earliest, digest, [IDRandomBytes]byte{})
}

// FollowsCancellations reports whether the retry with the Spec.RequestedRetry requested was requested after each of held.
func FollowsCancellations(requested ID, held []HeldCancellation) bool {
	digest, count := digestCancellations(held, requested.CreatedAt())
	// A full record may have dropped one.
	return count == 0 || count < MaxCancellations && digest == requested.Initiator()
}
