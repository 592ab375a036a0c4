package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// A pause of a virtual machine can stop the monotonic clock, and so delay every timer. Only a peer can tell.

const (
	// pauseCheckTime is how long before and after an execution a station that has had no exchange with a peer
	// for that long starts one. It spans a round trip and a retry on a radio link.
	pauseCheckTime = time.Second
	// maxPauseCheckInterval limits the backoff of the check after an execution while no peer answers.
	maxPauseCheckInterval = 30 * time.Second
	// wallCheckTime is how long a member checks its execution against wall clocks. It spans two requests for the neighbours' clocks.
	wallCheckTime = 2 * clockProbeInterval
)

// removeLag moves the member's timers forward by the pauses that peers have proven.
func (m *membership) removeLag(now clock.Now) {
	lag := m.engine.clocks.GetLag(m.readTimerClock(now), m.pausedTime)
	if lag > m.engine.settings.MaxClockError {
		m.lagFoundAt, m.hasLag = now.Mono, true
		m.engine.network.RefreshClockSamples(now, now.Mono)
	}
	// Queued samples prove a pause in increments, and the last ones can sum to less than MaxClockError.
	if m.hasLag {
		m.createdAt, m.pausedTime = m.createdAt-lag, m.pausedTime+lag
	}
}

// mayHaveMoreLag is true from a pause until the next round trip: a sample that waited in the socket shows only part of the pause.
func (m *membership) mayHaveMoreLag(now clock.Now) bool {
	e := m.engine
	// A peer that was first sampled after the pause shows the rest of it only by its wall clock.
	return m.hasLag && (!e.network.RefreshClockSamples(now, m.lagFoundAt) || e.clocks.GetWallLag(m.readTimerClock(now)) > e.settings.MaxClockError)
}

// schedulePauseCheck asks for clock samples just before the execution. That time depends on the
// threshold, so the group's GO must be certain.
func (m *membership) schedulePauseCheck(now clock.Now) {
	if checkAt := m.getExecuteAt() - pauseCheckTime; m.record.Group == protocol.GroupAllGo && now.Mono < checkAt {
		m.pauseTimer.Fire = func(now clock.Now) {
			m.engine.network.RefreshClockSamples(now, checkAt-pauseCheckTime)
			// A recent exchange may still precede a pause. A busy link has another one soon, and needs no probe.
			m.pauseTimer.Fire = func(now clock.Now) {
				m.engine.network.RefreshClockSamples(now, checkAt)
				m.pauseTimer.Fire = func(now clock.Now) {
					if !m.engine.network.CanProvePause(m.createdAt, checkAt-pauseCheckTime) {
						m.startAgeCheck(now, 0)
					}
				}
				m.engine.timers.Set(&m.pauseTimer, checkAt+pauseCheckTime/2)
			}
			m.engine.timers.Set(&m.pauseTimer, checkAt+pauseCheckTime/4)
		}
		m.engine.timers.Set(&m.pauseTimer, checkAt)
	}
}

// watchExecution raises the alarm if the clock samples after a handover of execute show that it was outside the window.
func (m *membership) watchExecution(now clock.Now) {
	m.executedAt, m.hasHandedOver, m.ageCheck.hasConfirmedExecution = now.Mono, true, false
	m.armExecutionCheck(now.Mono + pauseCheckTime)
	if m.lacksAge() || !m.engine.hasPeerAnsweredSince(now, m.getExecuteAt()-pauseCheckTime) {
		m.setTimeUnverified(now, true)
	}
}

func (m *membership) armExecutionCheck(checkAt time.Duration) {
	e := m.engine
	if !slices.Contains(e.watched, m) {
		e.watched = append(e.watched, m)
	}
	m.pauseTimer.Fire = func(now clock.Now) {
		if nextCheckAt := m.checkExecution(now, m.executedAt); nextCheckAt != clock.Never {
			e.timers.Set(&m.pauseTimer, nextCheckAt)
		} else {
			e.watched = slices.DeleteFunc(e.watched, func(other *membership) bool { return other == m })
		}
	}
	e.timers.Set(&m.pauseTimer, checkAt)
}

// checkExecution returns the time of the next check, or clock.Never.
func (m *membership) checkExecution(now clock.Now, executedAt time.Duration) time.Duration {
	e, elapsed := m.engine, now.Mono-executedAt
	m.removeLag(now)
	// After a restart of the station or its peers only wall clocks remain, and the first ones may share its error.
	needsWallClocks := !m.ageCheck.hasConfirmedExecution && (m.isRestored || !e.network.CanProvePause(m.createdAt, executedAt))
	isLate, isMisdated := executedAt > m.getExecuteNotAfter(), needsWallClocks && m.wasMisdated(now, executedAt)
	if check := &m.ageCheck; needsWallClocks && !isLate && !m.wasEarly && check.hasAge {
		// The whole tower's wall clocks may be wrong, so the members that have answered before can overrule them.
		if check.startedAt <= executedAt {
			m.startAgeCheck(now, 0)
		}
		if isMisdated && check.pending != 0 && now.Mono < check.startedAt+ageAnswerTimeout {
			return now.Mono + minAgeRequestInterval
		}
	}
	if isLate || m.wasEarly || isMisdated {
		if m.reportLateExecution(now) {
			return clock.Never
		}
		return now.Mono + writeRetryDelay
	}
	// Before its result or the probe of the first check, an idle station has sent nothing that a peer could answer.
	isAnswerOverdue := elapsed >= 2*pauseCheckTime || elapsed >= pauseCheckTime && m.record.Result != decision.ResultNone
	if !m.setTimeUnverified(now, m.lacksAge() || !e.hasPeerAnsweredSince(now, executedAt) && (m.record.IsTimeUnverified || isAnswerOverdue)) {
		return now.Mono + writeRetryDelay
	}
	isAwaitingQuorum := needsWallClocks && (!e.isStartDated || elapsed < wallCheckTime)
	if !e.network.RefreshClockSamples(now, executedAt) || isAwaitingQuorum || m.record.IsTimeUnverified {
		return now.Mono + min(max(elapsed, pauseCheckTime), maxPauseCheckInterval)
	}
	return clock.Never
}

func (e *Engine) hasPeerAnsweredSince(now clock.Now, since time.Duration) bool {
	return e.network.CanProvePause(now.Mono, since)
}

// expediteExecutionChecks applies a new clock sample at once, because a restart would discard it.
func (e *Engine) expediteExecutionChecks(now clock.Now) {
	for _, m := range e.watched {
		if m.record.IsTimeUnverified || m.hasLag || e.clocks.GetPausedTime()-m.pausedTime > e.settings.MaxClockError {
			e.timers.Expedite(&m.pauseTimer, now.Mono)
		}
	}
}

// setTimeUnverified saves Record.IsTimeUnverified. It returns false if it must be repeated.
func (m *membership) setTimeUnverified(now clock.Now, isUnverified bool) bool {
	e, id := m.engine, m.record.Spec.ID
	switch {
	case m.record.IsTimeUnverified == isUnverified:
	case e.live[id] == m:
		m.markRecordDirty()
	case !e.reconciler.SetTimeUnverified(e.correctClock(now), id, isUnverified):
		return false
	}
	m.record.IsTimeUnverified = isUnverified
	return true
}

// wasMisdated reports whether executedAt is outside the window by the time that the peers confirm now.
func (m *membership) wasMisdated(now clock.Now, executedAt time.Duration) bool {
	dated, tolerance := m.engine.dateEarlierDecision(now, &m.record.Spec), 2*m.engine.settings.MaxClockError
	delay := executedAt - m.getExecuteAt() + m.createdAt - (dated.createdAt - dated.margin)
	return !dated.isProvisional && (delay < -tolerance || delay > decision.ExecuteWindow+tolerance)
}

// reportLateExecution leaves the alarm to the reconciler, which tells the other members. It returns false if it must be repeated.
func (m *membership) reportLateExecution(now clock.Now) bool {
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
