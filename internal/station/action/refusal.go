package action

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// maxRefusals is the number of keys whose refusals a state tells apart. Only retries give an action more than one key.
const maxRefusals = 8

// Refusal stops each attempt with Key that does not list ID or a higher one.
type Refusal struct {
	Key decision.KeyDigest
	ID  decision.RefusalID
}

// compareRefusals puts the highest ID first.
func compareRefusals(a, b Refusal) int {
	return cmp.Or(cmp.Compare(b.ID, a.ID), bytes.Compare(a.Key[:], b.Key[:]))
}

// mergeRefusals keeps the highest ID of each key, and of those the highest maxRefusals.
func (s *State) mergeRefusals(received []Refusal) (isChanged bool) {
	if len(received) == 0 {
		return false
	}
	var merged []Refusal
	for _, refusal := range slices.SortedFunc(slices.Values(slices.Concat(s.Refusals, received)), compareRefusals) {
		if len(merged) < maxRefusals && !slices.ContainsFunc(merged, func(higher Refusal) bool { return higher.Key == refusal.Key }) {
			merged = append(merged, refusal)
		}
	}
	isChanged, s.Refusals = !slices.Equal(merged, s.Refusals), merged
	return isChanged
}

// FindRefusal returns the refusal that an attempt with key must list, or zero. A full set may have dropped any key, so its
// lowest ID stands for all that it lacks.
func (s *State) FindRefusal(key decision.KeyDigest) decision.RefusalID {
	for index, refusal := range s.Refusals {
		if refusal.Key == key || index == maxRefusals-1 && key != (decision.KeyDigest{}) {
			return refusal.ID
		}
	}
	return 0
}

// NewRefusal returns a refusal of key whose ID is at least lowestID, and above every one in s.
func (s *State) NewRefusal(key decision.KeyDigest, lowestID decision.RefusalID) Refusal {
	if len(s.Refusals) > 0 {
		lowestID = max(lowestID, s.Refusals[0].ID+1)
	}
	return Refusal{Key: key, ID: lowestID}
}

// findUnlistedRefusal returns the refusal that stops attempt, or zero.
func (s *State) findUnlistedRefusal(attempt *Attempt) decision.RefusalID {
	if id := s.FindRefusal(attempt.ID.GetKeyDigest()); id > decision.FindListedRefusal(attempt.Listed) {
		return id
	}
	return 0
}
