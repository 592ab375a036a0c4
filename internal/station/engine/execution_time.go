package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// The machine may have been paused just before any execution. That doubt stays on disk, as Record.IsTimeUnverified,
// until other stations' clocks remove it or prove a late execution. If they cannot, the reconciler raises an alarm.

// watchExecution starts the check of a handover of execute.
func (m *liveDecision) watchExecution(now clock.Now) {
	m.executedAt, m.hasHandedOver, m.ageCheck.verifiedAt = now.Mono, true, 0
	m.setTimeUnverified(now, true)
	m.armExecutionCheck(now.Mono + pauseCheckTime)
}

// watchUnrecordedExecution is watchExecution for a handover that an earlier process may have made, at any time in the window.
func (m *liveDecision) watchUnrecordedExecution(now clock.Now) {
	switch {
	case m.hasHandedOver:
	case m.isRebooted:
		m.record.IsTimeUnverified = true
	default:
		m.executedAt, m.hasHandedOver = cmp.Or(m.executedAt, min(now.Mono, m.getExecuteNotAfter())), true
		m.setTimeUnverified(now, true)
		m.armExecutionCheck(now.Mono)
	}
}

// resumeTimeVerification resumes the check after a sign of a pause.
func (m *liveDecision) resumeTimeVerification(now clock.Now) {
	if m.hasHandedOver && m.ageCheck.verifiedAt == 0 {
		m.armExecutionCheck(now.Mono)
	}
}

func (m *liveDecision) armExecutionCheck(checkAt time.Duration) {
	e := m.engine
	if !slices.Contains(e.watched, m) {
		e.watched = append(e.watched, m)
	}
	m.pauseTimer.Fire = func(now clock.Now) {
		if nextCheckAt := m.checkExecution(now); nextCheckAt != clock.Never {
			e.timers.Set(&m.pauseTimer, nextCheckAt)
		} else {
			e.watched = slices.DeleteFunc(e.watched, func(other *liveDecision) bool { return other == m })
			m.ageCheck.isActive = false
		}
	}
	e.timers.Set(&m.pauseTimer, checkAt)
}

// checkExecution returns the time of the next check, or clock.Never.
func (m *liveDecision) checkExecution(now clock.Now) time.Duration {
	check, elapsed := &m.ageCheck, now.Mono-m.executedAt
	m.removeLag(now)
	var isSettled bool
	switch {
	case m.executedAt > m.getExecuteNotAfter() && !check.isReopened && now.Mono < check.datingUntil:
		m.setTimeUnverified(now, true)
		return check.datingUntil
	case m.executedAt > m.getExecuteNotAfter() && !check.isReopened && (m.record.Execution != decision.ExecutionUnknown || m.handoverCount > 0):
		isSettled = m.reportLateExecution(now)
	case check.hasGivenUp && check.isActive && elapsed <= maxAgeCheckTime:
		return now.Mono + maxPauseCheckInterval
	case check.hasGivenUp:
		isSettled = true
	case m.executedAt > m.getExecuteNotAfter(), elapsed > maxAgeCheckTime, check.timeoutAt != 0 && now.Mono >= check.timeoutAt:
		check.hasGivenUp = m.saveExecutionTime(now, true, decision.SavedTimers{})
	case m.verifyExecutionTime(now):
		isSettled, check.verifiedAt = m.saveUnverifiedTimerMembers(now) && m.setTimeUnverified(now, false), now.Mono
		if isSettled {
			check.provisional = 0
		}
	case m.setTimeUnverified(now, true):
		return now.FindNextTime(now.Mono+min(max(elapsed, pauseCheckTime), maxPauseCheckInterval),
			check.timeoutAt, m.remoteResultAt+pauseCheckTime, m.executedAt+routeResultTime, m.getOverdueAt())
	}
	if isSettled {
		return clock.Never
	}
	return now.Mono + writeRetryDelay
}

// verifyExecutionTime reports whether the timers provably lacked no pause at the execution. If not, it asks for what is missing.
func (m *liveDecision) verifyExecutionTime(now clock.Now) bool {
	e, check := m.engine, &m.ageCheck
	if !check.isActive && check.checkedAt >= m.executedAt {
		return true
	}
	areSamplesFresh := e.network.RefreshClockSamples(now, m.executedAt)
	wasIsolated := m.isIsolated
	m.isIsolated = !e.hasPeerAnsweredSince(now, m.executedAt)
	// The first check has probed an idle link.
	if m.isIsolated && now.Mono >= m.executedAt+2*pauseCheckTime {
		check.wasCutOff, check.wasIsolated = true, true
	}
	// The relay may have shared a pause. With a remote result it has heard from outside, and needs a moment to report one.
	hasRemoteResult := m.remoteResultAt >= m.executedAt
	switch {
	case m.isIsolated || check.isActive && !wasIsolated:
	case check.isActive || !e.network.CanProvePause(check.checkedAt, m.executedAt) || e.clocks.GetWallLag(m.readTimerClock(now)) > e.settings.MaxClockError:
		m.startAgeCheck(now, 0)
	case areSamplesFresh && hasRemoteResult:
		return now.Mono >= m.remoteResultAt+pauseCheckTime
	case now.Mono >= m.executedAt+routeResultTime || !hasRemoteResult && m.record.GetUnreported()&m.getRemoteMembers() == 0:
		m.startAgeCheck(now, 0)
	}
	return false
}

// getUnverifiedTimerMembers returns those that may have kept running while all that verified the execution were paused.
func (m *liveDecision) getUnverifiedTimerMembers() protocol.MemberSet {
	return m.record.GetUnreported() & m.getOtherMembers() &^ m.ageCheck.heard
}

// isVerificationFinal reports whether a pause that shows from now on is one after the execution.
func (m *liveDecision) isVerificationFinal(now clock.Now) bool {
	return m.ageCheck.verifiedAt != 0 && now.Mono >= m.ageCheck.verifiedAt+pauseCheckTime && m.getUnverifiedTimerMembers() == 0
}

func (m *liveDecision) withdrawVerification(now clock.Now) {
	check := &m.ageCheck
	check.isReopened, check.verifiedAt = check.isReopened || check.verifiedAt != 0 && now.Mono >= check.verifiedAt+pauseCheckTime, 0
}

// noteResults takes the members whose results have just arrived.
func (m *liveDecision) noteResults(reported protocol.MemberSet) {
	switch check := &m.ageCheck; {
	case m.engine.now.Mono <= m.getExecuteNotAfter()+2*m.engine.settings.MaxClockError:
		check.timely |= reported
	case !check.wasCutOff || reported == 0:
	case check.verifiedAt != 0:
		required, optional := m.selectLateMembers()
		m.record.UnverifiedTimerMembers |= reported & (required | optional)
	default:
		check.provisional |= reported &^ m.record.UnverifiedTimerMembers
		m.record.UnverifiedTimerMembers |= reported
	}
	// No report of a pause would follow them after an earlier one, or after a restart of this station or its relay.
	if reported != 0 && !m.isRebooted && (m.ageCheck.hasReportedPause || !m.engine.network.CanProvePause(m.getCommitAt(), 0)) {
		m.record.UnverifiedTimerMembers |= reported
		m.ageCheck.provisional &^= reported
	}
	if check := &m.ageCheck; check.verifiedAt != 0 && reported&m.getUnverifiedTimerMembers() != 0 {
		check.verifiedAt = m.engine.now.Mono + pauseCheckTime
	}
	if m.hasHandedOver && m.remoteResultAt < m.executedAt && reported&m.getRemoteMembers() != 0 {
		m.remoteResultAt = m.engine.now.Mono
		if slices.Contains(m.engine.watched, m) {
			m.engine.timers.Expedite(&m.pauseTimer, m.remoteResultAt+pauseCheckTime)
		}
	}
}

func (e *Engine) hasPeerAnsweredSince(now clock.Now, since time.Duration) bool {
	return e.network.CanProvePause(now.Mono, since)
}

// expediteExecutionChecks applies a new clock sample at once, because a restart would discard it.
func (e *Engine) expediteExecutionChecks(now clock.Now) {
	for _, m := range e.watched {
		if m.isIsolated || m.hasLag || e.clocks.GetPausedTime()-m.pausedTime > e.settings.MaxClockError {
			e.timers.Expedite(&m.pauseTimer, now.Mono)
		}
	}
}

// isVerifyingExecution reports whether a drain should wait, because a reboot or a pause would now raise an alarm.
func (e *Engine) isVerifyingExecution() bool {
	return slices.ContainsFunc(e.watched, func(m *liveDecision) bool { return e.now.Mono < m.getOverdueAt() }) ||
		e.reconciler.IsAwaitingAge(e.now) ||
		e.writer.isOutstanding && !e.writer.isFaulty(e.now) && e.now.Mono < e.verdictWriteTimeoutAt
}

// setTimeUnverified saves Record.IsTimeUnverified. It returns false if it must be repeated.
func (m *liveDecision) setTimeUnverified(now clock.Now, isUnverified bool) bool {
	timers, saved := m.buildSavedTimers(), m.record.Timers
	// Drift moves both times, and needs no write.
	if timers.ClockID == saved.ClockID && timers.ExecutedAt-timers.CreatedAt == saved.ExecutedAt-saved.CreatedAt {
		timers = saved
	}
	return m.saveExecutionTime(now, isUnverified, timers)
}

func (m *liveDecision) saveExecutionTime(now clock.Now, isUnverified bool, timers decision.SavedTimers) bool {
	e, record := m.engine, &m.record
	switch {
	case record.IsTimeUnverified == isUnverified && record.Timers == timers:
	case record.Execution == decision.ExecutionDue:
		// The mark shares the write that ends this state.
	case e.live[record.Spec.ID] == m:
		m.markRecordDirty()
	case !e.reconciler.SetTimeUnverified(e.correctClock(now), record.Spec.ID, isUnverified, timers):
		return false
	}
	record.IsTimeUnverified, record.Timers, e.verdictWriteTimeoutAt = isUnverified, timers, now.Mono+stallTime
	return true
}

// reportLateExecution leaves the alarm to the reconciler, which tells the other members. It returns false if it must be repeated.
func (m *liveDecision) reportLateExecution(now clock.Now) bool {
	e, id := m.engine, m.record.Spec.ID
	if e.live[id] == m {
		m.isHandOverRequested = true
		m.advance(now)
	}
	if m.record.Execution == decision.ExecutionMissed {
		return m.setTimeUnverified(now, false)
	}
	if e.live[id] == m {
		// The handover to the reconciler waits for the outstanding write, and a restart must not lose the alarm meanwhile.
		m.setTimeUnverified(now, true)
		return false
	}
	return e.reconciler.MarkMissed(e.correctClock(now), id)
}
