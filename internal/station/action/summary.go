package action

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A state grows with each attempt and cancellation, and a round carries only a summary of it. No guarantee depends on a void
// attempt that the receiver lacks, or on a cancellation that every open attempt lists.

// MaxStoredRefusedAttempts is the number of refused attempts that a node loads and stores beside their records.
const MaxStoredRefusedAttempts = 64

// IsRefused reports whether the attempt can get no GO even if every node but the one that has ended it forgets it.
func (a *Attempt) IsRefused() bool { return a.Status == StatusNoGo && a.Endings&EndedAsRefused != 0 }

// Summarize returns the part of s that answers request: what the rules need, and all that s knows of the attempts in request.
// A cancellation that request has too keeps the description that it has there.
func (s *State) Summarize(request *State) State {
	summary := State{FirstGroups: s.FirstGroups, Closed: s.Closed, Refusals: s.Refusals, Attempts: s.selectAttempts(request)}
	var current []Attempt
	for _, attempt := range slices.Concat(summary.Attempts, request.Attempts) {
		if attempt.Status == StatusOpen {
			current = append(current, attempt)
		}
	}
	if len(current) == 0 {
		latest, _ := s.FindAttempt(s.findLatest(decision.ID{}))
		current = append(current, latest)
	}
	for _, cancellation := range s.Cancellations {
		switch index, isRequested := slices.BinarySearchFunc(request.Cancellations, cancellation, compareCancellationIDs); {
		case isRequested:
			summary.Cancellations = append(summary.Cancellations, request.Cancellations[index])
		case slices.ContainsFunc(current, func(attempt Attempt) bool { return !slices.Contains(attempt.Listed, cancellation.ID) }):
			summary.Cancellations = append(summary.Cancellations, cancellation)
		case len(s.Cancellations) == decision.MaxActionCancellations:
			summary.Cancellations = append(summary.Cancellations, decision.ActionCancellation{ID: cancellation.ID})
		}
	}
	return summary
}

func (s *State) selectAttempts(request *State) (selected []Attempt) {
	latest, _ := s.FindAttempt(s.findLatest(decision.ID{}))
	keys, stations := map[decision.KeyDigest]bool{}, map[fleet.StationID]bool{}
	for _, attempt := range request.Attempts {
		keys[attempt.ID.GetKeyDigest()] = attempt.ID.HasKey()
	}
	for _, refusal := range request.Refusals {
		keys[refusal.Key] = true
	}
	for index, attempt := range s.Attempts {
		_, isSelected := request.FindAttempt(attempt.ID)
		// The earliest attempt dates the action, and the next retry names the latest.
		isSelected = isSelected || !attempt.Status.IsVoid() || index == 0 || attempt.ID == latest.ID
		if !attempt.IsRefused() {
			// A repeat needs the attempt of its key, and a round asks every station that may have late evidence.
			isSelected = isSelected || attempt.Number == 1 || attempt.Number >= latest.Number && !attempt.Endings.IsWithdrawn() || keys[attempt.ID.GetKeyDigest()] ||
				!holdsForAll(attempt.Members, func(station fleet.StationID) bool { return stations[station] })
		}
		if isSelected {
			selected = append(selected, attempt)
			for _, station := range attempt.Members {
				stations[station] = true
			}
		}
	}
	return selected
}

// BuildRequest returns the initial state of a round for change. It describes only the cancellations that change does, since the
// call that has added any other resends it until every node has it.
func (s State) BuildRequest(change State) State {
	s.Merge(change)
	request := s.Summarize(&change)
	cancellations := request.Cancellations
	request.Cancellations = nil
	for _, cancellation := range cancellations {
		switch _, isChange := slices.BinarySearchFunc(change.Cancellations, cancellation, compareCancellationIDs); {
		case isChange:
			request.Cancellations = append(request.Cancellations, cancellation)
		case cancellation.At.IsZero() && len(s.Cancellations) < decision.MaxActionCancellations:
			// The node lacks the description, which the replies have if the request lacks the ID.
		default:
			request.Cancellations = append(request.Cancellations, decision.ActionCancellation{ID: cancellation.ID})
		}
	}
	return request
}

// dropOldRefusedAttempts keeps the latest MaxStoredRefusedAttempts refused attempts, and every other.
func (s *State) dropOldRefusedAttempts() {
	excessCount := s.countRefusedAttempts() - MaxStoredRefusedAttempts
	s.Attempts = slices.DeleteFunc(slices.Clone(s.Attempts), func(attempt Attempt) bool {
		if attempt.IsRefused() {
			excessCount--
		}
		return attempt.IsRefused() && excessCount >= 0
	})
}

func (s *State) countRefusedAttempts() (count int) {
	for index := range s.Attempts {
		if s.Attempts[index].IsRefused() {
			count++
		}
	}
	return count
}
