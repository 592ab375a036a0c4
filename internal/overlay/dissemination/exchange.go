package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// maxPeerSilence lets a relay find a pause that exceeds the execution window before its members' timers expire.
const maxPeerSilence = 1500 * time.Millisecond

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

// role is the relay or the hub that an exchange is part of.
type role interface {
	// takeOffer takes an opening with an offer. A refusal goes out on c, which may be nil.
	takeOffer(now clock.Now, sender fleet.StationID, opening *wire.Opening, c *transport.Channel)
	// takeValue merges what a member or a peer says of scope, the members that it speaks for.
	takeValue(now clock.Now, value wire.Value, scope protocol.MemberSet) (isNew bool)
	invite(now clock.Now, e *memberEdge)
	// update derives every consequence of the state and the time.
	update(now clock.Now)
}

// exchange is what a relay and a hub have in common: one decision's levels, and the channels that carry them.
type exchange struct {
	node *Node
	id   decision.ID
	role role
	// isDirect is wire.Opening.IsDirect of its channels.
	isDirect bool
	// isSpecWithheld keeps out members that may share a slow clock with the relay, and have lost a vote with their disks.
	isSpecWithheld bool
	phase          phase
	offer          *wire.Offer
	// route is the offer's route and then the initiator as the relay of last resort, or the offer's hubs.
	route     wire.Route
	selfIndex int
	all       protocol.MemberSet
	pacer     pacer

	knowledge
	// served is the assigned members plus those taken over; reachable is the part of it that answers.
	served, reachable protocol.MemberSet
	// released is the level that the members were told at releasedAt, and releaseAt when the next one is due.
	released              protocol.Level
	releasedAt, releaseAt time.Duration
	// reportAt is until when the report of a released level waits for those of other decisions.
	reportAt time.Duration
	// progressAt is when the phase or the level last changed.
	progressAt time.Duration
	isSettling bool
	// hasClockConflict means that clocks differed at some claim of level 0. A later agreement does not validate that claim.
	hasClockConflict bool
	// isEnded means that nothing is left to gather, and the exchange only answers late channels.
	isEnded, isFreed bool
	// needsReview means that something waits for an attempt timeout or for a link, neither of which causes an event.
	needsReview bool
	// published is the last value that the served members were told.
	published wire.Value

	// members is indexed like the spec's members, and peers like route.
	members []memberEdge
	peers   []peerEdge
	// early holds the channels that peers opened before the offer came.
	early []incoming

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

func (x *exchange) getAssigned() protocol.MemberSet { return x.route[x.selfIndex].Members }

func (x *exchange) advancePhase(now clock.Now, next phase) (isNew bool) {
	if next <= x.phase {
		return false
	}
	if x.phase == phaseUnknown {
		x.node.activeCount++
	}
	x.phase, x.progressAt = next, now.Mono
	return true
}

// mergeLevel is takeValue for wire.KindLevel and wire.KindState. It creates the next level if value completes the current one.
func (x *exchange) mergeLevel(now clock.Now, value wire.Value, scope protocol.MemberSet) (isNew bool) {
	if value.Kind == wire.KindState {
		scope = value.Members
	}
	merged := x.state.Merge(protocol.State{Level: value.Level, Seen: scope & x.all})
	if merged == x.state || int(merged.Level) > x.offer.Spec.Rounds+1 || x.phase == phaseVetoed {
		return false
	}
	previousLevel := x.state.Level
	x.state, x.voted = merged, x.voted|merged.Seen
	if merged.Level > 0 {
		x.voted = x.all
		x.advancePhase(now, phaseLevels)
	}
	x.hasClockConflict = merged.Level == 0 && (x.hasClockConflict || !x.doClaimsShareTime(now))
	if merged.Seen == x.all && x.mayRaise(now) {
		x.state = merged.Raise(x.all)
		x.advancePhase(now, phaseLevels)
	}
	if x.state.Level != previousLevel {
		x.progressAt = now.Mono
		x.scheduleRelease(now)
	}
	return true
}

// getLevelAwaited returns the members that the levels still need a path to.
func (x *exchange) getLevelAwaited() protocol.MemberSet {
	switch {
	case x.phase >= phaseAllGo || x.isSettling && x.state.Level == 0:
		return 0
	case x.isSettling:
		return x.all &^ x.state.Seen
	}
	return x.all
}

// getSettleAt returns the cutoff of the next level, from which the relay only delivers the current one.
func (x *exchange) getSettleAt() time.Duration { return x.pacer.getCutoff(x.state.Level + 1) }

func (x *exchange) mayRaise(now clock.Now) bool {
	// A relay that was idle may have learned only since the offer that its clock is slow.
	p := &x.pacer
	clockError := max(p.createdAt-x.node.host.ToMono(now, x.id.CreatedAt()), 0)
	return now.Mono+clockError < x.getSettleAt() && !x.hasClockConflict && x.doesRouteShareTime(now)
}

// doClaimsShareTime checks the earlier claims again, because the reference may have moved since.
func (x *exchange) doClaimsShareTime(now clock.Now) bool {
	for index := range (x.state.Seen & x.served).Indexes() {
		if x.node.host.IsClockSkewed(now, x.offer.Spec.Members[index]) {
			return false
		}
	}
	return x.doesRouteShareTime(now)
}

// doesRouteShareTime checks the other relays' clocks before level 1. A standby checks them at every level,
// since no other relay has checked its own.
func (x *exchange) doesRouteShareTime(now clock.Now) bool {
	if x.state.Level > 0 && x.getAssigned() != 0 {
		return true
	}
	for index, assignment := range x.route {
		if index != x.selfIndex && assignment.Members != 0 && !x.node.host.SharesTime(now, assignment.Relay) {
			return false
		}
	}
	return true
}

func (x *exchange) scheduleRelease(now clock.Now) {
	p := &x.pacer
	releaseAt, isShared := p.takeReleaseTime(now.Mono, p.createdAt-time.Duration(x.id.CreatedAt().UnixNano()), x.state.Level)
	x.releaseAt, x.reportAt = releaseAt, 0
	if isShared {
		x.reportAt = releaseAt + p.Period
	}
}

// releaseLevel releases the current level if it is due, and reports whether it is the first.
func (x *exchange) releaseLevel(now clock.Now) (isFirst bool) {
	// A level that a peer has created in time ends the settle period again.
	x.isSettling = now.Mono >= x.getSettleAt()
	if x.state.Level > x.released && (now.Mono >= x.releaseAt || x.isSettling) {
		isFirst = x.released == 0
		x.released, x.releasedAt, x.progressAt = x.state.Level, now.Mono, now.Mono
		x.pacer.setLevel(now.Mono, x.released)
	}
	return isFirst
}

// finishUpdate sets the timer for the next time that update depends on. roleTimes are those of the role.
func (x *exchange) finishUpdate(now clock.Now, isComplete bool, roleTimes ...time.Duration) {
	if isComplete && !x.isEnded {
		x.isEnded, x.endAt = true, min(x.endAt, now.Mono+lingerTime)
		x.node.activeCount--
	}
	wakeAt := min(x.endAt, now.FindNextTime(roleTimes...), now.FindNextTime(x.releaseAt, x.pacer.commitAt, x.getSettleAt()))
	if x.needsReview {
		wakeAt, x.needsReview = min(wakeAt, now.Mono+reviewInterval), false
	}
	for index := range x.peers {
		wakeAt = min(wakeAt, now.FindNextTime(x.peers[index].silentAt))
	}
	x.node.timers.Set(&x.timer, min(wakeAt, x.refreshPeerClocks(now)))
}

// refreshPeerClocks probes the other relays that have been silent, and returns when to call it again. A relay that
// was paused together with its members learns that only from them.
func (x *exchange) refreshPeerClocks(now clock.Now) time.Duration {
	if x.isDirect || x.isEnded || x.phase < phaseLevels || x.phase == phaseVetoed || x.offer.Spec.Test {
		return clock.Never
	}
	refreshAt := clock.Never
	for index := range x.peers {
		if e := &x.peers[index]; e.getChannel() != nil && e.isUsable() {
			silence := e.link.GetSilence(now.Mono)
			if silence >= maxPeerSilence {
				e.link.Probe(now)
				silence = 0
			}
			refreshAt = min(refreshAt, now.Mono+maxPeerSilence-silence)
		}
	}
	return refreshAt
}

// free ends the exchange. Values that are on their way are still delivered.
func (x *exchange) free(now clock.Now) {
	if x.phase != phaseUnknown && !x.isEnded {
		x.node.activeCount--
	}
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
	x.node.timers.Set(&x.timer, clock.Never)
	x.isFreed = true
}
