package planner

import (
	"cmp"
	"math"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// schedule is a candidate with its rounds and times, in seconds from creation. It is feasible if the levels
// surely fit when nothing is lost, and fit with the request's MinGo under the measured loss.
type schedule struct {
	*candidate
	// star, unless nil, moves the levels after the first. The interval is then for the other exchanges only.
	star                       *star
	rounds                     int
	deadline, interval, period float64
	isFeasible                 bool
	// predictedGo counts the last cutoff only.
	predictedGo float64
	// offerSendTime is the time for which the offers fill the slowest station on their way. leastOfferTime is
	// what an idle relay needs for them and for the invitations, and offerTime what the plan allows a busy one.
	offerSendTime, leastOfferTime, offerTime float64
	// offerCreditTime is for how long unconfirmed offers of other initiators can hold a relay up.
	// backlogTime is the same for the offers that relays pass on.
	offerCreditTime, backlogTime float64
}

// findLargest returns the largest value from low to high for which isValid holds, or low.
func findLargest(low, high float64, isValid func(value float64) bool) float64 {
	const stepCount = 16
	if isValid(high) {
		return high
	}
	for range stepCount {
		if middle := math.Sqrt(low * high); isValid(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// findSmallest returns the smallest value from low to high for which isValid holds, or high.
func findSmallest(low, high float64, isValid func(value float64) bool) float64 {
	return 1 / findLargest(1/high, 1/low, func(reciprocal float64) bool { return isValid(1 / reciprocal) })
}

// solve fills in what the request leaves free.
func (c *candidate) solve() schedule {
	c.sampleLevelTimes()
	s := c.solveSampled()
	if s.isFeasible && s.interval != c.sampledInterval {
		// Scaling a sample to another interval is optimistic, which a bound must not be.
		c.sampleLossFree(s.interval)
		s = c.solveSampled()
	}
	return s
}

func (c *candidate) solveSampled() schedule {
	request := &c.request
	s := schedule{candidate: c, rounds: request.Rounds, deadline: request.Deadline.Seconds(), interval: c.getFastInterval()}
	s.measureOffers()
	if s.rounds == 0 || s.deadline == 0 {
		s.solveFree()
	}
	if !s.isFeasible {
		s.solveFixed()
	}
	s.predictedGo = s.predictGo(s.getLastCutoff())
	s.isFeasible = s.isFeasible && s.meetsMinGo()
	return s
}

func (s *schedule) meetsMinGo() bool {
	return decision.RoundProbability(s.predictedGo) >= s.request.MinGo
}

// getExpectedLevel returns the level time under the measured conditions.
func (s *schedule) getExpectedLevel() prediction.LevelTime {
	if s.star != nil {
		return s.star.expected
	}
	return s.getExpected(s.interval)
}

// getReservedLevel is getExpectedLevel once later decisions have taken all spare capacity.
func (s *schedule) getReservedLevel() prediction.LevelTime {
	if s.star != nil {
		return s.star.expected
	}
	return s.getReserved(s.interval)
}

// measureOffers sets the times that the offers need.
func (s *schedule) measureOffers() {
	offer := s.buildOffer()
	offerBytes := admission.GetOfferBytes(&offer, len(s.memberIDs))
	s.offerSendTime = offerBytes / scheduler.GetUsableRate(s.planner.self.Link.Rate)
	s.visitCosts(&offer, func(capacity scheduler.Capacity, relay *fleet.Station, links []admission.LinkCost) {
		relayCapacity := admission.NewCapacity(relay.ID, capacity)
		s.offerSendTime = max(s.offerSendTime, relayCapacity.GetOfferTimes(links).GetMax())
		admission.AddExtraFrames(links, func(int) int { return 0 })
		s.leastOfferTime = max(s.leastOfferTime, idleMargin*relayCapacity.GetMessageTimes(links).GetMax()/admission.GetMessageShare(0))
		memberCount := len(s.placement.FindAreaCell(relay.ID).Members)
		s.backlogTime = max(s.backlogTime, offerCreditRepeats*relayCapacity.GetMaxOfferWait())
		s.offerCreditTime = max(s.offerCreditTime, offerCreditRepeats*relayCapacity.GetOfferCreditTime(memberCount, offerBytes))
	})
}

// solveFree finds the shortest deadline for the rounds, or the most rounds for the deadline. While a relay
// is queueing or a modem may be idle, it leaves time for that, since a refusal costs more.
func (s *schedule) solveFree() {
	levelTime := s.getLevelTime()
	// A level is longer than the handshake that the offer may wait for.
	s.offerTime = max(burstOfferCount*s.leastOfferTime, min(offerTimeShare*cmp.Or(s.deadline, float64(s.rounds)*levelTime), maxOfferTime), levelTime, s.pathTime)
	if s.request.Deadline == 0 && !s.request.replacesDeadline {
		s.offerTime += max(minFreeProposalTime-s.boundProposalTime(), 0)
	}
	queued := *s
	s.solveLength()
	var queueTime float64
	switch {
	case !s.isFeasible:
		return
	case s.conditions.IsQueueing && s.request.Deadline > 0:
		queueTime = float64(s.rounds-s.request.MinRounds) * max(levelTime, s.period) * queueShare
	case s.conditions.IsQueueing:
		queueTime = max(s.deadline, minQueueTime)
		if s.isWired && s.request.IsEarliest {
			queueTime *= wiredQueueRatio
		}
	case s.request.MayNeedWakeup && !s.request.replacesDeadline:
		queueTime = wakeupTime
	default:
		return
	}
	queued.offerTime = s.offerTime + min(queueTime, wire.MaxOfferTime.Seconds())
	queued.solveLength()
	if queued.isFeasible {
		*s = queued
	}
}

func (s *schedule) solveLength() {
	if s.isCalm() {
		s.period = s.choosePeriod(math.Inf(1))
	}
	if s.deadline == 0 {
		s.deadline = min(toDuration(findSmallest(minCloseMargin, decision.MaxDeadline.Seconds(), func(deadline float64) bool {
			s.deadline = deadline
			return s.meetsTarget()
		})), decision.MaxDeadline).Seconds()
	} else {
		s.rounds = int(findLargest(float64(s.request.MinRounds), protocol.MaxRounds, func(rounds float64) bool {
			s.rounds = int(rounds)
			return s.meetsTarget()
		}))
	}
	s.isFeasible = s.meetsTarget()
}

// isCalm reports whether bytes are worth more than the time that periods cost.
func (s *schedule) isCalm() bool {
	return s.conditions.Loss <= maxSlottedLoss && s.conditions.Fade == 0
}

// meetsTarget reports whether the rounds fit the deadline as a plan that may choose one of them requires.
func (s *schedule) meetsTarget() bool {
	// A decision whose votes take all of vote_time leaves its periods for the last levels.
	periodsTime := s.getSettleAt() - s.predictStartAt() + s.request.VoteTime.Seconds()/2
	if s.request.Deadline > 0 {
		periodsTime *= 1 - missedPeriodShare
	}
	levelTime, spareTime := s.getExpectedLevel(), s.getBoundSpareTime()
	if s.request.IsEarliest && s.request.Deadline == 0 {
		// A shorter deadline would take the margins of the last cutoffs.
		levelTime, spareTime = s.forecastLevelTime(), spareTime-s.backlogTime
	}
	lastCutoff := s.getLastCutoff()
	if !s.request.IsEarliest {
		lastCutoff.Last -= s.getFadeWait() // A fade may hold up the votes, and only earliest execution has a margin in its cutoffs.
	}
	return periodsTime >= float64(s.rounds)*s.period && spareTime >= 0 && s.getVoteBy() >= s.getEarliestVoteBy()+s.boundRepeatTime() &&
		levelTime.PredictGo(s.rounds, lastCutoff) >= min(max(targetGo, s.request.MinGo+1.0/decision.ProbabilitySteps), 1)
}

// solveFixed finds the longest interval, and so the lowest cost, that meets both rounds and deadline.
func (s *schedule) solveFixed() {
	fast := s.getFastInterval()
	s.period, s.interval, s.offerTime = 0, fast, burstOfferCount*s.leastOfferTime
	// Slack buys a longer interval, which leaves the relay more capacity, and a longer queue, which absorbs a burst.
	shortest := s.minInterval
	if s.isLossCertain() {
		shortest = fast
	}
	s.interval, s.offerTime = shortest, s.leastOfferTime
	s.offerTime += queueSlackShare * max(s.getBoundSpareTime(), 0)
	longest := max(s.getInterval(spareFrameShare), fast)
	if s.request.IsEarliest && (!s.conditions.IsQueueing || s.request.IsUrgent) {
		longest = fast
	}
	s.interval = findLargest(shortest, longest, func(interval float64) bool {
		s.interval = interval
		return s.getBoundSpareTime() >= 0 && (interval <= fast || s.predictGoByDeadline(s.getReserved(interval)) >= spareTimeGo)
	})
	if s.isWired && s.isLossCertain() && s.interval <= fast {
		// The tower has room for more frames than are worth their bytes, unless the deadline needs them.
		s.interval = findLargest(min(max(s.getSharedInterval(max(s.capacityShare-max(s.conditions.MessageShare, stormMessageShare), minFrameShare*s.capacityShare)), s.minInterval), fast), fast, func(interval float64) bool {
			s.interval = interval
			return s.fitsWithoutLoss() && s.predictGo(s.getLastCutoff()) >= targetGo
		})
	}
	s.isFeasible = s.fitsWithoutLoss()
	if !s.isFeasible {
		return
	}
	getSpareTime := func() float64 { return max(s.getSettleAt()-s.boundStartAt()-s.getLevelsTime(), 0) }
	s.offerTime += min(getSpareTime()/2, max(maxOfferTime-s.offerTime, 0))
	if !s.request.IsEarliest || s.isCalm() {
		s.period = s.choosePeriod((s.getSettleAt() - s.boundStartAt() - s.getFailoverTime()) / float64(s.rounds+1))
	}
	// The invitations may use all the time that the levels leave, which costs nothing unless they need it.
	// Those of an urgent request keep their early due time, and so go first. Under loss a long queue looks
	// like a fault, and the failovers cost more than it gains.
	if !s.request.IsUrgent && !s.isLossCertain() {
		s.offerTime += getSpareTime()
	}
}

// choosePeriod returns a period of at most limit in which a level completes, or zero. It takes the
// one that the area uses, if that fits.
func (s *schedule) choosePeriod(limit float64) float64 {
	slotted, margin := s.expected.ScaleIntervals(slotIntervalRatio*max(s.getSharedInterval(1-stormMessageShare)/s.expectedInterval, 1)), 1.0
	if s.request.Deadline > 0 {
		margin = periodMargin // A second period in an area costs more than a few missed ones.
	}
	shortest, preferred := margin*(max(slotted.Mean, s.pathTime+slotted.Waiting)+slotted.Deviation), s.getLevelTime()
	if !s.request.IsEarliest && !math.IsInf(limit, 1) {
		preferred = max(preferred, s.getReservedLevel().Mean) // Speed gains nothing, and a longer period is shared more widely.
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

// getLevelTime returns wire.Pace.LevelTime: the mean time per level that neither loss nor full relays exceed.
func (s *schedule) getLevelTime() float64 {
	return max(s.getPromised().BoundMean(), s.getExpectedLevel().Mean)
}

// predictGo returns the probability of GO of a schedule that meets its bound.
func (s *schedule) predictGo(cutoffs prediction.Cutoffs) float64 {
	if s.conditions.Loss == 0 && s.capacityShare == 1 {
		return 1
	}
	expected := s.getExpectedLevel()
	cutoffs.GetGain = func(threshold float64) float64 {
		return s.getCatchUpGain(threshold, expected) - s.getStarLag(threshold)
	}
	return expected.PredictGo(s.rounds, cutoffs)
}

// getCatchUpGain returns the time that the levels up to threshold gain from shorter intervals in a late decision.
func (s *schedule) getCatchUpGain(threshold float64, levelTime prediction.LevelTime) float64 {
	if s.star != nil || !s.isLossCertain() || s.capacityShare < 1 {
		return 0
	}
	return max(threshold-(1-wire.CatchUpRoundShare)*float64(s.rounds), 0) * (1 - wire.CatchUpIntervalRatio) * levelTime.Waiting
}

// getLastCutoff returns the cutoffs of a schedule in which only the last one counts.
func (s *schedule) getLastCutoff() prediction.Cutoffs {
	return prediction.Cutoffs{Slack: math.Inf(1), Last: s.getSettleAt() - s.predictStartWith(s.getMinCommitAt())}
}
