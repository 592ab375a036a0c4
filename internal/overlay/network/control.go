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
// need no handshake for each peer, and reach a station that only its relay can reach. hops.go has the failover.

// controlRouter carries the packets of the rpc.Endpoint, and those that a relay forwards. It owns their budgets and paths.
type controlRouter struct {
	*layers
	budgets controlBudgets
	paths   map[fleet.StationID]*controlPath
	// directAttemptAt is the earliest time at which a silent peer is next tried directly.
	directAttemptAt time.Duration
}

// routeEnvelope sends a message of this node.
func (r *controlRouter) routeEnvelope(now clock.Now, envelope *wire.Envelope, destination *fleet.Station) {
	self, hops := r.config.Self, r.listOwnHops(now, destination)
	r.sendEnvelope(now, envelope, hops, self.IsCentre || destination.IsCentre)
	// A station whose relay reports its liveness keeps no path to the centre open.
	if cell := r.placement.FindAreaCell(destination.ID); self.IsCentre && cell != nil && cell.IsWired() && !destination.RelayOnly {
		if l := r.transport.EnsureLink(destination.ID); l.IsReachable() && l.GetSilence(now.Mono) > directPathLifetime {
			r.sendEnvelope(now, envelope, hops[1:], false)
		}
	}
	if hops[0].ID != destination.ID && r.needsDirectCopy(now, destination.ID) {
		r.sendEnvelope(now, envelope, []*fleet.Station{destination}, false)
	}
}

// sendRelayedCopy follows a message between this node and a centre that has gone directly. hops starts with that direct hop.
// A station's copies leave the relay's link to the messages that have no other route.
func (r *controlRouter) sendRelayedCopy(now clock.Now, envelope *wire.Envelope, hops []*fleet.Station) (isSent bool) {
	relays := hops[1:]
	index := slices.IndexFunc(relays, func(relay *fleet.Station) bool { return r.transport.EnsureLink(relay.ID).IsReachable() })
	if !r.config.Self.IsCentre && index >= 0 && !r.chargeRelayLink(now, relays[index], envelope) {
		return false
	}
	r.sendEnvelope(now, envelope, relays, false) // That charges a centre's.
	return true
}

// sendEnvelope uses the first of hops that is reachable, or else the last. With repeatsEndToEnd, the link
// to the destination does not repeat the message.
func (r *controlRouter) sendEnvelope(now clock.Now, envelope *wire.Envelope, hops []*fleet.Station, repeatsEndToEnd bool) {
	for index, hop := range hops {
		switch l := r.transport.EnsureLink(hop.ID); {
		case !l.IsReachable() && index < len(hops)-1:
			l.Probe(now)
			if index == 0 && envelope.Class == wire.ClassNormal && !r.node.AllowAlternatePeer(now) {
				return
			}
		case index > 0 && !r.node.AllowHandshake(now, l), r.config.Self.IsCentre && !r.chargeRelayLink(now, hop, envelope):
			return
		default:
			r.sendOnLink(now, envelope, l, repeatsEndToEnd && hop.ID == envelope.Destination)
			return
		}
	}
}

// sendDetour is for a message that a relay of the destination could not deliver. Most such destinations are down, so the message
// waits on no link, and a link with a keepalive gets no further probe. A field relay of a lower rank has no reservation for it, and
// so gets only its own link's share.
func (r *controlRouter) sendDetour(now clock.Now, envelope *wire.Envelope, hops []*fleet.Station) {
	for _, hop := range hops {
		switch l := r.transport.EnsureLink(hop.ID); {
		case !r.node.AllowHandshake(now, l):
		case l.IsReachable():
			if r.chargeRelayLink(now, hop, envelope) {
				r.sendOnLink(now, envelope, l, false)
			}
			return
		case l.GetRole().Keepalive == 0:
			l.Probe(now)
		}
	}
}

func getControlInterval(l *transport.Link) time.Duration {
	return max(controlInterval, l.GetRole().ProbeSpacing)
}

func (r *controlRouter) sendOnLink(now clock.Now, envelope *wire.Envelope, l *transport.Link, isDatagram bool) {
	demand := scheduler.Demand{DueAt: now.Mono + controlDelay, Interval: getControlInterval(l)}
	switch {
	case l.GetQueuedBytes() > maxControlBacklog:
	case isDatagram:
		l.SendDatagram(now, r.encodeEnvelope(*envelope, l.Peer().ID), demand, now.Mono+controlLifetime)
	default:
		l.SendMessage(now, r.encodeEnvelope(*envelope, l.Peer().ID), demand, now.Mono+controlLifetime)
	}
}

// forwardEnvelope passes on a message of another node.
func (r *controlRouter) forwardEnvelope(now clock.Now, envelope *wire.Envelope, sender fleet.StationID, messageBytes int) {
	destination := r.config.Fleet.FindByID(envelope.Destination)
	if destination == nil || r.config.Fleet.FindByID(envelope.Source) == nil || envelope.HopCount == wire.MaxHopCount {
		return
	}
	envelope.HopCount++
	hops, isDetour := r.listForwardingHops(envelope.Source, sender, destination)
	switch {
	case !r.allowForwarding(now, envelope, messageBytes, hops[0]):
		// A lower rate delays recovery, which is worth it only for the decisions of a field relay that has replaced wired ones.
		if r.HasWiredTower() && r.node.CountActive() > 0 {
			r.budgets.droppingUntil = now.Mono + controlBurst
		}
	case isDetour:
		r.sendDetour(now, envelope, hops)
	case hops[0].ID != destination.ID:
		r.sendEnvelope(now, envelope, hops, false)
	default:
		l := r.transport.EnsureLink(destination.ID)
		// The copy on a suspected link finds the destination's return, and reaches it after a short outage.
		if r.sendOnLink(now, envelope, l, false); !l.IsReachable() {
			r.sendDetour(now, envelope, hops[1:])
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
	case envelope.Destination == r.config.Self.ID && r.hasForgedSource(&envelope, sender):
		return false
	case envelope.Destination == r.config.Self.ID:
		r.recordControlArrival(now, envelope.Source, sender)
		r.readBackoff(now, &envelope)
		return r.rpc.Receive(now, envelope.Source, envelope.Body) == nil
	case r.placement.CanRelay(r.config.Self.ID):
		r.forwardEnvelope(now, &envelope, sender, len(message))
	}
	return true
}
