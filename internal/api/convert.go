package api

import (
	"slices"
	"strconv"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// ConvertOpenRequest returns the engine's form of request.
func ConvertOpenRequest(request client.OpenRequest) decision.Request {
	return decision.Request{
		Members: request.Members, Action: request.Action, Vote: protocol.Vote(request.Vote),
		Rounds: request.Rounds, MaxRisk: request.MaxRisk,
		Deadline: time.Duration(request.Deadline), RideThrough: time.Duration(request.RideThrough),
		Test: request.Test, IdempotencyKey: request.IdempotencyKey,
	}
}

func convertPlanRequest(request client.PlanRequest) decision.Request {
	return decision.Request{
		Members: request.Members, Rounds: request.Rounds, MaxRisk: request.MaxRisk,
		Deadline: time.Duration(request.Deadline), RideThrough: time.Duration(request.RideThrough),
	}
}

// ConvertView returns the client's form of view. It shares no memory with view.
func ConvertView(stations *fleet.Fleet, view decision.View) client.Decision {
	spec := &view.Spec
	result := client.Decision{
		ID: spec.ID.String(), Initiator: formatStation(stations, spec.ID.Initiator()), CreatedAt: spec.ID.CreatedAt(),
		Outcome: client.Outcome(view.Status), Reason: client.Reason(view.Reason), Vote: client.Vote(view.Vote),
		Group: client.Group(view.Group), Execution: client.Execution(view.Execution),
		HeldUpBy: formatStations(stations, view.HeldUpBy), MissedBy: formatStations(stations, view.MissedBy),
	}
	if spec.Rounds == 0 {
		return result
	}
	result.Members, result.Action, result.Test = formatStations(stations, spec.Members), spec.Action, spec.Test
	result.Rounds, result.SplitBound, result.PredictedGo = spec.Rounds, spec.SplitBound(), spec.PredictedGo
	result.VoteBy, result.ExecuteAt, result.ExecuteNotAfter = getVoteBy(spec), spec.ExecuteAt(), spec.ExecuteNotAfter()
	return result
}

// ConvertEvent returns the client's form of event.
func ConvertEvent(stations *fleet.Fleet, event decision.Event) client.Event {
	result := client.Event{ID: event.FormatID(), Type: client.EventType(event.Type), Decision: ConvertView(stations, event.View)}
	if event.Member != 0 {
		result.Member = formatStation(stations, event.Member)
	}
	return result
}

// ConvertError returns the client's form of refusal.
func ConvertError(refusal *decision.Error) *client.Error {
	result := &client.Error{
		Code: client.ErrorCode(refusal.Code), Field: refusal.Field, Message: refusal.Message,
		RetryAfter: client.Duration(refusal.RetryAfter),
	}
	for _, plan := range refusal.Alternatives {
		result.Alternatives = append(result.Alternatives, convertPlan(plan))
	}
	if refusal.Nearest != nil {
		result.Nearest = new(convertPlan(*refusal.Nearest))
	}
	return result
}

// ConvertInspection returns the client's form of inspection, with one report for each member.
func ConvertInspection(stations *fleet.Fleet, inspection decision.Inspection) client.Inspection {
	members := inspection.View.Spec.Members
	result := client.Inspection{
		Decision: ConvertView(stations, inspection.View), Threshold: int(inspection.Threshold),
		Complete: len(members) > 0, Members: make([]client.MemberReport, len(members)),
	}
	for i, member := range members {
		result.Members[i].Station = formatStation(stations, member)
		index := slices.IndexFunc(inspection.Reports, func(r decision.MemberReport) bool { return r.Station == member })
		if index < 0 {
			result.Complete = false
			continue
		}
		report := inspection.Reports[index]
		result.Members[i] = client.MemberReport{
			Station: result.Members[i].Station, Answered: true, Vote: client.Vote(report.Vote), Level: int(report.Level),
			Outcome: client.Outcome(report.Outcome), Group: client.Group(report.Group), Execution: client.Execution(report.Execution),
		}
	}
	return result
}

func convertPlan(plan decision.Plan) client.Plan {
	return client.Plan{
		Deadline: client.Duration(plan.Deadline), VoteBy: client.Duration(plan.VoteBy), Rounds: plan.Rounds,
		SplitBound: 1 / float64(max(plan.Rounds, 1)), PredictedGo: plan.PredictedGo, Topology: plan.Topology,
	}
}

func convertPlanTable(table decision.PlanTable) client.PlanTable {
	result := client.PlanTable{Chosen: convertPlan(table.Chosen), Alternatives: make([]client.Plan, len(table.Alternatives))}
	for i, plan := range table.Alternatives {
		result.Alternatives[i] = convertPlan(plan)
	}
	return result
}

func convertStatus(stations *fleet.Fleet, status engine.Status) client.Status {
	counters := status.Counters
	result := client.Status{
		Ready: status.Ready, NotReadyReason: status.NotReadyReason, Draining: status.Draining, Relay: status.IsRelay,
		ClockOffset: client.Duration(status.ClockOffset), Utilization: status.Utilization,
		LiveDecisions: status.LiveDecisions, RelayedDecisions: status.RelayedDecisions, UnresolvedDecisions: status.UnresolvedDecisions,
		Counters: client.Counters{
			Opened: counters.Opened, Busy: counters.Busy, Infeasible: counters.Infeasible,
			DatagramsSent: counters.DatagramsSent, BytesSent: counters.BytesSent,
			DatagramsReceived: counters.DatagramsReceived, DatagramsInvalid: counters.DatagramsInvalid,
			DatagramsUnknownVersion: counters.DatagramsUnknownVersion, SpecsRejected: counters.SpecsRejected,
		},
		Peers: make([]client.PeerStatus, len(status.Peers)),
	}
	for i, peer := range status.Peers {
		result.Peers[i] = client.PeerStatus{
			Station: formatStation(stations, peer.Station), Reachable: peer.Reachable, Loss: peer.Loss,
			RoundTrip: client.Duration(peer.RoundTrip), ClockOffset: client.Duration(peer.ClockOffset),
		}
	}
	return result
}

// formatStation returns the station's name, or "#ID" if it has left the fleet.
func formatStation(stations *fleet.Fleet, id fleet.StationID) string {
	if station := stations.FindByID(id); station != nil {
		return station.Name
	}
	return "#" + strconv.FormatUint(uint64(id), 10)
}

func formatStations(stations *fleet.Fleet, ids []fleet.StationID) []string {
	if len(ids) == 0 {
		return nil
	}
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = formatStation(stations, id)
	}
	return names
}

func getVoteBy(spec *decision.Spec) time.Time { return spec.ID.CreatedAt().Add(spec.VoteBy) }
