package planner

import (
	"errors"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// PlanOrAwaitLinks is Plan, except that a slow backup link makes no request infeasible. Without that link the member would be
// unreachable, and the plan would assume its return. So the member is then named as unreachable, and planned with its primary link.
func (p *Planner) PlanOrAwaitLinks(request Request, conditions *prediction.Conditions) (Plan, error) {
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
