package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// RPC returns the station's endpoint. Its user takes the events, and the Network runs its timers and carries its packets.
func (n *Network) RPC() *rpc.Endpoint { return n.rpc }

// sendPackets sends what the budget allows, and returns when it allows more.
func (n *Network) sendPackets(now clock.Now) (wakeAt time.Duration) {
	wakeAt = clock.Never
	for _, priority := range rpc.Priorities {
		for n.rpc.HasPacket(priority) {
			budget := n.getOwnBudget(now)
			if delay := budget.GetPacingDelay(now); delay > 0 && priority != rpc.PriorityUrgent {
				wakeAt = min(wakeAt, now.Mono+delay)
				break
			}
			if packet, found := n.rpc.TakePacket(now, priority); found {
				if priority == rpc.PriorityUrgent {
					budget.Spend(now, len(packet.Payload))
				} else {
					budget.SpendPaced(now, len(packet.Payload))
				}
				n.sendPacket(now, &packet)
			}
		}
	}
	return wakeAt
}

func (n *Network) sendPacket(now clock.Now, packet *rpc.Packet) {
	destination := n.config.Fleet.FindByID(packet.Peer)
	if destination == nil {
		return
	}
	envelope := &wire.Envelope{Source: n.config.Self.ID, Destination: packet.Peer, IsUrgent: packet.Priority == rpc.PriorityUrgent, Body: packet.Payload}
	if packet.IsDirect {
		if n.transport.EnsureLink(packet.Peer).HasSession() || n.node.AllowAlternatePeer(now) {
			n.sendEnvelope(now, envelope, []*fleet.Station{destination}, false)
		}
		return
	}
	isCentrePathInDoubt := packet.IsRetry && (n.config.Self.IsCentre || destination.IsCentre)
	if isCentrePathInDoubt {
		n.ProbePeer(now, packet.Peer)
	}
	if n.routeEnvelope(now, envelope); isCentrePathInDoubt && envelope.IsUrgent {
		n.SendControlThroughRelay(now, packet.Peer, packet.Payload)
	}
}
