package retry

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// action holds what is known of the other attempts of one retry's action.
type action struct {
	retry decision.Attempt
	// states is in order of ID.
	states []State
	// tags is those of retry and states, in order of discovery. Its length is the version of the selector.
	tags []decision.Tag
	// isTruncated means that the action has more than maxAttempts.
	isTruncated bool
}

func (a *action) findState(id decision.ID) (index int, isFound bool) {
	return slices.BinarySearchFunc(a.states, id, func(state State, id decision.ID) int { return decision.CompareIDs(state.ID, id) })
}

func (a *action) mergeStates(states []State) {
	for _, state := range states {
		switch index, isFound := a.findState(state.ID); {
		case state.ID == a.retry.ID:
		case isFound:
			a.states[index].mergeState(&state)
		case len(a.states) >= maxAttempts && !state.HasSwitched:
			a.isTruncated = true
		default:
			a.states = slices.Insert(a.states, index, state)
			a.addTags(state.Tags)
		}
	}
}

func (a *action) addTags(tags []decision.Tag) {
	for _, tag := range tags {
		if !slices.Contains(a.tags, tag) {
			a.tags = append(a.tags, tag)
		}
	}
}

func (a *action) getVersion() uint64 { return uint64(len(a.tags)) }

// isLinked reports whether attempt belongs to the action.
func (a *action) isLinked(attempt *decision.Attempt) bool {
	return attempt.ID == a.retry.RetryOf || slices.ContainsFunc(attempt.Tags, func(tag decision.Tag) bool { return slices.Contains(a.tags, tag) })
}

// isFirst reports whether no known attempt precedes state.
func (a *action) isFirst(state *State) bool {
	_, hasPrevious := a.findState(state.RetryOf)
	return !hasPrevious
}

// isVoid also holds for an attempt that has been retried, which its retry's initiator did only with the proof.
func (a *action) isVoid(state *State) bool {
	return state.IsVoid || state.ID == a.retry.RetryOf || slices.ContainsFunc(a.states, func(other State) bool { return other.RetryOf == state.ID })
}

func (a *action) isLeftOut(station fleet.StationID) bool {
	_, isMember := slices.BinarySearch(a.retry.Members, station)
	return !isMember
}

func (a *action) hasLeftOutMember(state State) bool {
	return slices.ContainsFunc(state.Members, a.isLeftOut)
}

// isAncestor reports whether the known chain of retry_of leads from the retry to id.
func (a *action) isAncestor(id decision.ID) bool {
	previous := a.retry.RetryOf
	for range a.states {
		index, isFound := a.findState(previous)
		if previous == id || !isFound {
			break
		}
		previous = a.states[index].RetryOf
	}
	return previous == id
}

// buildSelector names by ID the attempts that no tag finds: a first attempt that an earlier version stored without
// a tag, and one that turns out to have been refused. The tags of the retry come first, and find every other
// attempt of the current disk format.
func (a *action) buildSelector() Selector {
	ids, unproven := []decision.ID{a.retry.RetryOf}, []decision.ID(nil)
	for index := range a.states {
		switch state := &a.states[index]; {
		case a.isFirst(state) && !state.RetryOf.IsZero():
			ids = append(ids, state.RetryOf)
		case a.isFirst(state) && state.ID != a.retry.RetryOf:
			ids = append(ids, state.ID)
		case !a.isVoid(state):
			unproven = append(unproven, state.ID)
		}
	}
	ids = append(ids, unproven...)
	tags := a.tags
	if excess := len(tags) - maxSelectorTags; excess > 0 {
		tags = slices.Delete(slices.Clone(tags), maxSelectorTags/2, maxSelectorTags/2+excess)
	}
	return Selector{Tags: tags, IDs: ids[:min(len(ids), maxSelectorIDs)]}
}

// sumBounds returns the sum of the split bounds of the known attempts.
func (a *action) sumBounds() (sum float64) {
	for index := range a.states {
		if rounds := a.states[index].Rounds; rounds > 0 {
			sum += 1 / float64(rounds)
		}
	}
	return sum
}
