package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A plan that field relays are too slow for names a hub: a member that exchanges the last levels with all the others, in two hops.
// The hub is a relay with no peers and no failover. The route still carries the offer, the votes, the earlier levels and the results,
// and holds the reservation. A member that waits too long for a level also claims there, so a lost hub costs time only.

const (
	// A hub makes contact hubLead before the levels start, and no earlier than hubLeadLevels before its first.
	hubLead, hubLeadLevels = 3 * time.Second, 5
	// A member that the hub has not reached natLeadLevels before its first level makes contact itself.
	natLeadLevels = 2
	// hubBurstLevels is how many levels a star may run ahead of its reserved rate.
	hubBurstLevels = 3
	// hubSlackShare of the time by which a member answers sooner than the slowest is added to its frame interval.
	// A level waits for about three frames of the unluckiest member.
	hubSlackShare = 1.0 / 3
)

func (r *relay) isHub() bool { return r.pacer.Hub == r.node.self }

// areLevelsAtHub reports whether a hub moves the levels in place of this relay, with no member stalled so far.
func (r *relay) areLevelsAtHub() bool {
	return r.pacer.Hub != 0 && r.state == protocol.State{Level: r.pacer.HubLevel}
}

// startHub makes the station the hub, once it has joined, knows the pace, and holds a level near the first of the hub.
func (m *Member) startHub(now clock.Now) {
	if m.Owner == nil || m.pacer.Hub != m.node.self || m.hub.isStarted || m.claim.Level+hubLeadLevels < m.pacer.HubLevel {
		return
	}
	m.hub.isStarted = true
	offer := &wire.Offer{Spec: *m.spec, Pace: m.pacer.Pace, Route: wire.Route{{Relay: m.node.self, Members: protocol.AllMembers(len(m.spec.Members))}}}
	if r := m.node.ensureRelay(now, m.id); r != nil && r.phase == phaseUnknown && r.setOffer(now, offer, offer.Route) {
		r.pacer.learnFirstCutoff(m.pacer.schedule.First)
		r.advancePhase(now, phaseLevels)
		r.update(now)
	}
}

// updateHub is update at the hub.
func (r *relay) updateHub(now clock.Now) {
	r.releaseLevel(now)
	connectAt := r.pacer.commitAt - hubLead
	if r.members.served == 0 && now.Mono >= connectAt {
		r.prepareHubLinks(now)
		r.members.serveMembers(now, r.all)
	}
	value := r.getLevelValue(r.isSettling && r.state.Level > 0)
	if r.phase >= phaseAllGo {
		value = wire.Value{Kind: wire.KindAllGo}
	}
	r.members.publishValue(now, value)
	r.finishUpdate(now, r.phase >= phaseAllGo, connectAt)
}

// prepareHubLinks gives fewer frames to the members that answer sooner than the slowest. A guarantee rests on bounds, of
// which a mean round trip says nothing, and has the time for a handshake but not for the timeout of a stale session.
func (r *relay) prepareHubLinks(now clock.Now) {
	var slowest time.Duration
	for index := range r.members.edges {
		slowest = max(slowest, r.members.ensureLink(index).GetRoundTrip())
	}
	for index := range r.members.edges {
		if l := r.members.ensureLink(index); r.pacer.IsLossy {
			r.members.edges[index].slack = clock.Scale(slowest-l.GetRoundTrip(), hubSlackShare)
		} else {
			l.VerifySession(now.Mono)
		}
	}
}

// getHubDemand returns the demand of a level between the hub and a member. No scheduler on that link sees the
// tower, so its reserved interval is also its shortest.
func (p *pacer) getHubDemand(slack time.Duration) scheduler.Demand {
	return scheduler.Demand{Slack: p.HubInterval + slack, AckDelay: p.getPeriod(), Assurance: p.assurance, HasSpareTime: p.isAhead}
}

// takeHubReleaseTime keeps the levels of a star to one in a period. After a stall they may catch up by a few only.
func (p *pacer) takeHubReleaseTime(now time.Duration) time.Duration {
	p.nextReleaseAt = max(p.nextReleaseAt, now-hubBurstLevels*p.Period) + p.Period
	return max(now, p.nextReleaseAt-p.Period)
}

// hubEdge is a member's side of a star.
type hubEdge struct {
	// attachment is nil until the hub's invitation.
	attachment *attachment
	// isStarted means that this member is the hub, and has begun.
	isStarted bool
	// isStalled means that the hub has been too slow once, so levels go to the relays too.
	isStalled  bool
	stallTimer clock.Timer
}

// publishToHub sends the claim if it concerns the hub, and reports whether the relays can do without it. Level 1
// always comes from them, since they check the clocks and the reservation.
func (m *Member) publishToHub(now clock.Now) (isEnough bool) {
	e, p := &m.hub, &m.pacer
	isLevel := m.claim.Kind == wire.KindLevel && m.claim.Level >= p.HubLevel
	if a := e.attachment; a != nil && isLevel {
		demand := p.getHubDemand(a.slack)
		demand.IsReply = true
		a.channel.Set(now, m.claim, demand)
	} else if a != nil && m.claim.Kind == wire.KindAllGo {
		a.channel.Set(now, m.claim, p.getRelaxedDemand(now.Mono))
	}
	if e.attachment == nil && m.claim.Kind == wire.KindLevel && m.claim.Level+natLeadLevels >= p.HubLevel {
		// Behind a NAT the hub's frames arrive only after one has gone out to it.
		m.node.transport.EnsureLink(p.Hub).Probe(now)
	}
	stallAt := clock.Never
	if isLevel && !e.isStalled {
		e.stallTimer.Fire, stallAt = m.handleHubStall, now.Mono+clock.Scale(p.LevelTime, stallLevels)
	}
	m.node.timers.Set(&e.stallTimer, stallAt)
	return stallAt != clock.Never
}

func (m *Member) handleHubStall(now clock.Now) {
	m.hub.isStalled = true
	m.publish(now)
}
