package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// This file is what a relay tells the other relays. Normally that is only that its scope is complete.
// Sets of members, which are longer, are sent when something is overdue.

// publishToPeer sends value, unless it is zero or the peer has no channel. demand is for a value that is no level.
func (r *relay) publishToPeer(now clock.Now, e *peerEdge, value wire.Value, demand scheduler.Demand) {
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
func (r *relay) getLevelReport(e *peerEdge, includesSeen bool) wire.Value {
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
	return slices.ContainsFunc(r.peers, func(e peerEdge) bool { return e.sent.Forwarded|e.received.Forwarded != 0 })
}

func (r *relay) publishToPeers(now clock.Now) {
	for index := range r.peers {
		e := &r.peers[index]
		if !e.isSelf() {
			r.maintainChannel(now, e)
		}
		if e.getChannel() == nil {
			continue
		}
		owesAnswer := e.awaitsAnswer && e.getChannel().GetSent().Kind == wire.KindNone
		switch value := r.getPeerValue(now, e); {
		case value.Kind == wire.KindNone && owesAnswer:
			r.publishToPeer(now, e, wire.Value{Kind: wire.KindAccepted, Failed: r.getSilentMembers(now)}, r.getAnswerDemand())
		case value.Kind == wire.KindVoted && owesAnswer:
			r.publishToPeer(now, e, value, r.getAnswerDemand())
		case value.Kind == wire.KindVoted:
			r.publishToPeer(now, e, value, r.pacer.getVoteDemand(now.Mono, r.pacer.RelayFactor, 0))
		case value.Kind == wire.KindVeto || r.phase == phaseVotes && (owesAnswer || !r.pacer.hasSpareTime()):
			r.publishToPeer(now, e, value, r.pacer.getStartDemand(r.pacer.RelayFactor, 0))
		default:
			r.publishToPeer(now, e, value, r.pacer.getRelaxedDemand(now.Mono))
		}
	}
}

// getPeerValue returns what a peer is told now, or the zero Value to leave it as it is.
func (r *relay) getPeerValue(now clock.Now, e *peerEdge) wire.Value {
	scope := getScope(e.sent)
	switch {
	case e.isIdlePartner():
		return r.getStandbyValue()
	case r.isIdleSecondary() && (e.isPartner() || r.phase < phaseAllGo && e.sent.Forwarded == 0):
		return wire.Value{}
	case r.phase == phaseVetoed:
		return r.veto
	case r.phase == phaseResults:
		return r.getResultReport(now, e)
	case r.phase == phaseAllGo:
		return wire.Value{Kind: wire.KindAllGo}
	case !e.isServing() && e.received.Forwarded|e.sent.Requested == 0 && !e.isPartner():
		return wire.Value{} // An idle standby needs no levels.
	case r.isRoot() && !r.doesRouteShareTime(now):
		// A leaf has no samples of the other leaves' clocks, and would create level 1.
		return r.getVoteReport(now, scope)
	}
	return cmp.Or(r.getLevelReport(e, r.needsFullState(now)), r.getVoteReport(now, scope))
}

// needsFullState reports whether the peers get the whole seen set. In the settle period that spreads the
// highest level. After a stall it crosses any number of cuts, where forwarding crosses one.
func (r *relay) needsFullState(now clock.Now) bool {
	if r.isSettling {
		return !r.areLevelsAtHub()
	}
	return now.Mono >= r.getStallAt() && r.state.Seen != 0 && r.state.Seen.Covers(r.reachable)
}

// getStallAt returns when a level that depends on forwarding is overdue, or clock.Never.
func (r *relay) getStallAt() time.Duration {
	for index := range r.peers {
		if e := &r.peers[index]; e.received.Forwarded&r.missing != 0 {
			return max(r.progressAt, r.pacer.commitAt, r.releaseAt) + clock.Scale(r.pacer.getPeriod(), stallLevels)
		}
	}
	return clock.Never
}

func (r *relay) getVoteReport(now clock.Now, scope protocol.MemberSet) wire.Value {
	switch isOverdue := now.Mono >= r.partialAt; {
	case now.Mono >= r.getStallAt() && r.voted.Covers(r.reachable):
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

func (r *relay) getResultReport(now clock.Now, e *peerEdge) wire.Value {
	scope, reported := getScope(e.sent), r.switched|r.failed
	// What the scope does not cover must go as a set.
	isScopeEnough := scope.Covers(reported & (r.served | e.received.Requested&^e.received.Served))
	switch {
	case isScopeEnough && r.switched.Covers(scope):
		return wire.Value{Kind: wire.KindSwitched}
	case reported.Covers(scope):
		return wire.Value{Kind: wire.KindResults, Members: r.switched, Failed: r.failed}
	case now.Mono >= r.partialAt:
		return wire.Value{Kind: wire.KindResults, Members: r.partial.switched, Failed: r.failed}
	default:
		return wire.Value{}
	}
}
