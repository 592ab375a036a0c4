package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A pause delays the timers of all decisions that were open during it, and a link cannot carry a request for each within
// the execution window. So a lag that one member's answer proves also counts for the other decisions that wait for one.

// getTimerEpoch returns the monotonic time of the Unix epoch by the member's timers.
func (m *liveDecision) getTimerEpoch() time.Duration {
	return m.createdAt - time.Duration(m.record.Spec.ID.CreatedAt().UnixNano())
}

// shareAge applies an answer about m, before m takes it, to the decisions in the ageQueue. None of that depends on a threshold.
func (m *liveDecision) shareAge(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	e, id := m.engine, m.record.Spec.ID
	_, isMember := m.record.Spec.FindMember(sender)
	// Level 1 needs the sender's claim, and so a clock check of its timers.
	if !isMember || !answer.isByTimers || m.isRebooted || m.member.GetLatest().Level == 0 {
		return
	}
	lag := m.createdAt - (now.Mono - answer.age)
	isLate := lag > 2*e.settings.MaxClockError
	if isLate && e.isInOtherTower(sender) {
		m.raiseUrgentCheckLimit(now, now.Mono-answer.sentAt)
	}
	// The sender may have shared the pause, and have corrected only m, by a tower that another decision lacks.
	towers := e.listTowers(m.record.Spec.Members)
	for _, other := range e.ageQueue.members {
		if other == m || other.isRebooted || !other.isInAgeQueue() {
			continue
		}
		check, spec, implied := &other.ageCheck, &other.record.Spec, *answer
		createdBefore := id.CreatedAt().Sub(spec.ID.CreatedAt())
		implied.id, implied.age, implied.holdsResult = spec.ID, answer.age+createdBefore, false
		otherLag := other.createdAt - (now.Mono - implied.age)
		_, isOtherMember := spec.FindMember(sender)
		isComparable := isOtherMember && (check.initialEpoch-m.ageCheck.initialEpoch).Abs() <= minWallStep
		switch {
		case !isLate && isComparable && check.isMoved && otherLag <= 2*e.settings.MaxClockError:
			other.confirmMovedTimers(now, sender, &implied)
		case isLate && isComparable && createdBefore >= 0 && other.spansTowers(towers) && other.hasTimeSourceOf(m):
			// A pause since the creation of m has also delayed the older decisions.
			other.takeAge(now, sender, &implied)
		case isLate && slices.ContainsFunc(spec.Members, e.isInOtherTower):
			// Its own members may have shared the pause, so its timers stay.
			check.suspectedCreatedAt = min(check.suspectedCreatedAt, other.createdAt-min(lag, otherLag))
		}
	}
}

// confirmMovedTimers lets the decision execute by its moved timers. It ends no check: another member may be further ahead,
// or hold a result of this one.
func (m *liveDecision) confirmMovedTimers(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	check := &m.ageCheck
	needsUrgentRequests := check.needsUrgentRequests
	if m.compareTimers(now, sender, answer, creationRange{answer.sentAt - answer.age, now.Mono - answer.age}); !check.isActive {
		check.isActive, check.needsUrgentRequests, check.hasSharedAgreement = true, needsUrgentRequests, true
	}
	m.advance(now)
}

// listTowers returns the distinct towers of stations.
func (e *Engine) listTowers(stations []fleet.StationID) (towers []fleet.Tower) {
	for _, id := range stations {
		if station := e.fleet.FindByID(id); station != nil && !slices.Contains(towers, station.Tower) {
			towers = append(towers, station.Tower)
		}
	}
	return towers
}

// spansTowers reports whether the decision has a member in each of towers.
func (m *liveDecision) spansTowers(towers []fleet.Tower) bool {
	own := m.engine.listTowers(m.record.Spec.Members)
	return !slices.ContainsFunc(towers, func(tower fleet.Tower) bool { return !slices.Contains(own, tower) })
}

// hasTimeSourceOf reports whether all members can learn the lag that source has shown. Inside one tower it comes from a member
// of source, such as the relay.
func (m *liveDecision) hasTimeSourceOf(source *liveDecision) bool {
	members := m.record.Spec.Members
	return slices.ContainsFunc(members, m.engine.isInOtherTower) ||
		!slices.ContainsFunc(source.record.Spec.Members, func(id fleet.StationID) bool { return !slices.Contains(members, id) })
}

// isLateByOtherDecision reports whether the pause that another decision has proven would put execute after the window.
func (m *liveDecision) isLateByOtherDecision(now clock.Now) bool {
	lag := m.createdAt - min(m.createdAt, m.ageCheck.suspectedCreatedAt)
	return lag > 2*m.engine.settings.MaxClockError && now.Mono+lag > m.getExecuteNotAfter()
}
