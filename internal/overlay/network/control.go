package network

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// Control messages travel through the two stations' relays. They then share frames with the levels,
// need no handshake for each peer, and reach a station that only its relay can reach. A hop that is
// suspected is skipped.

// getControlOverbooking returns how many times the members' budgets exceed that of their relay. On a slow
// relay, whose queue holds few frames, they do not. On a fast one they may, since few stations reconcile at once.
func getControlOverbooking(cell *placement.Cell) float64 {
	return min(max(cell.Capacity.GetCellRate()/controlOverbookingRate, 1), maxControlOverbooking)
}

// getCellRate returns the bytes per second that the station's cell has been measured to carry.
func (n *Network) getCellRate() float64 {
	return n.home.Capacity.GetCellRate() * n.linkState.GetConditions().GetCapacityShare(n.config.Self.ID)
}

// getOwnBudget returns the station's budget, at the rate that its relay's load allows. After an outage all
// stations of a cell do reconcile at once, so the overbooking ends while their relay is short of capacity.
func (n *Network) getOwnBudget(now clock.Now) *scheduler.ControlBudget {
	linkRate := scheduler.GetUsableRate(n.config.Self.Link.Rate)
	if n.home == nil {
		n.ownControl.SetRate(now, linkRate/2, linkRate/2*controlBurst.Seconds())
		return &n.ownControl
	}
	overbooking := getControlOverbooking(n.home)
	memberRate := overbooking * n.getCellRate() / float64(len(n.home.Members))
	reservedRate, spareRate := min(controlShare*memberRate, linkRate/4), 0.0
	switch {
	case n.node.IsCongested(now, n.transport.EnsureLink(n.home.Relay.ID)):
		reservedRate /= overbooking
	case n.hasSpareCapacity(now, n.home.Relay):
		spareRate = min(spareControlShare*memberRate, linkRate/4-reservedRate)
	}
	// spareRate does not add to the burst, which could outlast the spare capacity.
	n.ownControl.SetRate(now, reservedRate+spareRate, reservedRate*controlBurst.Seconds())
	return &n.ownControl
}

// hasSpareCapacity reads a station's interval scale, which rises with its utilization and its guaranteed
// reservations. It is false without a recent report, as for a tower that returns from an outage.
func (n *Network) hasSpareCapacity(now clock.Now, station *fleet.Station) bool {
	if station.ID == n.config.Self.ID {
		return n.scheduler.GetIntervalScale() <= maxSpareIntervalScale
	}
	load, age := n.transport.EnsureLink(station.ID).GetLoad(now.Mono)
	return load.IntervalScale > 0 && load.IntervalScale <= maxSpareIntervalScale && age < loadLifetime
}

// allowForwarding charges a relay's budgets for another station's message. Beyond the reserved share,
// the relay and the next hop must both have spare capacity.
func (n *Network) allowForwarding(now clock.Now, envelope *wire.Envelope, messageBytes int) bool {
	relayRate := scheduler.GetUsableRate(n.config.Self.Link.Rate)
	if n.isAreaRelay() {
		relayRate = n.getCellRate()
	}
	reservedRate, spareRate := controlShare*relayRate, spareControlShare*relayRate
	n.forwardedControl.SetRate(now, reservedRate, reservedRate*controlBurst.Seconds())
	n.spareControl.SetRate(now, spareRate, spareRate*spareControlBurst.Seconds())
	if n.forwardedControl.Spend(now, messageBytes) {
		return true
	}
	source, destination := n.config.Fleet.FindByID(envelope.Source), n.config.Fleet.FindByID(envelope.Destination)
	return source != nil && destination != nil && n.hasSpareCapacity(now, n.config.Self) &&
		n.hasSpareCapacity(now, n.listHops(source, destination)[0]) && n.spareControl.Spend(now, messageBytes)
}

// SendControl sends a copy of message, which may be lost. An urgent one is not held to the budgets.
func (n *Network) SendControl(now clock.Now, destination fleet.StationID, message []byte, isUrgent bool) {
	if n.getOwnBudget(now).Spend(now, len(message)) || isUrgent {
		n.routeEnvelope(now, &wire.Envelope{Source: n.config.Self.ID, Destination: destination, IsUrgent: isUrgent, Body: message})
	}
}

// GetReportRate returns the bytes per second that guaranteed decisions leave to urgent reports for the centres, or zero for no limit.
func (n *Network) GetReportRate() float64 {
	if n.home == nil {
		return 0
	}
	rate := scheduler.GetUsableRate(n.config.Self.Link.Rate)
	if share := n.home.Capacity.TowerShare; share > 0 {
		rate = min(rate, share/float64(len(n.home.Members)))
	}
	switch {
	case n.node.HasGuaranteedMember() || n.scheduler.HasGuarantee():
		return reportShare * rate
	case n.linkState.GetConditions().Loss < maxGuaranteeLoss:
		return idleReportShare * rate
	default:
		return 0
	}
}

// SendDirectControl is SendControl without the relays, for a station whose own relay does not answer.
func (n *Network) SendDirectControl(now clock.Now, destinationID fleet.StationID, message []byte) {
	if destination := n.config.Fleet.FindByID(destinationID); destination != nil &&
		(n.transport.EnsureLink(destinationID).HasSession() || n.node.AllowAlternatePeer(now)) && n.getOwnBudget(now).Spend(now, len(message)) {
		n.sendEnvelope(now, &wire.Envelope{Source: n.config.Self.ID, Destination: destinationID, Body: message}, []*fleet.Station{destination}, false)
	}
}

// GetPacingDelay returns the time until SendPacedControl may be called.
func (n *Network) GetPacingDelay(now clock.Now) time.Duration {
	return n.getOwnBudget(now).GetPacingDelay(now)
}

// SendPacedControl is SendControl for a message that has waited for GetPacingDelay, so the station's own
// budget does not drop it. That is charged extraBytes more.
func (n *Network) SendPacedControl(now clock.Now, destination fleet.StationID, message []byte, extraBytes int) {
	n.getOwnBudget(now).SpendPaced(now, len(message)+extraBytes)
	n.routeEnvelope(now, &wire.Envelope{Source: n.config.Self.ID, Destination: destination, Body: message})
}

// SendControlThroughRelay sends an urgent message to or from a centre a second time, on another path. A
// cut of the direct path takes several seconds to be noticed, which is too long for an alarm or an operator.
func (n *Network) SendControlThroughRelay(now clock.Now, destinationID fleet.StationID, message []byte) {
	destination := n.config.Fleet.FindByID(destinationID)
	// With a suspected direct path, SendControl has taken the relay already.
	if destination == nil || destinationID == n.config.Self.ID || !n.transport.EnsureLink(destinationID).IsReachable() {
		return
	}
	relays := slices.DeleteFunc(n.listHops(n.config.Self, destination), func(hop *fleet.Station) bool { return hop.ID == destinationID })
	n.sendEnvelope(now, &wire.Envelope{Source: n.config.Self.ID, Destination: destinationID, IsUrgent: true, Body: message}, relays, false)
}

// listHops returns the stations through which this one can reach destination, in order of preference.
func (n *Network) listHops(source, destination *fleet.Station) []*fleet.Station {
	self := n.config.Self
	hops := make([]*fleet.Station, 0, 3)
	if n.home != nil && source.ID == self.ID && !n.isAreaRelay() {
		hops = append(hops, n.home.Relay)
	}
	if cell := n.placement.FindAreaCell(destination.ID); cell != nil && cell.Relay.ID != self.ID {
		hops = append(hops, cell.Relay)
	}
	if source.ID == self.ID && (source.IsCentre || destination.IsCentre) {
		station := source
		if source.IsCentre {
			station = destination
		}
		if n.placement.FindServedCell(station.ID) != nil {
			// A relay has no relay of its own, so the nearest one forwards for it.
			hops = n.placement.ListNearestRelays(station, 1)
		}
		// A centre's link is fast, and each station keeps its path to it open.
		return append([]*fleet.Station{destination}, hops...)
	}
	return append(hops, destination)
}

func (n *Network) routeEnvelope(now clock.Now, envelope *wire.Envelope) {
	source, destination := n.config.Fleet.FindByID(envelope.Source), n.config.Fleet.FindByID(envelope.Destination)
	if source == nil || destination == nil || destination.ID == n.config.Self.ID {
		return
	}
	hops, isOwn := n.listHops(source, destination), source.ID == n.config.Self.ID
	n.sendEnvelope(now, envelope, hops, isOwn && (source.IsCentre || destination.IsCentre))
	if isOwn && hops[0].ID != destination.ID && n.needsDirectCopy(now, destination.ID) {
		n.sendEnvelope(now, envelope, []*fleet.Station{destination}, false)
	}
}

// sendEnvelope uses the first of hops that is reachable, or else the last. With repeatsEndToEnd, the link
// to the destination does not repeat the message.
func (n *Network) sendEnvelope(now clock.Now, envelope *wire.Envelope, hops []*fleet.Station, repeatsEndToEnd bool) {
	demand := scheduler.Demand{DueAt: now.Mono + controlDelay}
	for index, hop := range hops {
		l := n.transport.EnsureLink(hop.ID)
		demand.Interval = max(controlInterval, l.GetRole().ProbeSpacing)
		switch {
		case !l.IsReachable() && index < len(hops)-1:
			l.Probe(now)
			if index == 0 && !envelope.IsUrgent && !n.node.AllowAlternatePeer(now) {
				return
			}
		case l.GetQueuedBytes() > maxControlBacklog:
			return
		case hop.ID == envelope.Destination && repeatsEndToEnd:
			l.SendDatagram(now, envelope.Encode(), demand, now.Mono+controlLifetime)
			return
		default:
			l.SendMessage(now, envelope.Encode(), demand, now.Mono+controlLifetime)
			return
		}
	}
}

func (n *Network) receiveEnvelope(now clock.Now, l *transport.Link, message []byte) (isValid bool) {
	envelope, err := wire.DecodeEnvelope(message)
	sender := l.Peer().ID
	switch {
	case err != nil || len(envelope.Body) == 0:
		return false
	case envelope.Source != sender && n.placement.FindServedCell(sender) == nil:
		// Only a relay may speak for another station.
		n.recordRelayMismatch(now, envelope.Source)
		return false
	case envelope.Destination == n.config.Self.ID:
		n.recordControlArrival(now, envelope.Source, sender)
		if rpc.IsPacket(envelope.Body) {
			return n.rpc.Receive(now, envelope.Source, envelope.Body) == nil
		}
		n.inbox.Controls = append(n.inbox.Controls, Control{Source: envelope.Source, Message: envelope.Body})
	case n.cell == nil:
	case n.allowForwarding(now, &envelope, len(message)) || envelope.IsUrgent:
		// A relay passes a message on only toward its own cell or from it, so none can circle.
		if destination := n.placement.FindAreaCell(envelope.Destination); envelope.Source == sender || destination == n.cell {
			n.routeEnvelope(now, &envelope)
		}
	}
	return true
}
