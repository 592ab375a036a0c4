package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// A station is detached if it runs and has lost the wired relays of its tower, which still serve others. To those it looks dead,
// so the word of a field relay that hears it must reach the initiators:
//
//   - A field relay contacts each of its members that the wired relay reports as unreachable, which opens its NAT.
//   - A detached station lists its lost relays in its advert. So does the field relay of a detached tower, to those of other towers.
//   - A field relay that hears such an advert names the sender in its own, and its wired relay publishes that as an anomaly.
//     prediction.Conditions then routes through field relays.

// isStandbyFieldRelay reports whether the station follows a wired relay, and is the relay or secondary relay of its field cell.
func (s *Monitor) isStandbyFieldRelay() bool {
	cell := s.ranking.fieldCell
	return cell != nil && s.home.IsWired() && (cell.Relay.ID == s.self.ID || cell.SecondaryRelay != nil && cell.SecondaryRelay.ID == s.self.ID)
}

// watchUnreachableMembers keeps a link open to each member that would turn to this field relay. watchLowerRanks has the links to field relays.
func (s *Monitor) watchUnreachableMembers(now clock.Now) {
	cell := s.ranking.fieldCell
	isFirst := cell.Relay.ID == s.self.ID || s.conditions.IsCutFromWiredRelay(cell.Relay.ID)
	for _, member := range cell.Members {
		l := s.config.Transport.FindLink(member.ID)
		switch isOpen := l != nil && l.GetRole().Keepalive > 0; {
		case member == cell.Relay || member == cell.SecondaryRelay:
		case isFirst && s.conditions.IsCutFromWiredRelay(member.ID):
			if !isOpen {
				s.keepOpen(now, member, getCellRole(cell), 0)
			}
		case isOpen:
			l.SetRole(now, transport.Role{})
		}
	}
}

// listDetachedPeers returns the stations whose recent adverts list all wired relays of their towers as lost. Another tower counts
// only while its wired relay has lost it too, since its field relay does not announce a return.
func (s *Monitor) listDetachedPeers(now time.Duration) (detached []fleet.StationID) {
	for _, l := range s.config.Transport.ListLinks() {
		id, p := l.Peer().ID, s.peers[l.Peer().ID]
		if p == nil || !l.Peer().CanBeMember() || !l.IsReachable() || now-p.heardAt >= 2*maxKeepaliveInterval || !s.conditions.Placement.HasLostWiredRelays(id, p.advert.LostRelays) {
			continue
		}
		if s.conditions.Placement.HaveSameSite(id, s.self.ID) || s.conditions.IsTowerCutFromWiredRelay(id) {
			detached = append(detached, id)
		}
	}
	return detached
}

// updateDetachedPeers sets what the advert of a station that serves no cell says of detached stations.
func (s *Monitor) updateDetachedPeers(now clock.Now) {
	var detached, lost []fleet.StationID
	if s.isStandbyFieldRelay() {
		s.watchUnreachableMembers(now)
		detached = s.listDetachedPeers(now.Mono)
	}
	if len(detached) > 0 || s.isDetached() {
		lost = s.conditions.Placement.ListLostRelays()
	}
	if u := &s.publisher; !slices.Equal(detached, u.detached) || !slices.Equal(lost, u.lostRelays) {
		u.detached, u.lostRelays = detached, lost
		u.publishMemberAdvert()
		u.forPeers.version++
		s.config.Transport.EnsureLink(s.home.Relay.ID).Announce(now)
	}
}

// isDetached reports whether the station follows a field relay that itself still follows a wired one.
func (s *Monitor) isDetached() bool {
	if s.cell != nil || s.home == nil || s.home.IsWired() || len(s.ranking.wiredCells) == 0 {
		return false
	}
	return !slices.ContainsFunc(s.ranking.listRelays(len(s.ranking.wiredCells)), func(relay *fleet.Station) bool { return s.ensurePeer(relay.ID).service.isServing })
}

// addDetachedAnomalies adds what the field relays of a wired cell have heard to its anomalies.
func (s *Monitor) addDetachedAnomalies(anomalies []wire.Anomaly) []wire.Anomaly {
	for _, member := range s.cell.Members {
		if p := s.peers[member.ID]; p != nil && s.config.Transport.FindLink(member.ID).IsReachable() {
			for _, id := range p.advert.DetachedStations {
				switch index := slices.IndexFunc(anomalies, func(a wire.Anomaly) bool { return a.Station == id }); {
				case index >= 0 && anomalies[index].IsUnreachable:
					anomalies[index] = wire.Anomaly{Station: id, IsReplaced: true}
				case index < 0 && !s.conditions.Placement.HaveSameSite(id, s.self.ID):
					anomalies = append(anomalies, wire.Anomaly{Station: id, IsReplaced: true, IsUnreachable: true})
				}
			}
		}
	}
	return anomalies
}

// GetPlanningConditions returns the conditions for a new decision of members. The result must not be modified.
func (s *Monitor) GetPlanningConditions(members []*fleet.Station) *prediction.Conditions {
	if !s.isDetached() {
		return s.conditions.ForGroup(members)
	}
	// The other members still have their wired relays, and their NATs may admit no other.
	conditions, relay := s.conditions, s.home.Relay
	conditions.Anomalies = []wire.Anomaly{{Station: s.self.ID, IsReplaced: true}}
	if !s.config.Transport.EnsureLink(relay.ID).IsReachable() && s.home.SecondaryRelay != nil {
		conditions.Anomalies, relay = append(conditions.Anomalies, wire.Anomaly{Station: relay.ID, IsUnreachable: true}), s.home.SecondaryRelay
	}
	// Without that relay's word, it may be about to take the tower over.
	advert := &s.ensurePeer(relay.ID).advert
	if !slices.Contains(advert.DetachedStations, s.self.ID) {
		return &s.conditions
	}
	conditions.Placement = conditions.Placement.WithLostRelays(advert.LostRelays)
	return &conditions
}
