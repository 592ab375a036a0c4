package planner

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/admission"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/prediction"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// schedule is a candidate with its rounds and times, in seconds from creation.
type schedule struct {
	*candidate
	rounds                                             int
	deadline, interval, period, offerTime, predictedGo float64
	isFeasible                                         bool
	// isGuaranteed means that the times follow from the bound. hasLoss means that they follow from
	// sampled, the level time at expectedInterval. Loss that may be the stations' own doing gives both.
	isGuaranteed, hasLoss bool
	sampled               prediction.LevelTime
	expectedInterval      float64
	// reservedInterval is reserved on the area route if the decision does not depend on a shorter one.
	reservedInterval float64
	// offerSendTime is the time for which the offers fill the slowest station on their way.
	// leastOfferTime is what an idle relay needs for them and for the invitations.
	offerSendTime, leastOfferTime float64
	// queueTime is what the invitations may wait beyond offerTime, at the cost of a late start.
	queueTime float64
	// leaseTime is for how long unconfirmed offers of other initiators can hold a relay up.
	leaseTime float64
}

// findLargest returns the largest value from low to high for which isEnough holds, or low.
func findLargest(low, high float64, isEnough func(value float64) bool) float64 {
	const stepCount = 20
	if isEnough(high) {
		return high
	}
	for range stepCount {
		if middle := math.Sqrt(low * high); isEnough(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// toDuration rounds seconds up to the whole milliseconds of a spec.
func toDuration(seconds float64) time.Duration {
	return time.Duration(math.Ceil(min(seconds, 1e6)*1000-1e-6)) * time.Millisecond
}

func (c *candidate) getMessageShare() float64 {
	return min(max(c.conditions.MessageShare, stormMessageShare), 1-lossyFrameShare)
}

// getInterval returns the interval at which the decision takes share of what messages leave.
func (c *candidate) getInterval(share float64) float64 {
	if c.topology != wire.TopologyArea {
		return c.minInterval * directLinkShare / share
	}
	interval := max(c.getSharedInterval(share*(1-min(c.conditions.MessageShare, 1-lossyFrameShare))), c.minInterval)
	if !c.conditions.IsLossy {
		interval = max(interval, c.roundTrip*idleRoundTripShare/share)
	}
	return interval
}

// solve fills in what the request leaves free.
func (c *candidate) solve() schedule {
	request := &c.request
	s := schedule{
		candidate: c, rounds: request.Rounds, deadline: request.Deadline.Seconds(), predictedGo: 1,
		isGuaranteed: !c.conditions.IsLossy, hasLoss: c.conditions.Loss > 0, expectedInterval: c.minInterval,
	}
	if c.topology == wire.TopologyArea {
		s.expectedInterval = c.getSharedInterval(1 - c.getMessageShare())
	}
	if s.reservedInterval = c.area.getInterval(fallbackFrameShare); !s.isGuaranteed {
		s.reservedInterval = max(c.area.getSharedInterval(lossyFrameShare), c.area.minInterval)
	}
	if s.hasLoss {
		s.sampled = c.sampleLevelTime(1 - c.getMessageShare())
	}
	if s.interval = s.expectedInterval; s.isGuaranteed {
		s.interval = c.getInterval(freeFrameShare)
	}
	s.measureOffers()
	// A longer wait for the offers lets the relays absorb bursts of requests.
	s.offerTime = max(burstOfferCount*s.leastOfferTime, min(offerTimeShare*cmp.Or(s.deadline, float64(s.rounds)*s.getLevelTime(s.interval)), maxOfferTime))
	if s.rounds == 0 || s.deadline == 0 {
		if s.isGuaranteed {
			s.offerTime = max(s.offerTime, freeOfferLevels*s.getLevelTime(s.interval))
		}
		s.solveFree()
		if queued := s; s.isFeasible && s.isGuaranteed && c.conditions.IsQueueing {
			queued.rounds, queued.deadline = request.Rounds, request.Deadline.Seconds()
			queued.offerTime += s.getQueueTime()
			if queued.solveFree(); queued.isFeasible {
				s = queued
			}
		}
	}
	if !s.isFeasible {
		s.solveFixed()
	}
	if !s.isFeasible && !s.isGuaranteed {
		s.offerTime = 0
		s.solveFixed()
	}
	if s.hasLoss {
		s.predictedGo = s.predictGo(min(s.expectedInterval, s.getAreaLimit()))
		s.isFeasible = s.isFeasible && s.predictedGo >= minGo && (!s.isGuaranteed || s.predictedGo >= targetGo)
	}
	return s
}

// getQueueTime returns how much longer the invitations of a solved free plan may wait in a relay's queue.
func (s *schedule) getQueueTime() float64 {
	if s.request.Deadline == 0 {
		return min(max(s.deadline, minQueueTime), wire.MaxOfferTime.Seconds())
	}
	return min(float64(s.rounds-s.request.MinRounds)*max(s.getLevelTime(s.interval), s.period)*queueShare, wire.MaxOfferTime.Seconds())
}

// getAreaLimit returns the longest interval that the scheduler gives the decision.
func (s *schedule) getAreaLimit() float64 {
	if s.topology == wire.TopologyArea {
		return math.Inf(1)
	}
	return s.interval
}

// solveFree finds the shortest deadline for the rounds, or the most rounds for the deadline.
func (s *schedule) solveFree() {
	if s.topology == wire.TopologyArea && s.conditions.Loss <= maxSlottedLoss && s.conditions.Fade == 0 {
		s.period = s.choosePeriod(math.Inf(1))
		if s.period > 0 && !s.isGuaranteed {
			s.expectedInterval *= slotIntervalRatio
			s.sampled, s.interval = s.sampled.Scale(slotIntervalRatio), s.expectedInterval
		}
	}
	if s.deadline == 0 {
		// Searching the reciprocal finds the shortest deadline.
		reciprocal := findLargest(1/decision.MaxDeadline.Seconds(), 1000, func(reciprocal float64) bool {
			s.deadline = 1 / reciprocal
			return s.isEnough(s.interval, targetGo)
		})
		s.deadline = min(toDuration(1/reciprocal), decision.MaxDeadline).Seconds()
	} else {
		s.rounds = int(findLargest(float64(s.request.MinRounds), protocol.MaxRounds, func(rounds float64) bool {
			s.rounds = int(rounds)
			return s.isEnough(s.interval, targetGo)
		}))
	}
	s.isFeasible = s.isEnough(s.interval, targetGo)
}

// solveFixed finds the longest interval, and so the lowest cost, that meets both rounds and deadline.
func (s *schedule) solveFixed() {
	s.period = 0
	low, high := s.minInterval, s.getInterval(spareFrameShare)
	if !s.isGuaranteed && s.topology == wire.TopologyArea {
		low, high = s.expectedInterval*urgentIntervalRatio, s.getInterval(lossySpareFrameShare)
	}
	if s.isGuaranteed {
		// Slack buys a longer interval, which leaves the relay more capacity, and a longer queue, which absorbs a burst.
		s.offerTime = s.leastOfferTime
		s.offerTime += queueSlackShare * max(s.getLevelsTime(low)-float64(s.rounds)*s.boundLevelTime(low), 0)
	}
	s.interval = findLargest(low, high, func(interval float64) bool { return s.isEnough(interval, comfortableGo) })
	s.isFeasible = s.getLevelsTime(s.interval) > 0 && (!s.isGuaranteed || s.isBoundMet(s.interval))
	if !s.isFeasible {
		return
	}
	spare := s.getLevelsTime(s.interval) - float64(s.rounds+1)*s.getLevelTime(s.interval)
	s.offerTime = max(s.offerTime, s.leastOfferTime)
	s.offerTime += min(max(spare, 0)/2, max(maxOfferTime-s.offerTime, 0))
	if s.topology == wire.TopologyArea {
		s.period = s.choosePeriod((s.getLevelsTime(s.interval) - failoverTime) / float64(s.rounds+1))
	}
	if s.isGuaranteed {
		// The invitations may use all the time that the levels leave, which costs nothing unless they need it.
		s.queueTime = max(s.getLevelsTime(s.interval)-float64(s.rounds+1)*s.getLevelTime(s.interval), 0)
	}
}

// choosePeriod returns a period of at most limit in which a level completes, or zero. It takes the
// one that the area uses, if that fits.
func (s *schedule) choosePeriod(limit float64) float64 {
	shortest, margin := s.roundTrip+s.hop, 1.0
	if s.hasLoss {
		sampled := s.sampled.Scale(slotIntervalRatio)
		if shortest = sampled.Mean + sampled.Deviation; s.request.Deadline > 0 {
			// A second period in an area costs more than a few missed ones.
			shortest, margin = shortest*periodMargin, periodMargin
		}
	}
	preferred := s.getLevelTime(s.interval)
	if math.IsInf(limit, 1) && !s.isGuaranteed {
		preferred = shortest
	}
	if common := s.conditions.Period.Seconds(); common >= max(shortest/margin, min(preferred, limit)/minPeriodRatio) && common <= min(limit, maxPeriodRatio*preferred) {
		return common
	}
	step := math.Floor(math.Log2(min(preferred, limit)/periodAnchor) * periodsPerOctave)
	step = max(step, math.Ceil(math.Log2(shortest/periodAnchor)*periodsPerOctave))
	if period := wire.QuantizePeriod(toDuration(periodAnchor * math.Exp2(step/periodsPerOctave))).Seconds(); period <= limit {
		return period
	}
	return 0
}

// isEnough reports whether the rounds fit the deadline at interval, with a probability of GO of target.
func (s *schedule) isEnough(interval, target float64) bool {
	// With a free deadline, a decision whose votes take all of vote_time leaves the period for its last levels.
	periodsTime := s.getLevelsTime(interval) + s.request.VoteTime.Seconds()/2
	if s.request.Deadline > 0 {
		periodsTime = s.getLevelsTime(interval) * (1 - missedPeriodShare)
	}
	return periodsTime >= float64(s.rounds)*s.period*s.getSlowdown() &&
		(!s.isGuaranteed || s.isBoundMet(interval)) && (!s.hasLoss || s.predictGo(interval) >= target)
}

func (s *schedule) isBoundMet(interval float64) bool {
	return s.getLevelsTime(interval) >= float64(s.rounds)*s.boundLevelTime(interval)
}

func (s *schedule) getSampled(interval float64) prediction.LevelTime {
	return s.sampled.Scale(interval / s.expectedInterval)
}

// getLevelTime returns the time per level that the plan is built on.
func (s *schedule) getLevelTime(interval float64) (seconds float64) {
	if s.isGuaranteed {
		seconds = s.boundLevelTime(interval)
	}
	if s.hasLoss {
		seconds = max(seconds, s.getSampled(interval).Mean)
	}
	return seconds
}

// getSlowdown returns the factor by which a free deadline corrects the model's level time for what the
// relay has observed.
func (s *schedule) getSlowdown() float64 {
	if s.isGuaranteed || s.request.Deadline > 0 || s.topology != wire.TopologyArea {
		return 1
	}
	return max(1+slowdownGain*(s.conditions.Slowdown-slowdownTolerance), 1)
}

func (s *schedule) predictGo(interval float64) float64 {
	return s.getSampled(interval).PredictGo(s.rounds, s.getLevelsTime(interval)/s.getSlowdown(), s.conditions.Fade > 0)
}

// getLevelsTime returns the time from the last vote to the settle period. Without a guarantee, the
// last vote is expected halfway through vote_time.
func (s *schedule) getLevelsTime(interval float64) float64 {
	voteTime := s.request.VoteTime.Seconds()
	if !s.isGuaranteed && s.request.Deadline > 0 && s.request.Rounds > 0 {
		voteTime /= 2
	}
	return s.getSettleAt(interval) - s.getProposalTime(interval) - voteTime - s.getStartTime(interval)
}

// getProposalTime returns the time from the opening call to the last proposed event.
func (s *schedule) getProposalTime(interval float64) float64 {
	area := s.area
	if !s.isGuaranteed {
		return s.getLevelTime(interval)*(area.roundTrip+area.hop)/(s.roundTrip+s.hop) + offerStageCount*s.offerSendTime
	}
	// The offer takes a member's round trip and a hop between relays, like a level, and waits at three stations.
	return area.boundLevelTime(s.getAreaInterval(interval)) + s.getSlowestSync() + offerStageCount*s.offerSendTime + max(s.offerTime, s.leastOfferTime) + s.leaseTime
}

// getOfferTime returns wire.Pace.OfferTime.
func (s *schedule) getOfferTime() float64 {
	if !s.isGuaranteed {
		return s.offerTime
	}
	lastHop := s.area.roundTrip/2 + s.area.burst + s.getWaitBound()*s.getAreaInterval(s.interval)
	return s.getProposalTime(s.interval) - s.leaseTime - lastHop + s.queueTime
}

// getStartTime returns what the first level, which takes the area route, and first contact add to the levels.
func (s *schedule) getStartTime(interval float64) float64 {
	if s.topology == wire.TopologyArea {
		return 0
	}
	if !s.isGuaranteed {
		return max(s.area.roundTrip/2+s.area.hop, s.contactTime-s.request.VoteTime.Seconds()/2)
	}
	// Contact is made while the members vote, and the first level takes the place of a direct one.
	return max(s.area.boundLevelTime(s.getAreaInterval(interval)), s.contactTime-s.request.VoteTime.Seconds()) - s.boundLevelTime(interval)
}

// getAreaInterval returns the interval that the decision reserves on the area route.
func (s *schedule) getAreaInterval(interval float64) float64 {
	switch {
	case s.topology != wire.TopologyArea:
		return s.reservedInterval
	case !s.isGuaranteed:
		return max(s.reservedInterval, interval)
	default:
		return interval
	}
}

func (s *schedule) getSlowestSync() (seconds float64) {
	for _, class := range s.conditions.Classes {
		seconds = max(seconds, class.Sync.Seconds())
	}
	return s.tail.BoundSync(prediction.Crossing{Sync: seconds})
}

func (s *schedule) getCloseAt() float64 {
	return s.deadline - toDuration(min(max(minCloseMargin, s.getSlowestSync()), maxCloseMargin)).Seconds()
}

// getSettleAt leaves the last level time to reach every member, also through ride_through and its failover.
func (s *schedule) getSettleAt(interval float64) float64 {
	settle := max(2*s.planner.maxClockError.Seconds(), s.getLevelTime(interval)+settleFades*s.conditions.Fade.Seconds())
	if rideThrough := s.request.RideThrough.Seconds(); rideThrough > 0 {
		settle = rideThrough + max(settle, 2*failoverTime)
	}
	return s.getCloseAt() - toDuration(settle).Seconds()
}

// buildOffer returns the offer without its times.
func (s *schedule) buildOffer() wire.Offer {
	levelTime := s.getLevelTime(s.interval)
	fixedTime := s.roundTrip + s.hop
	if s.hasLoss {
		fixedTime = s.sampled.Mean - s.sampled.Waiting
	}
	offer := wire.Offer{
		Spec: decision.Spec{Members: s.memberIDs, Rounds: s.rounds, Action: s.request.Action}, Route: s.route,
		Pace: wire.Pace{
			Topology: s.topology, HasRoot: s.hasRoot, IsGuaranteed: s.isGuaranteed, LevelTime: clock.FromSeconds(levelTime), FixedTime: clock.FromSeconds(fixedTime),
			Interval: clock.FromSeconds(s.interval), ReservedInterval: clock.FromSeconds(s.getAreaInterval(s.interval)), RelayFactor: s.area.relayFactor,
			RoundTrip: clock.FromSeconds(s.area.roundTrip), OfferTime: min(toDuration(s.getOfferTime()), wire.MaxOfferTime), Period: clock.FromSeconds(s.period),
		},
	}
	if s.topology != wire.TopologyArea {
		offer.Hubs = s.hubs
	}
	if s.topology == wire.TopologyStar || s.topology == wire.TopologyFlood {
		offer.Pace.Period = clock.FromSeconds(max(s.minLevelTime, directPeriodRatio*levelTime))
	}
	return offer
}

// visitCosts calls visit with the cost of offer at each relay of the area route.
func (s *schedule) visitCosts(offer *wire.Offer, visit func(capacity scheduler.Capacity, relay *fleet.Station, links []admission.LinkCost)) {
	p := s.planner
	for index, assignment := range s.area.hubs {
		cell := p.placement.FindServedCell(assignment.Relay)
		visit(cell.Capacity, cell.Relay, admission.ListLinkCosts(offer, index, admission.Terms{
			Fleet: p.fleet, Initiator: p.self.ID, Loss: s.getLoss(), GetSlack: func(member *fleet.Station) float64 { return s.area.getSlack(cell.Relay, member) },
		}))
	}
}

// measureOffers sets the times that the offers need.
func (s *schedule) measureOffers() {
	offer := s.buildOffer()
	s.offerSendTime = admission.GetOfferBytes(&offer, len(s.memberIDs)) / scheduler.GetUsableRate(s.planner.self.Link.Rate)
	s.visitCosts(&offer, func(capacity scheduler.Capacity, relay *fleet.Station, links []admission.LinkCost) {
		relayCapacity := admission.NewCapacity(relay.ID, capacity)
		getTimes := relayCapacity.GetMessageTimes
		if s.isGuaranteed {
			getTimes = relayCapacity.GetOfferTimes // The invitations are in offerTime.
		}
		s.offerSendTime = max(s.offerSendTime, getTimes(links).GetMax())
		admission.AddExtraFrames(links, func(int) int { return 0 })
		s.leastOfferTime = max(s.leastOfferTime, idleMargin*relayCapacity.GetMessageTimes(links).GetMax()/admission.GetMessageShare(0))
		memberCount := len(s.planner.placement.FindServedCell(relay.ID).Members)
		s.leaseTime = max(s.leaseTime, leaseRepeats*relayCapacity.GetLeaseTime(memberCount, admission.GetOfferBytes(&offer, len(s.memberIDs))))
	})
}

func (s *schedule) buildPlan() Plan {
	plan := Plan{Offer: s.buildOffer()}
	spec, pace := &plan.Spec, &plan.Pace
	settleAt, levelTime := s.getSettleAt(s.interval), max(s.getLevelTime(s.interval), s.period)
	// The levels start as late as a failover and the spread of their total time allow.
	reserve := failoverTime + suspicionFades*s.conditions.Fade.Seconds() + s.request.RideThrough.Seconds() + s.leaseTime
	levelsTime := float64(s.rounds+1) * levelTime
	if s.hasLoss {
		sampled := s.getSampled(s.interval)
		levelsTime = max(levelsTime, 1/findLargest(1/decision.MaxDeadline.Seconds(), 1000, func(reciprocal float64) bool {
			return sampled.PredictGo(s.rounds+1, 1/reciprocal, s.conditions.Fade > 0) >= comfortableGo
		}))
	}
	reserve += levelsTime*s.getSlowdown() - float64(s.rounds+1)*levelTime
	commitAt := settleAt - reserve - float64(s.rounds+1)*levelTime - s.getStartTime(s.interval)
	if commitAt < s.getProposalTime(s.interval) {
		commitAt = 0
	}
	// A later vote leaves the rounds too little time even without loss.
	voteBy := settleAt - float64(s.rounds)*s.boundLevelTime(s.interval) - s.getStartTime(s.interval)
	if !s.isGuaranteed {
		voteBy = max(settleAt-lateVoteShare*float64(s.rounds)*s.getLevelTime(s.interval), 3*s.getProposalTime(s.interval)+s.request.VoteTime.Seconds()+reserve)
		pace.OfferTime = max(pace.OfferTime, toDuration(maxOfferTime/2))
	}
	spec.Deadline, spec.CloseAt, spec.SettleAt = toDuration(s.deadline), toDuration(s.getCloseAt()), toDuration(settleAt)
	spec.VoteBy, spec.CommitAt = min(toDuration(voteBy), spec.SettleAt), max(toDuration(commitAt), decision.MinCommitAt)
	spec.PredictedGo = decision.RoundProbability(s.predictedGo)
	pace.Reserve = toDuration(reserve)
	if s.request.Rounds == 0 || s.request.Deadline == 0 {
		pace.Reserve = 0
	}
	spec.CommitAt = min(max(spec.CommitAt, toDuration(s.request.CancelTime.Seconds())), spec.SettleAt)
	plan.Start.GiveUpAt = max(spec.VoteBy, spec.CommitAt) + toDuration(2*levelTime)
	if s.request.IsEarliest {
		spec.CutoffSpan = min(toDuration(levelsTime), spec.SettleAt)
		plan.Start.FirstCutoff = toDuration(max(spec.CommitAt.Seconds(), s.getProposalTime(s.interval)+s.queueTime+s.request.VoteTime.Seconds()) + s.getStartTime(s.interval) + levelTime + reserve)
	}
	pace.Quantize()
	plan.ExpectedBytes = s.estimateBytes(&plan.Offer)
	return plan
}

// estimateBytes returns the decision's offers, and its share of the frames of half its rounds.
func (s *schedule) estimateBytes(offer *wire.Offer) int {
	var bytes float64
	s.visitCosts(offer, func(_ scheduler.Capacity, _ *fleet.Station, links []admission.LinkCost) {
		for _, link := range links {
			bytes += link.GetTotal().Sent
		}
	})
	frameCount := admission.GetDirectCopies(s.getLoss())
	if s.topology == wire.TopologyArea || s.topology == wire.TopologyWired {
		// Decisions on one link share frames: all of them in a period, and otherwise once the link is busy.
		sharers := 1 + s.conditions.Sharing
		if s.period == 0 {
			frameCount = min(frameCount*sharers, s.getLevelTime(s.interval)/s.expectedInterval)
		}
		frameCount /= sharers
	}
	const extraExchanges = 3 // The votes, the group's result and the confirmation.
	return int(bytes + (float64(s.rounds+1)/2+extraExchanges)*s.edgeCount*frameCount*scheduler.FrameBytes)
}
