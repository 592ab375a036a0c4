package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// RequestAcks asks peers for an acknowledgement, which has a clock sample if the station has been silent.
func (n *Network) RequestAcks(now clock.Now, peers []fleet.StationID) {
	for _, peer := range peers {
		if n.config.Fleet.FindByID(peer) != nil {
			n.transport.EnsureLink(n.config.Sessions.ChooseNode(peer)).Announce(now)
		}
	}
}

// GetRelayRoundTrip returns the mean round trip to the station's relay, or for a field relay to its secondary one. It is zero without either.
func (l *layers) GetRelayRoundTrip() time.Duration {
	switch {
	case l.home == nil || l.config.Self.RelayOnly:
		return 0
	case l.cell == nil:
		return l.transport.EnsureLink(l.home.Relay.ID).GetRoundTrip()
	case l.cell.SecondaryRelay != nil:
		return l.transport.EnsureLink(l.cell.SecondaryRelay.ID).GetRoundTrip()
	default:
		return 0
	}
}

// AnnouncePause sends a relay's clock sample to its members. A cell node does so even if it does not serve, since what it
// sent before it knew of the pause would dispute their clocks until the next keepalive.
func (n *Network) AnnouncePause(now clock.Now) {
	if n.config.Self.ID.IsCell() {
		for _, l := range n.transport.ListLinks() {
			if l.HasSession() && !l.Peer().RelayOnly {
				l.Announce(now)
			}
		}
		return
	}
	if n.cell == nil {
		return
	}
	for _, member := range n.cell.Members {
		if member.ID != n.config.Self.ID {
			n.transport.EnsureLink(member.ID).Measure(now, clockProbeCount)
		}
	}
}

// IsRelaying reports whether any decision depends on this node as a relay.
func (n *Network) IsRelaying() bool { return n.node.CountActive() > 0 }
