package database

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// UnknownPositionsError lists the members for which a resolution needs a manual result.
type UnknownPositionsError []fleet.StationID

func (UnknownPositionsError) Error() string { return "some members have no known result" }

// Resolve stores resolution, with the positions that are known, and acknowledges the open alarms, all of which numbers
// must cover. Repeating a resolution is harmless. A further one is accepted only for reports that no earlier one knew of.
func (s *Summary) Resolve(resolution decision.Resolution, numbers []int, caller string) error {
	// A request that names an alarm from after a resolution is no repeat of that, whatever its note.
	namesLaterAlarm := slices.ContainsFunc(numbers, func(number int) bool {
		return number >= 1 && number <= len(s.Alarms) && s.isResolvable(&s.Alarms[number-1])
	})
	for _, held := range s.Resolution.ListAll() {
		if !namesLaterAlarm && held.By == resolution.By && held.Note == resolution.Note && held.Switched.Covers(resolution.Switched) && held.Failed.Covers(resolution.Failed) &&
			(s.Resolution.Next != nil || held.Switched|held.Failed == resolution.Switched|resolution.Failed) {
			return nil
		}
	}
	if s.Resolution != nil {
		if err := s.extendResolution(&resolution); err != nil {
			return err
		}
	}
	if len(s.Alarms) == 0 {
		return decision.NewError(decision.CodeConflict, "", "decision %s has had no alarm, so there is nothing to resolve", s.ID)
	}
	known := s.findPositions()
	if unknown := s.Spec.ListMembers(^(known.Switched | known.NotSwitched | resolution.Switched | resolution.Failed)); unknown != nil {
		return UnknownPositionsError(unknown)
	}
	if _, err := s.acknowledgeShown(resolution.At, numbers, caller); err != nil {
		return err
	}
	resolution.KnownSwitched, resolution.KnownFailed, resolution.KnownReportedFailed = known.Switched, known.NotSwitched, known.ReportedFailed
	resolution.KnownMissed, resolution.KnownConflicting, resolution.KnownTimeUnverified = known.Missed, known.Conflicting, known.TimeUnverified
	// The operator may not have seen a report of switched, which raises no alarm. A manual result against it has to.
	resolution.KnownSwitched &^= resolution.Failed &^ known.Conflicting
	s.addResolutions(&resolution)
	return s.checkNoneOpen()
}

// extendResolution gives next the earlier manual results that it does not replace. It fails unless an alarm that the members have too has followed those.
func (s *Summary) extendResolution(next *decision.Resolution) error {
	found, earlier := s.Resolution.FindContradictions(s.findPositions()), s.Resolution.ListAll()
	if found.Failed|found.Missed|found.Conflicting|found.TimeUnverified == 0 || len(earlier) == decision.MaxResolutions {
		return decision.NewError(decision.CodeConflict, "", "%q has already resolved decision %s, and a resolution is final", s.Resolution.By, s.ID)
	}
	// A member that was entered as switched, and has reported otherwise since, has to be checked again.
	if unchecked := s.Spec.ListMembers(found.Failed &^ (next.Switched | next.Failed)); unchecked != nil {
		return UnknownPositionsError(unchecked)
	}
	for _, held := range earlier {
		entered := next.Switched | next.Failed
		next.Switched, next.Failed = next.Switched|held.Switched&^entered, next.Failed|held.Failed&^entered
	}
	return nil
}

// addResolutions takes a list, which may be nil. No member counts as having the result if that differs.
func (s *Summary) addResolutions(added *decision.Resolution) {
	if merged := decision.MergeResolutions(s.Resolution, added); merged != s.Resolution {
		s.Resolution = merged
		for index := range s.States {
			s.States[index].HasResolution = false
		}
	}
}

// mergeResolution takes those that the member at index has on disk, which may be nil.
func (s *Summary) mergeResolution(index int, reported *decision.Resolution) {
	s.addResolutions(reported)
	// A member that reports fewer may have lost its disk. If the entry was merely delayed, that costs one more call.
	s.States[index].HasResolution = reported != nil && decision.MergeResolutions(reported, s.Resolution) == reported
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
