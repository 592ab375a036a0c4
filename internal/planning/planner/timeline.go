package planner

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// This file divides a schedule's time: proposal, votes, levels, settle period and the last write.

// toDuration rounds seconds up to the whole milliseconds of a spec.
func toDuration(seconds float64) time.Duration {
	return time.Duration(math.Ceil(min(seconds, 1e6)*1000-1e-6)) * time.Millisecond
}

// boundExchange bounds one exchange through the route, such as that of the offer.
func (s *schedule) boundExchange() float64 {
	levelTime := s.getLossFree(s.interval)
	return max(levelTime.BoundMean(), s.pathTime+levelTime.Waiting+levelTime.Deviation)
}

// boundProposalTime bounds the time from the opening call to the last proposed event.
func (s *schedule) boundProposalTime() float64 {
	return s.boundExchange() + s.slowestSync + offerStageCount*s.offerSendTime + max(s.offerTime, s.leastOfferTime) + s.offerCreditTime
}

// predictRouteTime returns the time in which an idle route answers. The last relay's offer waits behind those of all
// the others, and perhaps for a handshake. The answer timeout covers a route on which that wait is shorter than an exchange.
func (s *schedule) predictRouteTime() float64 {
	if s.offerSendTime < s.pathTime {
		return 0
	}
	return s.offerSendTime/admission.GetMessageShare(0) + 2*s.pathTime
}

// getOfferTime returns wire.Pace.OfferTime.
func (s *schedule) getOfferTime() float64 {
	lastHop := min(s.roundTrip/2+s.burst+s.interval, s.boundExchange()/2)
	return s.boundProposalTime() - s.offerCreditTime - lastHop
}

// getFirstLevelExtra returns by how much the first level exceeds a later one, since it overlaps no other.
func (s *schedule) getFirstLevelExtra() float64 {
	if star := s.star; star != nil {
		// The hub makes contact while the members vote, and the route's level takes the place of one of its own.
		return max(s.boundExchange(), star.contactTime-s.request.VoteTime.Seconds()) - star.lossFree.Mean + star.overlap
	}
	return s.boundExchange() - s.getLossFree(s.interval).BoundMean()
}

// getStartAt returns when the levels start, if the last vote is cast at votedAt and an exchange takes exchangeTime.
// Each member first learns that all have voted.
func (s *schedule) getStartAt(votedAt, exchangeTime float64) float64 {
	return max(votedAt+exchangeTime, s.request.CancelTime.Seconds())
}

// getVoteBy returns the latest time of a YES after which all levels fit if nothing is lost. It is never before the
// last controller's vote_time ends. The offers of a surge may delay the levels that follow it.
func (s *schedule) getVoteBy() float64 {
	latestStartAt := s.getSettleAt() - s.getPromised().BoundSum(float64(s.rounds)) - s.getFirstLevelExtra() + s.lastHop
	voteBy := max(latestStartAt-s.boundExchange()-s.offerCreditTime, s.getEarliestVoteBy())
	if s.isLossCertain() {
		return max(voteBy, s.getEarliestVoteBy()+min(s.boundRepeatTime(), s.getMeanSpareTime()))
	}
	return voteBy
}

// boundRepeatTime returns the time for which loss holds up the last invitation with at most fadeMissProbability.
func (s *schedule) boundRepeatTime() float64 {
	if s.conditions.Fade > 0 {
		return s.getFadeWait() + repeatRoundTrips*s.roundTrip
	}
	repeatCount := math.Log(s.edgeCount/2/fadeMissProbability) / -math.Log(min(s.conditions.Loss, 0.9))
	return math.Floor(repeatCount) * repeatRoundTrips * s.roundTrip
}

// getEarliestVoteBy returns when the last controller's vote_time ends. Only a guarantee allows for a surge of offers
// at the cost of a refusal.
func (s *schedule) getEarliestVoteBy() float64 {
	return s.boundProposalTime() + s.request.VoteTime.Seconds() - min(max(-s.getBoundSpareTime(), 0), s.offerCreditTime)
}

// boundStartAt returns by when the levels start if nothing is lost, and every controller takes all of vote_time.
func (s *schedule) boundStartAt() float64 {
	return s.getStartAt(s.boundProposalTime()+s.request.VoteTime.Seconds(), s.boundExchange()) + s.getFirstLevelExtra() - s.lastHop
}

// predictStartAt returns when the levels are expected to start.
func (s *schedule) predictStartAt() float64 {
	proposalTime := s.getExpected(s.interval).Mean + offerStageCount*s.offerSendTime
	return s.predictStartAfter(proposalTime + max(s.request.predictVoteTime(), s.predictRepeatTime()))
}

// getMinCommitAt returns the earliest commit_at that the request allows.
func (s *schedule) getMinCommitAt() time.Duration {
	return max(toDuration(s.request.CancelTime.Seconds()), decision.MinCommitAt)
}

// predictStartWith returns the start on which the predicted GO probability of a plan with commitAt rests.
func (s *schedule) predictStartWith(commitAt time.Duration) float64 {
	if s.request.IsEarliest {
		return s.predictStartAt()
	}
	return max(s.predictStartAt(), commitAt.Seconds()+s.getFirstLevelExtra())
}

// predictStartAfter returns when the levels are expected to start if the last vote is cast at votedAt.
func (s *schedule) predictStartAfter(votedAt float64) float64 {
	exchangeTime := s.getExpected(s.interval).Mean
	startAt := s.getStartAt(votedAt, exchangeTime) - s.lastHop
	if star := s.star; star != nil {
		startAt += max(exchangeTime-star.expected.Mean, star.contactTime-s.request.VoteTime.Seconds(), 0)
	}
	return startAt
}

// predictRepeatTime returns the mean time for which the last invitation waits for retransmissions. It is seldom that of the
// slowest controller, so the two times do not add up. An invitation that gets copies needs no retransmission.
func (s *schedule) predictRepeatTime() float64 {
	loss := min(s.conditions.Loss, 0.9)
	if s.conditions.Fade > 0 || s.conditions.MessageShare*(1-loss) < scheduler.MaxCopiedMessageShare {
		return 0
	}
	return s.roundTrip * math.Log(float64(len(s.memberIDs))) / -math.Log(loss)
}

func (s *schedule) getCloseAt() float64 {
	return s.deadline - toDuration(min(max(minCloseMargin, s.singleSync), maxCloseMargin)).Seconds()
}

// getSettleAt leaves the last level time to reach every member, also through ride_through and its failover.
func (s *schedule) getSettleAt() float64 {
	settle := max(2*s.planner.maxClockError.Seconds(), s.getPromised().BoundSum(1), s.getExpectedLevel().Mean+s.getFadeWait())
	if rideThrough := s.request.RideThrough.Seconds(); rideThrough > 0 {
		settle = rideThrough + max(settle, 2*failoverTime)
	}
	return s.getCloseAt() - toDuration(settle).Seconds()
}

// getBoundSpareTime returns the time that is left over if nothing is lost. Below zero promise 2 does not hold.
func (s *schedule) getBoundSpareTime() float64 {
	return s.getSettleAt() - s.boundStartAt() - s.getPromised().BoundSum(float64(s.rounds))
}

// isLossCertain reports whether the measured loss is all but sure to hit a frame of a decision that runs all its rounds.
func (c *candidate) isLossCertain() bool {
	return c.meanLoss*c.lossyEdgeCount*cmp.Or(float64(c.request.Rounds), c.request.Deadline.Seconds()/(2*c.lossFree.Mean)) > certainLossCount && c.isLossMeasurable
}

// getPromised returns the level time on which promise 2 rests. If loss is certain, that promise applies only
// once the loss ends, so the plan need not also allow for relays that fill up.
func (s *schedule) getPromised() prediction.LevelTime {
	if s.star != nil {
		return s.star.lossFree
	}
	if s.isLossCertain() {
		return s.getLossFree(s.getGivenInterval(s.interval))
	}
	return s.getLossFree(s.interval)
}

// fitsWithoutLoss reports whether the plan keeps promise 2. If loss is certain, the mean loss-free run must fit after vote_by.
func (s *schedule) fitsWithoutLoss() bool {
	return s.getBoundSpareTime() >= 0 || s.isLossCertain() && s.getMeanSpareTime() >= 0
}

// getMeanSpareTime returns the time that the mean loss-free run leaves over, if the last vote takes all of vote_time.
func (s *schedule) getMeanSpareTime() float64 {
	levelTime, rounds := s.getPromised(), float64(s.rounds)
	burst := s.burst
	if s.star != nil {
		burst = s.star.burst
	}
	levelTime.Mean = min(levelTime.Mean-burst, s.getExpectedLevel().Mean)
	return s.getSettleAt() - s.predictStartAfter(s.getEarliestVoteBy()) - levelTime.Mean*rounds + s.getCatchUpGain(rounds, levelTime)
}

// predictGoByDeadline returns the probability of GO with levels of levelTime, if only the last cutoff counts.
func (s *schedule) predictGoByDeadline(levelTime prediction.LevelTime) float64 {
	return levelTime.PredictGo(s.rounds, s.getLastCutoff())
}

// getLevelsTime returns the time in which the levels all but surely end, even at the reserved interval.
func (s *schedule) getLevelsTime() float64 {
	rounds := float64(s.rounds)
	return max(s.getPromised().BoundSum(rounds), s.getReservedLevel().BoundSum(rounds), (rounds+1)*s.period)
}

// getStallTime returns the stall that a plan outlasts if it has the time: one failover, and ride_through.
func (s *schedule) getStallTime() float64 {
	if s.request.RideThrough > 0 {
		// As in the settle period: the links must return, and then carry every stalled decision at once.
		return 2*failoverTime + s.getFadeWait() + s.request.RideThrough.Seconds()
	}
	return s.getFailoverTime() + s.getFadeWait()
}

// getFailoverTime returns the stall that the loss of a relay causes. A wired relay's secondary relay has the offer and
// a session with each member, so it needs only to notice the loss and to invite them.
func (c *candidate) getFailoverTime() float64 {
	if !c.hasSecondaryRelays {
		return failoverTime
	}
	return min(wiredDetectionTime+c.roundTrip, failoverTime)
}

// getFadeWait returns the time after which some member is still in a fade with fadeMissProbability.
func (s *schedule) getFadeWait() float64 {
	return s.fadeWait
}
