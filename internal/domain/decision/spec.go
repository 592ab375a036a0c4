package decision

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Limits of a request.
const (
	MaxActionBytes         = 256
	MaxIdempotencyKeyBytes = 128
	MaxDeadline            = time.Hour
	// MaxNoteBytes keeps a NO with its note inside one small datagram.
	MaxNoteBytes = 120
	// MaxCallerBytes limits OpenedBy and CancelledBy.
	MaxCallerBytes = 128
)

// DefaultVoteTime applies to a request with no VoteTime.
const DefaultVoteTime = time.Second

// ExecuteWindow is the time from execute_at to execute_not_after.
const ExecuteWindow = 2 * time.Second

// Spec is the immutable description of a decision. Its durations are whole milliseconds after
// ID.CreatedAt, with VoteBy <= SettleAt <= CloseAt <= Deadline and CommitAt <= SettleAt.
type Spec struct {
	ID ID
	// Members is in increasing order and includes the initiator.
	Members []fleet.StationID
	Action  string
	// Test marks a decision that runs in full and never executes.
	Test   bool
	Rounds int
	// VoteBy is the last moment at which a YES is accepted. A guaranteed plan still finishes from then.
	VoteBy time.Duration
	// CommitAt is when the levels start. Until then a member can cancel.
	CommitAt time.Duration
	// SettleAt is the latest cutoff, CloseAt the latest time at which members fix their outcomes, and
	// Deadline the latest execution. An earlier cutoff moves all three by the same amount.
	SettleAt, CloseAt, Deadline time.Duration
	// CutoffSpan is protocol.Schedule.Span. Zero means a fixed execution time.
	CutoffSpan time.Duration
	// PredictedGo is the planner's GO probability, in steps of 1/10,000.
	PredictedGo float64
	// RetryOf is the previous attempt at the same action, or zero.
	RetryOf ID
	// Lineage is zero in a first attempt. See GetLineage.
	Lineage  Lineage
	KeyScope KeyScope
	// PriorBound is the sum of the split bounds of the previous attempts, rounded up to a multiple of
	// 1/BoundSteps and at most 1.
	PriorBound float64
	// Extensions has the fields that were added after the formats were fixed. Every node forwards them, and the seals cover them.
	Extensions codec.Fields
}

// TotalSplitBound returns the upper bound on the probability that this attempt or a previous one splits.
func (s *Spec) TotalSplitBound() float64 { return min(s.PriorBound+s.SplitBound(), 1) }

// SplitBound returns the upper bound on the probability that the group splits.
func (s *Spec) SplitBound() float64 { return 1 / float64(s.Rounds) }

// ExecuteAt returns the deadline as a wall-clock time. With a CutoffSpan the group may execute earlier: see Record.ExecuteAt.
func (s *Spec) ExecuteAt() time.Time { return s.ID.CreatedAt().Add(s.Deadline) }

// ExecuteNotAfter returns the end of the execution window.
func (s *Spec) ExecuteNotAfter() time.Time { return s.ExecuteAt().Add(ExecuteWindow) }

// ListMembers returns the stations in set, or nil if there are none.
func (s *Spec) ListMembers(set protocol.MemberSet) (stations []fleet.StationID) {
	for index := range (set & protocol.AllMembers(len(s.Members))).Indexes() {
		stations = append(stations, s.Members[index])
	}
	return stations
}

// FindMember returns station's index in Members.
func (s *Spec) FindMember(station fleet.StationID) (index int, found bool) {
	return slices.BinarySearch(s.Members, station)
}
