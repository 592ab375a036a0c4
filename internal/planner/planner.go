// Package planner chooses a decision's rounds, deadline, route and pace, and admits it.
// Nothing here affects the split bound: a bad plan can only lower the chance of GO.
package planner

import (
	"math"
	"sort"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// targetGo is the predicted GO probability of a plan whose rounds or deadline the planner
	// chooses. It is above the documented 99% because predictions err.
	targetGo = 0.995
	// promiseMargin covers the error of the model where there is no loss, and every run must finish.
	promiseMargin = 1.02
	// slowLinkMargin multiplies the promised level time in a fleet with slow links. A surge queues on
	// those links, and their relays then raise the frame interval of every decision that they carry.
	slowLinkMargin = 2
	// closeMargin is the time for saving a NO-GO before the deadline.
	closeMargin = 100 * time.Millisecond
	// failoverTime covers noticing that a link is back or gone, and an adoption.
	failoverTime = 1500 * time.Millisecond
	// maxInterval keeps a decision with a distant deadline moving: an early result is safe from later outages.
	maxInterval = 0.1
)

// Planner plans the decisions that one station opens.
type Planner struct {
	self          *fleet.Station
	isRelay       bool
	placement     *Placement
	transport     *link.Transport
	maxClockError time.Duration

	advert   wire.Advert
	advertAt time.Duration
	// lateness is the mean ratio of actual to planned level time at this relay.
	lateness float64
	// credit accumulates the share of decisions to admit.
	credit                                            float64
	admittedBytes, reservedBytes, recentReservedBytes clock.Rate
	// frameDemand over offerWeight is the mean planned frame rate of the decisions at this relay.
	frameDemand, offerWeight clock.Rate
	// The larger of the two rates rises within moments of a storm's start, and falls slowly.
	memberships, recentMemberships clock.Rate
}

// New returns the planner of self.
func New(self *fleet.Station, transport *link.Transport, maxClockError time.Duration) *Planner {
	placement := GetPlacement(transport.GetFleet())
	return &Planner{
		self: self, isRelay: placement.IsRelay(self.ID), placement: placement, transport: transport,
		maxClockError: maxClockError, credit: 0.5, advertAt: -time.Hour,
		admittedBytes: clock.Rate{Window: 2 * time.Second},
		frameDemand:   clock.Rate{Window: 8 * time.Second}, offerWeight: clock.Rate{Window: 8 * time.Second},
		reservedBytes: clock.Rate{Window: 4 * time.Second}, recentReservedBytes: clock.Rate{Window: time.Second},
		memberships: clock.Rate{Window: time.Minute}, recentMemberships: clock.Rate{Window: 2 * time.Second},
	}
}

// NoteMembership takes in that the station has joined a decision, which is its measure of the area's load.
func (p *Planner) NoteMembership(now clock.Now) {
	p.memberships.Add(now.Mono, 1)
	p.recentMemberships.Add(now.Mono, 1)
}

// SetFleet follows the transport's fleet, and keeps every measurement and reservation.
func (p *Planner) SetFleet(self *fleet.Station) {
	p.self, p.placement = self, GetPlacement(p.transport.GetFleet())
	p.isRelay = p.placement.IsRelay(self.ID)
}

// Request is a validated request. At least one of Rounds and Deadline is set.
type Request struct {
	// Members is in order of ID.
	Members []*fleet.Station
	// MinRounds follows from the station's risk ceiling.
	Rounds, MinRounds               int
	Deadline, RideThrough, VoteTime time.Duration
}

// Plan is the planner's answer. Spec lacks the ID, the action and the test flag.
type Plan struct {
	Spec     decision.Spec
	Route    wire.Route
	Topology Topology

	utilization float64
}

// Summarize returns what a caller sees of the plan.
func (p *Plan) Summarize() decision.Plan {
	return decision.Plan{Rounds: p.Spec.Rounds, Deadline: p.Spec.Deadline, VoteBy: p.Spec.VoteBy, CommitAt: p.Spec.CommitAt, PredictedGo: p.Spec.PredictedGo, Topology: string(p.Topology)}
}

// Plan returns the best plan for request, or CodeInfeasible with the nearest possible one.
func (p *Planner) Plan(now clock.Now, request Request) (Plan, error) {
	c := p.chooseCandidate(now, request)
	if c.isFeasible() {
		return p.buildPlan(c, request), nil
	}
	if utilization := c.network.AreaUtilization; utilization > shedStart {
		return Plan{}, newBusyError(utilization) // Load, not the request, has made the levels too slow.
	}
	err := decision.NewError(decision.CodeInfeasible, "deadline", "%d rounds cannot finish in %v for this group, even with no loss", c.rounds, c.deadline)
	// Keep the risk, which the equipment sets, and move the deadline, unless that passes its limit.
	request.Rounds, request.Deadline = c.rounds, 0
	if c = p.chooseCandidate(now, request); c.deadline >= decision.MaxDeadline {
		request.Rounds, request.Deadline = 0, decision.MaxDeadline
		c = p.chooseCandidate(now, request)
	}
	if c.isFeasible() {
		nearest := p.buildPlan(c, request)
		err.Nearest = new(nearest.Summarize())
	}
	return Plan{}, err
}

func (p *Planner) buildPlan(c *candidate, request Request) Plan {
	// spare is by how much the deadline could be shorter.
	spare := time.Millisecond * time.Duration(sort.Search(int(c.deadline.Milliseconds()), func(millis int) bool {
		return !c.meetsTarget(c.rounds, c.deadline-time.Duration(millis+1)*time.Millisecond)
	}))
	commitAt := max(spare+request.VoteTime-failoverTime, 0)
	if spare == 0 {
		commitAt = 0
	}
	available := max((c.deadline - c.reserved - spare).Seconds(), float64(c.rounds)*c.idleTime)
	slotCount := c.getSlotCount(c.network)
	// A decision with time to spare needs less margin, since it can still speed up.
	finishShare := 0.95 + 0.04*min(max(available/float64(c.rounds+startupLevels)/c.levelTime-1.2, 0), 1)
	levelTime := available * finishShare / float64(c.rounds+startupLevels)
	interval := min(max((levelTime-c.getFixedTime(c.network))/slotCount, c.interval), max(maxInterval, c.interval))
	levelTime = min(levelTime, c.getLevelTime(c.network, 2*interval))
	plan := Plan{
		Route: p.buildRoute(c.relays), Topology: c.topology, utilization: c.network.AreaUtilization,
		Spec: decision.Spec{
			Members: make([]fleet.StationID, len(request.Members)), Rounds: c.rounds,
			VoteBy:   max(c.getVoteBy(c.promisedTime, c.rounds, c.deadline), min(c.voteTime, c.getVoteBy(c.leastTime, c.rounds, c.deadline))),
			CommitAt: commitAt, SettleAt: c.deadline - closeMargin - c.settle, CloseAt: c.deadline - closeMargin, Deadline: c.deadline,
			LevelTime: toDuration(levelTime), FrameInterval: toDuration(interval),
			PredictedGo: decision.RoundProbability(c.predictedGo),
		},
	}
	for index, member := range request.Members {
		plan.Spec.Members[index] = member.ID
	}
	return plan
}

// toDuration rounds seconds up to the whole milliseconds of a spec.
func toDuration(seconds float64) time.Duration {
	return time.Duration(math.Ceil(min(seconds, 1e6)*1000)) * time.Millisecond
}
