package engine

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ageMessageKind is the first byte of an ageMessage. It lies between the kinds of reconcile and feed.
const ageMessageKind = 0x0f

// ageMessage is a request for a decision's age, or the answer that echoes it.
type ageMessage struct {
	// isDirect means that the message bypasses the relays, and isUrgent that it bypasses the budgets for control messages.
	isAnswer, isDirect, isUrgent bool
	// isByTimers means that age is by the timers that a member set at the proposal. Otherwise it is by the sender's wall
	// clock, and isSteady means that peers confirm that clock, and that it has run without a step since before the decision.
	// For a remoteClockCheck it means only that the clock has had no recent step.
	// In a request, isByTimers accepts timers that may lack a pause, and isSteady says that the receiver's timers are behind
	// the sender's. An answer by timers echoes that isSteady, also from a version that ignores both.
	isByTimers, isSteady bool
	// holdsResult means that the sender knows a result of the requester, whose window may still be open. It is never
	// set later, since a version without this flag drops the answer.
	holdsResult bool
	id          decision.ID
	// sentAt is the requester's monotonic time.
	sentAt, age time.Duration
	// clockTag is a part of the requester's decision.ClockID. It keeps sentAt of an earlier boot from being read by this one.
	clockTag uint16
}

func (a *ageMessage) code(c *codec.Coder) {
	c.Flags(&a.isAnswer, &a.isDirect, &a.isUrgent, &a.isByTimers, &a.isSteady, &a.holdsResult)
	c.Fixed(a.id[:])
	codec.Signed(c, &a.sentAt)
	codec.Unsigned(c, &a.clockTag, math.MaxUint16)
	if a.isAnswer {
		c.Milliseconds(&a.age, math.MaxInt64/4)
	}
}

func (e *Engine) sendAgeMessage(now clock.Now, peer fleet.StationID, message ageMessage) {
	c := &codec.Coder{Output: []byte{ageMessageKind}}
	message.code(c)
	if message.isDirect {
		e.network.SendDirectControl(now, peer, c.Output)
	} else {
		e.network.SendControl(now, peer, c.Output, message.isUrgent)
	}
}

func (e *Engine) receiveAgeMessage(now clock.Now, sender fleet.StationID, encoded []byte) {
	var message ageMessage
	c := codec.NewDecoder(encoded[1:])
	if message.code(c); c.Finish() != nil {
		return
	}
	m := cmp.Or(e.live[message.id], e.retired[message.id])
	if message.isAnswer {
		switch {
		case message.clockTag != uint16(e.clockID) || message.sentAt > now.Mono:
		case message.id == e.remoteClock.id:
			e.takeRemoteClock(now, sender, &message)
		case e.heldInvitations[message.id] != nil:
			e.takeInitiatorAge(now, sender, &message)
		case m == nil || m.ageCheck.verifiedAt != 0 && message.sentAt > m.ageCheck.verifiedAt:
			e.compareUnverifiedTimerMember(now, sender, &message) // Only the reconciler asks after the verification.
		default:
			m.shareAge(now, sender, &message)
			m.takeAge(now, sender, &message)
		}
		return
	}
	createdAt, isByTimers := e.findPastCreationTime(now, message.id)
	if past, found := e.findPastCreation(now, message.id); found && message.isByTimers {
		createdAt, isByTimers = past.createdAt, true
	}
	if message.isSteady {
		e.addUnverifiedTimerMember(now, message.id, sender)
	}
	if m != nil {
		createdAt, isByTimers = m.createdAt, !m.isRebooted
		index, isMember := m.record.Spec.FindMember(sender)
		m.ageCheck.hasAnswered = m.ageCheck.hasAnswered || isMember && isByTimers
		message.holdsResult = isMember && !m.record.GetUnreported().Has(index) && now.Mono <= m.getExecuteAt()+decision.ExecuteWindow+2*e.settings.MaxClockError
	}
	if !isByTimers {
		createdAt = now.ToMono(message.id.CreatedAt())
		message.isSteady = m == nil && e.hasKeptTimeSince(now, createdAt, sender) || isRemoteClockID(message.id) && !e.hasRecentClockStep(now)
	}
	message.isAnswer, message.isByTimers, message.age = true, isByTimers, max(now.Mono-createdAt, 0).Truncate(time.Millisecond)
	e.sendAgeMessage(now, sender, message)
}
