package check

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// checkExecution tests what the group did at execute_at and what its members were told of it, and
// completes summary.
func (g *groupCheck) checkExecution(summary *Decision) {
	executedCount := g.countMembers((*memberCheck).hasExecuted)
	summary.ExecutionSplit = executedCount > 0 && executedCount < len(g.members)
	summary.SwitchFailure = g.findMember((*memberCheck).hasFailedToSwitch) != nil
	summary.ExecuteSkew, summary.Exposure, summary.ConfirmLatency, summary.Wait = NotMeasured, NotMeasured, NotMeasured, NotMeasured
	firstExecute, lastExecute := g.findTimeRange(func(m *memberCheck) time.Duration { return m.executedAt })
	if executedCount > 1 {
		summary.ExecuteSkew = lastExecute - firstExecute
	}
	if summary.Go && executedCount > 0 {
		summary.Wait, summary.Progress = max(lastExecute-g.startedAt, 0), g.measureProgress()
	}
	if firstGo, _ := g.findTimeRange((*memberCheck).getGoTime); firstGo != never && g.plan.rounds > 0 {
		summary.Exposure = max(g.executeAt-firstGo, 0)
	}
	if _, last := g.findTimeRange(func(m *memberCheck) time.Duration { return m.completedAt }); g.findMember((*memberCheck).lacksCompleted) == nil {
		summary.ConfirmLatency = max(last-g.executeAt, 0)
	}

	// A member with a gap in its history may have switched unseen.
	unswitched := g.findMember(func(m *memberCheck) bool {
		return m.hasFailedToSwitch() || !m.hasExecuted() && !m.hadCondition(unrecorded, g.notAfter)
	})
	var unwarned *memberCheck
	if unswitched != nil && g.request != nil {
		unwarned = g.findMember((*memberCheck).lacksAlarm)
	}
	summary.SilentExecutionSplit = summary.ExecutionSplit && unwarned != nil
	summary.FalseAlarm = executedCount == len(g.members) && !summary.SwitchFailure &&
		g.findMember(func(m *memberCheck) bool { return m.findNote(noteAlarm) != never }) != nil

	if g.header.IsFormat1 || g.header.GetProtocol() != history.ProtocolGonogo {
		return
	}
	if unwarned != nil {
		unwarned.fail(RuleSilentExecutionSplit, "it switched and %s did not, and it had no alarm %v after execute_at", unswitched.getName(), history.AlarmTimeout)
	}
	if m := g.findMember((*memberCheck).lacksExecute); m != nil {
		m.fail(RuleExecuteMissing, "it had GO and no fault, and was never told to execute")
	}
	g.checkCompletion()
	g.checkExecuteSkew()
	g.checkFailureClaims()
}

// checkFailureClaims requires a cause for failed and missed. Unlike them, unconfirmed states only a doubt.
func (g *groupCheck) checkFailureClaims() {
	cause := g.findMember(func(m *memberCheck) bool {
		// A wrong clock widens executedOnTime, and not the real window.
		isInWindow := m.executedAt >= m.executeAt-g.earlyTolerance && m.executedAt <= m.notAfter
		return !isInWindow || m.switchedAt == never || m.hasFailedToSwitch()
	})
	if claimant := g.findMember(func(m *memberCheck) bool { return m.findNote(noteFailureClaim) != never }); claimant != nil && cause == nil && g.request != nil {
		claimant.fail(RuleFalseAlarm, "it raised failed or missed at %s, and every member switched inside the window", formatTime(claimant.findNote(noteFailureClaim)))
	}
}

// checkCompletion requires every member's report of switched before any claim that all switched.
func (g *groupCheck) checkCompletion() {
	claimedAt, _ := g.findTimeRange(func(m *memberCheck) time.Duration { return m.completedAt })
	if claimedAt == never {
		return
	}
	missing := g.findMember(func(m *memberCheck) bool {
		return m.hasFailedToSwitch() || m.switchedAt > claimedAt+g.result.Tolerance && !m.hadCondition(unrecorded, claimedAt)
	})
	if missing != nil {
		claimant := g.findMember(func(m *memberCheck) bool { return m.completedAt == claimedAt })
		claimant.fail(RuleFalseCompletion, "it claimed at %s that all had switched, and %s had not reported so", formatTime(claimedAt), missing.getName())
	}
}

// checkExecuteSkew requires the members' execution windows to open within max_skew, whatever their clocks say. Each
// clock may be max_clock_error off. Inside its window a member may be late.
func (g *groupCheck) checkExecuteSkew() {
	if g.findMember(func(m *memberCheck) bool { return m.hasExecuted() && !m.executedOnTime() }) != nil {
		return // That is a violation of its own.
	}
	first, _ := g.findTimeRange(func(m *memberCheck) time.Duration { return m.executedAt })
	limit := g.state.getMaxSkew() + 2*g.header.MaxClockError + g.result.Tolerance
	if late := g.findMember(func(m *memberCheck) bool { return m.hasExecuted() && m.inferWindowStart() > first+limit }); late != nil {
		late.fail(RuleExecuteSkew, "a wrong clock made it execute %v after the first member, above the limit of %v", late.executedAt-first, limit)
	}
}

// inferWindowStart returns when the execution window of a member that executed opened, on the test machine's clock.
func (m *memberCheck) inferWindowStart() time.Duration {
	if m.hadCondition(down|drained|paused|diskFaulty|unrecorded, m.executedAt) {
		// The fault, and not a slow clock, may have made it late.
		return max(m.executedAt-(m.notAfter-m.executeAt), m.executeAt-m.highestOffset)
	}
	return min(m.executedAt, m.executeAt-m.lowestOffset)
}

func (m *memberCheck) hasFailedToSwitch() bool { return m.findNote(noteSwitchFailed) != never }

func (m *memberCheck) lacksCompleted() bool { return m.completedAt == never }

// getGoTime returns when the controller was told of GO, or never.
func (m *memberCheck) getGoTime() time.Duration {
	if m.outcome != outcomeGo {
		return never
	}
	return m.resultAt
}

// lacksExecute reports whether the member had GO and nothing kept it from executing, and it did not.
func (m *memberCheck) lacksExecute() bool {
	g := m.group
	return m.hasGo() && !m.hasExecuted() && g.request != nil && !g.request.open.Test && m.timeline.end > m.getLatest(g.notAfter) &&
		!m.hadCondition(down|drained|paused|diskFaulty|skewed|unrecorded, m.getLatest(g.notAfter))
}

// lacksAlarm reports whether the member switched, kept running, and had no alarm in time.
func (m *memberCheck) lacksAlarm() bool {
	due := m.getLatest(m.executeAt + history.AlarmTimeout)
	return m.hasExecuted() && !m.hasFailedToSwitch() && m.findNote(noteAlarm) > due &&
		m.timeline.end >= m.executeAt+history.AlarmTimeout && !m.timeline.hasCondition(down|drained|paused|unrecorded, m.executedAt, due)
}
