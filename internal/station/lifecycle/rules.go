package lifecycle

import (
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// This file has the rules that are pure functions of a record.

// IsResolved reports whether a station has no work left on record: its outcome and execution are
// settled, the group is unanimous, and no result is missing and no alarm open. A resolution can raise one.
func IsResolved(record *decision.Record) bool {
	return record.Outcome != protocol.OutcomeNone && IsUnanimous(record.Group) && !record.HasConflictingResult && record.Resolution == nil &&
		(record.Confirmation == decision.ConfirmationNone || record.Confirmation == decision.ConfirmationCompleted) &&
		record.Execution != decision.ExecutionMissed && !record.IsTimeUnverified && record.UnverifiedTimerMembers == 0 &&
		!LacksExecution(&record.Spec, record.Outcome, record.Execution)
}

// IsUnanimous reports whether all members have GO, or none has.
func IsUnanimous(group protocol.Group) bool {
	return group == protocol.GroupAllGo || group == protocol.GroupAllNoGo
}

// IsGroupKnown reports whether the group is unanimous or split.
func IsGroupKnown(group protocol.Group) bool {
	return IsUnanimous(group) || group == protocol.GroupSplit
}

// LacksExecution reports whether a GO that switches equipment has no state of its execution yet.
func LacksExecution(spec *decision.Spec, outcome protocol.Outcome, execution decision.Execution) bool {
	return outcome == protocol.OutcomeGo && !spec.Test && execution == decision.ExecutionNone
}

// GetOutcome applies the rule that a saved level of at least K is GO without a further write.
func GetOutcome(record *decision.Record) protocol.Outcome {
	if record.Outcome == protocol.OutcomeNone && record.Threshold > 0 && record.Level >= record.Threshold {
		return protocol.OutcomeGo
	}
	return record.Outcome
}

// GetMember returns the set with only station, which is empty unless that is a member.
func GetMember(spec *decision.Spec, station fleet.StationID) protocol.MemberSet {
	if index, isMember := spec.FindMember(station); isMember {
		return protocol.OnlyMember(index)
	}
	return 0
}

// GetAlarms returns those whose cause record shows. alarm.Uncertain keeps a group that no answer can settle among the counted ones.
func GetAlarms(record *decision.Record, self fleet.StationID) alarm.Set {
	positions := record.GetPositions(self)
	if record.Resolution != nil {
		found := record.Resolution.FindContradictions(positions)
		if positions.Conflicting = found.Conflicting; found.Failed == 0 {
			return alarm.Missed.If(found.Missed != 0) | alarm.TimeUnverified.If(found.TimeUnverified != 0) | alarm.ConflictingResult.If(positions.Conflicting != 0)
		}
	}
	return alarm.Unconfirmed.If(record.Confirmation == decision.ConfirmationUnconfirmed) |
		alarm.Failed.If(record.Confirmation == decision.ConfirmationFailed) |
		alarm.Missed.If(positions.Missed|positions.Late != 0) |
		alarm.TimeUnverified.If(record.TimeUnverifiedBy != 0) |
		alarm.Uncertain.If(needsResolution(record, self)) |
		alarm.Split.If(record.Group == protocol.GroupSplit) |
		alarm.ConflictingResult.If(positions.Conflicting != 0)
}

// needsResolution reports whether every member has saved an outcome without GO, and the group is still uncertain.
func needsResolution(record *decision.Record, self fleet.StationID) bool {
	if record.Group != protocol.GroupUncertain || record.Spec.Test {
		return false
	}
	_, savedNoGo := GetSavedOutcomes(record, self)
	return savedNoGo.Covers(protocol.AllMembers(len(record.Spec.Members)))
}

// GetSavedOutcomes returns the members, the station self included, whose outcome record shows to be GO, and to be another.
func GetSavedOutcomes(record *decision.Record, self fleet.StationID) (savedGo, savedNoGo protocol.MemberSet) {
	savedGo, savedNoGo = record.SavedGo|record.GetMissed(self)|record.Switched|record.Failed, record.SavedNoGo
	addOutcome := func(station fleet.StationID, outcome protocol.Outcome) {
		if outcome == protocol.OutcomeGo {
			savedGo |= GetMember(&record.Spec, station)
		} else if outcome != protocol.OutcomeNone {
			savedNoGo |= GetMember(&record.Spec, station)
		}
	}
	addOutcome(self, GetOutcome(record))
	for index := range record.Reports {
		addOutcome(record.Reports[index].Station, record.Reports[index].Outcome)
	}
	return savedGo, savedNoGo
}
