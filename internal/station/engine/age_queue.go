package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// towerUrgentCheckCount decisions of a tower at a time send their age requests outside the budgets. More would overflow
	// a link's backlog. A station's part is between minUrgentCheckCount and maxUrgentCheckCount.
	towerUrgentCheckCount                    = 60
	minUrgentCheckCount, maxUrgentCheckCount = 2, 12
	// maxRaisedCheckCount replaces maxUrgentCheckCount after a quick answer.
	maxRaisedCheckCount = 30
	// urgentTurnTime is how long an unanswered decision counts against that limit.
	urgentTurnTime = 750 * time.Millisecond
	// ageQueueInterval is the time between two selections.
	ageQueueInterval = 50 * time.Millisecond
)

// ageQueue holds the decisions that may have been open during a pause, until they have an answer or have executed.
type ageQueue struct {
	members []*liveDecision
	timer   clock.Timer
	// isNewestNext alternates the selection between the decision that is due first and the newest one with a level, whose
	// answer shareAge applies to all older ones.
	isNewestNext bool
	// raisedLimit decisions may ask urgently until raisedUntil.
	raisedLimit int
	raisedUntil time.Duration
}

func (m *liveDecision) isInAgeQueue() bool {
	return m.ageCheck.isQueued && m.ageCheck.isActive && !m.hasHandedOver && m.engine.live[m.record.Spec.ID] == m && m.mayExecuteHere()
}

// queueAgeCheck is startAgeCheck with a turn at urgent requests.
func (m *liveDecision) queueAgeCheck(now clock.Now, holdTime time.Duration) {
	queue, check := &m.engine.ageQueue, &m.ageCheck
	if !check.isQueued {
		queue.members = append(queue.members, m)
	}
	check.isQueued, check.needsUrgentRequests, check.hasSharedAgreement, check.urgentUntil = true, true, false, 0
	queue.timer.Fire = m.engine.advanceAgeQueue
	m.engine.timers.Set(&queue.timer, now.Mono)
	m.startAgeCheck(now, holdTime)
}

// getFirstRequestDelay keeps the links free for the urgent requests, whose answers may correct this decision too.
// After a restart, only its own answer can show that it has executed.
func (m *liveDecision) getFirstRequestDelay() time.Duration {
	if !m.isRestored && m.isInAgeQueue() && m.ageCheck.needsUrgentRequests {
		return pauseCheckTime
	}
	return 0
}

// getPublicDueAt returns a time before which the decision does not execute, whatever its threshold.
func (m *liveDecision) getPublicDueAt() time.Duration {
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

// raiseUrgentCheckLimit follows an answer that has proven a pause. The station then executes nothing late for lack of an
// answer, and a quick one shows that the tower's first requests have left room. Only the members of m count as sharing it.
func (m *liveDecision) raiseUrgentCheckLimit(now clock.Now, roundTrip time.Duration) {
	if queue := &m.engine.ageQueue; roundTrip <= urgentTurnTime {
		localCount := len(slices.DeleteFunc(slices.Clone(m.record.Spec.Members), m.engine.isInOtherTower))
		queue.raisedLimit, queue.raisedUntil = min(towerUrgentCheckCount/localCount, maxRaisedCheckCount), now.Mono+decision.ExecuteWindow
	}
}

// askedPeers holds the remote members, and the towers, of the decisions whose urgent requests have not settled them.
type askedPeers struct {
	stations map[fleet.StationID]bool
	towers   map[fleet.Tower]bool
}

func (a askedPeers) addDecision(m *liveDecision) {
	remote := m.record.Spec.ListMembers(m.getRemoteMembers())
	for _, id := range remote {
		a.stations[id] = true
	}
	for _, tower := range m.engine.listTowers(remote) {
		a.towers[tower] = true
	}
}

func (a askedPeers) lacksStationOf(m *liveDecision) bool {
	return slices.ContainsFunc(m.record.Spec.ListMembers(m.getRemoteMembers()), func(id fleet.StationID) bool { return !a.stations[id] })
}

func (a askedPeers) lacksTowerOf(m *liveDecision) bool {
	return slices.ContainsFunc(m.engine.listTowers(m.record.Spec.ListMembers(m.getRemoteMembers())), func(tower fleet.Tower) bool { return !a.towers[tower] })
}

// advanceAgeQueue drops the settled decisions, and makes the requests of further ones urgent.
func (e *Engine) advanceAgeQueue(now clock.Now) {
	var waiting, unanswered []*liveDecision
	freeCount := e.getUrgentCheckLimit()
	if now.Mono < e.ageQueue.raisedUntil {
		freeCount = max(freeCount, e.ageQueue.raisedLimit)
	}
	e.ageQueue.members = slices.DeleteFunc(e.ageQueue.members, func(m *liveDecision) bool {
		switch check := &m.ageCheck; {
		case !m.isInAgeQueue():
			check.isQueued = false
		case check.needsUrgentRequests:
			waiting = append(waiting, m)
		default:
			if unanswered = append(unanswered, m); now.Mono < check.urgentUntil-decision.ExecuteWindow+urgentTurnTime {
				freeCount--
			}
		}
		return !m.ageCheck.isQueued
	})
	if len(waiting) > 0 {
		e.timers.Set(&e.ageQueue.timer, now.Mono+ageQueueInterval)
	} else if len(unanswered) > 0 {
		e.timers.Set(&e.ageQueue.timer, now.Mono+maxPauseCheckInterval)
	}
	if freeCount > 0 && len(waiting) > 0 {
		e.ageQueue.startUrgentChecks(now, waiting, unanswered, freeCount)
	}
}

// startUrgentChecks prefers members that have not been asked, so that silent ones cannot take every turn.
func (q *ageQueue) startUrgentChecks(now clock.Now, waiting, unanswered []*liveDecision, freeCount int) {
	isConfirmed := func(m *liveDecision) bool { return m.ageCheck.hasSharedAgreement && !m.ageCheck.isMoved }
	if unconfirmed := slices.DeleteFunc(slices.Clone(waiting), isConfirmed); len(unconfirmed) > 0 {
		waiting = unconfirmed
	}
	asked := askedPeers{map[fleet.StationID]bool{}, map[fleet.Tower]bool{}}
	for _, m := range unanswered {
		asked.addDecision(m)
	}
	startCheck := func(m *liveDecision) {
		asked.addDecision(m)
		m.ageCheck.needsUrgentRequests, m.ageCheck.urgentUntil = false, now.Mono+decision.ExecuteWindow
		m.startAgeCheck(now, 0)
	}
	newest := slices.DeleteFunc(slices.Clone(waiting), func(m *liveDecision) bool { return m.member.GetLatest().Level == 0 })
	slices.SortFunc(newest, func(a, b *liveDecision) int { return decision.CompareIDs(b.record.Spec.ID, a.record.Spec.ID) })
	slices.SortStableFunc(waiting, func(a, b *liveDecision) int { return cmp.Compare(a.getPublicDueAt(), b.getPublicDueAt()) })
	for _, isPreferred := range []func(*liveDecision) bool{asked.lacksStationOf, func(*liveDecision) bool { return true }} {
		isEligible := func(m *liveDecision) bool { return m.ageCheck.needsUrgentRequests && isPreferred(m) }
		for ; freeCount > 0 && slices.ContainsFunc(waiting, isEligible); freeCount-- {
			candidates := waiting
			if q.isNewestNext && slices.ContainsFunc(newest, isEligible) {
				candidates = newest
			}
			startCheck(candidates[slices.IndexFunc(candidates, isEligible)])
			q.isNewestNext = !q.isNewestNext
		}
	}
	// Each further tower has its own link.
	for _, m := range waiting {
		if m.ageCheck.needsUrgentRequests && asked.lacksTowerOf(m) {
			startCheck(m)
		}
	}
}
