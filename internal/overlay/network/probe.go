package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ProbePeer tests the direct path to a peer whose control messages go unanswered. Datagrams ask for no
// acknowledgement, so nothing else finds a lost session, or a cut that the relays can bypass.
func (n *Network) ProbePeer(now clock.Now, peer fleet.StationID) {
	if n.config.Fleet.FindByID(peer) != nil {
		n.transport.EnsureLink(peer).Probe(now)
	}
}

// RefreshClockSamples reports whether the clock samples would show any pause of this station before since.
// If not, it asks for new ones.
func (n *Network) RefreshClockSamples(now clock.Now, since time.Duration) (areFresh bool) {
	stale := n.config.Clocks.ListStalePeers(func(peer fleet.StationID) bool {
		return n.config.Fleet.FindByID(peer) == nil || n.transport.EnsureLink(peer).HasAckedSince(since)
	})
	for _, peer := range stale {
		n.transport.EnsureLink(peer).Announce(now)
	}
	return len(stale) == 0
}

// CanProvePause reports whether the clock samples would show a pause between start and end.
func (n *Network) CanProvePause(start, end time.Duration) bool {
	return n.config.Clocks.CanProvePauseSince(start, func(peer fleet.StationID) bool {
		return n.config.Fleet.FindByID(peer) != nil && n.transport.EnsureLink(peer).HasAckedSince(end)
	})
}

// AnnouncePause sends an area relay's clock sample to its members, and reports whether the station relays at all.
func (n *Network) AnnouncePause(now clock.Now) (isRelay bool) {
	if n.isAreaRelay() {
		for _, member := range n.cell.Members {
			if member.ID != n.config.Self.ID {
				n.transport.EnsureLink(member.ID).Measure(now, clockProbeCount)
			}
		}
	}
	return n.cell != nil || n.node.CountActive() > 0
}
