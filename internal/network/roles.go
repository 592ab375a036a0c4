package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/admission"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/placement"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/transport"
)

// getCellRate returns the bytes per second that can pass between a relay and its members.
func getCellRate(cell *placement.Cell) float64 {
	return admission.NewCapacity(cell.Relay.ID, cell.Capacity).GetCellRate()
}

// getCellRole returns the role of a link of cell, such that its idle traffic fits the cell's relay.
func getCellRole(cell *placement.Cell) transport.Role {
	secondsPerByte := float64(len(cell.Members)) / getCellRate(cell)
	return transport.Role{
		HasAdvert:    true,
		Keepalive:    min(max(clock.FromSeconds(keepaliveBytes*secondsPerByte/keepaliveShare), keepaliveInterval), maxKeepaliveInterval),
		ProbeSpacing: clock.FromSeconds(keepaliveBytes * secondsPerByte / startShare),
	}
}

// getStartWindow returns the time in which the stations of a cell, which may all start together, take
// turns to contact their relay.
func getStartWindow(role transport.Role) time.Duration {
	return clock.Scale(role.ProbeSpacing, float64(handshakeBytes)/keepaliveBytes)
}

// applyPlacement gives each link that every decision may need its role, which keeps it open.
func (n *Network) applyPlacement(now clock.Now) {
	self, p := n.config.Self, placement.Get(n.config.Fleet)
	n.placement, n.home, n.cell = p, p.FindAreaCell(self.ID), p.FindServedCell(self.ID)
	for _, l := range n.transport.ListLinks() {
		l.SetRole(now, transport.Role{})
	}
	capacity := scheduler.Capacity{Link: self.Link.Rate}
	if n.cell != nil {
		capacity = n.cell.Capacity
	}
	n.scheduler.SetCapacity(capacity)
	n.ledger.SetCapacity(now.Mono, admission.NewCapacity(self.ID, capacity))
	if n.home == nil {
		n.transport.SetProbeSpacing(wiredProbeSpacing)
		return
	}
	n.lease.SetCapacity(admission.NewCapacity(n.home.Relay.ID, n.home.Capacity), len(n.home.Members), scheduler.GetUsableRate(self.Link.Rate))
	role := getCellRole(n.home)
	n.transport.SetProbeSpacing(role.ProbeSpacing)
	startWindow := getStartWindow(role)
	keepOpen := func(peer *fleet.Station, role transport.Role, delay time.Duration) {
		l := n.transport.EnsureLink(peer.ID)
		if !l.HasSession() {
			l.DelayStart(now.Mono + delay + clock.Scale(startWindow, n.config.Random.Float64()))
		}
		l.SetRole(now, role)
	}
	if wired := p.FindWiredCell(self.ID); wired != nil {
		keepOpen(wired.Relay, transport.Role{Keepalive: role.Keepalive, ProbeSpacing: role.ProbeSpacing}, startWindow)
	}
	if !n.isAreaRelay() {
		keepOpen(n.home.Relay, role, 0)
		return
	}
	memberRole := transport.Role{IsInCell: true, HasAdvert: true, ProbeSpacing: role.ProbeSpacing}
	for _, member := range n.cell.Members {
		if member.ID != self.ID {
			n.transport.EnsureLink(member.ID).SetRole(now, memberRole)
		}
	}
	peerCount := int(keepaliveShare * getCellRate(n.cell) * role.Keepalive.Seconds() / keepaliveBytes * 2)
	peers := p.ListNearestRelays(self, min(max(peerCount, 2*measuredPeerCount), maxWarmPeers))
	n.survey.measuredPeers = peers[:min(len(peers), measuredPeerCount)]
	if others := p.ListNeighbors(self, 1); len(peers) == 0 && len(others) > 0 {
		// A clone at this relay's address is noticed only if the relay sends while it hears nothing.
		memberRole.Keepalive = role.Keepalive + role.Keepalive/8
		keepOpen(n.config.Fleet.FindByID(others[0]), memberRole, memberRole.Keepalive)
	}
	for rank, peer := range peers {
		// Of two relays the one with the lower ID goes first, so that they rarely shake hands twice.
		delay := clock.Scale(startWindow, float64(rank)/float64(len(n.cell.Members)))
		peerRole := role
		if peer.ID < self.ID {
			delay, peerRole.Keepalive = delay+startWindow+2*self.Link.GetHopTime(peer.Link, handshakeBytes), role.Keepalive+role.Keepalive/8
		}
		keepOpen(peer, peerRole, delay)
	}
}
