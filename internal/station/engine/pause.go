package engine

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A pause of a virtual machine can stop the monotonic clock, and so delay every timer. Only a peer can tell.

const (
	// pauseCheckTime is how long before and after an execution a station that has had no exchange with a peer
	// for that long starts one. It spans a round trip and a retry on a radio link.
	pauseCheckTime = time.Second
	// earlyPauseCheckTime adds an exchange. It leaves time to prove and confirm a pause of 3 s that ends just before the execution.
	earlyPauseCheckTime = 2*pauseCheckTime + 50*time.Millisecond
	// maxPauseCheckInterval limits the backoff of the check after an execution while no peer answers.
	maxPauseCheckInterval = 30 * time.Second
)

// removeLag moves the member's timers forward by the pauses that peers have proven.
func (m *liveDecision) removeLag(now clock.Now) {
	lag := m.engine.clocks.GetLag(m.readTimerClock(now), m.pausedTime)
	if lag > m.engine.settings.MaxClockError || now.Mono <= m.ageCheck.datingUntil {
		m.datePause(now)
	}
	if lag > m.engine.settings.MaxClockError {
		m.lagFoundAt, m.hasLag = now.Mono, true
		m.engine.network.RefreshClockSamples(now, now.Mono)
		m.correctAnswers(now)
		// The members that verified the execution may have shared this pause, and corrected timers would agree with an unheard member's.
		if m.ageCheck.verifiedAt != 0 && !m.isVerificationFinal(now) && m.engine.clocks.GetPauseStart() <= m.executedAt+pauseCheckTime/2 {
			m.withdrawVerification(now)
			m.resumeTimeVerification(now)
		}
	}
	// Queued samples prove a pause in increments, and the last ones can sum to less than MaxClockError.
	if m.hasLag && lag > 0 {
		m.pausedTime += lag
		m.shiftTimers(-lag)
		m.saveMovedTimers(now)
	}
	m.checkUnexplainedPause(now)
}

// datePause sets isReopened if the first proven pause began after the execution. The first peer to show it may have had no
// sample since before the execution, so the other peers get until datingUntil.
func (m *liveDecision) datePause(now clock.Now) {
	// A sample that is read just after the execution may have waited in the socket since before a pause.
	check, laterSampleAt := &m.ageCheck, m.executedAt+pauseCheckTime/2
	if !m.hasHandedOver || now.Mono <= laterSampleAt || m.hasLag && now.Mono > check.datingUntil {
		return
	}
	check.datingUntil = cmp.Or(check.datingUntil, now.Mono+pauseCheckTime)
	check.isReopened = check.isReopened || m.engine.clocks.GetPauseStart() > laterSampleAt
}

// checkUnexplainedPause asks for the age if the monotonic and the wall clocks show different pauses, as they do once all wall clocks have stepped.
func (m *liveDecision) checkUnexplainedPause(now clock.Now) {
	e, check := m.engine, &m.ageCheck
	pausedTime := e.clocks.GetPausedTime()
	isLonger := pausedTime-max(m.pausedTime, check.comparedPausedTime) > e.settings.MaxClockError
	if m.isRebooted || check.verifiedAt != 0 || !isLonger && (check.isActive || m.hasHandedOver || !m.hasUnexplainedWallLag(now)) {
		return
	}
	m.datePause(now)
	check.comparedPausedTime = pausedTime
	m.queueAgeCheck(now, decision.ExecuteWindow)
}

// hasUnexplainedWallLag reports whether the peers' wall clocks are still ahead after a pause, and no other station has agreed with the timers since.
func (m *liveDecision) hasUnexplainedWallLag(now clock.Now) bool {
	return m.hasLag && m.ageCheck.checkedAt < m.lagFoundAt && m.engine.clocks.GetWallLag(m.readTimerClock(now)) > m.engine.settings.MaxClockError
}

// mayHaveMoreLag is true from a pause until the next round trip: a sample that waited in the socket shows only part of the pause.
func (m *liveDecision) mayHaveMoreLag(now clock.Now) bool {
	// A peer that was first sampled after the pause shows the rest of it only by its wall clock.
	return m.hasLag && (!m.engine.network.RefreshClockSamples(now, m.lagFoundAt) || m.hasUnexplainedWallLag(now))
}

// schedulePauseCheck asks for clock samples just before the execution. That time depends on the
// threshold, so the group's GO must be certain.
func (m *liveDecision) schedulePauseCheck(now clock.Now) {
	checkAt := m.getExecuteAt() - pauseCheckTime
	switch earlyCheckAt := m.getExecuteAt() - earlyPauseCheckTime; {
	case m.record.Group != protocol.GroupAllGo:
	case now.Mono < earlyCheckAt:
		m.pauseTimer.Fire = func(now clock.Now) {
			m.engine.network.RefreshClockSamples(now, earlyCheckAt-pauseCheckTime/2)
			m.schedulePauseCheck(now)
		}
		m.engine.timers.Set(&m.pauseTimer, earlyCheckAt)
	case now.Mono < checkAt:
		m.pauseTimer.Fire = func(now clock.Now) {
			m.engine.network.RefreshClockSamples(now, checkAt-pauseCheckTime)
			// A recent exchange may still precede a pause. A busy link has another one soon, and needs no probe.
			m.pauseTimer.Fire = func(now clock.Now) {
				m.engine.network.RefreshClockSamples(now, checkAt)
				m.pauseTimer.Fire = func(now clock.Now) {
					if !m.engine.network.CanProvePause(m.ageCheck.checkedAt, checkAt-pauseCheckTime) {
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
