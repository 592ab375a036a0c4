package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/admission"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// phase is what an exchange is gathering. It only moves forward.
type phase uint8

const (
	// phaseUnknown means that other relays' channels have arrived ahead of the offer.
	phaseUnknown phase = iota
	phaseVotes
	phaseLevels
	// phaseAllGo waits for the deadline.
	phaseAllGo
	phaseResults
	phaseVetoed
)

// exchange is one decision at one relay, or at one hub of a direct topology. A hub moves levels only.
type exchange struct {
	node  *Node
	key   exchangeKey
	phase phase
	offer *wire.Offer
	// route is the offer's route and then the initiator as the relay of last resort, or the offer's hubs.
	route       wire.Route
	selfIndex   int
	all         protocol.MemberSet
	pacer       pacer
	reservation *admission.Reservation
	// isQueued means that the invitations wait for the reservation's dispatch.
	isQueued bool

	knowledge
	// released is the level that the members have been told, and releaseAt when the next one is due.
	released  protocol.Level
	releaseAt time.Duration
	// releasedAt is when released last changed.
	releasedAt time.Duration
	// timedTotal is the time of the last timedCount levels.
	timedTotal time.Duration
	timedCount int
	// reportAt is until when the report of a released level waits for those of other decisions.
	reportAt time.Duration
	// progressAt is when the phase or the level last changed.
	progressAt time.Duration
	// partialAt is when incomplete votes or results, or the group's result, are passed on.
	partialAt time.Duration
	// partial is the copy of knowledge that incomplete reports use. It is renewed from renewPartialAt on,
	// since a report to every member for each late member would grow with the square of the group.
	partial                         knowledge
	renewPartialAt, partialInterval time.Duration
	// isVotingOver means that every YES has had time to arrive.
	isSettling, isVotingOver bool
	// isDistributor means that the offer came from the initiator, and isConfirmed that its opening call has succeeded.
	isDistributor, isConfirmed bool
	// isEnded means that nothing is left to gather, and the exchange only answers late channels.
	isEnded bool
	// published is the last value that the served members were told.
	published            wire.Value
	publishedUnreachable protocol.MemberSet

	// members is indexed like the spec's members, and peers like route.
	members []memberEdge
	peers   []peerEdge
	// early holds the channels that other relays opened before the offer came.
	early []incoming
	// initiator is the channel that awaits the route's answer, at the distributor.
	initiator *transport.Channel
	failover

	endAt time.Duration
	timer clock.Timer
}

// knowledge is what a relay knows of the group. Every field only grows.
type knowledge struct {
	state                   protocol.State
	voted, switched, failed protocol.MemberSet
	// informed is the members that have claimed that level K+1 exists.
	informed protocol.MemberSet
	veto     wire.Value
}

func (n *Node) ensureExchange(now clock.Now, key exchangeKey) *exchange {
	x := n.exchanges[key]
	if x == nil && len(n.exchanges) < maxExchanges {
		x = &exchange{node: n, key: key, endAt: now.Mono + placeholderLifetime}
		x.timer.Fire = x.runTimer
		n.timers.Set(&x.timer, x.endAt)
		n.exchanges[key] = x
	}
	return x
}

func (x *exchange) getAssigned() protocol.MemberSet { return x.route[x.selfIndex].Members }

// areLevelsDirect reports whether hubs move the levels, with no member stalled so far.
func (x *exchange) areLevelsDirect() bool {
	return !x.key.isDirect && x.offer.Pace.Topology != wire.TopologyArea && x.state == protocol.State{Level: 1}
}

func (x *exchange) setPhase(now clock.Now, next phase) {
	if next <= x.phase {
		return
	}
	if x.phase == phaseUnknown {
		x.node.activeCount++
	}
	x.phase, x.progressAt = next, now.Mono
	switch next {
	case phaseVotes, phaseResults:
		x.renewPartialAt, x.partialInterval = 0, 0
		x.partialAt = now.Mono + max(partialReportDelay, x.pacer.LevelTime+min(x.pacer.OfferTime, maxPartialInterval))
	case phaseAllGo:
		// By then nearly every member has seen level K+1 for itself.
		x.partialAt = now.Mono + x.pacer.getPeriod()
	}
	// The members of a vetoed decision are still told of it at its dispatch, unless it was never admitted.
	if next >= phaseAllGo && (!x.isQueued || next != phaseVetoed || x.veto.Veto.GetReason() == decision.ReasonRefused) {
		x.releaseReservation()
	}
	if (next == phaseAllGo || next == phaseResults) && !x.key.isDirect && !x.offer.Spec.Test {
		x.endAt = x.pacer.executeAt + confirmationTime
	}
}

func (x *exchange) relaxReservation(now clock.Now) {
	if factor := x.pacer.relaxInterval(now.Mono, x.released); factor > 1 && x.reservation != nil {
		x.node.host.Relax(x.reservation, factor)
	}
}

func (x *exchange) releaseReservation() {
	if x.reservation != nil {
		x.node.host.Release(x.offer, x.reservation)
		x.reservation = nil
	}
}

// mergeState takes in a true state, and creates the next level if it completes the current one.
func (x *exchange) mergeState(now clock.Now, other protocol.State) (isNew bool) {
	other.Seen &= x.all
	merged := x.state.Merge(other)
	if merged == x.state || int(merged.Level) > x.offer.Spec.Rounds+1 || x.phase == phaseVetoed {
		return false
	}
	previousLevel := x.state.Level
	x.state, x.voted = merged, x.voted|merged.Seen
	if merged.Level > 0 {
		x.voted = x.all
		x.setPhase(now, phaseLevels)
	}
	if merged.Seen == x.all && x.mayRaise(now) {
		x.state = merged.Raise(x.all)
		x.setPhase(now, phaseLevels)
	}
	if x.state.Level != previousLevel {
		x.progressAt = now.Mono
		x.recordLevelTime(now)
		x.scheduleRelease(now)
	}
	return true
}

// getSettleAt returns the cutoff of the next level, from which the relay only delivers the current one.
func (x *exchange) getSettleAt() time.Duration { return x.pacer.getCutoff(x.state.Level + 1) }

func (x *exchange) mayRaise(now clock.Now) bool {
	// A relay that was idle may have learned only since the offer that its clock is slow.
	p := &x.pacer
	clockError := max(p.createdAt-x.node.host.ToMono(now, x.key.id.CreatedAt()), 0)
	return now.Mono+clockError < x.getSettleAt() && x.doesRouteShareTime(now)
}

// doesRouteShareTime checks the other relays' clocks before level 1. A standby checks them at every level,
// since no other relay has checked its own.
func (x *exchange) doesRouteShareTime(now clock.Now) bool {
	for index := 0; (x.state.Level == 0 || x.getAssigned() == 0) && index < len(x.offer.Route); index++ {
		if index != x.selfIndex && x.route[index].Members != 0 && !x.node.host.SharesTime(now, x.route[index].Relay) {
			return false
		}
	}
	return true
}

func (x *exchange) scheduleRelease(now clock.Now) {
	p := &x.pacer
	releaseAt, isShared := p.takeReleaseTime(now.Mono, p.createdAt-time.Duration(x.key.id.CreatedAt().UnixNano()), x.state.Level)
	// A level that another relay has already collected from its members is late.
	if x.state.Seen != 0 && !x.key.isDirect {
		releaseAt, isShared = now.Mono, false
	}
	x.releaseAt, x.reportAt = releaseAt, 0
	if isShared {
		x.reportAt = releaseAt + p.Period
	}
}

// takeValue merges what a member or a relay says of scope, the members that it speaks for.
func (x *exchange) takeValue(now clock.Now, value wire.Value, scope protocol.MemberSet) (isNew bool) {
	before, beforePhase := x.knowledge, x.phase
	x.pacer.learnFirstCutoff(value.FirstCutoff)
	switch value.Kind {
	case wire.KindLevel:
		return x.mergeState(now, protocol.State{Level: value.Level, Seen: scope})
	case wire.KindState:
		return x.mergeState(now, protocol.State{Level: value.Level, Seen: value.Members})
	case wire.KindVoted:
		x.voted |= scope
	case wire.KindVotes:
		x.voted |= value.Members & x.all
	case wire.KindAllGo:
		x.setPhase(now, phaseAllGo)
	case wire.KindSwitched:
		x.switched |= scope
		x.setPhase(now, phaseResults)
	case wire.KindResults:
		x.switched, x.failed = x.switched|value.Members&x.all, x.failed|value.Failed&x.all
		x.setPhase(now, phaseResults)
	case wire.KindVeto:
		if x.phase < phaseLevels {
			x.veto = value
			x.setPhase(now, phaseVetoed)
		}
	}
	return x.knowledge != before || x.phase != beforePhase
}

// update derives every consequence of the exchange's state and the time.
func (x *exchange) update(now clock.Now) {
	// A level that another relay has created in time ends the settle period again.
	x.isSettling = now.Mono >= x.getSettleAt()
	if x.state.Level > x.released && (now.Mono >= x.releaseAt || x.isSettling) {
		isFirst := x.released == 0
		x.released, x.releasedAt, x.progressAt = x.state.Level, now.Mono, now.Mono
		x.pacer.setLevel(now.Mono, x.released)
		if isFirst {
			x.relaxReservation(now)
		}
	}
	if !x.key.isDirect && now.Mono >= max(x.partialAt, x.renewPartialAt) && (x.partial.voted != x.voted || x.partial.switched != x.switched) {
		x.partialInterval = min(max(2*x.partialInterval, minPartialInterval), maxPartialInterval)
		x.renewPartialAt = now.Mono + x.partialInterval
		if !x.mayAwaitInvitations(now) {
			x.partial = x.knowledge
		}
	}
	x.isVotingOver = !x.key.isDirect && now.Mono > x.pacer.voteBy+silenceAttempts*x.pacer.getAttemptTimeout()
	x.needsReview = false
	if x.key.isDirect {
		x.connectHub(now)
	} else {
		x.reviewRoot(now)
		x.probeOverdue(now)
		x.reviewCoverage(now)
		x.answerInitiator(now)
	}
	x.publishToMembers(now)
	x.publishVotesToInitiator(now)
	x.publishToPeers(now)
	if !x.isEnded && x.isComplete(now) {
		x.isEnded, x.endAt = true, min(x.endAt, now.Mono+lingerTime)
		x.node.activeCount--
	}
	x.setTimer(now)
}

// mayAwaitInvitations reports whether a queue of invitations explains the missing votes. Reports of them to
// every member would then take the capacity that the queue needs.
func (x *exchange) mayAwaitInvitations(now clock.Now) bool {
	return x.phase == phaseVotes && now.Mono < x.pacer.createdAt+x.pacer.OfferTime+x.pacer.LevelTime && x.node.host.IsQueueing()
}

// recordLevelTime follows the creation of a level. Only one that waited for no period shows what the links allow.
func (x *exchange) recordLevelTime(now clock.Now) {
	if x.pacer.Topology != wire.TopologyArea || x.key.isDirect || x.pacer.Period > 0 || x.released == 0 || x.state.Level != x.released+1 {
		return
	}
	// A longer stall is a fault, and says little about the next decision.
	x.timedTotal += min(now.Mono-x.releasedAt, maxTimedLevelRatio*x.pacer.LevelTime)
	x.timedCount++
	if x.timedCount == timedLevelCount {
		x.node.host.RecordLevelTime(now, x.offer, x.timedTotal/timedLevelCount)
		x.timedTotal, x.timedCount = 0, 0
	}
}

// getCloseAt returns when the relay's reservation ends if no further level comes.
func (x *exchange) getCloseAt() time.Duration {
	return min(x.getSettleAt()+x.offer.Spec.CloseAt-x.offer.Spec.SettleAt, x.pacer.settleAt)
}

// setTimer wakes the exchange at the next time that update depends on.
func (x *exchange) setTimer(now clock.Now) {
	p, wakeAt := &x.pacer, x.endAt
	if x.needsReview {
		wakeAt = min(wakeAt, now.Mono+reviewInterval)
	}
	for _, at := range [...]time.Duration{x.releaseAt, x.partialAt, x.renewPartialAt, x.getStallAt(), x.getProbeAt(), x.getConnectAt(), p.commitAt, x.getSettleAt(), x.getCloseAt()} {
		if at > now.Mono {
			wakeAt = min(wakeAt, at)
		}
	}
	for index := range x.peers {
		if at := x.peers[index].silentAt; at > now.Mono {
			wakeAt = min(wakeAt, at)
		}
	}
	x.node.timers.Set(&x.timer, wakeAt)
}

// isComplete reports whether nothing is left to gather.
func (x *exchange) isComplete(now clock.Now) bool {
	switch {
	case x.key.isDirect:
		return x.phase >= phaseAllGo
	case x.phase == phaseVetoed:
		return x.reservation == nil
	case x.offer.Spec.Test:
		return x.phase == phaseAllGo && now.Mono >= x.partialAt
	default:
		return x.switched|x.failed == x.all
	}
}

func (x *exchange) runTimer(now clock.Now) {
	switch {
	case now.Mono >= x.endAt:
		x.free(now)
		return
	case now.Mono >= x.getCloseAt():
		x.releaseReservation()
	}
	x.update(now)
}

// free ends the exchange. Values that are on their way are still delivered.
func (x *exchange) free(now clock.Now) {
	if x.phase != phaseUnknown && !x.isEnded {
		x.node.activeCount--
	}
	x.releaseReservation()
	expiresAt := now.Mono + finishTimeout
	for index := range x.members {
		finishChannel(x.members[index].channel, expiresAt)
	}
	for index := range x.peers {
		finishChannel(x.peers[index].opened, expiresAt)
		finishChannel(x.peers[index].accepted, expiresAt)
	}
	for _, in := range x.early {
		in.channel.Close()
	}
	x.initiator.Finish(expiresAt)
	x.node.timers.Set(&x.timer, clock.Never)
	delete(x.node.exchanges, x.key)
}
