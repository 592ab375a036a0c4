package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// memberCheck applies the rules that concern one member of one decision.
type memberCheck struct {
	*member
	group    *groupCheck
	timeline *timeline
	// notes is in order of time.
	notes []note
	// vetoedAt is when the controller voted NO, or never.
	vetoedAt time.Duration
	// diskReadAt is when the harness read the disk that the member used in this decision, or never.
	// diskStatus is what it found, and is StatusPending if it found no outcome.
	diskReadAt time.Duration
	diskStatus decision.Status
	// status is the best evidence of what the member saved.
	status decision.Status
	// lowestOffset and highestOffset bound the station's clock error during the decision.
	lowestOffset, highestOffset time.Duration
	// executeAt and notAfter are the member's own execution window, on its clock.
	executeAt, notAfter time.Duration
}

func newMemberCheck(g *groupCheck, observed *member) memberCheck {
	m := memberCheck{member: observed, group: g, timeline: &g.timelines[observed.station], vetoedAt: never, diskReadAt: never}
	for _, n := range g.state.notes {
		if n.station == m.station {
			m.notes = append(m.notes, n)
		}
	}
	slices.SortStableFunc(m.notes, func(a, b note) int { return cmp.Compare(a.at, b.at) })
	m.lowestOffset, m.highestOffset = m.timeline.getOffsetRange(g.startedAt, max(g.notAfter, g.startedAt))
	m.setWindow()
	m.recordVeto()
	m.recordDiskStatus()
	m.status = m.inferStatus()
	return m
}

func (m *memberCheck) recordVeto() {
	if r := m.group.request; r != nil && r.hasVeto() && r.initiator == int(m.station) {
		m.vetoedAt = r.submittedAt
	}
	for _, n := range m.notes {
		// A vote is write-once, so a NO that was not accepted may have lost to a YES.
		if n.kind == noteNoAccepted || n.kind == noteNoSent && !m.hasSentYes() {
			m.vetoedAt = min(m.vetoedAt, n.at)
		}
	}
}

// recordDiskStatus uses the first disk read after the decision began. A restarted member never raises
// a level, so whether that disk held GO is final.
func (m *memberCheck) recordDiskStatus() {
	index, _ := slices.BinarySearch(m.timeline.diskReads, m.group.createdAt)
	if index == len(m.timeline.diskReads) {
		return
	}
	readAt := m.timeline.diskReads[index]
	for _, e := range m.timeline.episodes {
		if e.condition&diskLost != 0 && e.start >= m.group.createdAt && e.end < readAt {
			return // The disk in question was lost earlier, unread.
		}
	}
	m.diskReadAt, m.diskStatus = readAt, decision.StatusPending
	for _, n := range m.notes {
		if n.kind == noteDisk && n.at <= readAt && n.status.IsSaved() {
			m.diskStatus = n.status
		}
	}
}

func (m *memberCheck) inferStatus() decision.Status {
	switch {
	case m.outcome != outcomeNone:
		return outcomeStatuses[m.outcome]
	case m.diskStatus.IsSaved():
		return m.diskStatus
	case m.withheldConsent() && m.knownAt == never:
		return StatusNotReached
	case m.diskReadAt != never:
		return decision.StatusAbstained
	case m.isLastSeenUnsaved():
		return decision.StatusUnsaved
	case m.withheldConsent():
		return decision.StatusAbstained
	default:
		return StatusUndetermined
	}
}

func (m *memberCheck) isLastSeenUnsaved() bool {
	for _, n := range slices.Backward(m.notes) {
		if n.kind == noteStatus {
			return n.status == decision.StatusUnsaved
		}
	}
	return false
}

// findNote returns the time of the member's first note of a kind, or never.
func (m *memberCheck) findNote(kind noteKind) time.Duration {
	if index := slices.IndexFunc(m.notes, func(n note) bool { return n.kind == kind }); index >= 0 {
		return m.notes[index].at
	}
	return never
}

// hasChosenNo reports whether the controller voted NO, or made a cancelling call that may have ended the decision.
// One that follows a NO-GO succeeds too, and has not caused it.
func (m *memberCheck) hasChosenNo() bool {
	acceptedAt := m.findNote(noteCancelAccepted)
	sentAt := min(m.findNote(noteCancelSent), acceptedAt)
	if m.vetoedAt != never || sentAt == never {
		return m.vetoedAt != never
	}
	failedAt, _ := m.group.findTimeRange((*memberCheck).getNoGoTime)
	return sentAt < failedAt && (acceptedAt != never || m.findNote(noteCancelRefused) == never)
}

func (m *memberCheck) getName() string      { return m.group.header.Stations[m.station].Name }
func (m *memberCheck) hasGo() bool          { return m.status == decision.StatusGo }
func (m *memberCheck) isUndetermined() bool { return m.status == StatusUndetermined }
func (m *memberCheck) lacksGo() bool        { return !m.hasGo() && !m.isUndetermined() }

func (m *memberCheck) hasExecuted() bool     { return m.executedAt != never }
func (m *memberCheck) hasGoOrExecuted() bool { return m.hasGo() || m.hasExecuted() }

func (m *memberCheck) getReason() decision.Reason {
	if m.outcome == outcomeNone {
		return decision.ReasonNone
	}
	return m.group.reasons[m.reason]
}

// withheldConsent reports whether the history proves that the controller voted NO or sent no YES.
func (m *memberCheck) withheldConsent() bool {
	return m.vetoedAt != never || !m.hasSentYes() && m.group.request != nil && !m.hadCondition(unrecorded, m.group.notAfter)
}

// hadCondition reports whether the station was in any of conditions between the decision's start and at.
func (m *memberCheck) hadCondition(conditions condition, at time.Duration) bool {
	return m.timeline.hasCondition(conditions, m.group.startedAt, max(at, m.group.startedAt))
}

// getEarliest converts a time on the station's clock to the earliest at which a controller may see it.
func (m *memberCheck) getEarliest(stationTime time.Duration) time.Duration {
	return stationTime - m.highestOffset - m.group.earlyTolerance
}

// getLatest converts a time on the station's clock to the latest at which a controller may see it.
func (m *memberCheck) getLatest(stationTime time.Duration) time.Duration {
	return stationTime - m.lowestOffset + m.group.result.Tolerance
}

func (m *memberCheck) executedOnTime() bool {
	return m.executedAt >= m.getEarliest(m.executeAt) && m.executedAt <= m.getLatest(m.notAfter)
}

func (m *memberCheck) fail(rule Rule, format string, args ...any) {
	m.group.fail(rule, m.station, format, args...)
}

func (m *memberCheck) checkMember() {
	result := m.group.result
	result.Statuses[m.status]++
	if reason := m.getReason(); reason != decision.ReasonNone {
		result.Reasons[reason]++
	}
	m.checkStatedBound()
	m.checkStability()
	m.checkDisk()
	m.checkExecuteCause()
	if m.group.plan.rounds > 0 {
		m.checkResultTime()
		m.checkAbstention()
		m.checkDrain()
		m.checkExecuteTime()
	}
}

func (m *memberCheck) checkStatedBound() {
	for _, n := range m.notes {
		switch {
		case n.kind == noteBoundWrong:
			m.fail(RuleWrongBound, "the split_bound stated at %s is not 1/rounds", formatTime(n.at))
		case n.kind == noteBoundMissing && !m.hadCondition(diskLost, n.at) && (m.knownAt != never || !m.hadCondition(down, n.at)):
			m.fail(RuleWrongBound, "the answer at %s states no bound or no execution window", formatTime(n.at))
		default:
			continue
		}
		return
	}
}

// checkResultTime is the first half of promise 3.
func (m *memberCheck) checkResultTime() {
	g := m.group
	if m.firstGroup == groupUncertain && m.resultAt < m.getEarliestClose() && !m.hadCondition(diskLost, m.resultAt) {
		m.fail(RuleEarlyResult, "it released an uncertain result at %s, and execute_at is %s", formatTime(m.resultAt), formatTime(g.executeAt))
	}
	deadline := m.getLatest(m.getResultDeadline())
	if m.knownAt > deadline || m.resultAt <= deadline {
		return
	}
	due := m.timeline.postponeDeadline(deadline, paused)
	joinedAt := m.knownAt
	if m.hadCondition(paused, m.knownAt) {
		joinedAt = g.startedAt // The controller may have read the proposal long after the station got it.
	}
	if m.timeline.hasCondition(down|unrecorded, joinedAt, due) {
		m.checkResultAfterRestart(deadline)
		return
	}
	answeredAt := m.resultAt
	for _, n := range m.notes {
		if n.status == decision.StatusUnsaved && m.timeline.hasCondition(diskFaulty, min(n.at, deadline)-recoveryTime, n.at) {
			answeredAt = min(answeredAt, n.at)
		}
	}
	switch {
	case answeredAt <= due:
	case answeredAt != never:
		m.fail(RuleLateResult, "its result came at %s, %v after the deadline", formatTime(answeredAt), answeredAt-m.getResultDeadline())
	case m.timeline.end >= due-g.result.Tolerance:
		m.fail(RuleLateResult, "it was running and had no result at the deadline, %s", formatTime(m.getResultDeadline()))
	}
}

// checkResultAfterRestart tests answers and not their absence, since a crash can lose an event.
func (m *memberCheck) checkResultAfterRestart(deadline time.Duration) {
	for _, n := range m.notes {
		hasRecord := m.acceptedAt != never && !m.hadCondition(diskLost, n.at)
		isOpen := n.status == decision.StatusPending || n.status == decision.StatusRecovering && hasRecord && !m.mayAwaitGroup(deadline, n.at)
		if n.kind == noteStatus && isOpen && n.at > deadline+recoveryTime && !m.mayAwaitClock(n.at) &&
			!m.timeline.hasCondition(down|drained|paused|diskFaulty|unrecorded, n.at-recoveryTime, n.at) {
			m.fail(RuleLateResult, "it restarted, and its status was still %s at %s; the deadline was %s", n.status, formatTime(n.at), formatTime(m.getResultDeadline()))
			return
		}
	}
}

// mayAwaitClock reports whether the member restarted less than the decision's duration before at, and has been
// dark or partitioned since. With no peer to confirm its clock, it must wait that long.
func (m *memberCheck) mayAwaitClock(at time.Duration) bool {
	g := m.group
	// A member without GO may never have learned that the others executed before the deadline.
	duration := m.getResultDeadline() + g.notAfter - g.executeAt - g.startedAt
	return m.isCutOff(interval{at - recoveryTime, at}) && slices.ContainsFunc(g.result.Faults, func(kill Fault) bool {
		return kill.Kind == history.FaultKill && slices.Contains(kill.Stations, int(m.station)) &&
			kill.End <= at && at <= kill.End+duration+recoveryTime && m.isCutOff(interval{kill.End, kill.End + recoveryTime})
	})
}

// isCutOff reports whether the member was dark during span, or partitioned from one of its own relays. A relay
// has its clock confirmed by others, so any partition of the route counts for it.
func (m *memberCheck) isCutOff(span interval) bool {
	g, station := m.group, int(m.station)
	stations := g.listRoute()
	if len(g.header.Relays) > 0 && !slices.Contains(g.header.Relays[station], station) {
		stations = append([]int{station}, g.header.Relays[station]...)
	}
	return m.timeline.hasCondition(dark, span.start, span.end) ||
		g.hasFault(stations, span, func(f *Fault) bool { return f.Kind == history.FaultPartition })
}

// checkStability requires every later answer to repeat the saved outcome.
func (m *memberCheck) checkStability() {
	first := outcomeStatuses[m.outcome]
	for _, n := range m.notes {
		if n.kind != noteStatus && n.kind != noteNotFound {
			continue
		}
		isDiskLost, isRestarted := m.hadCondition(diskLost, n.at), m.hadCondition(down, n.at)
		if m.knownAt == never && n.at <= m.resultAt {
			// A member that was never asked to vote has no record to lose. It looks the decision up when
			// a peer mentions it, and dates it by the initiator's clock.
			isDiskLost, isRestarted = m.timeline.hasCondition(diskLost, -never, n.at), true
		}
		// A query's answer can be overtaken by an event, which has its own connection.
		isAfterResult := n.at > m.resultAt+m.group.result.Tolerance && !m.timeline.hasCondition(paused, m.resultAt, m.resultAt)
		// Until the deadline, a restarted member does not reveal which side of the threshold it is on.
		mayConceal := isRestarted && n.at <= m.timeline.postponeDeadline(m.getLatest(m.getResultDeadline())+recoveryTime, down|paused|diskFaulty)
		switch {
		case n.status == decision.StatusUnsaved && isDiskLost && m.timeline.hasCondition(diskFaulty, n.at-recoveryTime, n.at):
			// A recovered outcome is not reported until the new disk has it.
			continue
		case n.status.IsSaved():
			// The group can prove that a lost outcome was not GO, but not which of the other two it was.
			if n.status == first || isDiskLost && n.status != decision.StatusGo && first != decision.StatusGo {
				continue
			}
			m.fail(RuleOutcomeFlipped, "it reported %s at %s and %s at %s", first, formatTime(m.resultAt), n.status, formatTime(n.at))
		case n.status == decision.StatusUnknown && !isDiskLost:
			m.fail(RuleOutcomeLost, "it reported unknown at %s, and had lost no disk", formatTime(n.at))
		case n.status == decision.StatusRecovering && !isRestarted:
			m.fail(RuleOutcomeLost, "it reported recovering at %s, and had not restarted", formatTime(n.at))
		case n.status == decision.StatusRecovering && isAfterResult && !mayConceal && !isDiskLost && !m.group.header.IsFormat1:
			m.fail(RuleOutcomeLost, "it reported %s at %s and recovering at %s, and had lost no disk", first, formatTime(m.resultAt), formatTime(n.at))
		case n.status == decision.StatusExpired && m.outcome != outcomeNone && n.at < m.group.startedAt+minRetention:
			m.fail(RuleOutcomeLost, "it reported expired at %s, less than %v after the submission", formatTime(n.at), minRetention)
		case n.kind == noteNotFound && n.at > min(m.acceptedAt, m.resultAt):
			m.fail(RuleOutcomeLost, "it denied the decision at %s, after it had confirmed a vote or an outcome", formatTime(n.at))
		case isAfterResult && !mayConceal && (n.status == decision.StatusPending || n.status == decision.StatusUnsaved):
			m.fail(RuleOutcomeLost, "it reported %s at %s and %s at %s", first, formatTime(m.resultAt), n.status, formatTime(n.at))
		default:
			continue
		}
		return
	}
}

// checkDisk compares the reported outcome with the disk, where the harness read it.
func (m *memberCheck) checkDisk() {
	if m.diskReadAt == never || m.outcome == outcomeNone {
		return
	}
	switch {
	case m.resultAt < m.diskReadAt && m.diskStatus != m.status:
		m.fail(RuleOutcomeNotSaved, "it reported %s at %s, and its disk held %s at %s", m.status, formatTime(m.resultAt), m.diskStatus, formatTime(m.diskReadAt))
	case m.hasGo() != (m.diskStatus == decision.StatusGo):
		m.fail(RuleOutcomeFlipped, "its disk held %s at %s, and it reported %s at %s", m.diskStatus, formatTime(m.diskReadAt), m.status, formatTime(m.resultAt))
	}
}

// checkAbstention requires abstained, not NO-GO, from a member that crashed while it was open.
func (m *memberCheck) checkAbstention() {
	if m.outcome != outcomeNoGo || m.hadCondition(diskLost, m.resultAt) {
		return
	}
	openUntil := min(m.resultAt, m.getEarliestClose())
	switch m.getReason() {
	case decision.ReasonBelowThreshold:
	case decision.ReasonVotesMissing:
		// After vote_by the initiator ends the decision with this reason.
		openUntil = min(m.resultAt, m.getEarliest(m.group.createdAt+m.group.state.voteBy))
	default:
		return // The member may have closed at any time before the crash.
	}
	for _, e := range m.timeline.episodes {
		if e.condition&down != 0 && e.start > m.acceptedAt && e.start+2*e.slack < openUntil {
			m.fail(RuleNotAbstained, "it crashed at %s, before it had decided, and reported no_go", formatTime(e.start))
			return
		}
	}
}

// checkDrain requires that a drain, unlike a crash, causes no abstention and no missed execution.
func (m *memberCheck) checkDrain() {
	g := m.group
	if !m.hadCondition(drained, g.notAfter) || m.hadCondition(down|paused|diskFaulty|skewed|unrecorded, max(g.notAfter, min(m.resultAt, m.timeline.end))) {
		return
	}
	switch isTest := g.request == nil || g.request.open.Test; {
	case m.outcome != outcomeNone && m.status == decision.StatusAbstained:
		m.fail(RuleUncleanDrain, "it was drained and did not crash, and reported abstained at %s", formatTime(m.resultAt))
	case m.hasGo() && !isTest && m.executedAt == never && m.timeline.end > m.getLatest(g.notAfter):
		m.fail(RuleUncleanDrain, "it was drained with GO, and was never told to execute")
	}
}

func (m *memberCheck) checkExecuteCause() {
	if m.executedAt == never {
		return
	}
	lacksGo := !m.hasGo()
	for _, n := range m.notes {
		switch n.kind {
		case noteExecuteWithoutGo:
			lacksGo = true
		case noteExecuteRepeated:
			m.group.result.RepeatedExecutes++
		case noteExecuteNewID:
			m.fail(RuleExecuteRepeated, "it was told to execute again at %s, under a new event ID", formatTime(n.at))
		default:
		}
	}
	isAfterDiskLoss := slices.ContainsFunc(m.timeline.episodes, func(e episode) bool {
		return e.condition&diskLost != 0 && e.start > m.group.createdAt && e.start+2*e.slack < m.executedAt
	})
	switch {
	case lacksGo:
		m.fail(RuleExecuteInvalid, "it was told to execute at %s without GO", formatTime(m.executedAt))
	case m.group.request != nil && m.group.request.open.Test:
		m.fail(RuleExecuteInvalid, "it was told to execute a test decision at %s", formatTime(m.executedAt))
	case isAfterDiskLoss:
		m.fail(RuleExecuteInvalid, "it was told to execute at %s, after its disk was lost", formatTime(m.executedAt))
	}
}

func (m *memberCheck) checkExecuteTime() {
	if m.executedAt == never {
		return
	}
	lastAt := m.executedAt
	for _, n := range m.notes {
		if n.kind == noteExecuteRepeated {
			lastAt = n.at
		}
	}
	if m.executedAt < m.getEarliest(m.executeAt) {
		m.fail(RuleExecuteEarly, "it was told to execute at %s, %v before execute_at", formatTime(m.executedAt), m.executeAt-m.executedAt)
	}
	if m.executeAt < m.group.executeAt && m.firstGroup == groupUncertain {
		m.fail(RuleExecuteEarly, "its window opened %v before another member's, and it did not know that all had GO", m.group.executeAt-m.executeAt)
	}
	if lastAt > m.getLatest(m.notAfter) {
		m.fail(RuleExecuteLate, "it was told to execute at %s, %v after execute_not_after", formatTime(lastAt), lastAt-m.notAfter)
	}
}
