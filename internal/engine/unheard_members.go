package engine

import (
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

func (h *host) RequestAge(member fleet.StationID, id decision.ID) {
	(*Engine)(h).sendAgeMessage(h.now, member, ageMessage{id: id, sentAt: h.now.Mono, clockTag: uint16(h.clockID), isByTimers: true})
}

// saveUnheardMembers has the reconciler ask every member that has not agreed with the timers since a reported pause,
// because a single one may have kept running. After a cut this one may be it, and a restart loses both signs, so then
// all are asked. It returns false if it must be repeated.
func (m *membership) saveUnheardMembers(now clock.Now) bool {
	e, record, check := m.engine, &m.record, &m.ageCheck
	var members protocol.MemberSet
	if check.hasReportedPause {
		members = m.getOtherMembers() &^ check.agreed
	}
	if check.wasCutOff {
		members |= m.getOtherMembers() &^ check.timely
	}
	if m.isRestored && !m.isRebooted {
		members = m.getOtherMembers()
	}
	if members == 0 {
		return true
	}
	if e.live[record.Spec.ID] != m {
		return e.reconciler.AddUnheardMembers(e.correctClock(now), record.Spec.ID, members)
	}
	if added := members &^ record.GetUnreported() &^ record.UnheardMembers; added != 0 {
		record.UnheardMembers |= added
		m.markRecordDirty()
	}
	return true
}

// addUnheardMember asks a member that has found the timers behind its own. After the execution the reconciler does that.
func (e *Engine) addUnheardMember(now clock.Now, id decision.ID, member fleet.StationID) {
	if m := e.live[id]; m != nil {
		switch index, isMember := m.record.Spec.FindMember(member); {
		case !isMember || !m.mayExecuteHere():
		case !m.hasHandedOver:
			// The member repeats its request until the timers agree.
			e.sendAgeMessage(now, member, ageMessage{id: id, sentAt: now.Mono, clockTag: uint16(e.clockID)})
		case !m.record.UnheardMembers.Has(index):
			m.record.UnheardMembers |= protocol.OnlyMember(index)
			m.markRecordDirty()
		}
		return
	}
	past, found := e.findPastCreation(now, id)
	if m := e.retired[id]; m != nil {
		past.savedTimers, found = m.record.Timers, true
	}
	if found && !e.reconciler.RestoreUnheardMember(e.correctClock(now), id, member, past.savedTimers) {
		e.timers.Set(&clock.Timer{Fire: func(now clock.Now) { e.addUnheardMember(now, id, member) }}, now.Mono+writeRetryDelay)
	}
}

// compareUnheardMember dates a verified execution by the answer of one of Record.UnheardMembers. It tells a member whose
// timers are behind, since only that one knows when it executed.
func (e *Engine) compareUnheardMember(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	var isSenderUnaware bool
	e.reconciler.TakeAge(e.correctClock(now), answer.id, sender, answer.sentAt, func(record *decision.Record) (isConclusive, isLate bool) {
		timers, _ := e.readSavedTimers(now, record)
		tolerance := 2 * e.settings.MaxClockError
		maxAge := record.ExecuteAt().Sub(answer.id.CreatedAt()) + decision.ExecuteWindow + tolerance
		// The decision's age at the execution was at least minAge, and at most one round trip more.
		minAge, roundTrip := answer.age-(now.Mono-timers.ExecutedAt)-e.clocks.SumPausesAfter(timers.ExecutedAt), now.Mono-answer.sentAt
		isSenderUnaware = answer.isByTimers && !answer.isSteady && answer.sentAt-answer.age > timers.CreatedAt+tolerance
		return !isSenderUnaware && (roundTrip <= pauseCheckTime || minAge+roundTrip <= maxAge), minAge > maxAge && (answer.isByTimers || answer.isSteady)
	})
	if isSenderUnaware {
		e.sendAgeMessage(now, sender, ageMessage{id: answer.id, sentAt: now.Mono, clockTag: uint16(e.clockID), isByTimers: true, isSteady: true})
	}
}
