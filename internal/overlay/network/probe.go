package network

import (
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

// AnnouncePause sends an area relay's clock sample to its members.
func (n *Network) AnnouncePause(now clock.Now) {
	if n.cell == nil {
		return
	}
	for _, member := range n.cell.Members {
		if member.ID != n.config.Self.ID {
			n.transport.EnsureLink(member.ID).Measure(now, clockProbeCount)
		}
	}
}
