package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// This file is what a relay tells the other relays. Normally that is only that its scope is complete.
// Sets of members, which are longer, are sent when something is overdue.

// partialReport is the copy of a relay's knowledge that incomplete reports use. It is renewed rarely, since a report to every
// member for each late member would grow with the square of the group.
type partialReport struct {
	knowledge
	// dueAt is when incomplete votes or results, or the group's result, are passed on.
	dueAt, renewAt, interval time.Duration
}

// takeRenewal reports whether current may replace the copy, and then doubles the time until the next renewal.
func (p *partialReport) takeRenewal(now time.Duration, current *knowledge) bool {
	if now < max(p.dueAt, p.renewAt) || p.voted == current.voted && p.switched == current.switched {
		return false
	}
	p.interval = min(max(2*p.interval, minPartialInterval), maxPartialInterval)
	p.renewAt = now + p.interval
	return true
}

// publish sends value, unless it is zero or the peer has no channel. demand is for a value that is no level.
func (e *peerEdge) publish(now clock.Now, value wire.Value, demand scheduler.Demand) {
	r := e.relay
	c := e.getChannel()
	if c == nil {
		return
	}
	if value = r.addAllGo(value, c.GetSent()).WithFirstCutoff(r.pacer.schedule.First); value.Kind == wire.KindNone || value == c.GetSent() {
		return
	}
	if value.Kind == wire.KindLevel || value.Kind == wire.KindState || value.Kind == wire.KindAllGo && r.isSettling || r.isExecutingEarly && !c.GetReceived().ShowsAllGo() {
		demand = r.pacer.getLevelDemand(r.pacer.RelayFactor, 0)
	}
	// The reports of one period share a frame, which must arrive before the next period. One that is
	// forwarded has two hops to go.
	if value.Kind == wire.KindLevel && value.Level == r.released && r.reportAt > 0 && !r.isForwarding() {
		demand.DueAt = r.reportAt - clock.Scale(e.link.GetTimeout(), reportLead)
	}
	c.Set(now, value, demand)
}

// getLevelReport returns what a peer is told of the levels, or the zero Value if its scope holds none.
func (e *peerEdge) getLevelReport(includesSeen bool) wire.Value {
	r := e.relay
	switch {
	case r.phase == phaseAllGo:
		return wire.Value{Kind: wire.KindAllGo}
	case includesSeen:
		return r.getLevelValue(true)
	case r.state.Seen != 0 && r.state.Seen.Covers(getScope(e.sent)):
		return wire.Value{Kind: wire.KindLevel, Level: r.state.Level}
	case r.state.Level > 0:
		// A level exists only once every member holds the one below.
		return wire.Value{Kind: wire.KindLevel, Level: r.state.Level - 1}
	}
	return wire.Value{}
}

// isForwarding reports whether this relay forwards reports or relies on forwarded ones.
func (r *relay) isForwarding() bool {
	return slices.ContainsFunc(r.peers, func(e *peerEdge) bool { return e.sent.Forwarded|e.received.Forwarded != 0 })
}

func (r *relay) publishToPeers(now clock.Now) {
	for _, e := range r.peers {
		if !e.isSelf() {
			e.maintainChannel(now)
		}
		if e.getChannel() == nil {
			continue
		}
		owesAnswer := e.awaitsAnswer && e.getChannel().GetSent().Kind == wire.KindNone
		switch value := e.getValue(now); {
		case value.Kind == wire.KindNone && owesAnswer:
			e.publish(now, wire.Value{Kind: wire.KindAccepted, Failed: r.members.getSilentMembers(now)}, r.getAnswerDemand())
		case value.Kind == wire.KindVoted && owesAnswer:
			e.publish(now, value, r.getAnswerDemand())
		case value.Kind == wire.KindVoted:
			e.publish(now, value, r.pacer.getVoteDemand(now.Mono, r.pacer.RelayFactor, 0))
		case value.Kind == wire.KindVeto || r.phase == phaseVotes && (owesAnswer || !r.pacer.hasSpareTime()):
			e.publish(now, value, r.pacer.getStartDemand(r.pacer.RelayFactor, 0))
		default:
			e.publish(now, value, r.pacer.getRelaxedDemand(now.Mono))
		}
	}
}

// getValue returns what a peer is told now, or the zero Value to leave it as it is.
func (e *peerEdge) getValue(now clock.Now) wire.Value {
	r := e.relay
	switch {
	case e.isIdlePartner():
		return r.getStandbyValue()
	case r.isIdleSecondary() && (e.isPartner() || r.phase < phaseAllGo && e.sent.Forwarded == 0):
		return wire.Value{}
	case r.phase == phaseVetoed:
		return r.veto
	case r.phase == phaseResults:
		return e.getResultReport(now)
	case r.phase == phaseAllGo:
		return wire.Value{Kind: wire.KindAllGo}
	case !e.isServing() && e.received.Forwarded|e.sent.Requested == 0 && !e.isPartner():
		return wire.Value{} // An idle standby needs no levels.
	case r.isRoot() && !r.doesRouteShareTime(now):
		// A leaf has no samples of the other leaves' clocks, and would create level 1.
		return e.getVoteReport(now)
	}
	return cmp.Or(e.getLevelReport(r.needsFullState(now)), e.getVoteReport(now))
}

// needsFullState reports whether the peers get the whole seen set. In the settle period that spreads the
// highest level. After a stall it crosses any number of cuts, where forwarding crosses one.
func (r *relay) needsFullState(now clock.Now) bool {
	if r.isSettling {
		return !r.areLevelsAtHub()
	}
	return now.Mono >= r.getStallAt() && r.state.Seen != 0 && r.state.Seen.Covers(r.members.reachable)
}

// getStallAt returns when a level that depends on forwarding is overdue, or clock.Never.
func (r *relay) getStallAt() time.Duration {
	for _, e := range r.peers {
		if e.received.Forwarded&r.failover.missing != 0 {
			return max(r.progressAt, r.pacer.commitAt, r.releaseAt) + clock.Scale(r.pacer.getPeriod(), stallLevels)
		}
	}
	return clock.Never
}

func (e *peerEdge) getVoteReport(now clock.Now) wire.Value {
	r, scope := e.relay, getScope(e.sent)
	switch isOverdue := now.Mono >= r.partial.dueAt; {
	case now.Mono >= r.getStallAt() && r.voted.Covers(r.members.reachable):
		// As in needsFullState, the whole set crosses any number of cuts.
		return wire.Value{Kind: wire.KindVotes, Members: r.voted}
	case r.voted.Covers(scope):
		return wire.Value{Kind: wire.KindVoted}
	case isOverdue:
		return wire.Value{Kind: wire.KindVotes, Members: r.partial.voted & scope}
	default:
		return wire.Value{}
	}
}

func (e *peerEdge) getResultReport(now clock.Now) wire.Value {
	r := e.relay
	scope, reported := getScope(e.sent), r.switched|r.failed
	// What the scope does not cover must go as a set.
	isScopeEnough := scope.Covers(reported & (r.members.served | e.received.Requested&^e.received.Served))
	switch {
	case isScopeEnough && r.switched.Covers(scope):
		return wire.Value{Kind: wire.KindSwitched}
	case reported.Covers(scope):
		return wire.Value{Kind: wire.KindResults, Members: r.switched, Failed: r.failed}
	case now.Mono >= r.partial.dueAt:
		return wire.Value{Kind: wire.KindResults, Members: r.partial.switched, Failed: r.failed}
	default:
		return wire.Value{}
	}
}
