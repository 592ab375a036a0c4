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
func (n *Network) sendPackets(now clock.Now) (wakeAt time.Duration) {
	if !slices.ContainsFunc(rpc.Priorities[:], n.rpc.HasPacket) {
		return clock.Never
	}
	n.updateOwnBudgets(now)
	wakeAt = clock.Never
	for _, priority := range n.budgets.listPriorities() {
		for n.rpc.HasPacket(priority) {
			if delay := n.budgets.getDelay(now, priority); delay > 0 {
				wakeAt = min(wakeAt, now.Mono+delay)
				n.requestLoad(now)
				break
			}
			if packet, found := n.rpc.TakePacket(now, priority); found {
				n.budgets.chargePacket(now, &packet)
				n.sendPacket(now, &packet)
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

func (n *Network) sendPacket(now clock.Now, packet *rpc.Packet) {
	self, destination := n.config.Self, n.config.Fleet.FindByID(packet.Peer)
	if destination == nil {
		return
	}
	if self.IsCentre && packet.HasRequests {
		n.paceCentreRequests(now, destination, packet)
	}
	envelope := &wire.Envelope{Source: self.ID, Destination: packet.Peer, Class: getClass(packet.Priority), Body: packet.Payload}
	switch {
	case packet.IsDirect:
		if n.transport.EnsureLink(packet.Peer).HasSession() || n.node.AllowAlternatePeer(now) {
			n.sendEnvelope(now, envelope, []*fleet.Station{destination}, false)
		}
	case packet.NeedsProbe && (self.IsCentre || destination.IsCentre):
		// A centre's datagrams ask for no acknowledgement, so nothing else finds a lost session or a cut.
		direct := n.transport.EnsureLink(packet.Peer)
		direct.Probe(now)
		// A cut takes several seconds to be noticed, which is too long for an alarm or an operator. After that, routeEnvelope takes the relay.
		if n.routeEnvelope(now, envelope); envelope.Class != wire.ClassNormal && direct.IsReachable() {
			n.budgets.chargePacket(now, packet)
			n.sendEnvelope(now, envelope, n.listHops(self, destination)[1:], false)
		}
	default:
		// Each hop repeats what it loses, so a copy before the reply is due would only add load, and get a reply of its own.
		if packet.HasRequests && !self.IsCentre && !destination.IsCentre {
			n.rpc.DelayRetransmissions(packet, now.Mono+n.estimateRoundTrip(destination))
		}
		n.routeEnvelope(now, envelope)
	}
}

// estimateRoundTrip returns the time for a reply from destination, if each hop that has a station at one end is like the own link.
// It is zero unless that link is slow.
func (n *Network) estimateRoundTrip(destination *fleet.Station) time.Duration {
	cell := n.placement.FindAreaCell(destination.ID)
	if n.home == nil || cell == nil || n.GetRelayRoundTrip() < slowRoundTrip {
		return 0
	}
	path := slices.Compact([]fleet.StationID{n.config.Self.ID, n.home.Relay.ID, cell.Relay.ID, destination.ID})
	hopCount := len(path) - 1
	if cell != n.home && cell.IsWired() && n.home.IsWired() {
		hopCount--
	}
	return min(clock.Scale(n.GetRelayRoundTrip(), roundTripMargin*float64(hopCount)), maxRoundTripEstimate)
}
