package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// If the wall clocks of a station and its peers are slow, they date a decision from before a disk loss after it, and confirm each other.
// The initiator's timers still show whether it is newer than this process.

// maxHeldInvitations bounds memory. Staying out of a further decision equals a cut link.
const maxHeldInvitations = 1024

// needsInitiatorAge reports whether the decision can have been open at the start, and there is a sign that the clocks hide that.
func (e *Engine) needsInitiatorAge(now clock.Now, invitation *wire.Invitation) bool {
	if !e.reconciler.MayLackOpenDecisions() || now.Mono >= e.joinAfterMono+invitation.Spec.Deadline {
		return false
	}
	return e.remoteClock.isInDoubt || e.needsRemoteClock(now) || e.clocks.GetMaxPeerStep() > e.settings.MaxClockError
}

// holdInvitation asks the initiator for the decision's age for as long as a YES could follow.
func (e *Engine) holdInvitation(now clock.Now, invitation wire.Invitation) {
	id := invitation.Spec.ID
	if e.heldInvitations[id] != nil || len(e.heldInvitations) >= maxHeldInvitations || id.Initiator() == e.self.ID {
		return
	}
	e.heldInvitations[id] = &invitation
	timer, startedAt := &clock.Timer{}, now.Mono
	timer.Fire = func(now clock.Now) {
		if e.heldInvitations[id] == nil || now.Mono > startedAt+invitation.Spec.VoteBy {
			delete(e.heldInvitations, id)
			return
		}
		e.sendAgeMessage(now, id.Initiator(), ageMessage{id: id, sentAt: now.Mono, clockTag: uint16(e.clockID), isUrgent: true})
		e.timers.Set(timer, now.Mono+min(max((now.Mono-startedAt)/2, minAgeRequestInterval), 2*time.Second))
	}
	e.timers.Set(timer, now.Mono)
}

// takeInitiatorAge joins a held decision that the answer proves newer than the start, and drops one that it proves older.
func (e *Engine) takeInitiatorAge(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	invitation, isNewer := e.heldInvitations[answer.id], answer.sentAt-answer.age > e.startedAt
	if sender != answer.id.Initiator() || !answer.isByTimers || !isNewer && now.Mono-answer.age > e.startedAt {
		return
	}
	delete(e.heldInvitations, answer.id)
	if isNewer && e.live[answer.id] == nil && e.canJoin(now, invitation.Spec) {
		e.acceptInvitation(now, invitation)
	}
}
