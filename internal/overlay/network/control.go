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
)

// Control messages travel through the two stations' relays. They then share frames with the levels,
// need no handshake for each peer, and reach a station that only its relay can reach. A hop that is
// suspected is skipped.

// controlRouter carries the packets of the rpc.Endpoint, and those that a relay forwards. It owns their budgets and paths.
type controlRouter struct {
	*layers
	budgets controlBudgets
	paths   map[fleet.StationID]*controlPath
	// directAttemptAt is the earliest time at which a silent peer is next tried directly.
	directAttemptAt time.Duration
}

// listHops returns the stations through which this one can reach destination, in order of preference.
func (r *controlRouter) listHops(source, destination *fleet.Station) []*fleet.Station {
	self := r.config.Self
	hops := make([]*fleet.Station, 0, 3)
	if r.home != nil && source.ID == self.ID && r.cell == nil {
		hops = r.appendRelays(hops, self)
	}
	if cell := r.placement.FindAreaCell(destination.ID); cell != nil && cell.Relay.ID != self.ID && (cell != r.home || !self.RelayOnly) {
		hops = r.appendRelays(hops, destination)
	}
	if source.ID == self.ID && (source.IsCentre || destination.IsCentre) {
		station := source
		if source.IsCentre {
			station = destination
		}
		if r.placement.FindServedCell(station.ID) != nil {
			// A relay has no relay of its own, so the nearest one forwards for it.
			hops = r.placement.ListNearestRelays(station, 1)
		}
		// A centre's link is fast, and each station keeps its path to it open.
		return append([]*fleet.Station{destination}, hops...)
	}
	return append(hops, destination)
}

// appendRelays adds the relay of a node's cell and, for a wired cell, those that would replace it.
func (r *controlRouter) appendRelays(hops []*fleet.Station, node *fleet.Station) []*fleet.Station {
	cell := r.placement.FindAreaCell(node.ID)
	if hops = append(hops, cell.Relay); !cell.IsWired() {
		return hops
	}
	if cell.SecondaryRelay != nil {
		hops = append(hops, cell.SecondaryRelay)
	}
	if field := r.placement.FindFieldCell(node.ID); field != nil {
		hops = append(hops, field.Relay)
	}
	return slices.DeleteFunc(hops, func(hop *fleet.Station) bool { return hop.ID == r.config.Self.ID })
}

func (r *controlRouter) routeEnvelope(now clock.Now, envelope *wire.Envelope) {
	source, destination := r.config.Fleet.FindByID(envelope.Source), r.config.Fleet.FindByID(envelope.Destination)
	if source == nil || destination == nil || destination.ID == r.config.Self.ID {
		return
	}
	hops, isOwn := r.listHops(source, destination), source.ID == r.config.Self.ID
	r.sendEnvelope(now, envelope, hops, isOwn && (source.IsCentre || destination.IsCentre))
	// A station whose relay reports its liveness keeps no path to the centre open.
	if cell := r.placement.FindAreaCell(destination.ID); isOwn && source.IsCentre && cell != nil && cell.IsWired() && !destination.RelayOnly {
		if l := r.transport.EnsureLink(destination.ID); l.IsReachable() && l.GetSilence(now.Mono) > directPathLifetime {
			r.sendEnvelope(now, envelope, hops[1:], false)
		}
	}
	if isOwn && hops[0].ID != destination.ID && r.needsDirectCopy(now, destination.ID) {
		r.sendEnvelope(now, envelope, []*fleet.Station{destination}, false)
	}
}

// sendEnvelope uses the first of hops that is reachable, or else the last. With repeatsEndToEnd, the link
// to the destination does not repeat the message.
func (r *controlRouter) sendEnvelope(now clock.Now, envelope *wire.Envelope, hops []*fleet.Station, repeatsEndToEnd bool) {
	demand := scheduler.Demand{DueAt: now.Mono + controlDelay}
	for index, hop := range hops {
		l := r.transport.EnsureLink(hop.ID)
		demand.Interval = max(controlInterval, l.GetRole().ProbeSpacing)
		switch {
		case !l.IsReachable() && index < len(hops)-1:
			l.Probe(now)
			if index == 0 && envelope.Class == wire.ClassNormal && !r.node.AllowAlternatePeer(now) {
				return
			}
		case index > 0 && !r.node.AllowHandshake(now, l), l.GetQueuedBytes() > maxControlBacklog:
			return
		case hop.ID == envelope.Destination && repeatsEndToEnd:
			l.SendDatagram(now, r.encodeEnvelope(*envelope, hop.ID), demand, now.Mono+controlLifetime)
			return
		default:
			l.SendMessage(now, r.encodeEnvelope(*envelope, hop.ID), demand, now.Mono+controlLifetime)
			return
		}
	}
}

func (r *controlRouter) receiveEnvelope(now clock.Now, l *transport.Link, message []byte) (isValid bool) {
	sender := l.Peer().ID
	envelope, err := wire.DecodeEnvelope(message, sender, r.config.Self.ID)
	switch {
	case err != nil || len(envelope.Body) == 0 || envelope.Source != sender && rpc.IsDirectPacket(envelope.Body):
		return false
	case envelope.Source != sender && !r.placement.CanRelay(sender):
		// Only a relay may speak for another station.
		r.recordRelayMismatch(now, envelope.Source)
		return false
	case envelope.Destination == r.config.Self.ID && r.isForgedOrder(&envelope, sender):
		return false
	case envelope.Destination == r.config.Self.ID:
		r.recordControlArrival(now, envelope.Source, sender)
		return r.rpc.Receive(now, envelope.Source, envelope.Body) == nil
	case !r.placement.CanRelay(r.config.Self.ID):
	case !r.allowForwarding(now, &envelope, len(message)):
		// A lower rate delays recovery, which is worth it only for the decisions of a field relay that has replaced wired ones.
		if r.HasWiredTower() && r.node.CountActive() > 0 {
			r.budgets.droppingUntil = now.Mono + controlBurst
		}
	default:
		// A relay passes a message on only toward its own cell or from it, so none can circle.
		if destination := r.placement.FindAreaCell(envelope.Destination); envelope.Source == sender || destination != nil && destination == r.home {
			r.routeEnvelope(now, &envelope)
		}
	}
	return true
}
