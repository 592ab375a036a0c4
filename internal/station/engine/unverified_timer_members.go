package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func (h *host) RequestAge(member fleet.StationID, id decision.ID) {
	(*Engine)(h).sendAgeMessage(h.now, member, ageMessage{id: id, sentAt: h.now.Mono, clockTag: uint16(h.clockID), isByTimers: true})
}

// saveUnverifiedTimerMembers has the reconciler ask every member that has not agreed with the timers since a reported pause,
// because a single one may have kept running. After a cut this one may be it, and a restart loses both signs, so then
// all are asked. It returns false if it must be repeated.
func (m *liveDecision) saveUnverifiedTimerMembers(now clock.Now) bool {
	e, record, check := m.engine, &m.record, &m.ageCheck
	var members, optional protocol.MemberSet
	if check.hasReportedPause {
		members = m.getOtherMembers() &^ check.agreed
	}
	if m.isRestored && !m.isRebooted {
		members = m.getOtherMembers()
	}
	if check.wasCutOff {
		required, late := m.selectLateMembers()
		members, optional = members|required, late
	}
	if members|optional|check.provisional == 0 {
		return true
	}
	if e.live[record.Spec.ID] != m {
		return e.reconciler.UpdateUnverifiedTimerMembers(e.correctClock(now), record.Spec.ID, members, optional, check.provisional)
	}
	if unheard := record.UnverifiedTimerMembers&^check.provisional | (members|optional)&^record.GetUnreported(); unheard != record.UnverifiedTimerMembers {
		record.UnverifiedTimerMembers = unheard
		m.markRecordDirty()
	}
	return true
}

// selectLateMembers returns the members to ask after a cut. Another's answer can cover those in optional.
func (m *liveDecision) selectLateMembers() (required, optional protocol.MemberSet) {
	check, spec := &m.ageCheck, &m.record.Spec
	late := m.getOtherMembers() &^ check.timely &^ check.current
	if check.wasIsolated {
		required = late & m.engine.getCoveredMembers(spec, m.engine.self.ID)
	}
	for _, id := range spec.ListMembers(check.current) {
		late &^= m.engine.getCoveredMembers(spec, id)
	}
	return required, late &^ required
}

// getCoveredMembers returns the members of this station's tower and of current's, whose timers are not behind. A member that
// kept running either had contact with its tower, which shows a pause there, or was isolated and asks that tower's members itself.
func (e *Engine) getCoveredMembers(spec *decision.Spec, current fleet.StationID) (covered protocol.MemberSet) {
	peer := e.fleet.FindByID(current)
	for index, id := range spec.Members {
		if station := e.fleet.FindByID(id); station != nil && (station.Tower == e.self.Tower || peer != nil && station.Tower == peer.Tower) {
			covered |= protocol.OnlyMember(index)
		}
	}
	return covered
}

// getSavedTimelyMembers is ageCheck.timely for a restarted process. A late result after a cut is saved with Record.UnverifiedTimerMembers.
func getSavedTimelyMembers(record *decision.Record) protocol.MemberSet {
	return (record.Switched | record.Failed) &^ record.UnverifiedTimerMembers
}

// hasTimelyResult reports whether member's result arrived inside the window, so that any lag of its timers is harmless.
func (e *Engine) hasTimelyResult(spec *decision.Spec, member fleet.StationID) bool {
	timely := e.pastCreations.byID[spec.ID].timely
	if m := e.live[spec.ID]; m != nil {
		timely = m.ageCheck.timely
	}
	index, isMember := spec.FindMember(member)
	return isMember && timely.Has(index)
}

// addUnverifiedTimerMember asks a member that has found the timers behind its own. After the execution the reconciler does that.
func (e *Engine) addUnverifiedTimerMember(now clock.Now, id decision.ID, member fleet.StationID) {
	for _, m := range e.watched {
		if m.record.Spec.ID == id {
			m.ageCheck.provisional = 0
		}
	}
	if m := e.live[id]; m != nil {
		switch index, isMember := m.record.Spec.FindMember(member); {
		case !isMember || !m.mayExecuteHere():
		case !m.hasHandedOver:
			// The member repeats its request until the timers agree.
			e.sendAgeMessage(now, member, ageMessage{id: id, sentAt: now.Mono, clockTag: uint16(e.clockID)})
		case !m.record.UnverifiedTimerMembers.Has(index):
			m.record.UnverifiedTimerMembers |= protocol.OnlyMember(index)
			m.markRecordDirty()
		}
		return
	}
	past, found := e.findPastCreation(now, id)
	if m := e.retired[id]; m != nil {
		past.savedTimers, found = m.record.Timers, true
	}
	if found && !e.reconciler.RestoreUnverifiedTimerMember(e.correctClock(now), id, member, past.savedTimers) {
		e.timers.Set(&clock.Timer{Fire: func(now clock.Now) { e.addUnverifiedTimerMember(now, id, member) }}, now.Mono+writeRetryDelay)
	}
}

// compareUnverifiedTimerMember dates a verified execution by the answer of one of Record.UnverifiedTimerMembers. It tells a member whose
// timers are behind, since only that one knows when it executed.
func (e *Engine) compareUnverifiedTimerMember(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	var isSenderUnaware bool
	e.reconciler.TakeAge(e.correctClock(now), answer.id, sender, answer.sentAt, func(record *decision.Record) (isConclusive, isLate bool, covered protocol.MemberSet) {
		timers, _ := e.readSavedTimers(now, record)
		tolerance := 2 * e.settings.MaxClockError
		maxAge := record.ExecuteAt().Sub(answer.id.CreatedAt()) + decision.ExecuteWindow + tolerance
		// The decision's age at the execution was at least minAge, and at most one round trip more.
		minAge, roundTrip := answer.age-(now.Mono-timers.ExecutedAt)-e.clocks.SumPausesAfter(timers.ExecutedAt), now.Mono-answer.sentAt
		isSenderUnaware = answer.isByTimers && !answer.isSteady && answer.sentAt-answer.age > timers.CreatedAt+tolerance &&
			!e.hasTimelyResult(&record.Spec, sender)
		if answer.isByTimers && now.Mono-answer.age <= timers.CreatedAt+pauseCheckTime {
			covered = e.getCoveredMembers(&record.Spec, sender)
		}
		return !isSenderUnaware && (roundTrip <= pauseCheckTime || minAge+roundTrip <= maxAge), minAge > maxAge && (answer.isByTimers || answer.isSteady), covered
	})
	if isSenderUnaware {
		e.sendAgeMessage(now, sender, ageMessage{id: answer.id, sentAt: now.Mono, clockTag: uint16(e.clockID), isByTimers: true, isSteady: true})
	}
}
