// Package action holds the rules by which an action switches at most once, and by which answers about it stay true.
// It has no I/O and no clock, and stations and centres share it.
//
// Each node holds one State for an action, which only grows. Every vote checks one predicate, State.FindObstacle. Every
// question is one Round, in which each receiver merges the sender's state, syncs, and replies with the result.
//
// GO needs every member, so one saved state stops every attempt with that member. A retry is on a quorum of the first
// group before it can switch, so it meets every other retry, complete cancellation and read. Since state only grows,
// loss, delay and duplication cost only time.
package action

import (
	"cmp"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// State is what one node knows of an action. The zero value knows nothing. Its slices are never modified in place,
// so a copy of the struct is a snapshot.
type State struct {
	// FirstGroups has more than one element only if one key and action text were sent with different groups.
	FirstGroups []decision.FirstGroup
	// Attempts is in order of ID.
	Attempts []Attempt
	// Closed is the highest number that no attempt may take any more.
	Closed int
	// Cancellations is in order of ID. It keeps the lowest decision.MaxActionCancellations, which forbid every attempt.
	Cancellations []decision.ActionCancellation
	// Refusals is in decreasing order of ID.
	Refusals []Refusal
}

// Merge adds what other knows. It is commutative, associative and idempotent.
func (s *State) Merge(other State) (isChanged bool) {
	isChanged = other.Closed > s.Closed
	s.Closed = max(s.Closed, other.Closed)
	isChanged = s.mergeRefusals(other.Refusals) || isChanged
	isChanged = mergeSorted(&s.FirstGroups, other.FirstGroups, math.MaxInt, compareFirstGroups, mergeFirstGroup) || isChanged
	isChanged = mergeSorted(&s.Attempts, other.Attempts, math.MaxInt, compareAttemptIDs, (*Attempt).merge) || isChanged
	return mergeSorted(&s.Cancellations, other.Cancellations, decision.MaxActionCancellations, compareCancellationIDs, mergeCancellation) || isChanged
}

// Covers reports whether s knows all that other does.
func (s State) Covers(other State) bool { return !s.Merge(other) }

// mergeSorted makes *held the lowest limit elements of the union of two sorted sets. It copies *held before the first change.
func mergeSorted[T any](held *[]T, received []T, limit int, compare func(a, b T) int, merge func(held, received *T) bool) (isChanged bool) {
	for receivedIndex := range received {
		element := &received[receivedIndex]
		index, isHeld := slices.BinarySearchFunc(*held, *element, compare)
		if index >= limit {
			break
		}
		merged := *element
		if isHeld {
			if merged = (*held)[index]; !merge(&merged, element) {
				continue
			}
		}
		if !isChanged {
			*held, isChanged = slices.Clone(*held), true
		}
		if isHeld {
			(*held)[index] = merged
		} else {
			*held = slices.Insert(*held, index, merged)[:min(len(*held)+1, limit)]
		}
	}
	return isChanged
}

func compareFirstGroups(a, b decision.FirstGroup) int { return slices.Compare(a.Members, b.Members) }

func mergeFirstGroup(held, received *decision.FirstGroup) (isChanged bool) {
	isChanged = received.NeedsAll && !held.NeedsAll
	held.NeedsAll = held.NeedsAll || received.NeedsAll
	return isChanged
}

func compareAttemptIDs(a, b Attempt) int { return decision.CompareIDs(a.ID, b.ID) }

func compareCancellationIDs(a, b decision.ActionCancellation) int {
	return decision.CompareCancellationIDs(a.ID, b.ID)
}

// mergeCancellation prefers any description to none, and chooses between those that different stations have of the zero ID.
func mergeCancellation(held, received *decision.ActionCancellation) (isChanged bool) {
	isChanged = cmp.Or(cmp.Compare(received.Caller, held.Caller), cmp.Compare(received.Note, held.Note), received.At.Compare(held.At)) > 0
	if isChanged {
		*held = *received
	}
	return isChanged
}

// FindAttempt returns the attempt with id.
func (s *State) FindAttempt(id decision.ID) (attempt Attempt, isFound bool) {
	if index, isFound := slices.BinarySearchFunc(s.Attempts, Attempt{ID: id}, compareAttemptIDs); isFound {
		return s.Attempts[index], true
	}
	return Attempt{}, false
}

// Veto makes the attempt with id void, for a member that has no record of it. That member's disk must have lost nothing
// since the attempt's creation, and it must save the state before it tells anyone.
func (s *State) Veto(id decision.ID, reason decision.Reason) (isChanged bool) {
	attempt, isFound := s.FindAttempt(id)
	attempt.Status, attempt.Endings = StatusNoGo, NewEndings(reason)
	if reason == decision.ReasonRefused {
		attempt.Endings = EndedAsDraft // Only a record shows that an opening call has failed.
	}
	return isFound && s.Merge(State{Attempts: []Attempt{attempt}})
}

// Abandon makes the draft with id void, for its initiator, which will never propose it.
func (s *State) Abandon(id decision.ID) (isChanged bool) {
	attempt, isFound := s.FindAttempt(id)
	attempt.Status, attempt.Endings = StatusNoGo, EndedAsDraft|EndedAsRefused
	return isFound && s.Merge(State{Attempts: []Attempt{attempt}})
}

// GetPriorBound returns the decision.Spec.PriorBound of a new attempt: the sum of the split bounds of those that were
// not withdrawn, or more if previous says so.
func (s *State) GetPriorBound(previous *decision.Spec) float64 {
	var sum float64
	for _, attempt := range s.Attempts {
		if attempt.Rounds > 0 && (!attempt.Endings.IsWithdrawn() || attempt.Status != StatusNoGo) {
			sum += 1 / float64(attempt.Rounds)
		}
	}
	// The subtraction keeps a rounding error in the sum from adding a whole step.
	return math.Ceil(min(max(sum, previous.TotalSplitBound()), 1)*decision.BoundSteps-1e-6) / decision.BoundSteps
}

// findGreatest returns the attempt of the highest precedence for which isSelected holds.
func (s *State) findGreatest(isSelected func(*Attempt) bool) (greatest *Attempt) {
	for index := range s.Attempts {
		if attempt := &s.Attempts[index]; isSelected(attempt) && (greatest == nil || comparePrecedence(*attempt, *greatest) > 0) {
			greatest = attempt
		}
	}
	return greatest
}
