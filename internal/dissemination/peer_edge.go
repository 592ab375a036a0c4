package dissemination

import (
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// peerEdge is a relay's side of its exchange with another relay of the route.
type peerEdge struct {
	exchange *exchange
	index    int
	link     *transport.Link
	// opened and accepted are the newest channels that each side has opened. Either may be nil.
	opened, accepted *transport.Channel
	// cover is the members that the peer last reported to serve.
	cover protocol.MemberSet
	// isHeard means that the peer has shown that it has the offer, and isSilent that it failed to in time.
	isHeard, isSilent bool
	// isCut means that the peer cannot hear some other relay.
	isCut   bool
	refusal wire.Value
}

func (e *peerEdge) getChannel() *transport.Channel {
	if e.opened != nil {
		return e.opened
	}
	return e.accepted
}

func (e *peerEdge) setValue(now clock.Now, value wire.Value, demand scheduler.Demand) {
	e.getChannel().Set(now, value, demand)
}

// isUsable reports whether the peer's cover can be relied on. A relay that has no channel with the
// peer assumes that it works.
func (e *peerEdge) isUsable() bool {
	return !e.isSilent && e.refusal.Kind == wire.KindNone && (e.link == nil || e.link.IsReachable())
}

func (x *exchange) getAnswerDemand() scheduler.Demand {
	if x.pacer.LevelTime == 0 {
		return scheduler.Demand{Interval: relaxedInterval, Assurance: relaxedAssurance}
	}
	return x.pacer.getLevelDemand(1, 0, false)
}

// open starts a channel to the peer. Unless sealed is empty, it carries the offer with those of its
// seals that this relay holds.
func (e *peerEdge) open(now clock.Now, sealed protocol.MemberSet, unreached uint64) {
	x := e.exchange
	opening := wire.Opening{Role: wire.RolePeer, IsDirect: x.key.isDirect, IsConfirmed: x.isConfirmed, ID: x.key.id, Unreached: unreached}
	demand := x.pacer.getStartDemand(x.getRelayFactor(), 0)
	if sealed != 0 {
		offer := *x.offer
		offer.Sealed &= sealed
		opening.Offer, e.refusal = &offer, wire.Value{}
		if !x.isConfirmed {
			demand.Assurance = max(demand.Assurance, relaxedAssurance) // The caller waits for the answer.
		}
	}
	e.opened.Close()
	e.link = x.node.transport.EnsureLink(x.route[e.index].Relay)
	e.opened, e.isSilent = x.node.watchChannel(e.link.Open(now, opening.Encode(), demand), e), e.isSilent || e.link == nil
}

func (x *exchange) getRelayFactor() float64 {
	if x.key.isDirect {
		return 1
	}
	return x.pacer.RelayFactor
}

// attachPeer takes a channel that another relay has opened.
func (x *exchange) attachPeer(now clock.Now, c *transport.Channel) (isAccepted bool) {
	index := x.route.FindRelay(c.Link().Peer().ID)
	if index < 0 || index == x.selfIndex || x.peers[index].accepted.IsNewerThan(c) {
		return false
	}
	e := &x.peers[index]
	isRepeat := e.accepted != nil || e.opened != nil && !x.key.isDirect && x.phase > phaseVotes
	e.accepted.Close()
	e.link, e.accepted, e.isHeard, e.isSilent, e.refusal = c.Link(), x.node.watchChannel(c, e), true, false, wire.Value{}
	if isRepeat {
		// The peer may have closed the channel that this relay opened.
		e.opened.Close()
		e.opened = nil
	}
	if isRepeat || e.opened == nil && x.phase > phaseVotes {
		e.setValue(now, wire.Value{Kind: wire.KindAccepted}, x.getAnswerDemand())
	}
	e.takeValue(now, c.GetReceived())
	return true
}

func (e *peerEdge) takeValue(now clock.Now, value wire.Value) (isNew bool) {
	x, before := e.exchange, *e
	assigned := x.route[e.index].Members
	switch kind := value.Kind; {
	case kind == wire.KindNone:
		return false
	case kind == wire.KindRefused:
		e.refusal = value
		return true
	case kind.HasCover():
		e.cover, e.isCut = value.Cover&x.all, value.IsCut
	case kind == wire.KindLevel || kind == wire.KindVoted || kind == wire.KindSwitched:
		e.cover, e.isCut = assigned, false
	}
	e.isHeard, e.isSilent = true, false
	return x.takeValue(now, value, assigned) || *e != before
}

func (e *peerEdge) receiveValue(now clock.Now, c *transport.Channel) {
	if e.takeValue(now, c.GetReceived()) {
		e.exchange.update(now)
	}
}

// handleReset offers the decision again to a relay that restarted.
func (e *peerEdge) handleReset(now clock.Now, c *transport.Channel) {
	x := e.exchange
	if c != e.opened && c != e.accepted || !x.isLive() {
		return
	}
	e.opened, e.accepted, e.isHeard = nil, nil, false
	if !x.key.isDirect {
		e.open(now, x.all, 0)
		x.silenceCheckAt = now.Mono + partialReportDelay + x.getStagger()
	}
	x.update(now)
}

func (e *peerEdge) handleReachability(now clock.Now) { e.exchange.update(now) }

// getPeerValue returns what a peer is told now, or the zero Value to leave it as it is. A healthy
// relay says only that its own members are complete, which costs a bit for a level. A degraded one,
// or one whose peer is cut from a third, says all that it knows.
func (x *exchange) getPeerValue(now clock.Now, e *peerEdge, cover protocol.MemberSet, isCut bool) wire.Value {
	assigned, last := x.getAssigned(), e.getChannel().GetSent()
	isPlain := cover == assigned && assigned != 0 && !isCut && !e.isCut
	lastCover := assigned
	if last.Kind.HasCover() {
		lastCover = last.Cover
	}
	isCoverNew, isOverdue := cover != lastCover || isCut && !last.IsCut, now.Mono >= x.partialAt
	full := wire.Value{Cover: cover, IsCut: isCut}
	switch {
	case x.phase == phaseVetoed:
		return x.veto
	case x.phase == phaseResults && isPlain && x.switched.Covers(assigned):
		return wire.Value{Kind: wire.KindSwitched}
	case x.phase == phaseResults:
		full.Kind, full.Members, full.Failed = wire.KindResults, x.switched, x.failed
		if isCoverNew || isOverdue || (x.switched | x.failed).Covers(x.reachable) {
			return full
		}
	case x.phase == phaseAllGo && !(isCoverNew && x.node.isDraining):
		return wire.Value{Kind: wire.KindAllGo}
	case isPlain && x.assignedLevel > 0 && (x.assignedLevel >= x.state.Level || !x.isSettling) && !(x.isSettling && x.assignedLevel == x.state.Level && x.state.Seen&assigned != 0):
		return wire.Value{Kind: wire.KindLevel, Level: x.assignedLevel - 1}
	case x.state.Level > 0 || x.state.Seen != 0 && x.state.Seen.Covers(x.reachable) || x.isSettling:
		full.Kind, full.Level, full.Members = wire.KindState, x.state.Level, x.state.Seen
		isOwnComplete := x.state.Seen.Covers(x.reachable)
		isLevelNew := last.Kind != wire.KindState || last.Level != full.Level
		isOwnNew := isLevelNew || full.Members&x.served != last.Members&x.served
		// A relay that created a level without reporting the last one must say so.
		isBehind := isLevelNew && (e.isCut || last.Level+1 < full.Level || last.Kind == wire.KindState && !last.Members.Covers(x.reachable) || last.Kind != wire.KindState && last.Kind != wire.KindLevel)
		if isCoverNew || isOwnComplete && (isOwnNew || e.isCut) || !isPlain && isBehind || x.isSettling && isOwnNew {
			return full
		}
	case isPlain && x.voted.Covers(assigned) && (x.pacer.hasSpareTime() || isOverdue):
		return wire.Value{Kind: wire.KindVoted}
	case isCoverNew || isOverdue || !isPlain && x.voted.Covers(x.reachable):
		full.Kind, full.Members = wire.KindVotes, x.voted
		if !e.isCut {
			full.Members &= x.served
		}
		return full
	}
	return wire.Value{}
}

func (x *exchange) publishToPeers(now clock.Now) {
	cover, isCut := x.reachable, false
	if x.node.isDraining {
		cover = 0
	}
	for index := range x.peers {
		isCut = isCut || !x.peers[index].isUsable() && x.peers[index].cover&^x.served != 0
	}
	if x.key.isDirect {
		cover, isCut = x.getAssigned(), false
	}
	p := &x.pacer
	for index := range x.peers {
		e := &x.peers[index]
		c := e.getChannel()
		// A standby that serves nobody needs no levels, unless this relay is degraded.
		if c == nil || x.route[index].Members|e.cover == 0 && cover == x.getAssigned() && !isCut && x.phase <= phaseLevels && !c.GetSent().Kind.HasCover() {
			continue
		}
		value := x.getPeerValue(now, e, cover, isCut)
		if value.Kind == wire.KindNone || value == c.GetSent() {
			continue
		}
		demand := p.getRelaxedDemand(now.Mono)
		switch {
		case value.Kind == wire.KindLevel || value.Kind == wire.KindState || value.Kind == wire.KindAllGo && x.isSettling:
			demand = p.getLevelDemand(x.getRelayFactor(), 0, x.key.isDirect)
			if value.Kind == wire.KindLevel && value.Level == x.released && x.reportAt > 0 {
				// The reports of one period share a frame, which must arrive before the next period.
				demand.DueAt = x.reportAt - e.link.GetTimeout()/2 - demand.Interval
			}
		case value.Kind == wire.KindVeto || x.phase == phaseVotes && (!p.hasSpareTime() || value.Cover != x.getAssigned() && value.Kind == wire.KindVotes):
			demand = p.getStartDemand(x.getRelayFactor(), 0)
		}
		c.Set(now, value, demand)
	}
}
