package recovery

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// This file holds the inference rules, as pure functions of saved state.

func isExecutionKnown(execution decision.Execution) bool {
	return execution == decision.ExecutionExecuted || execution == decision.ExecutionMissed
}

func buildOwnReport(record *decision.Record, self fleet.StationID) decision.MemberReport {
	report := decision.MemberReport{
		Station: self, Durable: record.Durable, Group: record.Group, Execution: record.Execution, VotedAt: record.VotedAt,
	}
	if report.Outcome = lifecycle.GetOutcome(record); report.Outcome == protocol.OutcomeGo {
		report.Result, report.ResultAt = record.Result, record.ResultAt
	}
	return report
}

func findReport(record *decision.Record, station fleet.StationID) *decision.MemberReport {
	for i := range record.Reports {
		if record.Reports[i].Station == station {
			return &record.Reports[i]
		}
	}
	return nil
}

// findEcho returns what record shows of the state that station has saved, or nil. A veto that names its author came from that member's disk.
func findEcho(record *decision.Record, station fleet.StationID) *decision.MemberReport {
	report := findReport(record, station)
	isVeto := record.Reason == decision.ReasonVetoed || record.Reason == decision.ReasonCancelled
	if report == nil && isVeto && record.HeldUpBy != 0 && record.HeldUpBy == lifecycle.GetMember(&record.Spec, station) {
		return &decision.MemberReport{Durable: protocol.Durable{Vote: protocol.VoteNo, Outcome: protocol.OutcomeNoGo}}
	}
	return report
}

func compareReports(a, b decision.MemberReport) int { return cmp.Compare(a.Station, b.Station) }

// mergeReport stores report and returns whether record changed. A stored outcome is never replaced,
// because its owner may need it back after a disk loss. Reports is copied on write, because saved
// records and outstanding batches share it.
func mergeReport(record *decision.Record, report decision.MemberReport) bool {
	stored := findReport(record, report.Station)
	if stored != nil && stored.Outcome != protocol.OutcomeNone {
		report.Durable = stored.Durable
	}
	if stored != nil {
		if isExecutionKnown(stored.Execution) && report.Execution != decision.ExecutionMissed || report.Execution == decision.ExecutionNone {
			report.Execution = stored.Execution
		}
		if lifecycle.IsGroupKnown(stored.Group) && report.Group != protocol.GroupSplit || report.Group == protocol.GroupNone {
			report.Group = stored.Group
		}
		report.Result = cmp.Or(stored.Result, report.Result)
		report.VotedAt, report.ResultAt = cmp.Or(stored.VotedAt, report.VotedAt), cmp.Or(stored.ResultAt, report.ResultAt)
		if report == *stored {
			return false
		}
	}
	reports := slices.Clone(record.Reports)
	reports = slices.DeleteFunc(reports, func(other decision.MemberReport) bool { return other.Station == report.Station })
	reports = append(reports, report)
	slices.SortFunc(reports, compareReports)
	record.Reports = reports
	return true
}

// inferGroup returns what record proves about the group at the station self, or GroupUncertain.
//
// A low level or a missing vote proves nothing here, since a log that was rolled back shows the same.
// A member that ran until it closed has already drawn that conclusion, in its Group.
func inferGroup(record *decision.Record, self fleet.StationID) protocol.Group {
	var allGo, allNoGo, split bool
	addClaims := func(group protocol.Group, state protocol.Durable) {
		allGo = allGo || group == protocol.GroupAllGo || record.Threshold > 0 && state.Level > record.Threshold
		allNoGo = allNoGo || group == protocol.GroupAllNoGo || state.Vote == protocol.VoteNo
		split = split || group == protocol.GroupSplit
	}
	addClaims(record.Group, record.Durable)
	for i := range record.Reports {
		addClaims(record.Reports[i].Group, record.Reports[i].Durable)
	}
	switch t, all := buildMemberStateSets(record, self), protocol.AllMembers(len(record.Spec.Members)); {
	case split || (allGo || t.savedGo != 0) && (allNoGo || t.savedNoGo != 0):
		return protocol.GroupSplit
	case allGo || t.savedGo.Covers(all):
		return protocol.GroupAllGo
	case allNoGo || t.provesAllNoGo(all):
		return protocol.GroupAllNoGo
	default:
		return protocol.GroupUncertain
	}
}

// provesDiskBehind reports whether a member's state implies a write that record lacks.
func provesDiskBehind(record *decision.Record, self fleet.StationID, state *memberState) bool {
	own, member := buildOwnReport(record, self), lifecycle.GetMember(&record.Spec, self)
	switch {
	case state.hasAllVotes && own.Vote == protocol.VoteNone:
		return true
	case state.report.Level > 0 && own.Vote != protocol.VoteYes, state.report.Level > own.Level+1:
		return true
	case (state.report.Group == protocol.GroupAllGo || state.memberStateSets.savedGo&member != 0) && own.Outcome != protocol.OutcomeGo:
		return true
	case state.memberStateSets.savedNoGo&member != 0 && own.Outcome == protocol.OutcomeNone:
		return true
	case (state.memberStateSets.switched|state.memberStateSets.failed)&member != 0 && own.Result == decision.ResultNone:
		return true
	case state.echo == nil:
		return false
	default:
		return state.echo.Level > own.Level || state.echo.Outcome != protocol.OutcomeNone && state.echo.Outcome != own.Outcome
	}
}

// restoreFromEcho fills what a disk loss removed from record with a member's copy of this station's
// own report, and returns whether record changed.
func restoreFromEcho(record *decision.Record, echo *decision.MemberReport) (changed bool) {
	if lifecycle.GetOutcome(record) == protocol.OutcomeNone && echo.Outcome != protocol.OutcomeNone {
		record.Durable, record.Reason, changed = echo.Durable, decision.ReasonRecovered, true
	}
	if lifecycle.GetOutcome(record) == protocol.OutcomeGo && !isExecutionKnown(record.Execution) && isExecutionKnown(echo.Execution) {
		setRestoredExecution(record, echo.Execution)
		changed = true
	}
	return changed
}

// setRestoredExecution takes the group's copy, which does not say whether a missed execution was a late one.
func setRestoredExecution(record *decision.Record, execution decision.Execution) {
	record.Execution, record.WasLate = execution, execution == decision.ExecutionMissed
}

// restoreExecution fills what a disk loss removed from a record with GO, from the sets that include member.
func restoreExecution(record *decision.Record, member protocol.MemberSet) {
	if record.Missed&member != 0 && !isExecutionKnown(record.Execution) {
		setRestoredExecution(record, decision.ExecutionMissed)
	}
	switch {
	case record.Result != decision.ResultNone:
	case record.Failed&member != 0:
		record.Result = decision.ResultFailed
	case record.Switched&member != 0:
		record.Result = decision.ResultSwitched
	}
}
