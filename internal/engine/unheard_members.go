package engine

import (
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

func (h *host) RequestAge(member fleet.StationID, id decision.ID) {
	(*Engine)(h).sendAgeMessage(h.now, member, ageMessage{id: id, sentAt: h.now.Mono, clockTag: uint16(h.clockID)})
}

// saveUnheardMembers has the reconciler ask every member that has not agreed with the timers since a reported pause,
// because a single one may have kept running. It returns false if it must be repeated.
func (m *membership) saveUnheardMembers(now clock.Now) bool {
	e, record := m.engine, &m.record
	if !m.ageCheck.hasReportedPause {
		return true
	}
	members := m.getOtherMembers() &^ m.ageCheck.agreed
	if e.live[record.Spec.ID] != m {
		return e.reconciler.AddUnheardMembers(e.correctClock(now), record.Spec.ID, members)
	}
	if added := members &^ record.GetUnreported() &^ record.UnheardMembers; added != 0 {
		record.UnheardMembers |= added
		m.markRecordDirty()
	}
	return true
}

// compareUnheardMember dates a verified execution by the answer of one of Record.UnheardMembers. m may be nil.
func (e *Engine) compareUnheardMember(now clock.Now, sender fleet.StationID, answer *ageMessage, m *membership) {
	// Pauses that this process has proven by its clock samples are judged by handlePauses.
	provenPause := e.clocks.GetPausedTime()
	if m != nil {
		provenPause -= m.ageCheck.pausedTimeAtExecution
	}
	e.reconciler.TakeAge(e.correctClock(now), answer.id, sender, func(record *decision.Record) (isConclusive, isLate bool) {
		timers, _ := e.readSavedTimers(now, record)
		maxAge := record.ExecuteAt().Sub(answer.id.CreatedAt()) + decision.ExecuteWindow + 2*e.settings.MaxClockError
		// The decision's age at the execution was at least minAge, and at most one round trip more.
		minAge, roundTrip := answer.age-(now.Mono-timers.ExecutedAt)-provenPause, now.Mono-answer.sentAt
		return roundTrip <= pauseCheckTime || minAge+roundTrip <= maxAge, minAge > maxAge && (answer.isByTimers || answer.isSteady)
	})
}
