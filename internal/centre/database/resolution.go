package database

import (
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// UnknownPositionsError lists the members for which a resolution needs a manual result.
type UnknownPositionsError []fleet.StationID

func (UnknownPositionsError) Error() string { return "some members have no known result" }

// findPositions returns the members that the stations' reports show to have switched, and not to have.
func (s *Summary) findPositions() (switched, notSwitched protocol.MemberSet) {
	results, all := s.collectResults(), protocol.AllMembers(len(s.States))
	results.Missed, results.SavedNoGo = s.Missed, s.selectMembers(hasSavedOutcome)&^s.selectMembers(hasGo)
	if s.Confirmation == decision.ConfirmationCompleted {
		results.Switched = all
	}
	if s.Spec.Test || s.inferGroup() == protocol.GroupAllNoGo {
		return 0, all
	}
	return results.Switched, results.GetNotSwitched()
}

// Resolve stores resolution, with its KnownFailed, and acknowledges the open alarms, all of which numbers
// must cover. Repeating a resolution is harmless.
func (s *Summary) Resolve(resolution decision.Resolution, numbers []int, caller string) error {
	if held := s.Resolution; held != nil {
		resolution.At, resolution.KnownFailed = held.At, held.KnownFailed
		if resolution != *held {
			return decision.NewError(decision.CodeConflict, "", "%q has already resolved decision %s, and a resolution is final", held.By, s.ID)
		}
		return nil
	}
	if len(s.Alarms) == 0 {
		return decision.NewError(decision.CodeConflict, "", "decision %s has had no alarm, so there is nothing to resolve", s.ID)
	}
	switched, notSwitched := s.findPositions()
	if unknown := s.Spec.ListMembers(^(switched | notSwitched | resolution.Switched | resolution.Failed)); unknown != nil {
		return UnknownPositionsError(unknown)
	}
	if _, err := s.acknowledgeShown(resolution.At, numbers, caller); err != nil {
		return err
	}
	resolution.KnownFailed, s.Resolution = notSwitched, &resolution
	return s.checkNoneOpen()
}

// mergeResolution takes the one that the member at index has on disk, which may be nil.
func (s *Summary) mergeResolution(index int, reported *decision.Resolution) {
	if selected := decision.SelectResolution(s.Resolution, reported); selected != s.Resolution {
		s.Resolution = selected
		for other := range s.States {
			s.States[other].HasResolution = false
		}
	}
	if reported != nil && decision.SelectResolution(reported, s.Resolution) == reported {
		s.States[index].HasResolution = true
	}
}

// ListUndelivered returns the members that have still to get the resolution.
func (s *Summary) ListUndelivered() []fleet.StationID {
	if s.Spec == nil || s.Resolution == nil {
		return nil
	}
	return s.Spec.ListMembers(s.selectMembers(func(state *decision.MemberState) bool { return !state.HasResolution }))
}

// ListUndelivered returns the decisions in span whose resolution some member lacks.
func (d *Database) ListUndelivered(span Span) ([]*Summary, error) {
	return d.listIndexed([]byte{undeliveredPrefix}, span)
}
