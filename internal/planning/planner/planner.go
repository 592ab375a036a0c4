// Package planner chooses a decision's rounds, deadline, route and pace.
// Nothing here affects the split bound: a bad plan can only lower the chance of GO.
package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// Request is a validated request. At least one of Rounds and Deadline is set.
type Request struct {
	// Members is in order of ID.
	Members []*fleet.Station
	// MinRounds follows from the station's risk ceiling.
	Rounds, MinRounds               int
	Deadline, RideThrough, VoteTime time.Duration
	Action                          string
	// MaxSkew is how long before the others a member may execute.
	MaxSkew time.Duration
	// CancelTime is the least time before the levels start.
	CancelTime time.Duration
	// MinGo is the predicted GO probability below which the request is refused.
	MinGo                float64
	IsEarliest, IsUrgent bool
	// MayNeedWakeup means that modems may be idle, so that a plan which chooses its length leaves them time.
	MayNeedWakeup bool
	// UnusedVoteTime is the part of the default vote_time that controllers have lately left unused.
	UnusedVoteTime time.Duration
	// replacesDeadline means that the caller gave a deadline, and this search is for the nearest one.
	replacesDeadline bool
}

// Plan is the planner's answer. Its offer lacks the seals, and the parts of the spec that the request fixes.
type Plan struct {
	wire.Offer
	Start Start
	// The next fields are those of decision.Plan.
	ExpectedBytes                  int
	ExpectedWait, ExpectedExposure time.Duration
	Unreachable                    protocol.MemberSet
	Topology                       string
}

// Summarize returns what a caller sees of the plan.
func (p *Plan) Summarize() decision.Plan {
	spec := &p.Spec
	return decision.Plan{
		Rounds: spec.Rounds, Deadline: spec.Deadline, VoteBy: spec.VoteBy, CommitAt: spec.CommitAt,
		PredictedGo: spec.PredictedGo, ExpectedBytes: p.ExpectedBytes, Topology: p.Topology,
		ExpectedWait: p.ExpectedWait, ExpectedExposure: p.ExpectedExposure, Unreachable: spec.ListMembers(p.Unreachable),
	}
}

// Planner plans the decisions that one station opens.
type Planner struct {
	self          *fleet.Station
	fleet         *fleet.Fleet
	maxClockError time.Duration
	// planCount rotates the hubs. A refusal does not count, so that its nearest plan holds for the next request.
	planCount int
}

// New returns the planner of self.
func New(self *fleet.Station, f *fleet.Fleet, maxClockError time.Duration) *Planner {
	p := &Planner{maxClockError: maxClockError}
	p.SetFleet(self, f)
	return p
}

// SetFleet replaces the fleet.
func (p *Planner) SetFleet(self *fleet.Station, f *fleet.Fleet) {
	p.self, p.fleet = self, f
}

// Plan returns the best plan for request under conditions.
// If there is none it returns CodeBusy where an idle fleet would have one, and else
// CodeInfeasible with the nearest possible plan.
func (p *Planner) Plan(request Request, conditions *prediction.Conditions) (Plan, error) {
	best := p.solveSchedule(request, conditions)
	if best.isFeasible {
		p.planCount++
		return best.buildPlan(), nil
	}
	// Keep the risk, which the equipment sets, and move the deadline.
	free := request
	free.Rounds, free.Deadline, free.replacesDeadline = best.rounds, 0, true
	shortest := best
	if request.Deadline > 0 {
		// The two searches try different intervals, and a deadline that one has named must work.
		if shortest = p.solveSchedule(free, conditions); shortest.isFeasible && toDuration(shortest.deadline) <= request.Deadline {
			shortest.deadline = request.Deadline.Seconds()
			return shortest.buildPlan(), nil
		}
	}
	if conditions.MessageShare > stormMessageShare || conditions.Sharing > 0 || len(conditions.Anomalies) > 0 || conditions.Slowdown > 1 || conditions.WasHostBusy {
		if p.solveSchedule(request, getIdleConditions(conditions)).isFeasible {
			return Plan{}, decision.NewRetryError(decision.CodeBusy, "the area has no capacity for %d rounds in %v now", best.rounds, toDuration(best.deadline))
		}
	}
	err := decision.NewError(decision.CodeInfeasible, "deadline", "%d rounds cannot finish in %v for this group", best.rounds, toDuration(best.deadline))
	switch {
	case request.VoteTime.Seconds() >= best.deadline:
		err = decision.NewError(decision.CodeInfeasible, "vote_time", "%v does not fit in a deadline of %v", request.VoteTime, toDuration(best.deadline))
	case request.CancelTime.Seconds() >= best.deadline:
		err = decision.NewError(decision.CodeInfeasible, "cancel_time", "%v does not fit in a deadline of %v", request.CancelTime, toDuration(best.deadline))
	case best.fitsWithoutLoss():
		err.Message = fmt.Sprintf("%d rounds in %v have a predicted GO probability of %.3f for this group, below min_go of %g", best.rounds, toDuration(best.deadline), best.predictedGo, request.MinGo)
	}
	best = shortest
	if !best.isFeasible {
		best = p.chooseLongestSchedule(request, conditions)
	}
	if best.isFeasible {
		nearest := best.buildPlan()
		err.Nearest = new(nearest.Summarize())
	}
	return Plan{}, err
}

// getIdleConditions returns conditions without what load may explain.
func getIdleConditions(conditions *prediction.Conditions) *prediction.Conditions {
	idle := *conditions
	idle.MessageShare, idle.PeerCount, idle.Sharing, idle.IntervalScale, idle.Slowdown, idle.Anomalies = 0, 0, 0, 0, 1, nil
	if conditions.WasHostBusy {
		// Not every wait for a processor is measured as such, and a stall looks like a fade. Only the nominal delays are known to remain.
		idle.Fade, idle.Classes = 0, slices.Clone(idle.Classes)
		for index, class := range idle.Classes {
			idle.Classes[index] = wire.ClassDelay{Sync: min(class.Sync, idleHostSync), SampleCount: class.SampleCount}
		}
	}
	for _, anomaly := range conditions.Anomalies {
		switch {
		case conditions.WasHostBusy && anomaly.Loss == 0:
		case anomaly.Loss > 0 || anomaly.IsPath:
			idle.Anomalies = append(idle.Anomalies, anomaly)
		case conditions.IsHostBusy(anomaly.Station):
			// A sync includes the wait for a processor, and that of a busy cell enters its class.
			idle.Classes = slices.Clone(idle.Classes)
			for index := range idle.Classes {
				idle.Classes[index].Sync = min(idle.Classes[index].Sync, idleHostSync)
			}
		case !conditions.MayBeQueueing(anomaly.Station) && conditions.GetCapacityShare(anomaly.Station) >= minSteadyCapacityShare:
			// No queue explains it, so an idle fleet would have it too.
			anomaly.LostCapacity = 0
			idle.Anomalies = append(idle.Anomalies, anomaly)
		}
	}
	return &idle
}

// chooseLongestSchedule returns the schedule with the most rounds that a request for decision.MaxDeadline may name.
func (p *Planner) chooseLongestSchedule(request Request, conditions *prediction.Conditions) schedule {
	request.Rounds, request.Deadline = 0, decision.MaxDeadline
	longest := p.solveSchedule(request, conditions)
	if !longest.isFeasible {
		return longest
	}
	// The model depends on Request.Rounds, so the same rounds may not fit once a request names them.
	request.Rounds = int(findLargest(float64(request.MinRounds), float64(longest.rounds), func(rounds float64) bool {
		request.Rounds = int(rounds)
		return p.solveSchedule(request, conditions).isFeasible
	}))
	return p.solveSchedule(request, conditions)
}

func (p *Planner) solveSchedule(request Request, conditions *prediction.Conditions) schedule {
	c := p.newGroup(request, conditions).newCandidate()
	if request.Rounds == 0 || request.Deadline == 0 {
		return c.solve()
	}
	if rooted, isBetter := c.solveWithRoot(); isBetter {
		return rooted
	}
	s := c.solve()
	if !s.isFeasible {
		return s.solveStar()
	}
	return s
}
