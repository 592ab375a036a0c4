package dissemination

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// This file is what a relay tells the other relays. Normally that is only that its scope is complete.
// Sets of members, which are longer, are sent when something is overdue.

func (x *exchange) publishToPeers(now clock.Now) {
	for index := range x.peers {
		e := &x.peers[index]
		if e.isSelf() {
			continue
		}
		e.maintainChannel(now)
		c := e.getChannel()
		if c == nil {
			continue
		}
		value := x.getPeerValue(now, e).WithFirstCutoff(x.pacer.schedule.First)
		if value.Kind == wire.KindNone && e.awaitsAnswer && c.GetSent().Kind == wire.KindNone {
			value.Kind = wire.KindAccepted
		}
		if value.Kind != wire.KindNone && value != c.GetSent() {
			c.Set(now, value, x.getPeerDemand(now, e, value))
		}
	}
}

// getPeerValue returns what a peer is told now, or the zero Value to leave it as it is.
func (x *exchange) getPeerValue(now clock.Now, e *peerEdge) wire.Value {
	scope := getScope(e.sent)
	switch {
	case x.phase == phaseVetoed:
		return x.veto
	case x.phase == phaseResults:
		return x.getResultReport(now, e)
	case x.phase == phaseAllGo:
		return wire.Value{Kind: wire.KindAllGo}
	case !e.isServing() && e.received.Forwarded|e.sent.Requested == 0:
		return wire.Value{} // An idle standby needs no levels.
	case x.isRoot() && !x.doesRouteShareTime(now):
		// A leaf has no samples of the other leaves' clocks, and would create level 1.
		return x.getVoteReport(now, scope)
	case x.needsFullState(now):
		return wire.Value{Kind: wire.KindState, Level: x.state.Level, Members: x.state.Seen}
	case x.state.Seen != 0 && x.state.Seen.Covers(scope):
		return wire.Value{Kind: wire.KindLevel, Level: x.state.Level}
	case x.key.isDirect && x.state.Level == 0:
		return wire.Value{}
	case x.state.Level > 0:
		// A level exists only once every member holds the one below.
		return wire.Value{Kind: wire.KindLevel, Level: x.state.Level - 1}
	default:
		return x.getVoteReport(now, scope)
	}
}

// needsFullState reports whether the peers get the whole seen set. In the settle period that spreads the
// highest level. After a stall it crosses any number of cuts, where forwarding crosses one.
func (x *exchange) needsFullState(now clock.Now) bool {
	if x.isSettling {
		return !x.areLevelsDirect()
	}
	return now.Mono >= x.getStallAt() && x.state.Seen != 0 && x.state.Seen.Covers(x.reachable)
}

// getStallAt returns when a level that depends on forwarding is overdue, or clock.Never.
func (x *exchange) getStallAt() time.Duration {
	for index := range x.peers {
		if e := &x.peers[index]; e.received.Forwarded&x.missing != 0 {
			return max(x.progressAt, x.pacer.commitAt, x.releaseAt) + clock.Scale(x.pacer.getPeriod(), stallLevels)
		}
	}
	return clock.Never
}

func (x *exchange) getVoteReport(now clock.Now, scope protocol.MemberSet) wire.Value {
	switch isOverdue := now.Mono >= x.partialAt; {
	case x.voted.Covers(scope) && (isOverdue || x.pacer.hasSpareTime()):
		return wire.Value{Kind: wire.KindVoted}
	case isOverdue:
		return wire.Value{Kind: wire.KindVotes, Members: x.partial.voted & scope}
	default:
		return wire.Value{}
	}
}

func (x *exchange) getResultReport(now clock.Now, e *peerEdge) wire.Value {
	scope, reported := getScope(e.sent), x.switched|x.failed
	// What the scope does not cover must go as a set.
	isScopeEnough := scope.Covers(reported & (x.served | e.received.Requested&^e.received.Served))
	switch {
	case isScopeEnough && x.switched.Covers(scope):
		return wire.Value{Kind: wire.KindSwitched}
	case reported.Covers(scope):
		return wire.Value{Kind: wire.KindResults, Members: x.switched, Failed: x.failed}
	case now.Mono >= x.partialAt:
		return wire.Value{Kind: wire.KindResults, Members: x.partial.switched, Failed: x.failed}
	default:
		return wire.Value{}
	}
}

func (x *exchange) getPeerDemand(now clock.Now, e *peerEdge, value wire.Value) scheduler.Demand {
	p := &x.pacer
	switch {
	case value.Kind == wire.KindAccepted:
		return x.getAnswerDemand()
	case value.Kind == wire.KindLevel || value.Kind == wire.KindState || value.Kind == wire.KindAllGo && x.isSettling:
		demand := p.getLevelDemand(x.getRelayFactor(), 0, x.key.isDirect)
		// The reports of one period share a frame, which must arrive before the next period. One that is
		// forwarded has two hops to go.
		if value.Kind == wire.KindLevel && value.Level == x.released && x.reportAt > 0 && !x.isForwarding() {
			demand.DueAt = x.reportAt - clock.Scale(e.link.GetTimeout(), reportLead)
		}
		return demand
	case value.Kind == wire.KindVeto || x.phase == phaseVotes && (!p.hasSpareTime() || e.awaitsAnswer && e.getChannel().GetSent().Kind == wire.KindNone):
		return p.getStartDemand(x.getRelayFactor(), 0)
	default:
		return p.getRelaxedDemand(now.Mono)
	}
}

// isForwarding reports whether this relay forwards reports or relies on forwarded ones.
func (x *exchange) isForwarding() bool {
	return slices.ContainsFunc(x.peers, func(e peerEdge) bool { return e.sent.Forwarded|e.received.Forwarded != 0 })
}
