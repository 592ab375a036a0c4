package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// maxPeerSilence lets a relay find a pause that exceeds the execution window before its members' timers expire.
const maxPeerSilence = 1500 * time.Millisecond

// phase is what a relay is gathering. It only moves forward.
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

// knowledge is what a relay knows of the group. Every field only grows.
type knowledge struct {
	state                   protocol.State
	voted, switched, failed protocol.MemberSet
	// informed is the members that have claimed that level K+1 exists.
	informed protocol.MemberSet
	// isExecutingEarly means that level K+1 exists, in a decision with a max_skew.
	isExecutingEarly bool
	veto             wire.Value
}

func (r *relay) getAssigned() protocol.MemberSet { return r.route[r.selfIndex].Members }

func (r *relay) advancePhase(now clock.Now, next phase) (isNew bool) {
	if next <= r.phase {
		return false
	}
	if r.phase == phaseUnknown {
		r.node.activeCount++
	}
	r.phase, r.progressAt = next, now.Mono
	return true
}

// getLevelScope returns the members that hold the level of value, if its sender speaks for scope.
func getLevelScope(value wire.Value, scope protocol.MemberSet) protocol.MemberSet {
	if value.Kind == wire.KindState {
		return value.Members
	}
	return scope
}

// mergeLevel is takeValue for wire.KindLevel and wire.KindState. It creates the next level if value completes the current one.
func (r *relay) mergeLevel(now clock.Now, value wire.Value, scope protocol.MemberSet) (isNew bool) {
	merged := r.state.Merge(protocol.State{Level: value.Level, Seen: getLevelScope(value, scope) & r.all})
	if merged == r.state || int(merged.Level) > r.offer.Spec.Rounds+1 || r.phase == phaseVetoed {
		return false
	}
	previousLevel := r.state.Level
	r.state, r.voted = merged, r.voted|merged.Seen
	if merged.Level > 0 {
		r.voted = r.all
		r.advancePhase(now, phaseLevels)
	}
	r.hasClockConflict = merged.Level == 0 && (r.hasClockConflict || !r.doClaimsShareTime(now))
	if merged.Seen == r.all && r.mayRaise(now) {
		r.state = merged.Raise(r.all)
		r.advancePhase(now, phaseLevels)
	}
	if r.state.Level != previousLevel {
		r.progressAt = now.Mono
		r.scheduleRelease(now)
	}
	return true
}

// getLevelAwaited returns the members that the levels still need a path to.
func (r *relay) getLevelAwaited() protocol.MemberSet {
	switch {
	case r.phase >= phaseAllGo || r.isSettling && r.state.Level == 0:
		return 0
	case r.isSettling:
		return r.all &^ r.state.Seen
	}
	return r.all
}

// getSettleAt returns the cutoff of the next level, from which the relay only delivers the current one.
func (r *relay) getSettleAt() time.Duration { return r.pacer.getCutoff(r.state.Level + 1) }

func (r *relay) mayRaise(now clock.Now) bool {
	// A relay that was idle may have learned only since the offer that its clock is slow.
	p := &r.pacer
	clockError := max(p.createdAt-r.node.host.ToMono(now, r.id.CreatedAt()), 0)
	return now.Mono+clockError < r.getSettleAt() && !r.hasClockConflict && r.doesRouteShareTime(now)
}

// doClaimsShareTime checks the earlier claims again, because the reference may have moved since.
func (r *relay) doClaimsShareTime(now clock.Now) bool {
	for index := range (r.state.Seen & r.members.served).Indexes() {
		if r.node.host.IsClockSkewed(now, r.offer.Spec.Members[index]) {
			return false
		}
	}
	return r.doesRouteShareTime(now)
}

// doesRouteShareTime checks the other relays' clocks before level 1. A standby checks them at every level,
// since no other relay has checked its own.
func (r *relay) doesRouteShareTime(now clock.Now) bool {
	if r.state.Level > 0 && r.getAssigned() != 0 {
		return true
	}
	for index, assignment := range r.route {
		if index != r.selfIndex && assignment.Members != 0 && !r.node.host.SharesTime(now, assignment.Relay) {
			return false
		}
	}
	return true
}

func (r *relay) scheduleRelease(now clock.Now) {
	p := &r.pacer
	releaseAt, isShared := p.takeReleaseTime(now.Mono, p.createdAt-time.Duration(r.id.CreatedAt().UnixNano()), r.state.Level)
	r.releaseAt, r.reportAt = releaseAt, 0
	if isShared {
		r.reportAt = releaseAt + p.Period
	}
}

// releaseLevel releases the current level if it is due, and reports whether it is the first.
func (r *relay) releaseLevel(now clock.Now) (isFirst bool) {
	// A level that a peer has created in time ends the settle period again.
	r.isSettling = now.Mono >= r.getSettleAt()
	if r.state.Level > r.released && (now.Mono >= r.releaseAt || r.isSettling) {
		isFirst = r.released == 0
		r.released, r.releasedAt, r.progressAt = r.state.Level, now.Mono, now.Mono
		r.pacer.setLevel(now.Mono, r.released)
	}
	return isFirst
}

// finishUpdate sets the timer for the next time that update depends on, which may be one of otherTimes.
func (r *relay) finishUpdate(now clock.Now, isComplete bool, otherTimes ...time.Duration) {
	if isComplete && !r.isEnded {
		r.isEnded, r.endAt = true, min(r.endAt, now.Mono+lingerTime)
		r.node.activeCount--
	}
	wakeAt := min(r.endAt, now.FindNextTime(otherTimes...), now.FindNextTime(r.releaseAt, r.pacer.commitAt, r.getSettleAt()))
	if r.needsReview {
		wakeAt, r.needsReview = min(wakeAt, now.Mono+reviewInterval), false
	}
	for index := range r.peers {
		wakeAt = min(wakeAt, now.FindNextTime(r.peers[index].silentAt))
	}
	r.node.timers.Set(&r.timer, min(wakeAt, r.refreshPeerClocks(now)))
}

// refreshPeerClocks probes the other relays that have been silent, and returns when to call it again. A relay that
// was paused together with its members learns that only from them.
func (r *relay) refreshPeerClocks(now clock.Now) time.Duration {
	if r.isEnded || r.phase < phaseLevels || r.phase == phaseVetoed || r.offer.Spec.Test {
		return clock.Never
	}
	refreshAt := clock.Never
	for _, e := range r.peers {
		if e.getChannel() != nil && e.isUsable() {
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

// free ends the relay's part in the decision. Values that are on their way are still delivered.
func (r *relay) free(now clock.Now) {
	if r.phase != phaseUnknown && !r.isEnded {
		r.node.activeCount--
	}
	expiresAt := now.Mono + finishTimeout
	for index := range r.members.edges {
		finishChannel(r.members.edges[index].channel, expiresAt)
	}
	for index := range r.peers {
		finishChannel(r.peers[index].opened, expiresAt)
		finishChannel(r.peers[index].accepted, expiresAt)
	}
	for _, in := range r.early {
		in.channel.Close()
	}
	r.node.timers.Set(&r.timer, clock.Never)
	r.isFreed = true
}
