package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A wired relay that is slow and still answers would never be lost. So both cell nodes of a tower measure their own impairment, and
// the primary one resigns if its own is far higher. A fault that both share, such as one starved host, then moves nothing.

// measureImpairment returns wire.Advert.Impairment. A slow link between the two cell nodes counts against each of them until a
// member has answered it at the usual speed. That part grows with time, so that the other's advert keeps up with it.
func (r *ranking) measureImpairment(now clock.Now) float64 {
	if r.config.GetStalledShare == nil || len(r.wiredCells) < 2 {
		return 0
	}
	stalledShare, partner := r.config.GetStalledShare(now.Mono), r.wiredCells[0].Relay
	if partner.ID == r.self.ID {
		partner = r.wiredCells[1].Relay
	}
	delay, members := &r.ensurePeer(partner.ID).delay, r.wiredCells[0].Members
	slowSince := delay.firstOutlierAt + clock.FromSeconds(delay.excess)
	if delay.outlierCount == 0 || delay.excess < minSlowRelayDelay.Seconds() || !r.config.Transport.EnsureLink(partner.ID).IsReachable() ||
		slices.ContainsFunc(members, func(member *fleet.Station) bool { return r.ensurePeer(member.ID).delay.usualAt > slowSince }) {
		return stalledShare
	}
	r.config.Transport.EnsureLink(members[r.config.Random.IntN(len(members))].ID).Probe(now)
	return max(stalledShare, min(float64(delay.lastOutlierAt-slowSince)/float64(fullImpairmentTime), 1))
}

// Drain makes a tower's only cell node resign. It can hand no decision over, so new ones must be planned for the field relays.
func (s *Monitor) Drain(now clock.Now) {
	if s.self.RelayOnly && len(s.ranking.wiredCells) == 1 && !s.ranking.isDraining {
		s.ranking.isDraining = true
		s.config.Timers.Set(&s.timer, now.Mono)
	}
}

// checkResignation reports whether the relay of the next rank should serve in place of this primary cell node.
func (r *ranking) checkResignation(now time.Duration) bool {
	if len(r.wiredCells) == 1 {
		return r.isDraining
	}
	secondary := r.wiredCells[1].Relay.ID
	l, secondaryImpairment := r.config.Transport.EnsureLink(secondary), r.ensurePeer(secondary).advert.Impairment
	if !l.HasSession() || !l.IsSteady(now) || secondaryImpairment > maxImpairment {
		r.resignedUntil = 0
	} else if r.impairment > max(maxImpairment, impairmentRatio*secondaryImpairment) {
		r.resignedUntil = now + resignationTime
	}
	return now < r.resignedUntil
}
