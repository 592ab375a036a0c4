package network

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// No control message is exempt from a budget. Each station has a part of its tower, and sends control messages in the
// share of that part which its relay's ledger leaves free. A relay forwards them in the same share of its own rate, and
// a centre asks a station at no higher rate. Urgent messages go first, and have half of each burst to themselves.
// Critical messages may take the whole part: they keep a decision from switching late or against a cancellation, which is worse than a NO-GO.

// controlBudgets is the state of those limits.
type controlBudgets struct {
	// own limits all that the station sends. relayed also limits what is not urgent, to what its relay will forward.
	own, relayed scheduler.ControlBudget
	// critical replaces them for rpc.PriorityCritical. rpc.PriorityPaced needs paced too while isLedgerFull.
	critical, paced scheduler.ControlBudget
	isLedgerFull    bool
	// peak spreads the burst of own, since all stations of a tower may spend theirs at once.
	peak scheduler.ControlBudget
	// A relay forwards any message within forwarded or spare, and one of a higher class also within the budget of that.
	forwarded, spare, forwardedUrgent, forwardedCritical scheduler.ControlBudget
	// normalCount is the number of normal packets since the last bulk one.
	normalCount int
	// droppingUntil is controlBurst after a relay last dropped a message for want of budget.
	droppingUntil time.Duration
	// saturatedUntil is until when the relay lists itself in wire.Advert.SaturatedRelays.
	saturatedUntil time.Duration
	// relayDroppedAt is when a member last found its relay to drop messages, or zero.
	relayDroppedAt time.Duration
	// loadRequestAt is the earliest time at which the relay is next asked for its load.
	loadRequestAt time.Duration
}

// getControlShare returns the share of a bottleneck behind the ledger of relay that control messages may take now.
func (r *controlRouter) getControlShare(now clock.Now, relay *fleet.Station) float64 {
	hasGuarantee := r.node.HasGuaranteedMember() || r.scheduler.HasGuarantee()
	switch {
	case !hasGuarantee && r.linkState.GetConditions().Loss >= maxGuaranteeLoss:
		return spareControlShare
	case !r.hasSpareCapacity(now, relay):
		return admission.ControlShare
	case hasGuarantee:
		return controlShare // The shortest deadlines have no time for a queue, even on a link with capacity to spare.
	default:
		return spareControlShare
	}
}

// getIntervalScale returns a station's interval scale, which rises with its utilization and its guaranteed
// reservations. It is infinite without a recent report, as for a tower that returns from an outage.
func (r *controlRouter) getIntervalScale(now clock.Now, station *fleet.Station) float64 {
	if station.ID == r.config.Self.ID {
		return r.scheduler.GetIntervalScale()
	}
	if load, age := r.transport.EnsureLink(station.ID).GetLoad(now.Mono); load.IntervalScale > 0 && age < loadLifetime {
		return load.IntervalScale
	}
	return math.Inf(1)
}

func (r *controlRouter) hasSpareCapacity(now clock.Now, station *fleet.Station) bool {
	return r.getIntervalScale(now, station) <= maxSpareIntervalScale
}

// getSpareShare returns the share beyond the ledger's that a message of class may take of a bottleneck with intervalScale. For an urgent one
// it falls as the reservations rise, so that both together stay below the capacity. Any other can wait until there is much to spare.
// So must all at a relay with a low relayRate, in bytes per second, whose queue holds few frames.
func getSpareShare(intervalScale, relayRate float64, class wire.Class) float64 {
	switch {
	case intervalScale <= maxSpareIntervalScale:
		return spareControlShare
	case class == wire.ClassUrgent && relayRate >= minRampRate:
		return spareControlShare * max(admission.MaxFrameShare-intervalScale, 0) / (admission.MaxFrameShare - maxSpareIntervalScale)
	default:
		return 0
	}
}

// requestLoad keeps the relay's load recent while a packet waits, since an idle link carries none.
func (r *controlRouter) requestLoad(now clock.Now) {
	if r.home == nil || r.cell != nil || now.Mono < r.budgets.loadRequestAt {
		return
	}
	l := r.transport.EnsureLink(r.home.Relay.ID)
	if _, age := l.GetLoad(now.Mono); age > loadLifetime/2 && l.IsReachable() {
		r.budgets.loadRequestAt = now.Mono + loadLifetime/2
		l.Announce(now)
	}
}

// getStationRate returns the bytes per second of a station's link, or towerShare of its part of the tower if that is less.
func (r *controlRouter) getStationRate(station *fleet.Station, towerShare float64) float64 {
	return computeStationRate(r.placement, station, towerShare)
}

// GetUrgentCallRate returns the bytes per second of urgent requests that a centre sends to a station of f at most.
func GetUrgentCallRate(f *fleet.Fleet, station *fleet.Station) float64 {
	return controlShare * computeStationRate(placement.Get(f), station, 1)
}

func computeStationRate(p *placement.Placement, station *fleet.Station, towerShare float64) float64 {
	rate := scheduler.GetUsableRate(station.Link.Rate)
	if cell := p.FindAreaCell(station.ID); cell != nil && cell.Capacity.TowerShare > 0 {
		return min(rate, towerShare*cell.Capacity.TowerShare/float64(len(cell.Members)))
	}
	return rate
}

// getCellRate returns the bytes per second that the station's cell has been measured to carry.
func (r *controlRouter) getCellRate() float64 {
	return r.home.Capacity.GetCellRate() * r.linkState.GetConditions().GetCapacityShare(r.config.Self.ID)
}

// getControlOverbooking returns how many times the members' budgets exceed that of their relay. On a slow
// relay, whose queue holds few frames, they do not. On a fast one they may, since few stations reconcile at once.
func getControlOverbooking(cell *placement.Cell) float64 {
	return min(max(cell.Capacity.GetCellRate()/controlOverbookingRate, 1), maxControlOverbooking)
}

// updateOwnBudgets sets the rates that the relay's load allows. After an outage all stations of a cell do
// reconcile at once, so the overbooking ends while their relay drops messages or is short of capacity.
func (r *controlRouter) updateOwnBudgets(now clock.Now) {
	b, linkRate := &r.budgets, scheduler.GetUsableRate(r.config.Self.Link.Rate)
	b.critical.SetRate(now, r.getStationRate(r.config.Self, 1), urgentBurstBytes)
	b.paced.SetRate(now, r.getStationRate(r.config.Self, pacedShare), peakBurstBytes)
	b.peak.SetRate(now, r.getStationRate(r.config.Self, spareControlShare), peakBurstBytes)
	if r.home == nil {
		b.own.SetRate(now, linkRate, max(linkRate*controlBurst.Seconds(), urgentBurstBytes))
		b.relayed.SetRate(now, linkRate/2, linkRate/2*controlBurst.Seconds())
		return
	}
	share := r.getControlShare(now, r.home.Relay)
	b.isLedgerFull = share == admission.ControlShare
	b.own.SetRate(now, share*r.getStationRate(r.config.Self, 1), urgentBurstBytes)
	overbooking := getControlOverbooking(r.home)
	memberRate := overbooking * r.getCellRate() / float64(len(r.home.Members))
	reservedRate, spareRate := min(controlShare*memberRate, linkRate/4), 0.0
	if r.linkState.GetConditions().IsDroppingControl {
		b.relayDroppedAt = now.Mono
	}
	// The relay forwards as much to its members as from them. A sudden return to the full rate would overflow its link.
	switch rampShare := math.Exp2(float64(now.Mono-b.relayDroppedAt)/float64(controlDoublingTime)) / (2 * overbooking); {
	case b.relayDroppedAt > 0 && rampShare < 1:
		reservedRate *= rampShare
	case r.node.IsCongested(now, r.transport.EnsureLink(r.home.Relay.ID)):
		reservedRate /= overbooking
	case r.hasSpareCapacity(now, r.home.Relay):
		spareRate = min(spareControlShare*memberRate, linkRate/4-reservedRate)
	}
	// spareRate does not add to the burst, which could outlast the spare capacity.
	b.relayed.SetRate(now, reservedRate+spareRate, reservedRate*controlBurst.Seconds())
}

// listPriorities returns the order in which the priorities get the budget.
func (b *controlBudgets) listPriorities() [len(rpc.Priorities)]rpc.Priority {
	if b.normalCount >= normalPacketsPerBulk {
		return [...]rpc.Priority{rpc.PriorityCritical, rpc.PriorityPaced, rpc.PriorityUrgent, rpc.PriorityBulk, rpc.PriorityNormal}
	}
	return rpc.Priorities
}

// getDelay returns the time until a packet of priority may be sent.
func (b *controlBudgets) getDelay(now clock.Now, priority rpc.Priority) time.Duration {
	switch priority {
	case rpc.PriorityCritical, rpc.PriorityPaced:
		if priority == rpc.PriorityPaced && b.isLedgerFull {
			return min(max(b.critical.GetDelay(now), b.paced.GetDelay(now)), controlInterval) // The relay may report spare capacity meanwhile.
		}
		return b.critical.GetDelay(now)
	case rpc.PriorityUrgent:
		return max(b.peak.GetDelay(now), b.own.GetDelay(now))
	case rpc.PriorityNormal:
		return max(b.peak.GetDelay(now), b.own.GetPacingDelay(now), b.relayed.GetDelay(now))
	default:
		return max(b.peak.GetDelay(now), b.own.GetPacingDelay(now), b.relayed.GetPacingDelay(now))
	}
}

// chargePacket takes a packet that has waited for getDelay.
func (b *controlBudgets) chargePacket(now clock.Now, packet *rpc.Packet) {
	b.peak.Spend(now, len(packet.Payload))
	switch cost := len(packet.Payload) + packet.ReplyBytes; packet.Priority {
	case rpc.PriorityCritical:
		b.critical.Spend(now, cost)
	case rpc.PriorityPaced:
		b.critical.Spend(now, cost)
		b.paced.Spend(now, cost)
	case rpc.PriorityUrgent:
		b.own.Spend(now, cost)
	case rpc.PriorityNormal:
		b.own.SpendPaced(now, cost)
		b.relayed.Spend(now, cost)
		b.normalCount++
	default:
		b.own.SpendPaced(now, cost)
		b.relayed.SpendPaced(now, cost)
		b.normalCount = 0
	}
}

// paceCentreRequests charges a centre's packet to the link and tower of destination, whose load the centre does not know.
// Its replies need no limit of their own, since the station has paced their requests.
func (r *controlRouter) paceCentreRequests(now clock.Now, destination *fleet.Station, packet *rpc.Packet) {
	path := r.ensureControlPath(destination.ID)
	budget, share := &path.otherRequests, admission.ControlShare
	switch getClass(packet.Priority) {
	case wire.ClassUrgent:
		budget, share = &path.urgentRequests, controlShare
	case wire.ClassCritical:
		budget, share = &path.criticalRequests, pacedShare
	}
	budget.SetRate(now, share*r.getStationRate(destination, 1), urgentBurstBytes/2)
	if budget.Spend(now, len(packet.Payload)); budget.GetDelay(now) > 0 {
		r.rpc.DelayRequests(now, packet, now.Mono+budget.GetDelay(now))
	}
	if packet.Priority == rpc.PriorityUrgent {
		r.rpc.SetBackoff(destination.ID, now.Mono+budget.GetSendTime(now, backoffBalanceBytes/2))
	}
}

// chargeRelayLink reports whether the link of relay has room for a message to or from a centre, or on a detour, and charges it.
// A field relay's own budgets act only once the message has crossed that link. A member gets its part of the share, and the centres theirs.
func (r *controlRouter) chargeRelayLink(now clock.Now, relay *fleet.Station, envelope *wire.Envelope) bool {
	if relay.RelayOnly || relay.ID == envelope.Destination {
		return true
	}
	rate, senderCount := admission.ControlShare*scheduler.GetUsableRate(relay.Link.Rate), 1
	if r.hasSpareCapacity(now, relay) {
		rate *= controlShare / admission.ControlShare
	}
	if r.config.Self.IsCentre {
		senderCount = len(r.config.Fleet.ListCentres())
	} else if envelope.Source == r.config.Self.ID && r.home != nil {
		senderCount = len(r.home.Members)
	}
	rate /= float64(senderCount)
	budget := &r.ensureControlPath(relay.ID).relayedMessages
	budget.SetRate(now, rate, max(rate*controlBurst.Seconds(), peakBurstBytes))
	return budget.Spend(now, len(envelope.Body)) || envelope.Class == wire.ClassCritical
}

// allowForwarding charges a relay's budgets for another station's message. Beyond the ledger's share,
// the relay and the next hop must both have spare capacity.
func (r *controlRouter) allowForwarding(now clock.Now, envelope *wire.Envelope, messageBytes int, nextHop *fleet.Station) bool {
	b, relayRate := &r.budgets, scheduler.GetUsableRate(r.config.Self.Link.Rate)
	if r.cell != nil || r.config.Self.RelayOnly && r.home != nil {
		relayRate = r.getCellRate()
	}
	share := r.getControlShare(now, r.config.Self)
	reservedRate, spareRate := min(share, controlShare)*relayRate, spareControlShare*relayRate
	b.forwarded.SetRate(now, reservedRate, reservedRate*controlBurst.Seconds())
	b.spare.SetRate(now, spareRate, spareRate*spareControlBurst.Seconds())
	b.forwardedUrgent.SetRate(now, share*relayRate, max(share*relayRate*controlBurst.Seconds(), 2*urgentBurstBytes))
	b.forwardedCritical.SetRate(now, relayRate, max(relayRate*controlBurst.Seconds(), 2*urgentBurstBytes))
	// A message of a higher class uses up two budgets, so that their rates do not add.
	isAllowed := envelope.Class == wire.ClassUrgent && b.forwardedUrgent.Spend(now, messageBytes) ||
		envelope.Class == wire.ClassCritical && b.forwardedCritical.Spend(now, messageBytes)
	isAllowed = b.forwarded.Spend(now, messageBytes) || isAllowed
	isLow := envelope.Class == wire.ClassUrgent && b.forwardedUrgent.GetBalance(now) < saturatedBalanceBytes
	if isAllowed && !isLow {
		return true
	}
	// The budget has the rate of the largest share, so with a lower one a message costs more.
	spareShare := getSpareShare(max(r.scheduler.GetIntervalScale(), r.getIntervalScale(now, nextHop)), relayRate, envelope.Class)
	hasSpare := spareShare >= minSpareShare
	isAllowed = isAllowed || hasSpare && b.spare.Spend(now, int(spareControlShare/spareShare*float64(messageBytes+scheduler.FrameBytes))-scheduler.FrameBytes)
	if isLow && (!hasSpare || !isAllowed) {
		// The rest of the burst carries the rounds that have started.
		b.saturatedUntil = now.Mono + saturationHoldTime
	}
	return isAllowed
}
