package admission

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// Grant is a relay's answer to an offer.
type Grant struct {
	// Reservation is nil for a refusal.
	Reservation *Reservation
	// Slacks is indexed like the spec's members, and set for those assigned to the relay.
	Slacks []time.Duration
}

// Gate is one station's admission policy: as an initiator, before it sends an offer, and as a relay.
type Gate struct {
	self         *fleet.Station
	fleet        *fleet.Fleet
	conditions   *prediction.Conditions
	scheduler    *scheduler.Scheduler
	ledger       *Ledger
	offerCredit  OfferCredit
	routeShedder shedder
	// peerOfferCredits holds the offer credits at other relays.
	peerOfferCredits map[fleet.StationID]*OfferCredit
	// periods counts the live decisions with each period.
	periods map[time.Duration]int
	// busyShare is valid until busyShareUntil.
	busyShare      float64
	busyShareUntil time.Duration
	// urgentUntil is urgentLifetime after the last urgent offer.
	urgentUntil time.Duration
}

// NewGate returns a gate that needs a call of SetFleet. conditions must stay current, and phase is random from 0 to 1.
func NewGate(conditions *prediction.Conditions, s *scheduler.Scheduler, phase float64) *Gate {
	return &Gate{conditions: conditions, scheduler: s, ledger: NewLedger(Capacity{}), offerCredit: OfferCredit{shedder: shedder{phase}}, routeShedder: shedder{phase}, periods: map[time.Duration]int{},
		peerOfferCredits: map[fleet.StationID]*OfferCredit{}}
}

// SetFleet replaces the fleet, and the station's capacity in it. Reservations stay.
func (g *Gate) SetFleet(now time.Duration, self *fleet.Station, f *fleet.Fleet, capacity scheduler.Capacity) {
	g.self, g.fleet = self, f
	g.ledger.replacePeers(f)
	g.ledger.SetCapacity(now, NewCapacity(self.ID, capacity))
	if home := placement.Get(f).FindAreaCell(self.ID); home != nil {
		g.offerCredit.SetCapacity(NewCapacity(home.Relay.ID, home.Capacity), len(home.Members), scheduler.GetUsableRate(self.Link.Rate))
	}
}

// CheckLoad returns CodeBusy for an overload that the initiator already knows of. busyShare is its relay's.
func (g *Gate) CheckLoad(now time.Duration, busyShare float64, isUrgent bool) error {
	g.offerCredit.withheldShare = 0
	if g.conditions.IsQueueing && g.conditions.Loss < maxGuaranteeLoss {
		g.offerCredit.withheldShare = queueingWithheldShare
	}
	if isUrgent && !g.offerCredit.AllowUrgent(now) || !isUrgent && !g.offerCredit.Allow(now, busyShare) {
		return decision.NewRetryError(decision.CodeBusy, "the area's relays have no capacity for another decision now")
	}
	return nil
}

// Debit counts an offer against the initiator's offer credit, from its opening call until Settle.
func (g *Gate) Debit(offer *wire.Offer) {
	g.offerCredit.Debit(offer.GetOfferBytes(len(offer.Spec.Members)))
}

// Settle takes in that an offer has been answered, or will not be sent.
func (g *Gate) Settle(now time.Duration, offer *wire.Offer, isRefused bool) {
	offerBytes := offer.GetOfferBytes(len(offer.Spec.Members))
	g.offerCredit.Settle(now, offerBytes, isRefused)
	if isRefused && offer.Pace.IsUrgent {
		g.offerCredit.RecordUrgentRefusal(now, offerBytes)
	}
}

// GetAnswerTimeout returns how long an opening call waits for the route, after syncTime for its own write.
// extraDelay is added to each crossing.
func (g *Gate) GetAnswerTimeout(offer *wire.Offer, syncTime, extraDelay time.Duration) time.Duration {
	var crossingTime time.Duration
	for _, id := range offer.Spec.Members {
		if member := g.fleet.FindByID(id); member != nil {
			crossingTime = max(crossingTime, g.getQuietCrossingTime(member))
		}
	}
	return max(minAnswerTime, clock.Scale(crossingTime+extraDelay, 2*answerHopCount)+syncTime)
}

// GetExtraDelay returns by how much the measured crossing of the slowest link that an offer and its answer cross exceeds
// what GetAnswerTimeout allows by itself. It leaves out what load may explain.
func (g *Gate) GetExtraDelay(offer *wire.Offer) time.Duration {
	extraDelay := g.getExtraCrossingTime(g.self)
	for _, assignment := range offer.Route {
		relay := g.fleet.FindByID(assignment.Relay)
		if assignment.Members == 0 || relay == nil {
			continue
		}
		if g.conditions.GetCapacityShare(relay.ID) < minUncongestedShare {
			return 0
		}
		// A hop has two crossings.
		extraDelay = max(extraDelay, g.getExtraCrossingTime(relay)+g.conditions.GetPathDelay(g.self, g.self, relay)/2)
	}
	return extraDelay
}

// getExtraCrossingTime returns a station's anomaly unless that may be a queue, and the delay of its class that
// getQuietCrossingTime leaves out. A delay that most towers have had since the first measurement is part of the class.
func (g *Gate) getExtraCrossingTime(station *fleet.Station) time.Duration {
	deviationCount := answerDeviations
	if g.conditions.IsQueueing {
		deviationCount = -answerDeviations // Only a steady delay is sure to be no queue.
	}
	extraTime := max(g.getClassDelay(station, deviationCount)-maxJitterRatio*station.Link.Delay, 0)
	if !g.conditions.MayBeQueueing(station.ID) {
		extraTime += g.conditions.GetAnomaly(station.ID).Delay
	}
	return extraTime
}

// getClassDelay returns what the class of a station adds to the nominal delay of a crossing, at deviationCount
// standard deviations above the mean and without the queue of the start.
func (g *Gate) getClassDelay(station *fleet.Station, deviationCount float64) (delay time.Duration) {
	if class := g.conditions.Placement.GetClass(station); class < len(g.conditions.Classes) {
		delay = g.conditions.Classes[class].Mean + clock.Scale(g.conditions.Classes[class].Deviation, deviationCount)
	}
	if rate := station.Tower.Rate; rate > 0 {
		delay -= fleet.Link{Rate: rate}.GetSendTime(startQueueBytes)
	}
	return max(delay, 0)
}

// getQuietCrossingTime returns the time for a full datagram to cross a station's link and tower. It
// ignores faults and queues, so that neither lengthens a refusal.
func (g *Gate) getQuietCrossingTime(station *fleet.Station) time.Duration {
	sendTime := station.Link.GetSendTime(scheduler.MaxPacketBytes)
	if rate := station.Tower.Rate; rate > 0 {
		sendTime += fleet.Link{Rate: rate}.GetSendTime(scheduler.MaxPacketBytes)
	}
	jitter := min(g.getClassDelay(station, answerDeviations), maxJitterRatio*station.Link.Delay)
	// Few datagrams of an exchange are full and meet the worst jitter too, so the two do not add up.
	return station.Link.Delay + clock.FromSeconds(math.Hypot(sendTime.Seconds(), jitter.Seconds()))
}

// AllowRoute reports whether the initiator's relay passes an offer on. The initiator has applied this relay's
// busy share only. Offers that a fuller relay must refuse would still take the capacity that it has promised.
// An urgent request passes, since each relay keeps room for it.
func (g *Gate) AllowRoute(now time.Duration, offer *wire.Offer, relayIndex int, getBusyShare func(time.Duration, fleet.StationID) float64) bool {
	if offer.Pace.IsUrgent || offer.FindRelayIndex(offer.Spec.ID.Initiator()) != relayIndex {
		return true
	}
	var highest float64
	for _, assignment := range offer.Route {
		if assignment.Members != 0 {
			highest = max(highest, getBusyShare(now, assignment.Relay))
		}
	}
	own := g.GetBusyShare(now)
	return highest <= own || g.routeShedder.allowRequest((highest-own)/(1-own))
}

// Reserve debits the relay's part of an offer that was created at createdAt. With isForced it must accept.
func (g *Gate) Reserve(now, createdAt time.Duration, offer *wire.Offer, relayIndex int, isForced bool) Grant {
	spec, pace := &offer.Spec, &offer.Pace
	grant := Grant{Slacks: make([]time.Duration, len(spec.Members))}
	tail, own := prediction.NewTail(len(spec.Members), spec.Rounds), g.conditions.GetCrossing(g.self)
	// While the cell is congested, a delay is a queue that is draining, and no member is slow by itself.
	checksMembers := !isForced && g.conditions.GetAnomaly(g.self.ID) == wire.Anomaly{}
	// A loss-free run has no stall, so a slower member may use half of the reserve for one.
	maxRoundTrip := pace.RoundTrip + pace.AreaInterval + pace.Reserve/time.Duration(2*spec.Rounds)
	for index := range offer.Route[relayIndex].Members.Indexes() {
		member := g.fleet.FindByID(spec.Members[index])
		if member == nil || member.ID == g.self.ID {
			continue
		}
		crossing := g.conditions.GetCrossing(member)
		anomaly := g.conditions.GetAnomaly(member.ID)
		announcedDelay := crossing.Delay - unannouncedShare*anomaly.Delay.Seconds()
		// A station that serves no cell knows the classes no better than the initiator.
		hasMeasurement := anomaly.Delay+anomaly.Sync > 0 || g.conditions.Placement.FindServedCell(g.self.ID) != nil
		// A plan may count on the return of a primary link, as on that of an unreachable member.
		if checksMembers && hasMeasurement && !g.conditions.IsOnSlowerBackup(member) && clock.FromSeconds(2*(own.Delay+announcedDelay)+crossing.Sync) > maxRoundTrip {
			return grant // The initiator has yet to hear how slow this member is.
		}
		grant.Slacks[index] = clock.FromSeconds(prediction.GetSlack(pace.RoundTrip.Seconds(), tail.BoundRoundTrip(own, crossing), len(spec.Members), g.conditions.Loss))
	}
	grant.Reservation = g.ledger.Reserve(now, spec.ID, Cost{
		DueAt: g.getDueAt(now, createdAt, pace), MayDelayOthers: pace.IsUrgent && pace.IsLossy, IsLossy: pace.IsLossy, Headroom: g.takeHeadroom(now, pace),
		Links: ListLinkCosts(offer, relayIndex, Terms{
			Fleet: g.fleet, Initiator: spec.ID.Initiator(), Loss: g.conditions.GetLoss(),
			GetSlack: func(member *fleet.Station) float64 {
				index, _ := spec.FindMember(member.ID)
				return grant.Slacks[index].Seconds()
			},
		}),
	}, isForced)
	if grant.Reservation != nil && !pace.IsLossy {
		g.scheduler.SetFloor(g.ledger.GetUsage(now).SafeIntervalScale)
	}
	if grant.Reservation != nil && pace.Period > 0 && pace.Hub == 0 {
		g.periods[pace.Period]++
	}
	return grant
}

// getDueAt returns the Cost.DueAt of an offer. vote_by allows for pace.OfferTime from the creation, so a longer wait in the
// queue shortens a controller's vote_time. Only loss that is seen now excuses that, since an estimate outlasts the loss.
func (g *Gate) getDueAt(now, createdAt time.Duration, pace *wire.Pace) time.Duration {
	repeatTime := repeatRoundTrips * pace.RoundTrip
	if pace.IsLossy && (g.scheduler.HasLostSince(createdAt-repeatTime) || g.ledger.queue.isEmpty(now)) {
		// The offer may have been repeated, and an invitation may as well wait for as long as a lost one does.
		return now + repeatTime + pace.OfferTime
	}
	return createdAt + pace.OfferTime
}

// takeHeadroom returns the Cost.Headroom of an offer. Under loss an urgent request may delay the others, and needs none.
func (g *Gate) takeHeadroom(now time.Duration, pace *wire.Pace) float64 {
	switch {
	case pace.IsUrgent:
		g.urgentUntil = now + urgentLifetime
		return 0
	case pace.IsLossy:
		return 0
	case now < g.urgentUntil:
		return urgentHeadroom
	default:
		return minHeadroom
	}
}

// Relax is Ledger.Relax.
func (g *Gate) Relax(now time.Duration, reservation *Reservation, factor float64) {
	g.ledger.Relax(now, reservation, factor)
}

// Release credits the reservation of an offer.
func (g *Gate) Release(now time.Duration, offer *wire.Offer, reservation *Reservation) {
	g.ledger.Release(now, reservation)
	if g.ledger.guaranteedCount == 0 && g.conditions.Placement.FindServedCell(g.self.ID) == nil {
		g.scheduler.SetFloor(0) // A secondary relay gets no call of AddLoad.
	}
	if offer.Pace.Hub != 0 {
		return
	}
	if period := offer.Pace.Period; g.periods[period] > 1 {
		g.periods[period]--
	} else {
		delete(g.periods, period)
	}
}

// GetDispatchAt returns when DispatchNext next has a decision, or clock.Never.
func (g *Gate) GetDispatchAt() time.Duration { return g.ledger.GetDispatchAt() }

// DispatchNext returns the next decision that may invite its members now.
func (g *Gate) DispatchNext(now time.Duration) (id decision.ID, found bool) {
	return g.ledger.DispatchNext(now)
}

// GetBusyShare returns the share of requests that the relay's members should refuse.
func (g *Gate) GetBusyShare(now time.Duration) float64 {
	if now >= g.busyShareUntil {
		g.busyShare, g.busyShareUntil = g.ledger.GetUsage(now).BusyShare, now+busyShareCacheTime
	}
	return g.busyShare
}

// AddLoad fills in the load of a relay's advert, at regular intervals.
func (g *Gate) AddLoad(now time.Duration, advert *wire.Advert) {
	g.ledger.SetMeasurements(now, g.scheduler.GetCapacityShare(), max(advert.IntervalScale, g.scheduler.GetIntervalScale()))
	usage, cell := g.ledger.GetUsage(now), g.conditions.Placement.FindServedCell(g.self.ID)
	advert.MessageShare, advert.IsQueueing = usage.MessageShare, usage.IsQueueing
	g.ledger.relayedBytes = g.scheduler.GetTowerRate()
	g.scheduler.SetTowerReserve(max(g.ledger.starBytes, 0))
	g.scheduler.SetFloor(usage.SafeIntervalScale)
	advert.PeerCount, advert.Sharing = g.ledger.CountLinks(len(cell.Members))
	for period, count := range g.periods {
		if best := g.periods[advert.Period]; count > best || count == best && period > advert.Period {
			advert.Period = period
		}
	}
}
