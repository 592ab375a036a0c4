package action

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// RoundTimeout ends every round. It leaves a caller with a timeout of 5 s the time to read the answer.
	RoundTimeout = 4500 * time.Millisecond
	// OptionalReplyTimeout is how long a round that could answer waits for silent nodes, which may know better.
	// It covers a few retransmissions on a slow path.
	OptionalReplyTimeout = time.Second
	// newKeyResendTime is how long before an attempt with a new key an unanswered send of the same request can have opened
	// another. It exceeds the time for which the client and the centres resend.
	newKeyResendTime = time.Minute
)

// Reply is a node's state after it has merged a round's state, voted no where that is required, and synced.
type Reply struct {
	State State
	// LostBefore, unless zero, is the latest creation time of a decision that the station may have lost with a disk that it
	// knows to be replaced. It includes the clock error, and is zero again once retention has passed it.
	LostBefore time.Time
}

// Round collects the replies to one question. The driver sends State to ListTargets, the asking node included, passes each
// reply to AddReply, and calls one Judge method after each reply and at both timeouts. Only replies to this round's own
// messages may be added. The asking station saves State as it would that of any other sender.
type Round struct {
	// State is the initial state and all replies.
	State State

	initial State
	// named is the stations that must be asked although State may not name them.
	named, centres []fleet.StationID
	replies        map[fleet.StationID]Reply
}

// NewRound starts a round. state already has the retry or the cancellation that the round is for, and none of the votes
// that those cause. named is the fleet's members of a refused request, and otherwise nil.
func NewRound(state State, named, centres []fleet.StationID) *Round {
	return &Round{State: state, initial: state, named: named, centres: centres, replies: map[fleet.StationID]Reply{}}
}

// AddReply takes a reply, in any order and any number of times.
func (r *Round) AddReply(from fleet.StationID, reply Reply) {
	r.State.Merge(reply.State)
	held := r.replies[from]
	reply.State.Merge(held.State)
	if held.LostBefore.After(reply.LostBefore) {
		reply.LostBefore = held.LostBefore
	}
	r.replies[from] = reply
}

// ListTargets returns, in increasing order, the nodes that have not replied, and the stations whose reply lacks part of State.
// With isPoll it adds the members of the attempts that may still change, which the driver does at intervals.
func (r *Round) ListTargets(isPoll bool) []fleet.StationID {
	targets := slices.DeleteFunc(r.listStations(), func(station fleet.StationID) bool {
		return r.hasReplied(station) && r.replies[station].State.Covers(r.State) &&
			(!isPoll || r.State.findGreatest(func(attempt *Attempt) bool { return !attempt.Status.PermitsOthers() && attempt.HasMember(station) }) == nil)
	})
	targets = append(targets, slices.DeleteFunc(slices.Clone(r.centres), r.hasReplied)...)
	slices.Sort(targets)
	return targets
}

func (r *Round) listStations() []fleet.StationID {
	stations := slices.Clone(r.named)
	for _, group := range r.State.FirstGroups {
		stations = append(stations, group.Members...)
	}
	for _, attempt := range r.State.Attempts {
		stations = append(stations, attempt.Members...)
	}
	slices.Sort(stations)
	return slices.Compact(stations)
}

func (r *Round) hasReplied(node fleet.StationID) bool {
	_, hasReplied := r.replies[node]
	return hasReplied
}

// isIntactSince reports whether station has replied from a disk that has lost nothing since the creation of id.
func (r *Round) isIntactSince(station fleet.StationID, id decision.ID) bool {
	lostBefore := r.replies[station].LostBefore
	return r.hasReplied(station) && (lostBefore.IsZero() || id.CreatedAt().After(lostBefore))
}

// isIntact reports whether station has replied from a disk that has lost nothing of the action.
func (r *Round) isIntact(station fleet.StationID) bool {
	return r.isIntactSince(station, r.State.findBeginning())
}

// findBeginning returns an ID that no attempt precedes, or zero. It takes a first attempt without a key or with a new one,
// because any other key may have opened an earlier attempt that the state lacks.
func (s *State) findBeginning() decision.ID {
	for _, attempt := range s.Attempts {
		switch {
		case attempt.Number == 1 && !attempt.ID.HasKey():
			return s.Attempts[0].ID
		case attempt.Number == 1 && attempt.HasNewKey:
			return slices.MinFunc([]decision.ID{s.Attempts[0].ID, decision.GetLowestID(attempt.ID.CreatedAt().Add(-newKeyResendTime))}, decision.CompareIDs)
		}
	}
	return decision.ID{}
}

func countStations(stations []fleet.StationID, isCounted func(fleet.StationID) bool) (count int) {
	for _, station := range stations {
		if isCounted(station) {
			count++
		}
	}
	return count
}

func holdsForAll(stations []fleet.StationID, isCounted func(fleet.StationID) bool) bool {
	return countStations(stations, isCounted) == len(stations)
}

// IsQuorum reports whether the members of group for which isCounted holds are more than half, or half with the lowest ID.
// Any two quorums share a member. One station is no quorum of a pair, since its disk would hold the only copy.
func IsQuorum(group decision.FirstGroup, isCounted func(fleet.StationID) bool) bool {
	count, size := countStations(group.Members, isCounted), len(group.Members)
	return 2*count > size || 2*count == size && count > 1 && isCounted(group.Members[0])
}

// IsComplete reports whether each first group has saved required: a quorum with intact disks, or else the whole group. That
// suffices only while every quorum has a member that has kept its disk since the earliest attempt.
func (r *Round) IsComplete(required State) bool {
	hasSaved := func(station fleet.StationID) bool {
		return r.hasReplied(station) && r.replies[station].State.Covers(required)
	}
	isCounted := func(station fleet.StationID) bool { return hasSaved(station) && r.isIntact(station) }
	hasLostState := func(station fleet.StationID) bool {
		return len(r.State.Attempts) > 0 && !r.isIntactSince(station, r.State.Attempts[0].ID)
	}
	return len(r.State.FirstGroups) > 0 && !slices.ContainsFunc(r.State.FirstGroups, func(group decision.FirstGroup) bool {
		if holdsForAll(group.Members, hasSaved) {
			return IsQuorum(group, hasLostState)
		}
		return group.NeedsAll || !IsQuorum(group, isCounted) || r.State.mayLackFirstGroup()
	})
}

// mayLackFirstGroup reports whether a first attempt has yielded to one that the state may not have. That one can have another
// group, which only the member that voted no knows.
func (s *State) mayLackFirstGroup() bool {
	return s.Closed == 0 &&
		slices.ContainsFunc(s.Attempts, func(attempt Attempt) bool { return attempt.Number == 1 && attempt.Endings&EndedAsDuplicate != 0 }) &&
		!slices.ContainsFunc(s.Attempts, func(attempt Attempt) bool { return attempt.Number == 1 && !attempt.Endings.IsWithdrawn() })
}

// hasOptionalReplies reports whether the round need wait no longer for nodes that it does not require. A centre knows only what
// stations have reported, so its reply matters only if one of them is silent or has lost its disk.
func (r *Round) hasOptionalReplies(elapsed time.Duration) bool {
	stations := r.listStations()
	return elapsed >= OptionalReplyTimeout || holdsForAll(stations, r.isIntact) || holdsForAll(stations, r.hasReplied) && holdsForAll(r.centres, r.hasReplied)
}

// countConfirmations returns the number of members of attempt that have replied with it and with the round's question, and so
// have voted no in it if they could.
func (r *Round) countConfirmations(attempt *Attempt) int {
	return countStations(attempt.Members, func(station fleet.StationID) bool {
		replied := r.replies[station].State
		_, hasAttempt := replied.FindAttempt(attempt.ID)
		return hasAttempt && replied.Covers(r.initial)
	})
}

// isConfirmedBy reports whether the round need wait no longer for a member to know better than the status of attempt.
func (r *Round) isConfirmedBy(attempt *Attempt, elapsed time.Duration) bool {
	count := r.countConfirmations(attempt)
	return attempt.Status == StatusSwitched || elapsed >= RoundTimeout || count == len(attempt.Members) || count > 0 && elapsed >= OptionalReplyTimeout
}

// ListSilent returns the stations that have not replied, for an error message.
func (r *Round) ListSilent() []fleet.StationID {
	return slices.DeleteFunc(r.listStations(), r.hasReplied)
}
