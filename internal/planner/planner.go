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
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// targetGo is the predicted GO probability of a plan whose rounds or deadline the planner
	// chooses. It is above the documented 99% because predictions err.
	targetGo = 0.995
	// closeMargin is the time for saving a NO-GO before the deadline.
	closeMargin = 100 * time.Millisecond
	// failoverTime covers noticing that a link is back or gone, and an adoption.
	failoverTime = 1500 * time.Millisecond
	// maxInterval keeps a decision with a distant deadline moving: an early result is safe from later outages.
	maxInterval = 0.1
	// minVoteDelay is the least time that a feasible plan leaves a controller for its vote.
	minVoteDelay = 250 * time.Millisecond
	// coldVoteDelay is the time that a planned deadline allows for votes before any was timed.
	coldVoteDelay = time.Second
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
	// voteDelay follows the longer times that the station's controller takes to vote.
	voteDelay time.Duration
	// lateness is the mean ratio of actual to planned level time at this relay.
	lateness float64
	// credit accumulates the share of decisions to admit.
	credit                       float64
	admittedBytes, reservedBytes clock.Rate
	// The larger of the two rates rises within moments of a storm's start, and falls slowly.
	memberships, recentMemberships clock.Rate
}

// New returns the planner of self.
func New(self *fleet.Station, transport *link.Transport, maxClockError time.Duration) *Planner {
	placement := GetPlacement(transport.GetFleet())
	return &Planner{
		self: self, isRelay: placement.IsRelay(self.ID), placement: placement, transport: transport,
		maxClockError: maxClockError, credit: 0.5, voteDelay: coldVoteDelay, advertAt: -time.Hour,
		admittedBytes: clock.Rate{Window: 2 * time.Second}, reservedBytes: clock.Rate{Window: 1500 * time.Millisecond},
		memberships: clock.Rate{Window: time.Minute}, recentMemberships: clock.Rate{Window: 2 * time.Second},
	}
}

// NoteMembership takes in that the station has joined a decision, which is its measure of the area's load.
func (p *Planner) NoteMembership(now clock.Now) {
	p.memberships.Add(now.Mono, 1)
	p.recentMemberships.Add(now.Mono, 1)
}

// NoteVoteDelay takes in how long the controller took to vote. Plans allow the other members'
// controllers about as much.
func (p *Planner) NoteVoteDelay(delay time.Duration) {
	delay = max(min(delay+delay/2, time.Minute), minVoteDelay)
	p.voteDelay = max(delay, p.voteDelay-(p.voteDelay-delay)/4).Truncate(time.Millisecond)
}

// Request is a validated request. At least one of Rounds and Deadline is set.
type Request struct {
	// Members is in order of ID.
	Members []*fleet.Station
	// MinRounds follows from the station's risk ceiling.
	Rounds, MinRounds     int
	Deadline, RideThrough time.Duration
}

// Plan is the planner's answer. Spec lacks the ID, the action and the test flag.
type Plan struct {
	Spec     decision.Spec
	Route    wire.Route
	Topology Topology

	utilization float64
	// isCrowdedOut means that the plan would finish without loss on idle links, but not under the present load.
	isCrowdedOut bool
}

// Summarize returns what a caller sees of the plan.
func (p *Plan) Summarize() decision.Plan {
	return decision.Plan{Rounds: p.Spec.Rounds, Deadline: p.Spec.Deadline, VoteBy: p.Spec.VoteBy, PredictedGo: p.Spec.PredictedGo, Topology: string(p.Topology)}
}

// candidate is one topology's timing for a request. Times are in seconds.
type candidate struct {
	*model
	network wire.Advert
	// interval is the shortest frame interval under load, and levelTime the time per level at it.
	interval, levelTime float64
	// lossFreeTime and idleTime are the times per level with no loss, under load and on idle links.
	lossFreeTime, idleTime float64
	// promisedTime is the time per level behind vote_by. Where there is no loss, an accepted vote is
	// a promise of GO whatever is admitted later, so it allows for a crowded relay.
	promisedTime float64
	// voteTime is the time that the offer and the votes are expected to need at most.
	voteTime time.Duration
	// reserved is the part of the deadline in which no level can be counted on.
	settle, reserved time.Duration
	rounds           int
	deadline         time.Duration
	predictedGo      float64
}

func (p *Planner) listCandidates(now clock.Now, request Request) []*candidate {
	var candidates []*candidate
	selfIndex := sort.Search(len(request.Members), func(i int) bool { return request.Members[i].ID >= p.self.ID })
	for number, topology := range [...]Topology{TopologyWired, TopologyArea, TopologyStar, TopologyFlood} {
		if forced := Tune["topology"]; forced >= 0 && int(forced) != number {
			continue
		}
		relays := p.assignRelays(topology, request.Members)
		if relays == nil {
			continue
		}
		c := &candidate{model: newModel(topology, request.Members, relays)}
		c.interval = c.minInterval
		crowdedInterval := p.placement.getBusyInterval(relays[selfIndex]) / (1 - maxPayloadShare)
		if topology.isShared() {
			c.network = p.getNetwork(now, relays[selfIndex])
			c.interval = max(c.interval, c.network.FloorInterval.Seconds(), p.placement.getBusyInterval(relays[selfIndex]))
		} else {
			c.network = p.getNetwork(now, p.placement.areaRelay[p.self.ID])
		}
		lossFree := wire.Advert{DelayRatio: c.network.DelayRatio}
		c.levelTime = c.getLevelTime(c.network, c.interval)
		c.lossFreeTime, c.idleTime = c.getLevelTime(lossFree, c.interval), c.getLevelTime(lossFree, c.minInterval)
		c.promisedTime = c.lossFreeTime
		if link.GetCopyCount(c.network.Loss) == 1 {
			c.promisedTime = c.getLevelTime(lossFree, max(c.interval, crowdedInterval))
		}
		c.voteTime = p.voteDelay + toDuration(c.levelTime*(2+15*min(c.network.Loss, 0.3)))
		// Settling lets a lagging member catch up, so it lasts a few level times at least.
		c.settle = toDuration(max(2*p.maxClockError.Seconds(), 2*c.levelTime+4*c.network.Fade.Seconds()))
		if request.RideThrough > 0 {
			c.settle = max(c.settle, 2*failoverTime) + request.RideThrough
			c.reserved = clock.Scale(request.RideThrough, Tune["ride"]) + failoverTime
		}
		c.reserved += c.settle + closeMargin + p.voteDelay - minVoteDelay
		c.fit(request)
		if len(candidates) == 0 || topology.isShared() || p.isAffordable(now, c, candidates[0], request.Members) {
			candidates = append(candidates, c)
		}
	}
	return candidates
}

func (c *candidate) predictGo(rounds int, deadline time.Duration) float64 {
	return predictGo(c.network, c.levelTime, rounds, (deadline - c.reserved).Seconds())
}

// fit fills in the lowest risk for the request's deadline, or the shortest deadline for its risk.
func (c *candidate) fit(request Request) {
	const deadlineStep = 100 * time.Millisecond
	c.rounds, c.deadline = request.Rounds, request.Deadline
	if c.rounds == 0 {
		c.rounds = max(sort.Search(protocol.MaxRounds, func(n int) bool { return c.predictGo(n+1, c.deadline) < targetGo }), request.MinRounds)
	} else if c.deadline == 0 {
		c.deadline = deadlineStep * time.Duration(sort.Search(int(decision.MaxDeadline/deadlineStep), func(n int) bool {
			deadline := deadlineStep * time.Duration(n)
			return c.predictGo(c.rounds, deadline) >= targetGo && c.getVoteBy(c.lossFreeTime, deadline) >= c.voteTime
		}))
	}
	c.predictedGo = c.predictGo(c.rounds, c.deadline)
}

// getVoteBy returns the last moment of a vote after which the levels still finish at levelTime.
func (c *candidate) getVoteBy(levelTime float64, deadline time.Duration) time.Duration {
	return deadline - closeMargin - c.settle - toDuration(float64(c.rounds+1)*levelTime)
}

// isFeasible reports whether prompt votes would finish at levelTime.
func (c *candidate) isFeasible(levelTime float64) bool {
	return c.getVoteBy(levelTime, c.deadline) >= minVoteDelay+toDuration(c.idleTime)
}

// getDedicatedBytes returns the expected traffic of a decision whose frames carry nothing else.
func (c *candidate) getDedicatedBytes() float64 {
	frameCount := float64(link.GetCopyCount(c.network.Loss)) + 0.5
	return c.edgeCount * frameCount * link.FrameBytes * float64(c.rounds) / 2
}

// isAffordable reports whether the towers could carry the present load if every decision used a
// route like c's. Such traffic grows with each decision, so it gets only part of the capacity,
// unless the shared route is too slow for the request anyway.
func (p *Planner) isAffordable(now clock.Now, c, shared *candidate, members []*fleet.Station) bool {
	budget := math.Inf(1)
	for _, member := range members {
		budget = min(budget, 0.3*p.placement.getTowerShare(member), 0.3*member.Link.Rate.BytesPerSecond())
	}
	if shared.predictedGo < 0.9 {
		budget *= 2
	}
	perMember := c.getDedicatedBytes() / c.nodeCount
	// A decision's own rate matters too: nothing else may be running yet.
	ownRate := 2 * perMember / (float64(c.rounds) * c.levelTime)
	return max(p.memberships.Get(now.Mono), p.recentMemberships.Get(now.Mono))*perMember+ownRate <= budget
}

// isBetterThan prefers the earlier, cheaper candidate unless c gains something that matters.
func (c *candidate) isBetterThan(other *candidate) bool {
	const margin = 1.05
	switch {
	case c.predictedGo < targetGo || other.predictedGo < targetGo:
		return (1-c.predictedGo)*margin < 1-other.predictedGo
	case c.rounds != other.rounds:
		return float64(c.rounds) > float64(other.rounds)*margin
	default:
		return clock.Scale(c.deadline, margin) < other.deadline
	}
}

func (p *Planner) chooseCandidate(now clock.Now, request Request) *candidate {
	candidates := p.listCandidates(now, request)
	best := candidates[0]
	for _, c := range candidates[1:] {
		if c.isBetterThan(best) {
			best = c
		}
	}
	return best
}

// Plan returns the best plan for request, or CodeInfeasible with the nearest possible one.
func (p *Planner) Plan(now clock.Now, request Request) (Plan, error) {
	c := p.chooseCandidate(now, request)
	if c.isFeasible(c.idleTime) {
		return p.buildPlan(c, request), nil
	}
	err := decision.NewError(decision.CodeInfeasible, "deadline", "%d rounds cannot finish in %v for this group, even with no loss", c.rounds, c.deadline)
	// Keep the risk, which the equipment sets, and move the deadline, unless that passes its limit.
	request.Rounds, request.Deadline = c.rounds, 0
	if c = p.chooseCandidate(now, request); c.deadline >= decision.MaxDeadline {
		request.Rounds, request.Deadline = 0, decision.MaxDeadline
		c = p.chooseCandidate(now, request)
	}
	if c.isFeasible(c.idleTime) {
		nearest := p.buildPlan(c, request)
		err.Nearest = new(nearest.Summarize())
	}
	return Plan{}, err
}

func (p *Planner) buildPlan(c *candidate, request Request) Plan {
	available := max((c.deadline - c.reserved).Seconds(), float64(c.rounds)*c.idleTime)
	slotCount := c.getSlotCount(c.network)
	// A decision with time to spare aims to finish earlier, which costs little at long intervals.
	finishShare := Tune["finish"] - Tune["spare"]*min(max(available/float64(c.rounds+startupLevels)/c.levelTime-1.2, 0), 1)
	levelTime := available * finishShare / float64(c.rounds+startupLevels)
	interval := min(max((levelTime-c.getFixedTime(c.network))/slotCount, c.interval), max(maxInterval, c.interval))
	levelTime = min(levelTime, c.getLevelTime(c.network, 2*interval))
	if forced := Tune["interval"]; forced > 0 {
		interval = forced / 1000
	}
	plan := Plan{
		Route: p.buildRoute(c.relays), Topology: c.topology, utilization: c.network.AreaUtilization,
		isCrowdedOut: link.GetCopyCount(c.network.Loss) == 1 && !c.isFeasible(c.lossFreeTime) && c.network.AreaUtilization > 0.25,
		Spec: decision.Spec{
			Members: make([]fleet.StationID, len(request.Members)), Rounds: c.rounds,
			VoteBy:   max(c.getVoteBy(c.promisedTime, c.deadline), min(c.voteTime, c.getVoteBy(c.idleTime, c.deadline))),
			SettleAt: c.deadline - closeMargin - c.settle, CloseAt: c.deadline - closeMargin, Deadline: c.deadline,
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
