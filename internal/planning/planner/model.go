package planner

import (
	"cmp"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// This file gives a candidate's level time at any frame interval.

// getInterval returns the interval at which the decision takes share of what messages leave.
func (c *candidate) getInterval(share float64) float64 {
	messageShare := c.conditions.MessageShare
	// Under loss messages grow until the reserved intervals fill the relay, so an urgent plan must not lengthen its own for them.
	if c.request.IsUrgent && c.conditions.Loss >= minCertainLoss {
		messageShare = min(messageShare, stormMessageShare)
	}
	interval := c.getSharedInterval(share * max(1-messageShare, minFrameShare))
	return max(interval, c.minInterval, c.roundTrip*idleRoundTripShare/share)
}

// getFastInterval returns the interval that a decision reserves if it has a use for speed, and no need for more.
func (c *candidate) getFastInterval() float64 { return c.getInterval(fastFrameShare) }

// getAvailableInterval returns the interval that the area relay with the given index can give its links.
func (c *candidate) getAvailableInterval(relayIndex int) float64 {
	capacityShare := 1 - c.conditions.GetAnomaly(c.relays[relayIndex].Relay).LostCapacity
	// A storm may begin while the decision runs.
	messageShare := max(c.conditions.MessageShare, stormMessageShare*capacityShare)
	share := max(capacityShare-messageShare, minFrameShare*capacityShare, 1e-3)
	interval := c.cells[relayIndex].getInterval(share / admission.GetFrameGrowth(c.conditions.Sharing))
	if capacityShare < 1 {
		return interval
	}
	// That is with every link busy. The area's interval scale shows how far it is from that.
	return min(interval, intervalScaleMargin*max(c.conditions.IntervalScale, scheduler.MinIntervalScale)*c.getFastInterval())
}

// buildModel returns the stations that the levels pass, each relay with the interval that getInterval gives it.
func (c *candidate) buildModel(getCrossing func(*fleet.Station) prediction.Crossing, getInterval func(relayIndex int) float64) *prediction.Group {
	model := &prediction.Group{Relays: make([]prediction.Relay, len(c.relays)), Members: make([]prediction.Member, len(c.memberIDs)), Sharing: c.conditions.Sharing, HasRoot: c.hasRoot}
	for relayIndex, assignment := range c.relays {
		relay, interval := c.planner.fleet.FindByID(assignment.Relay), getInterval(relayIndex)
		model.Relays[relayIndex] = prediction.Relay{Crossing: getCrossing(relay), Interval: interval, PeerInterval: interval * c.relayFactor, PathDelay: c.getRelayPathDelay(relay, c.relays)}
		if relay.RelayOnly {
			model.Relays[relayIndex].Process = relay.ID.GetProcess()
		}
		for index := range assignment.Members.Indexes() {
			station := c.request.Members[index]
			model.Members[index] = prediction.Member{Crossing: getCrossing(station), Relay: relayIndex, IsRelay: station.ID == relay.ID}
			model.Members[index].Delay += c.getPathDelay(relay, station)
			model.Members[index].Slack = c.getSlack(relay, station)
			if station.ID == c.initiator {
				model.Root = relayIndex
			}
		}
	}
	return model
}

func (c *candidate) sampleExpected() {
	c.expectedInterval = 0
	c.expected = c.buildModel(c.conditions.GetCrossing, func(relayIndex int) float64 {
		interval := max(c.getAvailableInterval(relayIndex), min(c.spacingFloor, c.getFastInterval()))
		c.expectedInterval = max(c.expectedInterval, interval)
		return interval
	}).Sample(c.conditions.GetLoss())
}

// getBoundCrossing returns the crossing of station for a bound, in which its tower is as full as it may be.
func (c *candidate) getBoundCrossing(station *fleet.Station) prediction.Crossing {
	crossing := c.conditions.GetUncongestedCrossing(station)
	if rate := station.Tower.Rate; rate > 0 {
		crossing.Delay += towerQueueFrames * scheduler.FrameBytes / rate.BytesPerSecond()
	}
	return crossing
}

func (c *candidate) sampleLossFree(interval float64) {
	model := c.buildModel(c.getBoundCrossing, func(int) float64 { return interval })
	c.lossFree, c.pathTime, c.sampledInterval = model.SampleLossFree(), model.GetPathTime(), interval
}

func (c *candidate) sampleLevelTimes() {
	c.sampleExpected()
	c.sampleLossFree(c.getFastInterval())
	// A relay truncates the time of a stalled level, so in long fades a slowdown below 1 is a bias.
	if c.expected.Stall == 0 || c.conditions.Slowdown > 1 {
		c.expected = c.expected.Scale(cmp.Or(c.conditions.Slowdown, 1))
	}
}

// getLossFree returns the level time without loss, if the links get no more than interval.
func (c *candidate) getLossFree(interval float64) prediction.LevelTime {
	levelTime := c.lossFree.ScaleIntervals(interval / c.sampledInterval)
	levelTime.Mean += c.burst
	return levelTime
}

// getGivenInterval returns the interval that the schedulers now give a decision that reserves interval.
func (c *candidate) getGivenInterval(interval float64) float64 {
	return min(max(c.expectedInterval, scheduler.MinIntervalScale*interval, min(c.spacingFloor, interval)), interval/c.capacityShare/c.capacityShare)
}

// getExpected returns the level time of a decision that reserves interval, and gets its part of the spare capacity.
func (c *candidate) getExpected(interval float64) prediction.LevelTime {
	return c.expected.ScaleIntervals(c.getGivenInterval(interval) / c.expectedInterval)
}

// getReserved is getExpected once later decisions have taken all spare capacity.
func (c *candidate) getReserved(interval float64) prediction.LevelTime {
	if interval > c.expectedInterval {
		return c.expected.ScaleIntervals(interval / c.expectedInterval)
	}
	return c.getExpected(interval)
}

// PredictLevelTime returns the level time that the model gives a live decision, without
// the correction of conditions.Slowdown. It returns zero if the offer is of another fleet file.
func (p *Planner) PredictLevelTime(offer *wire.Offer, conditions *prediction.Conditions) prediction.LevelTime {
	if conditions.Placement.FindAreaCell(p.self.ID) == nil {
		return prediction.LevelTime{}
	}
	request := Request{Rounds: offer.Spec.Rounds, IsUrgent: offer.Pace.IsUrgent, Members: make([]*fleet.Station, len(offer.Spec.Members))}
	for index, id := range offer.Spec.Members {
		request.Members[index] = p.fleet.FindByID(id)
		if conditions.Placement.FindAreaCell(id) == nil || conditions.Placement.FindAreaCell(offer.Route[offer.Route.FindAssignment(index)].Relay) == nil {
			return prediction.LevelTime{}
		}
	}
	g := p.newGroup(request, conditions)
	g.route, g.initiator = offer.Route, offer.Spec.ID.Initiator()
	c := g.newCandidate()
	c.hasRoot, c.roundTrip = offer.Pace.HasRoot, offer.Pace.RoundTrip.Seconds()
	c.sampleExpected()
	return c.getExpected(offer.Pace.Interval.Seconds())
}
