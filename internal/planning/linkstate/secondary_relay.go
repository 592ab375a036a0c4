package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// Once it has lost its relay by the rules of lost_relays.go, a field secondary relay measures the delays to the members and to other
// towers, and publishes their anomalies in the relay's place. Classes, loss and load stay those of the relay's last advert.

// takeover is the state of an acting secondary relay.
type takeover struct {
	// The secondary relay has opened its links at startedAt, and their first measurement ends at measuredAt.
	startedAt, measuredAt time.Duration
	// inherited holds the anomalies that it knew then, and has yet to replace.
	inherited []wire.Anomaly
}

// hasFieldSecondaryRelay is false for a wired cell, whose secondary relay serves once it has taken over.
func hasFieldSecondaryRelay(cell *placement.Cell) bool {
	return cell.SecondaryRelay != nil && !cell.IsWired()
}

// findSecondaryRelayCell returns the field cell whose secondary relay is station, or nil.
func (v *view) findSecondaryRelayCell(station fleet.StationID) *placement.Cell {
	if cell := v.conditions.Placement.FindAreaCell(station); cell != nil && hasFieldSecondaryRelay(cell) && cell.SecondaryRelay.ID == station {
		return cell
	}
	return nil
}

// findSecondaryRelayReport returns the secondary relay of cell if its advert supersedes that of the relay, or nil. That lasts until the
// relay's next measured advert.
func (v *view) findSecondaryRelayReport(cell *placement.Cell) *peer {
	if !hasFieldSecondaryRelay(cell) {
		return nil
	}
	relay, secondaryRelay := v.ensurePeer(cell.Relay.ID), v.peers[cell.SecondaryRelay.ID]
	if secondaryRelay == nil || len(secondaryRelay.advert.Classes) == 0 {
		return nil
	}
	relay.isSuperseded = relay.isSuperseded || secondaryRelay.heardAt > relay.heardAt && !v.config.Transport.FindLink(cell.Relay.ID).IsReachable()
	if !relay.isSuperseded {
		return nil
	}
	return secondaryRelay
}

// needsSecondaryRelayLink reports whether the link to the secondary relay of another cell must be open even if no decision uses that cell.
func (s *Monitor) needsSecondaryRelayLink(now time.Duration, cell *placement.Cell) bool {
	if !hasFieldSecondaryRelay(cell) || s.config.Transport.FindLink(cell.Relay.ID).IsReachable() {
		return false
	}
	// Two acting secondary relays first contact each other's relay, so neither hears the other.
	secondaryRelay := s.peers[cell.SecondaryRelay.ID]
	return s.isActingSecondary || secondaryRelay != nil && secondaryRelay.heardAt > 0 && now-secondaryRelay.heardAt < advertLifetime
}

// updateTakeover starts, continues and ends the monitor of a secondary relay.
func (s *Monitor) updateTakeover(now clock.Now) {
	relay := s.config.Transport.EnsureLink(s.home.Relay.ID)
	if !s.isActingSecondary && s.ranking.confirmLoss(now, relay) {
		s.isActingSecondary, s.takeover = true, takeover{startedAt: now.Mono, inherited: s.listInheritedAnomalies()}
		s.takeover.measuredAt = now.Mono + s.openSecondaryRelayLinks(now) + s.getMeasurementTimeout()
	}
	if relay.IsReachable() {
		s.publisher.secondaryRelayReport, s.publisher.forMembers.encoded = nil, nil
	}
	switch {
	case !s.isActingSecondary:
	case relay.IsReachable():
		s.SetFleet(now, s.self, s.conditions.Placement) // This closes the links of the takeover.
	default:
		s.updateActingSecondaryRelay(now)
	}
}

// openSecondaryRelayLinks returns the longest delay of a first handshake.
func (s *Monitor) openSecondaryRelayLinks(now clock.Now) (maxDelay time.Duration) {
	role := getCellRole(s.home)
	memberRole := role
	memberRole.Keepalive = getPassiveKeepalive(role)
	for _, member := range s.home.Members {
		if member.ID != s.self.ID && member.ID != s.home.Relay.ID {
			s.keepOpen(now, member, memberRole, 0)
			s.config.Transport.EnsureLink(member.ID).Measure(now, peerProbeCount)
		}
	}
	maxDelay = s.openPeerLinks(now, role)
	for _, relay := range s.measuredPeers {
		s.config.Transport.EnsureLink(relay.ID).Measure(now, peerProbeCount)
	}
	return maxDelay
}

func (s *Monitor) updateActingSecondaryRelay(now clock.Now) {
	advert := s.conditions.Advert
	if !advert.IsMeasured {
		advert = s.borrowAdvert()
	}
	own := s.delays.listSlowMembers()
	all, ownPaths := s.appendPeerAnomalies(now, slices.Clone(own), &advert)
	s.reviewInherited()
	s.delays.probeIdleLinks(now, false)
	if now.Mono < s.takeover.measuredAt || !advert.IsMeasured {
		return
	}
	advert.LostRelays = s.conditions.Placement.ListLostRelays()
	advert.Anomalies = s.limitAnomalies(mergeAnomalies(all, s.takeover.inherited))
	ownPaths = mergeAnomalies(ownPaths, slices.DeleteFunc(slices.Clone(s.takeover.inherited), func(a wire.Anomaly) bool { return !a.IsPath || a.Delay == 0 }))
	self := s.ensurePeer(s.self.ID)
	self.advert, self.heardAt = advert, now.Mono
	s.publisher.publish(now, &s.publisher.forMembers, &advert)
	// Classes without samples take no part in the receivers' pools.
	s.publisher.secondaryRelayReport = &wire.Advert{
		IsMeasured: true, Sync: s.sync.mean, HasDiskFault: s.sync.isFaulty, Loss: advert.Loss, Fade: advert.Fade, Classes: make([]wire.ClassDelay, len(advert.Classes)),
		Anomalies: s.limitAnomalies(append(own, listReportedPaths(ownPaths)...)),
	}
	s.publisher.publish(now, &s.publisher.forPeers, s.publisher.secondaryRelayReport)
}

// borrowAdvert returns the classes and loss of the nearest relay that has measured them, for a secondary relay that has never heard
// its own. Without one the result is not IsMeasured.
func (s *Monitor) borrowAdvert() wire.Advert {
	for _, relay := range s.measuredPeers {
		if advert := &s.ensurePeer(relay.ID).advert; advert.IsMeasured {
			return wire.Advert{IsMeasured: true, Loss: advert.Loss, Fade: advert.Fade, Classes: advert.Classes, Slowdown: 1}
		}
	}
	return wire.Advert{}
}

// listSlowMembers uses only the links' histories, since a secondary relay does not estimate its cell's queue.
func (m *delayMeter) listSlowMembers() (anomalies []wire.Anomaly) {
	for _, member := range m.home.Members {
		if member.ID == m.self.ID || member.ID == m.home.Relay.ID {
			continue
		}
		if excess, isKnown := m.measurePathExcess(member); isKnown && clock.FromSeconds(excess/2) > minSlowSync {
			anomalies = append(anomalies, wire.Anomaly{Station: member.ID, Delay: clock.FromSeconds(excess / 2)})
		}
	}
	return anomalies
}
