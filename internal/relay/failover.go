package relay

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	// adoptionStagger separates the turns of relays that could adopt a member: about a handshake,
	// an offer and a report. Adoption by several relays at once is safe, but costs traffic.
	adoptionStagger    = 700 * time.Millisecond
	maxAdoptionRank    = 3
	adoptionRetryDelay = 2 * time.Second
)

// checkCoverage is the whole of failover: a relay itself serves every member that no relay it can
// hear is serving. That one rule handles a dead relay, a cut between two relays and a cut between a
// member and its relay, and needs no agreement on who takes over.
func (d *relayed) checkCoverage(now clock.Now) {
	if d.isOver() {
		return
	}
	assigned := d.route[d.selfIndex].Members
	if d.upstream != d.selfIndex && !d.peers[d.upstream].isUsable() {
		d.openAllPeers(now)
	}
	var covered, preferred protocol.MemberSet
	for index := range d.peers {
		e := &d.peers[index]
		if index == d.selfIndex || !e.isUsable() {
			continue
		}
		covered |= e.cover.Seen
		if index < d.selfIndex {
			preferred |= e.cover.Seen
		} else {
			preferred |= e.cover.Seen & d.route[index].Members
		}
	}
	d.releaseMembers(now, d.served&^assigned&(preferred|^d.reachable))
	orphans := d.all &^ covered &^ d.served
	if orphans == 0 {
		d.orphanedAt = clock.Never
	} else if d.orphanedAt == clock.Never {
		d.orphanedAt = now.Mono + d.getAdoptionDelay(orphans)
	}
	if d.orphanedAt <= now.Mono {
		d.adopt(now, orphans)
	}
	d.reportToPeers(now)
	d.setTimer()
}

// adopt serves the orphans that may be reachable, and only probes the others. Offers that waited for
// the members of a dark tower would all be sent at once, by every relay, when it returns.
func (d *relayed) adopt(now clock.Now, orphans protocol.MemberSet) {
	d.orphanedAt = clock.Never
	for index := range orphans.Indexes() {
		if l := d.relay.transport.GetLink(d.offer.Spec.Members[index]); !l.IsSteady(now) {
			orphans &^= protocol.OnlyMember(index)
			if l != nil {
				l.Probe(now, 2*adoptionRetryDelay)
				d.orphanedAt = now.Mono + adoptionRetryDelay
			}
		}
	}
	if orphans != 0 {
		d.openAllPeers(now)
		d.serveMembers(now, orphans)
	}
}

// isUsable reports whether the peer's cover can be relied on. A standby exchanges with the
// distributor alone, and assumes that the other relays work.
func (e *peerEdge) isUsable() bool { return !e.isOpen || e.link.CanRelay() && !e.isIgnoringOffer }

func (d *relayed) openAllPeers(now clock.Now) {
	for index := range d.offer.Route {
		if e := &d.peers[index]; index != d.selfIndex && !e.isOpen {
			// An initiator that hears nothing from its relay may be the only one to have the offer.
			isOnlySource := d.relay.self == d.id.Initiator() && !d.peers[d.upstream].hasBound
			e.open(now, isOnlySource && d.relay.transport.GetLink(d.route[index].Relay).IsReachable())
		}
	}
}

// getAdoptionDelay gives the first turn to the first working relay of the route that has not already
// failed to reach the orphans.
func (d *relayed) getAdoptionDelay(orphans protocol.MemberSet) time.Duration {
	rank := 0
	for index := range d.selfIndex {
		if d.peers[index].isUsable() && d.route[index].Members&orphans == 0 {
			rank++
		}
	}
	return time.Duration(min(rank, maxAdoptionRank)) * adoptionStagger
}
