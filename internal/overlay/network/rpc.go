package network

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// RPC returns the station's endpoint. Its user takes the events, and the Network runs its timers and carries its packets.
func (n *Network) RPC() *rpc.Endpoint { return n.rpc }

// sendPackets sends what the budgets allow, and returns when they allow more.
func (r *controlRouter) sendPackets(now clock.Now) (wakeAt time.Duration) {
	if !slices.ContainsFunc(rpc.Priorities[:], r.rpc.HasPacket) {
		return clock.Never
	}
	r.updateOwnBudgets(now)
	wakeAt = clock.Never
	for _, priority := range r.budgets.listPriorities() {
		for r.rpc.HasPacket(priority) {
			if delay := r.budgets.getDelay(now, priority); delay > 0 {
				wakeAt = min(wakeAt, now.Mono+delay)
				r.requestLoad(now)
				break
			}
			if packet, found := r.rpc.TakePacket(now, priority); found {
				r.budgets.chargePacket(now, &packet)
				r.sendPacket(now, &packet)
			}
		}
	}
	return wakeAt
}

func getClass(priority rpc.Priority) wire.Class {
	switch priority {
	case rpc.PriorityCritical, rpc.PriorityPaced:
		return wire.ClassCritical
	case rpc.PriorityUrgent:
		return wire.ClassUrgent
	default:
		return wire.ClassNormal
	}
}

func (r *controlRouter) sendPacket(now clock.Now, packet *rpc.Packet) {
	self, destination := r.config.Self, r.config.Fleet.FindByID(packet.Peer)
	if destination == nil {
		return
	}
	if self.IsCentre && packet.HasRequests {
		r.paceCentreRequests(now, destination, packet)
	}
	envelope := &wire.Envelope{Source: self.ID, Destination: packet.Peer, Class: getClass(packet.Priority), Body: packet.Payload}
	if destination.IsCentre && !packet.HasRequests {
		r.addBackoff(now, envelope)
	}
	switch {
	case packet.IsDirect:
		if r.transport.EnsureLink(packet.Peer).HasSession() || r.node.AllowAlternatePeer(now) {
			r.sendEnvelope(now, envelope, []*fleet.Station{destination}, false)
		}
	case packet.NeedsProbe && (self.IsCentre || destination.IsCentre):
		// A centre's datagrams ask for no acknowledgement, so nothing else finds a lost session or a cut.
		direct := r.transport.EnsureLink(packet.Peer)
		direct.Probe(now)
		// A cut takes several seconds to be noticed, which is too long for an alarm or an operator. After that, routeEnvelope takes the relay.
		if r.routeEnvelope(now, envelope, destination); envelope.Class != wire.ClassNormal && direct.IsReachable() &&
			r.sendRelayedCopy(now, envelope, r.listOwnHops(now, destination)) {
			r.budgets.chargePacket(now, packet)
		}
	default:
		// Each hop repeats what it loses, so a copy before the reply is due would only add load, and get a reply of its own.
		if packet.HasRequests && !self.IsCentre && !destination.IsCentre {
			r.rpc.DelayRetransmissions(packet, now.Mono+r.estimateRoundTrip(destination, packet.Priority))
		}
		r.routeEnvelope(now, envelope, destination)
	}
}

// estimateRoundTrip returns the time for a reply from destination, if each hop that has a station at one end is like the own link.
// Urgent requests, whose retry interval is shorter than the waits for a frame on several hops, allow for those waits. For the
// others it is zero unless that link is slow.
func (r *controlRouter) estimateRoundTrip(destination *fleet.Station, priority rpc.Priority) time.Duration {
	cell := r.placement.FindAreaCell(destination.ID)
	if r.home == nil || cell == nil {
		return 0
	}
	hopTime := clock.Scale(r.GetRelayRoundTrip(), roundTripMargin)
	if priority == rpc.PriorityUrgent {
		hopTime += 2 * r.getFrameInterval()
	} else if r.GetRelayRoundTrip() < slowRoundTrip {
		return 0
	}
	path := slices.Compact([]fleet.StationID{r.config.Self.ID, r.home.Relay.ID, cell.Relay.ID, destination.ID})
	hopCount := len(path) - 1
	if cell != r.home && cell.IsWired() && r.home.IsWired() {
		hopCount--
	}
	return min(time.Duration(hopCount)*hopTime, maxRoundTripEstimate)
}

// getFrameInterval returns how long a control message may wait for a frame on a link of the own cell. It requires home.
func (r *controlRouter) getFrameInterval() time.Duration {
	neighbor := r.home.Relay
	if r.cell != nil && r.cell.SecondaryRelay != nil {
		neighbor = r.cell.SecondaryRelay
	}
	return getControlInterval(r.transport.EnsureLink(neighbor.ID))
}
