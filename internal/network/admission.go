package network

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/admission"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/dissemination"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/prediction"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// load is what a relay knows of its decisions beyond the ledger.
type load struct {
	// offers counts the relay's decisions, and peerOffers those that it shares with each other relay.
	offers     clock.Rate
	peerOffers []peerRate
	// periods counts the live decisions with each period.
	periods  map[time.Duration]int
	slowdown slowdown

	ownPressure, areaPressure float64
	pressureValidUntil        time.Duration
	// turnTimer fires when the next decision in the ledger's queue may invite its members.
	turnTimer clock.Timer
}

type peerRate struct {
	peer fleet.StationID
	clock.Rate
}

// Plan returns the best plan for request, without reserving anything.
func (n *Network) Plan(now clock.Now, request planner.Request) (planner.Plan, error) {
	conditions := n.survey.conditions
	if len(conditions.Classes) == 0 {
		// The relay has never been heard.
		conditions.Loss = n.transport.MeasureLoss(now.Mono).Probability
		conditions.IsLossy = n.home != nil && getCellRate(n.home) >= transport.MinLossyRate
	}
	return n.planner.Plan(now.Mono, request, &conditions)
}

// CheckLease returns CodeBusy for an overload that the station already knows of.
func (n *Network) CheckLease(now clock.Now) error {
	if pressure := n.getPressure(now.Mono); !n.lease.Allow(now.Mono, pressure) {
		return decision.NewRetryError(decision.CodeBusy, "the area's relays have no capacity for another decision now")
	}
	return nil
}

// Debit counts an offer against the lease, from its opening call until the route's answer.
func (n *Network) Debit(offer *wire.Offer) { n.lease.Debit(getOfferBytes(offer)) }

func getOfferBytes(offer *wire.Offer) int {
	return int(admission.GetOfferBytes(offer, len(offer.Spec.Members)))
}

// Originate distributes an offer that was passed to Debit. A dissemination.NoticeAnswer follows.
func (n *Network) Originate(now clock.Now, offer *wire.Offer) {
	var crossingTime time.Duration
	for _, id := range offer.Spec.Members {
		if member := n.config.Fleet.FindByID(id); member != nil {
			crossingTime = max(crossingTime, n.getQuietCrossingTime(member))
		}
	}
	answerTime := clock.Scale(crossingTime, 2*answerHopCount) + (*host)(n).GetSyncTime(n.transport.FindLink(n.config.Self.ID))
	if answerTime = max(minAnswerTime, answerTime); offer.Pace.IsGuaranteed {
		// The initiator claims no level before the answer, and the levels need the time from vote_by on.
		answerTime = min(answerTime, offer.Spec.VoteBy)
	}
	n.node.Originate(now, offer, answerTime)
}

// getQuietCrossingTime returns the time for a full datagram to cross a station's link and tower. It
// ignores faults and queues, so that neither lengthens a refusal.
func (n *Network) getQuietCrossingTime(station *fleet.Station) time.Duration {
	sendTime, jitter := station.Link.GetSendTime(answerDatagramBytes), n.survey.quietJitters[n.placement.GetClass(station)]
	if rate := station.Tower.Rate; rate > 0 {
		tower := fleet.Link{Rate: rate}
		sendTime, jitter = sendTime+tower.GetSendTime(answerDatagramBytes), jitter-tower.GetSendTime(startQueueBytes)
	}
	jitter = min(max(jitter, 0), maxJitterRatio*station.Link.Delay)
	// Few datagrams of an exchange are full and meet the worst jitter too, so the two do not add up.
	return station.Link.Delay + clock.FromSeconds(math.Hypot(sendTime.Seconds(), jitter.Seconds()))
}

// Withdraw credits an offer that was passed to Debit and will not be sent.
func (n *Network) Withdraw(now clock.Now, offer *wire.Offer) {
	n.lease.Settle(now.Mono, getOfferBytes(offer), false)
}

func (n *Network) settleLease(now clock.Now, answer *dissemination.Notice) {
	value, spec := answer.Value, &answer.Offer.Spec
	n.lease.Settle(now.Mono, getOfferBytes(answer.Offer), value.Kind == wire.KindRefused)
	for _, member := range spec.ListMembers(value.Members) {
		n.planner.AddPenalty(now.Mono, member, time.Duration(value.Level)*time.Millisecond)
	}
}

// DescribeRefusal returns the error for a value of wire.KindRefused.
func DescribeRefusal(value wire.Value) *decision.Error {
	if value.Members != 0 {
		return decision.NewRetryError(decision.CodeBusy, "a member answers %d ms more slowly than planned; the next plan allows for that", value.Level)
	}
	return decision.NewRetryError(decision.CodeBusy, "a relay of the group has no capacity for another decision now")
}

func (n *Network) getPressure(now time.Duration) float64 {
	switch {
	case n.home == nil:
		return 0
	case n.isAreaRelay():
		n.refreshPressure(now)
		return n.load.areaPressure
	}
	return getRecentPressure(n.transport.FindLink(n.home.Relay.ID).GetLoad(now))
}

// getRecentPressure lets a load fade: a relay repeats it on every link that carries a decision, so an
// old one means an idle link.
func getRecentPressure(load wire.Load, age time.Duration) float64 {
	return load.Pressure * min(max(2-2*float64(age)/float64(loadLifetime), 0), 1)
}

// refreshPressure weighs each other relay's pressure by the share of this relay's decisions that pass it.
func (n *Network) refreshPressure(now time.Duration) {
	l := &n.load
	if now < l.pressureValidUntil {
		return
	}
	l.pressureValidUntil, l.ownPressure = now+pressureCacheTime, n.ledger.GetUsage(now).Pressure
	l.areaPressure = l.ownPressure
	for index := range l.peerOffers {
		if link := n.transport.FindLink(l.peerOffers[index].peer); link != nil {
			if pressure := getRecentPressure(link.GetLoad(now)); pressure > l.areaPressure {
				l.areaPressure = max(l.areaPressure, pressure*min(l.peerOffers[index].Get(now)/l.offers.Get(now), 1))
			}
		}
	}
}

// allowRoute reports whether the initiator's relay passes an offer on. The initiator has applied the pressure of an
// average route. Without the rest of the pressure of this route's fullest relay, the offers that this relay must refuse
// would still reach it from the whole fleet, and take the capacity that it has guaranteed.
func (n *Network) allowRoute(now time.Duration, offer *wire.Offer, relayIndex int) bool {
	if offer.FindRelayIndex(offer.Spec.ID.Initiator()) != relayIndex {
		return true
	}
	var pressure float64
	for index, assignment := range offer.Route {
		if link := n.transport.FindLink(assignment.Relay); link != nil && index != relayIndex && assignment.Members != 0 {
			pressure = max(pressure, getRecentPressure(link.GetLoad(now)))
		}
	}
	applied := n.getPressure(now)
	return pressure <= applied || n.config.Random.Float64()*(1-applied) >= pressure-applied
}

func (l *load) countOffer(now time.Duration, route wire.Route, relayIndex int) {
	l.offers.Window = peerShareWindow
	l.offers.Add(now, 1)
	for index, assignment := range route {
		if index == relayIndex || assignment.Members == 0 {
			continue
		}
		position := slices.IndexFunc(l.peerOffers, func(rate peerRate) bool { return rate.peer == assignment.Relay })
		if position < 0 {
			position, l.peerOffers = len(l.peerOffers), append(l.peerOffers, peerRate{assignment.Relay, clock.Rate{Window: peerShareWindow}})
		}
		l.peerOffers[position].Add(now, 1)
	}
}

// addLoad fills in the load of an advert.
func (n *Network) addLoad(now time.Duration, advert *wire.Advert) {
	usage := n.ledger.GetUsage(now)
	advert.Slowdown = n.load.slowdown.getRatio(now)
	advert.MessageShare, advert.IsQueueing = usage.MessageShare, usage.IsQueueing
	if share := n.cell.Capacity.TowerShare; share > 0 {
		advert.DirectShare = usage.BypassBytes / share
	}
	n.scheduler.SetTowerReserve(usage.BypassBytes)
	n.scheduler.SetFloor(usage.SafeStretch)
	advert.PeerCount, advert.Sharing = n.ledger.CountLinks(len(n.cell.Members))
	for period, count := range n.load.periods {
		if best := n.load.periods[advert.Period]; count > best || count == best && period > advert.Period {
			advert.Period = period
		}
	}
}

// getCrossing returns what the relay knows of a station's link and disk, from the station's class.
func (n *Network) getCrossing(station *fleet.Station) prediction.Crossing {
	var class wire.ClassDelay
	if index := n.placement.GetClass(station); index < len(n.survey.conditions.Classes) {
		class = n.survey.conditions.Classes[index]
	}
	return prediction.NewCrossing(station.Link, class)
}

// assessMember returns a bound on a member's round trip, and what the round trip takes at least on average.
func (n *Network) assessMember(member *fleet.Station, tail prediction.Tail) (bound, least float64) {
	self, crossing := n.config.Self, n.getCrossing(member)
	if member.ID == self.ID {
		return tail.BoundSync(crossing), 2 * n.survey.sync.Seconds()
	}
	bound = tail.BoundRoundTrip(n.getCrossing(self), crossing)
	least = 2 * self.Link.GetHopTime(member.Link, 0).Seconds()
	if l := n.transport.FindLink(member.ID); l != nil {
		// The link's own samples are few, so only what they show beyond doubt counts.
		if delay := l.GetDelay(); delay.SampleCount > 1 {
			least += delay.Mean + math.Sqrt(delay.Variance)*(1-2/math.Sqrt(float64(delay.SampleCount)))
		}
	}
	if advert := n.survey.heard[member.ID]; advert != nil {
		least += 2 * advert.Sync.Seconds()
	}
	return max(bound, least), least
}

func (h *host) Reserve(now clock.Now, offer *wire.Offer, relayIndex int, isForced bool) dissemination.Grant {
	n, spec, pace := (*Network)(h), &offer.Spec, &offer.Pace
	grant := dissemination.Grant{Slacks: make([]time.Duration, len(spec.Members))}
	tail, loss := prediction.NewTail(len(spec.Members), spec.Rounds), n.survey.conditions.Loss
	for index := range offer.Route[relayIndex].Members.Indexes() {
		if member := n.config.Fleet.FindByID(spec.Members[index]); member != nil {
			bound, least := n.assessMember(member, tail)
			grant.Slacks[index] = clock.FromSeconds(prediction.GetSlack(pace.RoundTrip.Seconds(), bound, len(spec.Members), loss))
			if pace.IsGuaranteed && !isForced && clock.FromSeconds(least) > pace.RoundTrip+pace.Interval {
				grant.Excess, grant.SlowMembers = max(grant.Excess, clock.FromSeconds(bound)-pace.RoundTrip), grant.SlowMembers|protocol.OnlyMember(index)
			}
		}
	}
	if grant.SlowMembers != 0 || pace.IsGuaranteed && !isForced && !n.allowRoute(now.Mono, offer, relayIndex) {
		return grant
	}
	dueAt := now.Mono + pace.OfferTime
	if pace.IsGuaranteed {
		dueAt = n.config.ToMono(now, spec.ID.CreatedAt()) + pace.OfferTime
	}
	grant.Reservation = n.ledger.Reserve(now.Mono, spec.ID, admission.Cost{
		DueAt: dueAt, IsGuaranteed: pace.IsGuaranteed,
		Links: admission.ListLinkCosts(offer, relayIndex, admission.Terms{
			Fleet: n.config.Fleet, Initiator: spec.ID.Initiator(), Loss: scheduler.Loss{Probability: loss, Fade: n.survey.conditions.Fade},
			GetSlack: func(member *fleet.Station) float64 {
				index, _ := spec.FindMember(member.ID)
				return grant.Slacks[index].Seconds()
			},
		}),
	}, isForced)
	n.scheduler.SetFloor(n.ledger.GetUsage(now.Mono).SafeStretch)
	n.timers.Set(&n.load.turnTimer, n.ledger.GetTurnAt())
	n.load.countOffer(now.Mono, offer.Route, relayIndex)
	if grant.IsAccepted = grant.Reservation != nil; grant.IsAccepted && pace.Period > 0 && pace.Topology == wire.TopologyArea {
		if n.load.periods == nil {
			n.load.periods = map[time.Duration]int{}
		}
		n.load.periods[pace.Period]++
	}
	return grant
}

func (h *host) IsQueueing() bool { return h.survey.conditions.IsQueueing }

// runTurns starts the invitations of each decision whose turn has come.
func (n *Network) runTurns(now clock.Now) {
	// Refused offers can fill a relay beyond its ledger. Invitations that have time then wait.
	if n.scheduler.GetUtilization() > 1 {
		n.ledger.DelayTurns(now.Mono, surveyPeriod)
	}
	for id, found := n.ledger.TakeTurn(now.Mono); found; id, found = n.ledger.TakeTurn(now.Mono) {
		n.node.StartInvitations(now, id)
	}
	n.timers.Set(&n.load.turnTimer, n.ledger.GetTurnAt())
}

func (h *host) Release(offer *wire.Offer, reservation *admission.Reservation) {
	h.ledger.Release(h.now.Mono, reservation)
	if h.timers.Set(&h.load.turnTimer, h.ledger.GetTurnAt()); offer.Pace.Topology != wire.TopologyArea {
		return
	}
	if period := offer.Pace.Period; h.load.periods[period] > 1 {
		h.load.periods[period]--
	} else {
		delete(h.load.periods, period)
	}
}
