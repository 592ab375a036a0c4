package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
)

const (
	// towerUrgentCheckCount decisions of a tower at a time send their age requests outside the budgets. More would overflow
	// a link's backlog. A station's part is between minUrgentCheckCount and maxUrgentCheckCount.
	towerUrgentCheckCount                    = 60
	minUrgentCheckCount, maxUrgentCheckCount = 2, 12
	// ageQueueInterval is the time between two selections.
	ageQueueInterval = 50 * time.Millisecond
)

// ageQueue holds the decisions that may have been open during a pause, until they have an answer or have executed.
type ageQueue struct {
	members []*membership
	timer   clock.Timer
	// isNewestNext alternates the selection between the decision that is due first and the newest one with a level, whose
	// answer shareAge applies to all older ones.
	isNewestNext bool
}

func (m *membership) isInAgeQueue() bool {
	return m.ageCheck.isQueued && m.ageCheck.isActive && !m.hasHandedOver && m.engine.live[m.record.Spec.ID] == m && m.mayExecuteHere()
}

// queueAgeCheck is startAgeCheck with a turn at urgent requests.
func (m *membership) queueAgeCheck(now clock.Now, holdTime time.Duration) {
	queue, check := &m.engine.ageQueue, &m.ageCheck
	if !check.isQueued {
		queue.members = append(queue.members, m)
	}
	check.isQueued, check.needsUrgentRequests, check.urgentUntil = true, true, 0
	queue.timer.Fire = m.engine.advanceAgeQueue
	m.engine.timers.Set(&queue.timer, now.Mono)
	m.startAgeCheck(now, holdTime)
}

// getFirstRequestDelay keeps the links free for the urgent requests, whose answers may settle this decision too.
func (m *membership) getFirstRequestDelay() time.Duration {
	if m.isInAgeQueue() && m.ageCheck.needsUrgentRequests {
		return pauseCheckTime
	}
	return 0
}

// getPublicDueAt returns a time before which the decision does not execute, whatever its threshold.
func (m *membership) getPublicDueAt() time.Duration {
	if m.record.Spec.CutoffSpan > 0 {
		return m.getCommitAt()
	}
	return m.createdAt + m.record.Spec.Deadline
}

func (e *Engine) getUrgentCheckLimit() int {
	stationCount := 0
	for _, station := range e.fleet.Stations() {
		if station.Tower == e.self.Tower {
			stationCount++
		}
	}
	return min(max(towerUrgentCheckCount/stationCount, minUrgentCheckCount), maxUrgentCheckCount)
}

// advanceAgeQueue makes the requests of further decisions urgent.
func (e *Engine) advanceAgeQueue(now clock.Now) {
	var waiting []*membership
	freeCount := e.getUrgentCheckLimit()
	e.ageQueue.members = slices.DeleteFunc(e.ageQueue.members, func(m *membership) bool {
		switch check := &m.ageCheck; {
		case !m.isInAgeQueue():
			check.isQueued = false
		case check.needsUrgentRequests:
			waiting = append(waiting, m)
		case now.Mono < check.urgentUntil:
			freeCount--
		}
		return !m.ageCheck.isQueued
	})
	if len(e.ageQueue.members) > 0 {
		interval := maxPauseCheckInterval
		if len(waiting) > freeCount {
			interval = ageQueueInterval
		}
		e.timers.Set(&e.ageQueue.timer, now.Mono+interval)
	}
	if freeCount <= 0 {
		return
	}
	withLevel := slices.DeleteFunc(slices.Clone(waiting), func(m *membership) bool { return m.member.GetLatest().Level == 0 })
	slices.SortFunc(withLevel, func(a, b *membership) int { return decision.CompareIDs(b.record.Spec.ID, a.record.Spec.ID) })
	slices.SortStableFunc(waiting, func(a, b *membership) int { return cmp.Compare(a.getPublicDueAt(), b.getPublicDueAt()) })
	for queue := &e.ageQueue; freeCount > 0 && len(waiting) > 0; {
		candidates := &waiting
		if queue.isNewestNext && len(withLevel) > 0 {
			candidates = &withLevel
		}
		m := (*candidates)[0]
		if *candidates = (*candidates)[1:]; m.ageCheck.needsUrgentRequests {
			freeCount, queue.isNewestNext = freeCount-1, !queue.isNewestNext
			m.ageCheck.needsUrgentRequests, m.ageCheck.urgentUntil = false, now.Mono+decision.ExecuteWindow
			m.startAgeCheck(now, 0)
		}
	}
}
