package network

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Control messages travel through the two stations' relays. They then share frames with the levels,
// need no handshake for each peer, and reach a station that only its relay can reach. A hop that is
// suspected is skipped.

// listHops returns the stations through which this one can reach destination, in order of preference.
func (n *Network) listHops(source, destination *fleet.Station) []*fleet.Station {
	self := n.config.Self
	hops := make([]*fleet.Station, 0, 3)
	if n.home != nil && source.ID == self.ID && n.cell == nil {
		hops = n.appendRelays(hops, self)
	}
	if cell := n.placement.FindAreaCell(destination.ID); cell != nil && cell.Relay.ID != self.ID && (cell != n.home || !self.RelayOnly) {
		hops = n.appendRelays(hops, destination)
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

// appendRelays adds the relay of a node's cell and, for a wired cell, those that would replace it.
func (n *Network) appendRelays(hops []*fleet.Station, node *fleet.Station) []*fleet.Station {
	cell := n.placement.FindAreaCell(node.ID)
	if hops = append(hops, cell.Relay); !cell.IsWired() {
		return hops
	}
	if cell.SecondaryRelay != nil {
		hops = append(hops, cell.SecondaryRelay)
	}
	if field := n.placement.FindFieldCell(node.ID); field != nil {
		hops = append(hops, field.Relay)
	}
	return slices.DeleteFunc(hops, func(hop *fleet.Station) bool { return hop.ID == n.config.Self.ID })
}

func (n *Network) routeEnvelope(now clock.Now, envelope *wire.Envelope) {
	source, destination := n.config.Fleet.FindByID(envelope.Source), n.config.Fleet.FindByID(envelope.Destination)
	if source == nil || destination == nil || destination.ID == n.config.Self.ID {
		return
	}
	hops, isOwn := n.listHops(source, destination), source.ID == n.config.Self.ID
	n.sendEnvelope(now, envelope, hops, isOwn && (source.IsCentre || destination.IsCentre))
	// A station whose relay reports its liveness keeps no path to the centre open.
	if cell := n.placement.FindAreaCell(destination.ID); isOwn && source.IsCentre && cell != nil && cell.IsWired() && !destination.RelayOnly {
		if l := n.transport.EnsureLink(destination.ID); l.IsReachable() && l.GetSilence(now.Mono) > directPathLifetime {
			n.sendEnvelope(now, envelope, hops[1:], false)
		}
	}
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
			if index == 0 && envelope.Class == wire.ClassNormal && !n.node.AllowAlternatePeer(now) {
				return
			}
		case index > 0 && !n.node.AllowHandshake(now, l), l.GetQueuedBytes() > maxControlBacklog:
			return
		case hop.ID == envelope.Destination && repeatsEndToEnd:
			l.SendDatagram(now, n.encodeEnvelope(*envelope, hop.ID), demand, now.Mono+controlLifetime)
			return
		default:
			l.SendMessage(now, n.encodeEnvelope(*envelope, hop.ID), demand, now.Mono+controlLifetime)
			return
		}
	}
}

func (n *Network) receiveEnvelope(now clock.Now, l *transport.Link, message []byte) (isValid bool) {
	sender := l.Peer().ID
	envelope, err := wire.DecodeEnvelope(message, sender, n.config.Self.ID)
	switch {
	case err != nil || len(envelope.Body) == 0 || envelope.Source != sender && rpc.IsDirectPacket(envelope.Body):
		return false
	case envelope.Source != sender && !n.placement.CanRelay(sender):
		// Only a relay may speak for another station.
		n.recordRelayMismatch(now, envelope.Source)
		return false
	case envelope.Destination == n.config.Self.ID && n.isForgedOrder(&envelope, sender):
		return false
	case envelope.Destination == n.config.Self.ID:
		n.recordControlArrival(now, envelope.Source, sender)
		return n.rpc.Receive(now, envelope.Source, envelope.Body) == nil
	case !n.placement.CanRelay(n.config.Self.ID):
	case !n.allowForwarding(now, &envelope, len(message)):
		// A lower rate delays recovery, which is worth it only for the decisions of a field relay that has replaced wired ones.
		if (*host)(n).HasWiredTower() && n.node.CountActive() > 0 {
			n.budgets.droppingUntil = now.Mono + controlBurst
		}
	default:
		// A relay passes a message on only toward its own cell or from it, so none can circle.
		if destination := n.placement.FindAreaCell(envelope.Destination); envelope.Source == sender || destination != nil && destination == n.home {
			n.routeEnvelope(now, &envelope)
		}
	}
	return true
}
