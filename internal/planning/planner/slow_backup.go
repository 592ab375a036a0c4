package planner

import (
	"errors"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// maxAnswerDelay is the seconds that backup links may add to the route's answer before an opening call would time out.
const maxAnswerDelay = 0.2

// PlanOrAwaitLinks is planOrAwaitLinks, with no guarantee if the route must answer over slow backup links. Such an answer comes too
// late for a prompt refusal, and silence admits a lossy plan, as it would if those stations were unreachable.
func (p *Planner) PlanOrAwaitLinks(request Request, conditions *prediction.Conditions) (Plan, error) {
	if conditions.Slowdown < 1 && slices.ContainsFunc(request.Members, conditions.IsOnSlowerBackup) {
		// The model overstates what a cell that has just moved lacks, so its levels seem fast. No backup link is faster for that.
		conditions = new(*conditions)
		conditions.Slowdown = 1
	}
	plan, err := p.planOrAwaitLinks(request, conditions)
	if err == nil && len(conditions.DownLinks) > 0 {
		stations := []fleet.StationID{p.self.ID}
		for _, assignment := range plan.Route {
			stations = append(stations, assignment.Relay)
		}
		plan.Pace.IsLossy = plan.Pace.IsLossy || conditions.GetBackupDelay(stations) > maxAnswerDelay
	}
	return plan, err
}

// planOrAwaitLinks is Plan, except that a slow backup link makes no request infeasible. Without that link the member would be
// unreachable, and the plan would assume its return. So the member is then named as unreachable, and planned with its primary link.
func (p *Planner) planOrAwaitLinks(request Request, conditions *prediction.Conditions) (Plan, error) {
	plan, err := p.Plan(request, conditions)
	if refusal, isRefusal := errors.AsType[*decision.Error](err); !isRefusal || refusal.Code != decision.CodeInfeasible {
		return plan, err
	}
	var slowMembers protocol.MemberSet
	for index, member := range request.Members {
		if conditions.IsOnSlowerBackup(member) {
			slowMembers |= protocol.OnlyMember(index)
		}
	}
	if slowMembers == 0 {
		return plan, err
	}
	assumed := *conditions
	assumed.AssumesPrimaryLinks = true
	assumed.Anomalies = slices.DeleteFunc(slices.Clone(assumed.Anomalies), func(anomaly wire.Anomaly) bool {
		station := p.fleet.FindByID(anomaly.Station)
		return station != nil && !anomaly.IsUnreachable && conditions.IsOnSlowerBackup(station)
	})
	awaiting, awaitingErr := p.Plan(request, &assumed)
	if awaitingErr != nil {
		return plan, err
	}
	// The votes arrive over the backup links, so the levels start before the return. Every cutoff is as late as possible.
	awaiting.Start.Slack, awaiting.Start.forecast = awaiting.Spec.SettleAt, forecast{}
	awaiting.ExpectedWait, awaiting.Unreachable = awaiting.Spec.Deadline, awaiting.Unreachable|slowMembers
	return awaiting, nil
}
