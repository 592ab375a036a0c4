package linkstate

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// listOwnAnomalies returns how the relay's cell and its members differ from what is usual.
func (s *Monitor) listOwnAnomalies() (anomalies []wire.Anomaly) {
	s.delays.lostCapacity += (1 - s.config.Scheduler.GetCapacityShare() - s.delays.lostCapacity) * capacityGain
	if s.isTowerDark() {
		s.delays.probeUntil = max(s.delays.probeUntil, s.updatedAt+lossConfirmationTime) // Keepalives would show its return late.
		return []wire.Anomaly{{Station: s.self.ID, IsCellWide: true, IsUnreachable: true}}
	}
	cellExcess := s.delays.getCellExcess()
	// A round trip has four crossings, two at each end.
	cell := wire.Anomaly{Station: s.self.ID, IsCellWide: true, Delay: clock.FromSeconds(cellExcess / 4), LostCapacity: s.delays.lostCapacity}
	cell.Delay = max(cell.Delay, s.poolingError)
	cell.Sync = s.delays.hostDelay.getExcess()
	if cell.Delay+cell.Sync > 0 || s.delays.isCongested() {
		anomalies = append(anomalies, cell)
	}
	for _, member := range s.cell.Members {
		anomaly := wire.Anomaly{IsUnreachable: !s.config.Transport.EnsureLink(member.ID).IsReachable() || s.hasDiskFault(member)}
		// A queue explains a difference between members only if their histories do not show it.
		history, class := &s.ensurePeer(member.ID).delay.history, s.delays.getClassMoments(member)
		steadyExcess := max(history.getBaseExcess(class, s.delays.getTolerance(member).Seconds()), history.getJitterExcess(class))
		if excess := s.delays.getExcess(member); excess > 2*cellExcess && !s.delays.isCongested() {
			anomaly.Delay = clock.FromSeconds((excess - cellExcess) / 2)
		} else if steadyExcess > cellExcess+minQueueDelay.Seconds() {
			anomaly.Delay = clock.FromSeconds((steadyExcess - cellExcess) / 2)
		}
		if member.ID == s.self.ID {
			anomaly.Delay = s.delays.getOwnLinkExcess(cell.Delay)
		}
		if sync, usual := s.getSync(member), clock.FromSeconds(s.conditions.GetUsualCrossing(member).Sync); sync > usual+minSlowSync {
			anomaly.Sync = sync - usual
		}
		if anomaly != (wire.Anomaly{}) {
			anomaly.Station = member.ID
			anomalies = append(anomalies, anomaly)
		}
	}
	if s.cell.IsWired() {
		return s.addDetachedAnomalies(anomalies)
	}
	return anomalies
}

// isTowerDark reports whether a cell node has lost several members, and has heard no other since.
func (s *Monitor) isTowerDark() bool {
	if !s.self.RelayOnly {
		return false
	}
	lostCount, lostSilence, reachableSilence := 0, clock.Never, clock.Never
	for _, member := range s.cell.Members {
		if l := s.config.Transport.EnsureLink(member.ID); l.IsReachable() {
			reachableSilence = min(reachableSilence, l.GetSilence(s.updatedAt))
		} else {
			lostCount, lostSilence = lostCount+1, min(lostSilence, l.GetSilence(s.updatedAt))
		}
	}
	return lostCount == len(s.cell.Members) || lostCount >= darkMemberCount && reachableSilence >= lostSilence
}

// appendPeerAnomalies adds those of other cells to the relay's own, as far as an advert has room. It also returns
// the paths that the relay has measured itself, and sets pooled.OmittedPaths.
func (s *Monitor) appendPeerAnomalies(now clock.Now, anomalies []wire.Anomaly, pooled *wire.Advert) (all, ownPaths []wire.Anomaly) {
	// With most of its members lost or slow, the relay cannot tell another's fault from its own.
	isImpaired := 2*len(anomalies) > len(s.home.Members) || len(anomalies) > 0 && anomalies[0].IsCellWide && anomalies[0].Delay > 0
	var unused, deputies []wire.Anomaly
	for _, l := range s.config.Transport.ListLinks() {
		cell := s.conditions.Placement.FindServedCell(l.Peer().ID)
		if cell == nil || cell == s.home {
			continue
		}
		var reported, secondaryRelayReported []wire.Anomaly
		secondaryRelay := s.findSecondaryRelayReport(cell)
		hasActingSecondaryRelay := secondaryRelay != nil && now.Mono-secondaryRelay.heardAt < advertLifetime
		if hasActingSecondaryRelay {
			secondaryRelayReported = slices.DeleteFunc(slices.Clone(secondaryRelay.advert.Anomalies), isPath)
		} else if p := s.ensurePeer(l.Peer().ID); now.Mono-p.heardAt < advertLifetime {
			if reported = p.advert.Anomalies; slices.ContainsFunc(reported, isPath) {
				reported = slices.DeleteFunc(slices.Clone(reported), isPath)
			}
			if p.loss.reviewLoss(now.Mono, &p.advert, pooled) {
				reported = append(slices.Clip(reported), wire.Anomaly{Station: cell.Relay.ID, IsCellWide: true, Loss: p.advert.Loss, Fade: p.advert.Fade})
			}
		}
		if role := l.GetRole(); !role.HasAdvert {
			role.HasAdvert = true // The relay is too far away for a keepalive.
			l.SetRole(now, role)
		}
		if isImpaired || !s.isUsed(now.Mono, l) {
			if hasActingSecondaryRelay && !isImpaired {
				reported, _ = s.reviewRelay(now, cell, nil)
			} else {
				s.watchWitness(now, cell, s.needsSecondaryRelayLink(now.Mono, cell))
			}
			unused = append(append(unused, reported...), secondaryRelayReported...)
			continue
		}
		reported, _ = s.reviewRelay(now, cell, reported)
		anomalies, deputies = append(append(anomalies, reported...), secondaryRelayReported...), s.delays.appendSlowSecondaryRelay(deputies, cell, reported)
	}
	s.paths.omitted = wire.OmittedPaths{}
	ownPaths = s.paths.listPathAnomalies(now.Mono, slices.Concat(anomalies, unused))
	anomalies = append(s.limitAnomalies(slices.Concat(anomalies, deputies, ownPaths, s.paths.listRemotePaths(now.Mono, ownPaths))), unused...)
	pooled.OmittedPaths = s.paths.omitted
	return anomalies[:min(len(anomalies), wire.MaxAnomalies)], ownPaths
}

// reviewRelay adds the state of a cell's relay to reported, which it does not modify. A relay that is lost
// or slow is replaced once this station's path to another station of the cell shows neither fault. A lost one
// at another tower is also replaced across a slow path, which a helper would have to cross too. While isWatching, the result may change without an event.
func (s *Monitor) reviewRelay(now clock.Now, cell *placement.Cell, reported []wire.Anomaly) (anomalies []wire.Anomaly, isWatching bool) {
	isOfCell := func(a wire.Anomaly) bool { return a.IsCellWide && a.Station == cell.Relay.ID }
	relay, anomaly := s.config.Transport.EnsureLink(cell.Relay.ID), wire.Anomaly{Station: cell.Relay.ID}
	if index := slices.IndexFunc(reported, isOfCell); index >= 0 {
		anomaly = reported[index]
	}
	if cell.IsWired() {
		// The placement follows the loss of a wired relay, so a member that hears neither is cut off itself.
		if !relay.IsReachable() && !s.self.RelayOnly && cell == s.home &&
			(cell.SecondaryRelay == nil || s.config.Transport.EnsureLink(cell.SecondaryRelay.ID).GetSilence(now.Mono) >= relay.GetUnansweredTime(now.Mono)) {
			return append(slices.DeleteFunc(slices.Clone(reported), isOfCell), wire.Anomaly{Station: cell.Relay.ID, IsCellWide: true, IsUnreachable: true}), true
		}
		return reported, false
	}
	anomaly.IsUnreachable = !relay.IsReachable()
	lostCapacity := anomaly.LostCapacity
	// A relay that doubles the time of a level is worth replacing.
	isFaulty := anomaly.IsUnreachable || anomaly.Delay.Seconds() > s.conditions.GetUsualCrossing(cell.Relay).Delay+s.delays.getTolerance(cell.Relay).Seconds()
	witness := s.watchWitness(now, cell, isFaulty)
	switch {
	case !isFaulty:
		return reported, false
	case !witness.IsReachable():
		anomaly.IsCellWide = true
	case witness.HasSession() && witness.GetSilence(now.Mono) < 2*witness.GetRole().Keepalive && !witness.IsMeasuring() &&
		(s.ensurePeer(witness.Peer().ID).delay.outlierCount == 0 || anomaly.IsUnreachable && !s.conditions.HaveSameTower(s.self, cell.Relay)):
		// After an outage of the tower the relay may only be the next to answer.
		relay.Probe(now)
		// One usual round trip may be chance. A delay of the whole cell would show in the witness's history at least twice,
		// also in one that is too short to give its jitter, or in the newest round trips of a link that is too busy to have one.
		delay, class := &s.ensurePeer(witness.Peer().ID).delay, s.delays.getClassMoments(witness.Peer())
		isWitnessFast := max(delay.history.getJitterExcess(class), delay.history.median-class.mean, findMedian(slices.Clone(delay.recentExcesses[:]))) < anomaly.Delay.Seconds()
		relayDelay := &s.ensurePeer(cell.Relay.ID).delay
		isRelaySlower := isWitnessFast && relayDelay.isSlow()
		if isRelaySlower && !relayDelay.isSlowerThan(delay) {
			relay.Announce(now)
			witness.Announce(now)
			isRelaySlower = false
		}
		if witness.IsSteady(now.Mono) && (anomaly.IsUnreachable || isRelaySlower) {
			anomaly = wire.Anomaly{Station: cell.Relay.ID, IsReplaced: true, IsUnreachable: anomaly.IsUnreachable, Delay: 2 * anomaly.Delay}
		}
	}
	// What a faulty relay has measured of its members is its own fault.
	others := slices.DeleteFunc(slices.Clone(reported), func(a wire.Anomaly) bool {
		return isOfCell(a) || (anomaly.IsReplaced || anomaly.IsUnreachable) && s.conditions.Placement.FindAreaCell(a.Station) == cell
	})
	if anomaly.IsReplaced && !anomaly.IsUnreachable && lostCapacity > loadStep {
		// The stations of the cell follow the interval scale of their relay for as long as they hear it, also toward the secondary relay.
		others = append(others, wire.Anomaly{Station: cell.Relay.ID, IsCellWide: true, LostCapacity: lostCapacity})
	}
	return append(others, anomaly), true
}

// watchWitness keeps a link open, if isNeeded, to the station that shows whether a cell works without its
// relay. That is the secondary relay, which can then reach this station behind a NAT. It returns the link, or nil.
func (s *Monitor) watchWitness(now clock.Now, cell *placement.Cell, isNeeded bool) *transport.Link {
	witness := cell.SecondaryRelay
	if witness != nil && witness.ID == s.self.ID {
		witness = nil
		if index := slices.IndexFunc(cell.Members, func(m *fleet.Station) bool { return m != cell.Relay && m != cell.SecondaryRelay }); index >= 0 {
			witness = cell.Members[index]
		}
	}
	if witness == nil || cell.IsWired() || !isNeeded && s.config.Transport.FindLink(witness.ID) == nil {
		return nil
	}
	l := s.config.Transport.EnsureLink(witness.ID)
	switch isOpen := l.GetRole().Keepalive > 0; {
	case isNeeded && !isOpen:
		role := getCellRole(cell)
		role.HasAdvert = cell != s.home || s.isDetached()
		s.keepOpen(now, witness, role, 0)
		l.Measure(now, peerProbeCount)
	case !isNeeded && isOpen:
		l.SetRole(now, transport.Role{})
	}
	return l
}
