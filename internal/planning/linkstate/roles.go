package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// getPollTime returns the time for a keepalive on each link of cell, at share of its relay.
func getPollTime(cell *placement.Cell, share float64) time.Duration {
	seconds := keepaliveBytes * float64(len(cell.Members)) / (share * cell.Capacity.GetCellRate())
	if cell.IsWired() {
		// A field relay has the best link of its cell, and a wired one may be far faster than any.
		seconds = max(seconds, keepaliveBytes/(share*scheduler.GetUsableRate(cell.SlowestRate)))
	}
	return clock.FromSeconds(seconds)
}

func getProbeInterval(cell *placement.Cell) time.Duration {
	return min(max(getPollTime(cell, keepaliveShare), minProbeInterval), maxKeepaliveInterval)
}

// getMinKeepalive returns transport.Role.MinKeepalive for the links of cell.
func getMinKeepalive(cell *placement.Cell) time.Duration {
	return max(getProbeInterval(cell), minKeepaliveInterval)
}

// MayNeedWakeup reports whether the modems of a new decision's stations may have to leave an idle state first. The links of
// this station stand for those that it cannot see.
func (s *Monitor) MayNeedWakeup(now time.Duration) bool {
	return slices.ContainsFunc(s.config.Transport.ListLinks(), func(l *transport.Link) bool { return l.MayNeedWakeup(now) })
}

// getCellRole returns the role of a link of cell, such that its idle traffic fits the cell's relay.
func getCellRole(cell *placement.Cell) transport.Role {
	return transport.Role{HasAdvert: true, Keepalive: max(getProbeInterval(cell), keepaliveInterval), ProbeSpacing: getPollTime(cell, startShare)}
}

// getHomeRole returns the role of a member's link to its relay.
func (s *Monitor) getHomeRole() transport.Role {
	role := getCellRole(s.home)
	role.MinKeepalive, role.KeepsBackupOpen = getMinKeepalive(s.home), true
	if s.home.IsWired() && s.conditions.IsIdle {
		// A member of a live decision needs clock samples as often as with any relay, to learn of a pause in time.
		role.IdleKeepalive = maxKeepaliveInterval
	}
	return role
}

// updateWiredRoles applies the advert of a member's wired relay to the keepalives.
func (s *Monitor) updateWiredRoles(now clock.Now) {
	setRole := func(peer *fleet.Station, role transport.Role) {
		if l := s.config.Transport.EnsureLink(peer.ID); l.GetRole() != role {
			l.SetRole(now, role)
		}
	}
	if setRole(s.home.Relay, s.getHomeRole()); s.home.SecondaryRelay != nil {
		setRole(s.home.SecondaryRelay, s.getSecondaryRole())
	}
}

// getSecondaryRole returns the role of a member's link to the cell node that does not serve it. That needs only a session and an
// open NAT, which frames without an answer maintain unless they are often lost.
func (s *Monitor) getSecondaryRole() transport.Role {
	role := getCellRole(s.home)
	switch {
	case !s.home.IsWired():
	case s.conditions.IsIdle && s.conditions.Loss < maxIdleLoss:
		role.NATRefresh, role.Keepalive = maxKeepaliveInterval, secondaryKeepaliveInterval
	default:
		role.Keepalive = maxKeepaliveInterval
	}
	return role
}

// getStartWindow returns the time over which the stations of a cell, which may all start together,
// spread their first contacts with their relay.
func getStartWindow(role transport.Role) time.Duration {
	return clock.Scale(role.ProbeSpacing, float64(handshakeBytes)/keepaliveBytes)
}

// getPassiveKeepalive returns the keepalive of the end of a link that sends one only if the other has not.
func getPassiveKeepalive(role transport.Role) time.Duration { return role.Keepalive + role.Keepalive/8 }

// isIdle returns wire.Advert.IsIdle. A relay that has just started, or taken over, has yet to see its load.
func (s *Monitor) isIdle(now time.Duration) bool {
	return s.cell.IsWired() && s.routeRate.Get(now) < minBusyRouteRate && now > max(s.startedAt+inheritedLossLifetime, s.inheritsLossUntil)
}

// getMemberRole returns the role of a relay's links to its members.
func (s *Monitor) getMemberRole(now time.Duration) transport.Role {
	role := getCellRole(s.cell)
	if s.isIdle(now) {
		role.Keepalive = maxKeepaliveInterval
	}
	role.MinKeepalive = getMinKeepalive(s.cell)
	role.IsInCell, role.MeasuresLoss, role.KeepsBackupOpen, role.Keepalive = true, true, true, getPassiveKeepalive(role)
	if now < s.delays.probeUntil {
		role.Keepalive = min(role.Keepalive, getProbeInterval(s.cell)+getProbeInterval(s.cell)/8)
	}
	return role
}

// updateMemberRoles starts and ends a relay's probing.
func (s *Monitor) updateMemberRoles(now clock.Now) {
	role := s.getMemberRole(now.Mono)
	for _, l := range s.config.Transport.ListLinks() {
		if l.GetRole().IsInCell && l.GetRole() != role {
			l.SetRole(now, role)
		}
	}
}

// SetFleet gives each link that every decision may need its role, which keeps it open. Measurements stay.
func (s *Monitor) SetFleet(now clock.Now, self *fleet.Station, p *placement.Placement) {
	t := s.config.Transport
	wasRelay := s.cell != nil
	s.ranking.wiredCells, s.ranking.fieldCell, s.ranking.nextPlacement = p.ListWiredCells(self.ID), p.FindFieldCell(self.ID), nil
	s.self, s.conditions.Placement, s.home, s.cell, s.measuredPeers = self, p, p.FindAreaCell(self.ID), p.FindServedCell(self.ID), nil
	if wasRelay && s.cell == nil {
		// The peers learn that the node has stopped serving, and a later start is announced again.
		s.publisher.forMembers, s.publisher.forPeers = publication{version: s.publisher.forMembers.version}, publication{version: max(s.publisher.forMembers.version, s.publisher.forPeers.version) + 1}
	}
	if !wasRelay && s.cell != nil && s.conditions.IsMeasured {
		s.inheritsLossUntil, s.inheritedClasses = now.Mono+inheritedLossLifetime, slices.Clone(s.conditions.Classes)
	}
	if !wasRelay && s.cell != nil && s.ranking.resignedUntil != 0 {
		s.delays.forgetSamples()
		s.slowdown = slowdown{}
	}
	s.isActingSecondary = false
	if s.findSecondaryRelayCell(self.ID) == nil {
		s.publisher.secondaryRelayReport = nil
	}
	s.config.Timers.Set(&s.timer, now.Mono)
	for _, l := range t.ListLinks() {
		// The other cell nodes must hear of a resignation, and so must the members if no secondary one takes over.
		if l.SetRole(now, transport.Role{HasAdvert: s.hasResigned && (l.Peer().ID.IsCell() || s.ranking.isDraining)}); wasRelay && l.GetRole().HasAdvert {
			l.Announce(now)
		}
	}
	t.SetHomeRelay(nil)
	if s.home == nil {
		t.SetProbeSpacing(wiredProbeSpacing)
		return
	}
	role := getCellRole(s.home)
	t.SetProbeSpacing(role.ProbeSpacing)
	switch {
	case s.cell != nil:
		s.openMemberLinks(now, s.getMemberRole(now.Mono), 0)
		s.openPeerLinks(now, role)
		for index := 0; !wasRelay && !s.conditions.IsMeasured && index < len(t.ListLinks()); index++ {
			if l := t.ListLinks()[index]; l.HasSession() {
				s.MeasureLink(now, l)
			}
		}
	case self.RelayOnly:
		// A failover that began with a handshake for each member would overflow the tower.
		role.IsInCell, role.Keepalive = true, secondaryKeepaliveInterval
		s.openMemberLinks(now, role, getStartWindow(role))
		s.config.Scheduler.SetIdle(true)
	default:
		s.keepOpen(now, s.home.Relay, s.getHomeRole(), 0)
	}
	if s.cell == nil {
		t.SetHomeRelay(t.EnsureLink(s.home.Relay.ID))
	}
	s.openWiredLinks(now)
}

// openMemberLinks contacts the members that have not made contact themselves, which they do after delay.
func (s *Monitor) openMemberLinks(now clock.Now, role transport.Role, delay time.Duration) {
	for _, member := range s.home.Members {
		if member.ID != s.self.ID {
			s.keepOpen(now, member, role, delay+2*getStartWindow(role)+memberContactDelay)
		}
	}
}

// openWiredLinks opens the links to the tower's other cell nodes. A relay also opens one to each wired relay that is lost,
// to see its return, and to all others once its tower has lost both of its own.
func (s *Monitor) openWiredLinks(now clock.Now) {
	p, role := s.conditions.Placement, getCellRole(s.home)
	delay := getStartWindow(role)
	if s.self.RelayOnly {
		role, delay = transport.Role{HasAdvert: true, Keepalive: wiredKeepaliveInterval}, 0
	}
	for index := 0; s.cell != nil && index < len(p.ListWiredRelays()); index++ {
		if relay := p.ListWiredRelays()[index]; p.IsLost(relay) || !s.home.IsWired() && len(s.ranking.wiredCells) > 0 {
			s.keepOpen(now, p.FindNearestCellRelay(s.self, relay), role, delay)
		}
	}
	if s.self.RelayOnly && s.cell == nil {
		role.Keepalive = standbyKeepaliveInterval
	} else if !s.self.RelayOnly {
		role = s.getSecondaryRole()
	}
	for _, cell := range s.ranking.wiredCells {
		if cell.Relay.ID != s.self.ID && (cell != s.home || s.self.RelayOnly) {
			s.keepOpen(now, cell.Relay, role, delay)
		}
	}
}

// openPeerLinks opens the links to the nearest relays of other cells, and returns the longest delay of a first handshake.
func (s *Monitor) openPeerLinks(now clock.Now, role transport.Role) (maxDelay time.Duration) {
	startWindow := getStartWindow(role)
	peerCount := int(keepaliveShare * s.home.Capacity.GetCellRate() * role.Keepalive.Seconds() / keepaliveBytes * 2)
	peers := s.conditions.Placement.ListNearestRelays(s.home.Relay, min(max(peerCount, 2*measuredPeerCount), maxWarmPeers))
	if s.self.RelayOnly {
		peers = peers[:min(len(peers), maxWiredPeers)]
	} else {
		// A path through two NATs opens only if both ends send.
		peers = append(peers, slices.DeleteFunc(s.conditions.Placement.ListAdjacentRelays(s.home.Relay), func(relay *fleet.Station) bool { return slices.Contains(peers, relay) })...)
	}
	s.measuredPeers = peers[:min(len(peers), measuredPeerCount)]
	for rank, peer := range peers {
		delay, peerRole := clock.Scale(startWindow, float64(rank)/float64(len(s.home.Members))), role
		peerRole.MeasuresLoss = s.cell != nil && s.isCellSmall() && !s.self.RelayOnly && !peer.RelayOnly
		if len(s.home.Members) == 1 && rank == 0 && !s.self.RelayOnly {
			peerRole.MinKeepalive = getMinKeepalive(s.home) // No member keeps this relay's modem awake.
		}
		// Nor does a member test its links. The second peer does if the first is down.
		peerRole.KeepsBackupOpen = len(s.home.Members) == 1 && rank < witnessCount && s.self.HasBackup()
		// Of two relays the one with the lower ID goes first, so that they rarely shake hands twice.
		if peer.ID < s.self.ID {
			delay, peerRole.Keepalive = delay+startWindow+2*s.self.Link.GetHopTime(peer.Link, handshakeBytes), getPassiveKeepalive(role)
		}
		s.keepOpen(now, peer, peerRole, delay)
		maxDelay = max(maxDelay, delay+startWindow)
	}
	return maxDelay
}
