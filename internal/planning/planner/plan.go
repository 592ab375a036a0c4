package planner

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// buildOffer returns the offer without its times.
func (s *schedule) buildOffer() wire.Offer {
	expected := s.getExpectedLevel()
	offer := wire.Offer{
		Spec: decision.Spec{Members: s.memberIDs, Rounds: s.rounds, Action: s.request.Action}, Route: s.route,
		Pace: wire.Pace{
			IsUrgent: s.request.IsUrgent, HasRoot: s.hasRoot, IsLossy: s.isLossCertain(),
			LevelTime: clock.FromSeconds(s.getLevelTime()), FixedTime: clock.FromSeconds(expected.Mean - expected.Waiting),
			Interval: clock.FromSeconds(max(s.interval, min(s.getFastInterval(), maxRelaxation*s.interval))), WaitTime: clock.FromSeconds(waitConvexity * s.getPromised().Waiting),
			AreaInterval: clock.FromSeconds(s.interval), RelayFactor: s.relayFactor,
			RoundTrip: clock.FromSeconds(s.roundTrip), OfferTime: min(toDuration(s.getOfferTime()), wire.MaxOfferTime), Period: clock.FromSeconds(s.period),
		},
	}
	if star := s.star; star != nil {
		pace := &offer.Pace
		pace.Hub, pace.HubLevel, pace.HubInterval, pace.Period = star.hub.ID, protocol.Level(star.firstLevel), clock.FromSeconds(star.interval), clock.FromSeconds(max(star.minLevelTime, starPeriodRatio*star.levelTime))
	}
	return offer
}

// visitCosts calls visit with the cost of offer at each relay of the route.
func (s *schedule) visitCosts(offer *wire.Offer, visit func(capacity scheduler.Capacity, relay *fleet.Station, links []admission.LinkCost)) {
	p := s.planner
	for index, assignment := range s.relays {
		relay := p.fleet.FindByID(assignment.Relay)
		visit(s.placement.GetCapacity(relay), relay, admission.ListLinkCosts(offer, index, admission.Terms{
			Fleet: p.fleet, Initiator: p.self.ID, Loss: s.conditions.GetLoss(), GetSlack: func(member *fleet.Station) float64 { return s.getSlack(relay, member) },
		}))
	}
}

func (s *schedule) buildPlan() Plan {
	plan := Plan{Offer: s.buildOffer(), Topology: "area"}
	if s.isWired {
		plan.Topology = "wired"
	} else if s.star != nil {
		plan.Topology = "star"
	}
	spec, settleAt := &plan.Spec, s.getSettleAt()
	spec.Deadline, spec.CloseAt, spec.SettleAt = toDuration(s.deadline), toDuration(s.getCloseAt()), toDuration(settleAt)
	spec.CommitAt = s.getMinCommitAt()
	spec.VoteBy = min(toDuration(s.getVoteBy()), spec.SettleAt)
	setTimes := s.setFixedTimes
	if s.request.IsEarliest {
		setTimes = s.setEarliestTimes
	}
	startAt, cutoffs := setTimes(&plan)
	// The initiator shows its YES only after the answer.
	plan.Start.AnswerBy = spec.VoteBy
	plan.Start.RouteTime = toDuration(s.predictRouteTime())
	plan.Start.TimeoutAt = min(max(spec.VoteBy, spec.CommitAt)+toDuration(lastVoteExchanges*max(s.boundExchange(), s.getLevelTime())+s.getStallTime()), spec.SettleAt-time.Millisecond)

	expected := s.getExpectedLevel()
	cutoffs.Last = settleAt - startAt
	spec.PredictedGo = decision.RoundProbability(s.predictGo(cutoffs))
	// One fade of a relay stalls all its levels, so the slowdown then rises without a change of the conditions.
	if plan.Pace.IsLossy && s.star == nil && s.conditions.Fade == 0 {
		plan.Start.forecast = forecast{expected, cutoffs, s.rounds, s.conditions.Slowdown, s.request.MinGo}
	}
	plan.ExpectedWait, plan.ExpectedExposure = s.predictWait(startAt, cutoffs)
	for index, member := range s.memberIDs {
		if member != s.planner.self.ID && s.conditions.GetAnomaly(member).IsUnreachable {
			plan.Unreachable |= protocol.OnlyMember(index)
		}
	}
	plan.Pace.Quantize()
	plan.ExpectedBytes = s.estimateBytes(&plan.Offer)
	return plan
}

// predictWait returns the mean time from the decision's creation to its execution, and from level K to that.
func (s *schedule) predictWait(startAt float64, cutoffs prediction.Cutoffs) (wait, exposure time.Duration) {
	rounds, levelTime, settleTime := float64(s.rounds), max(s.getExpectedLevel().Mean, s.period), s.deadline-s.getSettleAt()
	var meanTime float64
	for threshold := 1.0; threshold <= rounds; threshold++ {
		latestAt := min(cutoffs.Slack+(threshold+1)*cutoffs.Step, cutoffs.Last) + settleTime
		meanTime += min(max((threshold+1)*levelTime, latestAt-s.request.MaxSkew.Seconds()), latestAt) / rounds
	}
	return toDuration(startAt + meanTime), toDuration(max(meanTime-(rounds+1)/2*levelTime, min(levelTime, settleTime), settleTime-s.request.MaxSkew.Seconds()))
}

// estimateBytes returns the decision's offers, and its share of the frames of half its rounds.
func (s *schedule) estimateBytes(offer *wire.Offer) int {
	var bytes float64
	s.visitCosts(offer, func(_ scheduler.Capacity, _ *fleet.Station, links []admission.LinkCost) {
		for _, link := range links {
			bytes += link.GetTotal().Sent
		}
	})
	// Decisions on one link share frames: all of them in a period, and otherwise once the link is busy.
	frameCount, sharers := admission.GetMeanCopyCount(s.conditions.GetLoss()), 1+s.conditions.Sharing
	edgeCount := s.edgeCount
	if s.star != nil {
		sharers, edgeCount = 1, float64(2*len(s.memberIDs)-2)
	} else if s.period == 0 {
		frameCount = min(frameCount*sharers, s.getLevelTime()/s.expectedInterval)
	}
	frameCount /= sharers
	const extraExchanges = 3 // The votes, the group's result and the confirmation.
	return int(bytes + (float64(s.rounds+1)/2+extraExchanges)*edgeCount*frameCount*scheduler.FrameBytes)
}
