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
	// sizingTime is the time per level from which the planner chooses a deadline or rounds.
	sizingTime float64
	// A request is feasible if it finishes at leastTime after votes by leastVoteTime. Where there is
	// no loss these allow for busy links and first handshakes, since admission is then a promise.
	leastTime     float64
	leastVoteTime time.Duration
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
	for _, topology := range [...]Topology{TopologyWired, TopologyArea, TopologyStar, TopologyFlood} {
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
		c.promisedTime, c.leastTime, c.leastVoteTime = c.lossFreeTime, c.idleTime, request.VoteTime+toDuration(c.idleTime)
		c.sizingTime = c.lossFreeTime
		if isLossFree(c.network) {
			c.leastVoteTime += toDuration(c.offerTime)
			if topology.isShared() {
				c.leastTime = c.lossFreeTime * promiseMargin
			}
			c.promisedTime = max(c.getLevelTime(lossFree, max(c.interval, crowdedInterval)), c.leastTime)
			c.sizingTime = max(c.sizingTime, c.leastTime)
			if p.placement.hasSlowLink {
				c.sizingTime = c.promisedTime * slowLinkMargin
			}
		}
		c.voteTime = request.VoteTime + toDuration(max(c.levelTime*(2+15*min(c.network.Loss, 0.3)), c.idleTime+c.offerTime))
		c.voteTime = max(c.voteTime, c.leastVoteTime)
		// Settling lets a lagging member catch up, so it lasts a few level times at least.
		c.settle = toDuration(max(2*p.maxClockError.Seconds(), 2*c.levelTime+4*c.network.Fade.Seconds()))
		if request.RideThrough > 0 {
			c.settle = max(c.settle, 2*failoverTime) + request.RideThrough
			c.reserved = request.RideThrough + failoverTime
		}
		c.reserved += c.settle + closeMargin + request.VoteTime*3/4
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
		c.rounds = max(sort.Search(protocol.MaxRounds, func(n int) bool { return !c.meetsTarget(n+1, c.deadline) }), request.MinRounds)
	} else if c.deadline == 0 {
		c.deadline = deadlineStep * time.Duration(sort.Search(int(decision.MaxDeadline/deadlineStep), func(n int) bool {
			return c.meetsTarget(c.rounds, deadlineStep*time.Duration(n))
		}))
	}
	c.predictedGo = c.predictGo(c.rounds, c.deadline)
}

func (c *candidate) meetsTarget(rounds int, deadline time.Duration) bool {
	return c.predictGo(rounds, deadline) >= targetGo && c.getVoteBy(c.sizingTime, rounds, deadline) >= c.voteTime
}

// getVoteBy returns the last moment of a vote after which the levels still finish at levelTime.
func (c *candidate) getVoteBy(levelTime float64, rounds int, deadline time.Duration) time.Duration {
	return deadline - closeMargin - c.settle - toDuration(float64(rounds+1)*levelTime)
}

// isFeasible reports whether a run with prompt votes and no loss would finish.
func (c *candidate) isFeasible() bool {
	return c.getVoteBy(c.leastTime, c.rounds, c.deadline) >= c.leastVoteTime
}

// getDedicatedBytes returns the expected traffic of a decision whose frames carry nothing else.
func (c *candidate) getDedicatedBytes() float64 {
	frameCount := float64(link.GetCopyCount(c.network.Loss)) + 0.5
	return c.edgeCount * frameCount * link.FrameBytes * float64(c.rounds) / 2
}

// isAffordable reports whether the towers could carry the present load if every decision used a
// route like c's. Such traffic grows with each decision, so it gets only part of the capacity,
// unless scattered groups have given the relays so many links that the shared route is too slow.
func (p *Planner) isAffordable(now clock.Now, c, shared *candidate, members []*fleet.Station) bool {
	budget := math.Inf(1)
	for _, member := range members {
		budget = min(budget, 0.3*p.placement.getTowerShare(member), 0.3*member.Link.Rate.BytesPerSecond())
	}
	if shared.predictedGo < 0.9 && shared.network.FloorInterval.Seconds() > 2*p.placement.getBusyInterval(shared.relays[0]) {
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
	case c.isFeasible() != other.isFeasible():
		return c.isFeasible()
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
