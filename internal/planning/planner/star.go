package planner

import (
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

const (
	// A star may take starTowerShare of a cell's part of the tower, about half of what the ledger gives all. A guaranteed one takes
	// guaranteedStarTowerShare, since its frames come in bursts that no scheduler paces.
	starTowerShare, guaranteedStarTowerShare = 0.27, 0.2
	// starLinkShare of a member's link may go to one star.
	starLinkShare = 0.7
	// maxStarBurst is the time for which one level may fill a tower, up and down: twice the least queue that it is assumed to have.
	maxStarBurst = 0.1
	// starPeriodRatio of its expected level time is the fastest that a star runs, and periodRounding covers the encoding of that.
	starPeriodRatio, periodRounding = 0.85, 1.025
	// starQueueSlackShare is queueSlackShare for a star, whose invitations come with handshakes.
	starQueueSlackShare = 0.6
	// A lossy star takes over the fewest levels that give a predicted GO probability of lateStarGo. More would leave other requests no room.
	lateStarGo = 0.95
	// It also takes those that cost cheapStarShare of what a star may, since the time that they gain lets a burst of invitations wait.
	cheapStarShare = 0.02
	// From surgeMessageShare on, the offers of a queueing relay are those of a surge.
	surgeMessageShare = 2 * stormMessageShare
	// handshakeTrips is the round trips that a first contact adds.
	handshakeTrips = 1.5
)

// star is the last levels of a group through one of its members, in two hops where field relays take three. It shares no
// frame with another decision, so it serves only a request that would otherwise be refused. Times are in seconds.
type star struct {
	hub *fleet.Station
	// firstLevel is wire.Pace.HubLevel, and levelTime the expected time of the levels that follow it.
	firstLevel int
	levelTime  float64
	// expected and lossFree are those of a candidate, at interval. They are the means over the levels of the route and of the hub.
	expected, lossFree prediction.LevelTime
	interval           float64
	// minLevelTime keeps it within its share of the towers, and burst is what a level may wait in one.
	minLevelTime, burst float64
	// contactTime is what the handshakes add to the start, and overlap what the first level takes beyond a later one.
	contactTime, overlap float64
}

// solveStar returns the schedule s with a star for its levels, or s itself if that is not feasible either.
func (s schedule) solveStar() schedule {
	// Under loss the relays' shared frames take all that a surge leaves, so links of its own would slow every other decision.
	if s.capacityShare < 1 || s.conditions.IsQueueing && s.conditions.MessageShare >= surgeMessageShare && s.isLossCertain() || s.hasWiredRelay {
		return s
	}
	whole := s.newStar()
	if whole == nil {
		return s
	}
	trial := s.applyStar(whole)
	if !trial.isFeasible {
		return s
	}
	if !s.isLossCertain() {
		return trial
	}
	// The threshold is uniform, so a star for the last share x of the levels gains x of the time for x squared of the bytes.
	route := schedule{candidate: s.candidate, interval: trial.interval}
	applyFrom := func(firstLevel float64) schedule {
		late, share := *whole, (float64(s.rounds)-math.Floor(firstLevel))/float64(max(s.rounds-1, 1))
		late.firstLevel, late.expected, late.lossFree = int(firstLevel), route.getExpectedLevel().Mix(whole.expected, share), route.getPromised().Mix(whole.lossFree, share)
		return s.applyStar(&late)
	}
	cheapShare := math.Sqrt(whole.levelTime / whole.minLevelTime * cheapStarShare)
	firstLevel := findLargest(1, max(float64(s.rounds-1)*(1-cheapShare), 1), func(firstLevel float64) bool {
		late := applyFrom(firstLevel)
		return late.isFeasible && late.predictedGo >= lateStarGo
	})
	if firstLevel < 2 {
		return trial
	}
	return applyFrom(firstLevel)
}

// applyStar returns the schedule of the same request with star.
func (s schedule) applyStar(star *star) schedule {
	trial := schedule{candidate: s.candidate, rounds: s.rounds, deadline: s.deadline, interval: s.getFastInterval(), star: star}
	trial.measureOffers()
	trial.offerTime = trial.leastOfferTime
	trial.offerTime += starQueueSlackShare * max(trial.getBoundSpareTime(), 0)
	trial.predictedGo = trial.predictGo(trial.getLastCutoff())
	trial.isFeasible = trial.fitsWithoutLoss() && trial.meetsMinGo()
	return trial
}

// getStarLag returns by how much the levels up to threshold exceed their mean time, since the slower ones of the route come first.
func (s *schedule) getStarLag(threshold float64) float64 {
	if s.star == nil || s.star.firstLevel == 1 {
		return 0
	}
	first := float64(s.star.firstLevel)
	return (s.star.expected.Mean - s.star.levelTime) * (float64(s.rounds) - max(threshold, first)) * min(threshold/first, 1)
}

// newStar returns nil if the group has no hub, or its links cannot carry a star.
func (c *candidate) newStar() *star {
	hub, members, isLossy := c.chooseHub(), c.request.Members, c.isLossCertain()
	if hub == nil {
		return nil
	}
	route := wire.Route{{Relay: hub.ID, Members: protocol.AllMembers(len(members))}}
	roundTrip, _ := c.boundPaths(route)
	s, towerShare := &star{hub: hub, firstLevel: 1, interval: max(minFrameInterval, roundTrip/framesPerRoundTrip)}, guaranteedStarTowerShare
	if isLossy {
		towerShare = starTowerShare
	}
	if c.conditions.Fade > 0 {
		// In fades a value repeats until it is acknowledged, which must stay within its reserved copies.
		s.interval = max(s.interval, roundTrip/admission.FadeCopies)
	}
	for _, assignment := range c.relays {
		var cellBytes float64
		for index := range assignment.Members.Indexes() {
			member := members[index]
			// The relay and the hub do not pace their frames together, so a guarantee needs the member's link to queue one of each.
			if !isLossy && member.Link.GetSendTime(2*scheduler.FrameBytes).Seconds() > maxStarBurst/2 {
				return nil
			}
			bytes := scheduler.FrameBytes * admission.CountStarLinks(member.ID, hub.ID, len(members))
			cellBytes, s.interval = cellBytes+bytes, max(s.interval, bytes/scheduler.GetUsableRate(member.Link.Rate)/starLinkShare)
		}
		if capacity := c.placement.FindAreaCell(assignment.Relay).Capacity; capacity.TowerShare > 0 {
			s.burst = max(s.burst, 2*cellBytes/capacity.TowerRate)
			s.minLevelTime = max(s.minLevelTime, cellBytes*admission.GetMeanCopyCount(c.conditions.GetLoss())/(towerShare*capacity.TowerShare))
		}
	}
	if s.burst > maxStarBurst {
		return nil
	}
	s.contactTime = handshakeTrips*roundTrip + (s.interval+s.burst)*admission.HandshakeBytes/scheduler.FrameBytes
	c.sampleStar(s)
	return s
}

// chooseHub returns the member with the best link that is no relay of the decision and is not metered, or nil.
// Ties go to each member in rotation, which spreads the hubs over the fleet.
func (g *group) chooseHub() *fleet.Station {
	members := g.request.Members
	first := (max(slices.Index(g.memberIDs, g.initiator), 0) + g.planner.planCount) % len(members)
	candidates := slices.DeleteFunc(slices.Concat(members[first:], members[:first]), func(member *fleet.Station) bool {
		return member.ID == g.initiator || member.Link.Metered || g.route.FindRelay(member.ID) >= 0 || !g.canRelay(member)
	})
	if len(candidates) == 0 {
		return nil
	}
	return placement.ChooseRelay(candidates)
}

func (c *candidate) sampleStar(s *star) {
	buildModel := func(getCrossing func(*fleet.Station) prediction.Crossing) *prediction.Group {
		model := &prediction.Group{Relays: []prediction.Relay{{Crossing: getCrossing(s.hub), Interval: s.interval}}}
		for _, station := range c.request.Members {
			member := prediction.Member{Crossing: getCrossing(station), IsRelay: station == s.hub}
			member.Delay += c.getPathDelay(s.hub, station)
			model.Members = append(model.Members, member)
		}
		return model
	}
	bound := buildModel(func(station *fleet.Station) prediction.Crossing {
		crossing := c.getBoundCrossing(station)
		if c.relays.FindRelay(station.ID) >= 0 {
			// A relay also carries offers, so a level may wait for a full datagram on its link.
			crossing.Delay += station.Link.GetSendTime(scheduler.MaxPacketBytes).Seconds()
		}
		return crossing
	})
	s.expected, s.lossFree = buildModel(c.conditions.GetCrossing).Sample(c.conditions.GetLoss()), bound.SampleLossFree()
	s.overlap = max(bound.GetPathTime()-s.lossFree.Mean, 0)
	s.expected.Mean, s.lossFree.Mean = max(s.expected.Mean+s.burst/2, s.minLevelTime), max(s.lossFree.Mean+s.burst, s.minLevelTime*periodRounding)
	s.levelTime = s.expected.Mean
}
