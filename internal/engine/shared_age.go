package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// A pause delays the timers of all decisions that were open during it, and a link cannot carry a request for each within
// the execution window. So one member's answer also counts for the other decisions that wait for one.

// getTimerEpoch returns the monotonic time of the Unix epoch by the member's timers.
func (m *membership) getTimerEpoch() time.Duration {
	return m.createdAt - time.Duration(m.record.Spec.ID.CreatedAt().UnixNano())
}

// shareAge applies an answer about m, before m takes it, to the decisions in the ageQueue. None of that depends on a threshold.
func (m *membership) shareAge(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	e, id := m.engine, m.record.Spec.ID
	_, isMember := m.record.Spec.FindMember(sender)
	// Level 1 needs the sender's claim, and so a clock check of its timers.
	if !isMember || !answer.isByTimers || m.isRebooted || m.member.GetLatest().Level == 0 {
		return
	}
	lag := m.createdAt - (now.Mono - answer.age)
	isLate := lag > 2*e.settings.MaxClockError
	for _, other := range e.ageQueue.members {
		if other == m || other.isRebooted || !other.isInAgeQueue() {
			continue
		}
		check, spec, implied := &other.ageCheck, &other.record.Spec, *answer
		createdBefore := id.CreatedAt().Sub(spec.ID.CreatedAt())
		implied.id, implied.age, implied.holdsResult = spec.ID, answer.age+createdBefore, false
		otherLag := other.createdAt - (now.Mono - implied.age)
		// A pause since the creation of m has also delayed the older decisions. If there was none, the newer ones had none.
		isImplied := createdBefore >= 0 && (isLate || check.isMoved) || createdBefore <= 0 && !isLate && otherLag <= 2*e.settings.MaxClockError
		hasSameClock := (check.initialEpoch - m.ageCheck.initialEpoch).Abs() <= minWallStep
		if _, isOtherMember := spec.FindMember(sender); isOtherMember && isImplied && hasSameClock {
			other.takeAge(now, sender, &implied)
		} else if isLate && slices.ContainsFunc(spec.Members, e.isInOtherTower) {
			// Its own members may have shared the pause, so its timers stay.
			check.suspectedCreatedAt = min(check.suspectedCreatedAt, other.createdAt-min(lag, otherLag))
		}
	}
}

// isLateByOtherDecision reports whether the pause that another decision has proven would put execute after the window.
func (m *membership) isLateByOtherDecision(now clock.Now) bool {
	lag := m.createdAt - min(m.createdAt, m.ageCheck.suspectedCreatedAt)
	return lag > 2*m.engine.settings.MaxClockError && now.Mono+lag > m.getExecuteNotAfter()
}
