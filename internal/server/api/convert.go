package api

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// ConvertOpenRequest returns the engine's form of request. The caller has checked that RetryOf is empty or an ID.
func ConvertOpenRequest(request client.OpenRequest) decision.Request {
	retryOf, _ := decision.ParseID(request.RetryOf)
	return decision.Request{
		Members: request.Members, Action: request.Action, Vote: protocol.Vote(request.Vote), Note: request.Note,
		Rounds: request.Rounds, MaxRisk: request.MaxRisk, Deadline: time.Duration(request.Deadline), ExecuteAt: request.ExecuteAt,
		VoteTime: time.Duration(request.VoteTime), RideThrough: time.Duration(request.RideThrough),
		Timing: decision.Timing(request.Execution), MaxSkew: time.Duration(request.MaxSkew),
		CancelTime: (*time.Duration)(request.CancelTime), Priority: decision.Priority(request.Priority), MinGo: request.MinGo,
		RetryOf: retryOf, Test: request.Test, IdempotencyKey: request.IdempotencyKey,
	}
}

func convertVoteRequest(request client.VoteRequest) decision.Ballot {
	return decision.Ballot{Vote: protocol.Vote(request.Vote), Note: request.Note, MaxSkew: time.Duration(request.MaxSkew)}
}

func convertPlanRequest(request client.PlanRequest) decision.Request {
	return decision.Request{
		Members: request.Members, Rounds: request.Rounds, MaxRisk: request.MaxRisk, Deadline: time.Duration(request.Deadline),
		ExecuteAt: request.ExecuteAt, VoteTime: time.Duration(request.VoteTime), RideThrough: time.Duration(request.RideThrough),
		Timing: decision.Timing(request.Execution), MaxSkew: time.Duration(request.MaxSkew),
		CancelTime: (*time.Duration)(request.CancelTime), Priority: decision.Priority(request.Priority), MinGo: request.MinGo,
	}
}

// ConvertView returns the client's form of view, with the names in stations. It shares no memory with view.
func ConvertView(stations *fleet.Fleet, view decision.View) client.Decision {
	return stationNames{fleet: stations}.convertView(&view)
}

func (n stationNames) convertView(view *decision.View) client.Decision {
	spec, createdAt := &view.Spec, view.Spec.ID.CreatedAt()
	result := client.Decision{
		ID: spec.ID.String(), Initiator: n.formatStation(spec.ID.Initiator()), CreatedAt: createdAt,
		Outcome: client.Outcome(view.Status), Reason: client.Reason(view.Reason), HeldUpBy: n.formatStations(view.HeldUpBy), Note: view.Note,
		MissingVotes: n.formatStations(view.MissingVotes), Unreachable: n.formatStations(view.Unreachable), Group: client.Group(view.Group),
		Execution: client.Execution(view.Execution), MissedBy: n.formatStations(view.MissedBy), TimeUnverifiedBy: n.formatStations(view.TimeUnverifiedBy),
		Confirmation: client.Confirmation(view.Confirmation), FailedBy: n.formatStations(view.FailedBy), Unreported: n.formatStations(view.Unreported),
		Vote: client.Vote(view.Vote), VotedAt: view.VotedAt, Result: client.Result(view.Result), ResultAt: view.ResultAt,
		OpenedBy: view.OpenedBy, CancelledBy: view.CancelledBy, AcknowledgedBy: view.AcknowledgedBy, MemberStates: n.convertMemberStates(view),
		Resolution: n.convertResolution(view), ConflictingResultBy: n.formatStations(view.ConflictingResultBy),
	}
	if spec.Rounds == 0 {
		return result
	}
	result.Members, result.Action, result.Test = n.formatStations(spec.Members), spec.Action, spec.Test
	result.Rounds, result.SplitBound, result.TotalSplitBound, result.PredictedGo = spec.Rounds, spec.SplitBound(), spec.TotalSplitBound(), spec.PredictedGo
	result.VoteBy, result.CommitAt = getVoteBy(spec), createdAt.Add(spec.CommitAt)
	result.ExecutionMode, result.ExecuteAt, result.ExecuteNotAfter = client.ExecutionFixed, view.ExecuteAt(), view.ExecuteNotAfter()
	if spec.CutoffSpan > 0 {
		result.ExecutionMode, result.MaxSkew = client.ExecutionEarliest, client.Duration(spec.GetMaxSkew())
	}
	result.ActionID = spec.FormatActionID()
	result.RetryOf = formatOptionalID(spec.RetryOf)
	return result
}

func (n stationNames) convertEvent(event *decision.Event) client.Event {
	result := client.Event{ID: event.FormatID(), Type: client.EventType(event.Type), Decision: n.convertView(&event.View)}
	if event.Member != 0 {
		result.Member = n.formatStation(event.Member)
	}
	return result
}

func (n stationNames) convertError(refusal *decision.Error) *client.Error {
	result := &client.Error{
		Code: client.ErrorCode(refusal.Code), Field: refusal.Field, Message: refusal.Message,
		RetryAfter: client.Duration(refusal.RetryAfter), Attempt: formatOptionalID(refusal.Attempt), Cancellations: convertCancellations(refusal.Cancellations),
		ConfirmedBy: n.formatStations(refusal.ConfirmedBy),
	}
	if refusal.Refusal != 0 {
		result.RefusalID, result.RefusalAge = refusal.Refusal.String(), client.Duration(refusal.RefusalAge)
	}
	for _, plan := range refusal.Alternatives {
		result.Alternatives = append(result.Alternatives, n.convertPlan(plan))
	}
	if refusal.Nearest != nil {
		result.Nearest = new(n.convertPlan(*refusal.Nearest))
	}
	return result
}

// convertInspection gives one report for each member.
func (n stationNames) convertInspection(inspection *decision.Inspection) client.Inspection {
	members := inspection.View.Spec.Members
	result := client.Inspection{
		Decision: n.convertView(&inspection.View), Threshold: int(inspection.Threshold),
		Complete: len(members) > 0, Members: make([]client.MemberReport, len(members)),
	}
	for i, member := range members {
		result.Members[i].Station = n.formatStation(member)
		index := slices.IndexFunc(inspection.Reports, func(r decision.MemberReport) bool { return r.Station == member })
		if index < 0 {
			result.Complete = false
			continue
		}
		report := inspection.Reports[index]
		result.Members[i] = client.MemberReport{
			Station: result.Members[i].Station, Answered: true, Vote: client.Vote(report.Vote), Level: int(report.Level),
			Outcome: client.Outcome(report.Outcome), Group: client.Group(report.Group), Execution: client.Execution(report.Execution),
			VotedAt: report.VotedAt, Result: client.Result(report.Result), ResultAt: report.ResultAt,
		}
	}
	return result
}

func (n stationNames) convertPlan(plan decision.Plan) client.Plan {
	return client.Plan{
		Deadline: client.Duration(plan.Deadline), VoteBy: client.Duration(plan.VoteBy), CommitAt: client.Duration(plan.CommitAt), Rounds: plan.Rounds,
		SplitBound: 1 / float64(max(plan.Rounds, 1)), PredictedGo: plan.PredictedGo, ExpectedBytes: plan.ExpectedBytes, Topology: plan.Topology,
		ExpectedWait: client.Duration(plan.ExpectedWait), ExpectedExposure: client.Duration(plan.ExpectedExposure), Unreachable: n.formatStations(plan.Unreachable),
	}
}

func (n stationNames) convertPlanTable(table decision.PlanTable) client.PlanTable {
	result := client.PlanTable{Chosen: n.convertPlan(table.Chosen), Alternatives: make([]client.Plan, len(table.Alternatives))}
	for i, plan := range table.Alternatives {
		result.Alternatives[i] = n.convertPlan(plan)
	}
	return result
}

func convertStatus(stations *fleet.Fleet, status engine.Status) client.Status {
	names := stationNames{fleet: stations}
	counters, alarms := status.Counters, status.OpenAlarms
	result := client.Status{
		Ready: status.Ready, NotReadyReason: status.NotReadyReason, Draining: status.Draining, Relay: status.IsRelay,
		ClockOffset: client.Duration(status.ClockOffset), BusyShare: status.BusyShare, Utilization: status.BusyShare,
		LiveDecisions: status.LiveDecisions, RelayedDecisions: status.RelayedDecisions, UnresolvedDecisions: status.UnresolvedDecisions,
		FleetRevision: stations.GetRevision().String(), ClonedStations: names.formatStations(status.ClonedStations),
		OpenAlarms: client.AlarmCounts{
			Failed: alarms[alarm.Failed], Unconfirmed: alarms[alarm.Unconfirmed], Missed: alarms[alarm.Missed],
			Split: alarms[alarm.Split], Unsaved: alarms[alarm.Unsaved], Uncertain: alarms[alarm.Uncertain],
			TimeUnverified: alarms[alarm.TimeUnverified], Conflicting: alarms[alarm.ConflictingResult] + alarms[alarm.ConflictingResolution],
		},
		Counters: client.Counters{
			Opened: counters.Opened, Busy: counters.Busy, Infeasible: counters.Infeasible,
			DatagramsSent: counters.DatagramsSent, BytesSent: counters.BytesSent,
			DatagramsReceived: counters.DatagramsReceived, DatagramsInvalid: counters.DatagramsInvalid,
			DatagramsUnknownVersion: counters.DatagramsUnknownVersion, SpecsRejected: counters.SpecsRejected, LevelsRefused: counters.LevelsRefused,
		},
		Peers: make([]client.PeerStatus, len(status.Peers)),
	}
	for id := fleet.Primary; status.HasBackup && id < fleet.UplinkCount; id++ {
		result.Links = append(result.Links, client.LinkStatus{
			Link: id.String(), State: status.Uplinks[id].String(), BytesSent: counters.Uplinks[id].BytesSent, BytesReceived: counters.Uplinks[id].BytesReceived,
		})
	}
	for i, peer := range status.Peers {
		result.Peers[i] = client.PeerStatus{
			Station: names.formatStation(peer.Station), Reachable: peer.Reachable, UsesBackup: peer.UsesBackup, Loss: peer.Loss,
			RoundTrip: client.Duration(peer.RoundTrip), ClockOffset: client.Duration(peer.ClockOffset),
		}
	}
	return result
}

func getVoteBy(spec *decision.Spec) time.Time { return spec.ID.CreatedAt().Add(spec.VoteBy) }
