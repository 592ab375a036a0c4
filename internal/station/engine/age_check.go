package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Clock samples come from a member's relay, which can share its error or be down. A member that has a reason to doubt
// its timers therefore asks other stations for the decision's age by theirs. The age depends on no threshold.

const (
	// agePeerCount members of other towers, and as many of the own one, are asked in each round.
	agePeerCount = 2
	// minAgeRequestInterval is the start of the backoff between rounds.
	minAgeRequestInterval = pauseCheckTime / 4
	// ageAnswerTimeout is how long an answer that contradicts an execution's time, and proves nothing, waits for a better one.
	ageAnswerTimeout = 20 * time.Second
	// slowAgeAnswerTimeout is the same for an answer that was only too slow. It spans the backlog after an outage.
	slowAgeAnswerTimeout = time.Minute
	// maxAgeCheckTime is how long a member asks if nobody answers.
	maxAgeCheckTime = 24 * time.Hour
	// ageCheckLinger keeps an executed decision after its last result, which can precede the relay's report of a pause.
	ageCheckLinger = 2 * pauseCheckTime
)

// ageCheck is a member's comparison of its timers with those of other stations.
type ageCheck struct {
	timer clock.Timer
	// isActive means that no remote station has agreed with the timers in answer to a request from startedAt on.
	isActive   bool
	startedAt  time.Duration
	roundCount int
	// agreed is the members that have.
	agreed protocol.MemberSet
	// holdUntil is how long execute waits for the check.
	holdUntil time.Duration
	// urgentUntil is how long requests bypass the control budgets. It depends on no threshold.
	urgentUntil time.Duration
	// isQueued means that the decision is in the ageQueue, and needsUrgentRequests that urgentUntil is yet to be set.
	isQueued, needsUrgentRequests bool
	// hasSharedAgreement means that an answer about another decision has confirmed the moved timers, so that its own can wait.
	hasSharedAgreement bool
	// initialEpoch is getTimerEpoch at the start of the timers. It differs between two decisions if the wall clock has stepped in between.
	initialEpoch time.Duration
	// suspectedCreatedAt is createdAt without the pause that another decision's answer has proven, or clock.Never.
	suspectedCreatedAt time.Duration
	// isMoved means that an answer has replaced createdAt, and that no later one has agreed.
	isMoved bool
	// hasAskedDirectly stops further rounds until some peer answers.
	hasAskedDirectly bool
	// isResultKnown means that a member holds this one's result, so that execute would be a repeat.
	isResultKnown bool
	// checkedAt is the time up to which the timers are known to lack no pause.
	checkedAt time.Duration
	// verifiedAt, unless zero, is when the execution was shown to be inside the window.
	verifiedAt time.Duration
	// heard is the members that have agreed since the execution. isReopened means that a pause has shown well after verifiedAt,
	// while some member was unheard, or has followed a sample from after the execution. It proves no late execution.
	heard      protocol.MemberSet
	isReopened bool
	// hasReportedPause means that a relay has reported a pause, which any member that agrees with the timers may have shared.
	hasReportedPause bool
	// hasAnswered means that a member has been given the age by these timers since a clock sample last moved them.
	hasAnswered bool
	// datingUntil is how long further peers' samples may show that a proven pause began after the execution.
	datingUntil time.Duration
	// wasCutOff means that the check of the execution has gone unanswered, or was contradicted. The other members may then
	// have been paused, and have taken this one's result without a clock sample.
	// wasIsolated means that the relay did not answer either.
	wasCutOff, wasIsolated bool
	// current is the members whose timers, since the execution, were provably at most pauseCheckTime behind these.
	current protocol.MemberSet
	// provisional is the part of Record.UnverifiedTimerMembers that a restart needs, and that the verification may drop.
	provisional protocol.MemberSet
	// timely is the members whose results arrived inside the window, so that they did not execute after it by these timers.
	timely protocol.MemberSet
	// comparedPausedTime is the station's proven paused time when checkUnexplainedPause last started the check.
	comparedPausedTime time.Duration
	// timeoutAt, unless zero, is when inconclusive answers make the time of the execution unverifiable.
	timeoutAt time.Duration
	// hasGivenUp means that this has happened. The check goes on, since a member may still prove the execution late.
	hasGivenUp bool
	outside    externalTimeEstimate
}

// creationRange holds a decision's creation by another station's clock, on the own monotonic clock.
type creationRange struct{ earliest, latest time.Duration }

// getRemoteMembers returns the members that are least likely to share a clock fault: those of other towers, or else all others.
func (m *liveDecision) getRemoteMembers() (remote protocol.MemberSet) {
	for index, id := range m.record.Spec.Members {
		if m.engine.isInOtherTower(id) {
			remote |= protocol.OnlyMember(index)
		}
	}
	return cmp.Or(remote, m.getOtherMembers())
}

func (e *Engine) isInOtherTower(id fleet.StationID) bool {
	station := e.fleet.FindByID(id)
	return station != nil && station.Tower != e.self.Tower
}

func (m *liveDecision) getOtherMembers() protocol.MemberSet {
	return protocol.AllMembers(len(m.record.Spec.Members)) &^ protocol.OnlyMember(m.selfIndex)
}

// mayExecuteHere reports whether this boot has handed execute over, or still may.
func (m *liveDecision) mayExecuteHere() bool {
	record := &m.record
	return !record.Spec.Test && (record.Outcome == protocol.OutcomeNone || m.hasHandedOver ||
		record.Outcome == protocol.OutcomeGo && slices.Contains([]decision.Execution{decision.ExecutionNone, decision.ExecutionScheduled, decision.ExecutionDue}, record.Execution))
}

// startAgeCheck starts the check, or starts it again. execute waits for it for up to holdTime.
func (m *liveDecision) startAgeCheck(now clock.Now, holdTime time.Duration) {
	if check := &m.ageCheck; m.mayExecuteHere() {
		check.isActive, check.agreed, check.startedAt, check.holdUntil = true, 0, now.Mono, max(check.holdUntil, now.Mono+holdTime)
		check.roundCount, check.hasAskedDirectly, check.timer.Fire = 0, false, m.requestAges
		m.engine.timers.Set(&check.timer, now.Mono+m.getFirstRequestDelay())
		if id := m.record.Spec.ID; m.engine.live[id] != m {
			m.engine.retired[id] = m
		}
	}
}

func (m *liveDecision) requestAges(now clock.Now) {
	e, check, spec := m.engine, &m.ageCheck, &m.record.Spec
	elapsed := now.Mono - check.startedAt
	if !check.isActive && m.askRemainingMembers(now) {
		return
	}
	if !check.isActive || elapsed > maxAgeCheckTime || !m.mayExecuteHere() {
		check.isActive = false
		if m.hasHandedOver && m.getUnverifiedTimerMembers() != 0 && now.Mono-m.executedAt < maxAgeCheckTime {
			checkAt := now.Mono + maxPauseCheckInterval
			if e.live[spec.ID] != m && !e.reconciler.IsTracked(spec.ID) {
				check.heard, checkAt = m.getOtherMembers(), now.Mono+ageCheckLinger // The reconciler has all results.
			}
			e.timers.Set(&check.timer, checkAt)
			return
		}
		delete(e.retired, spec.ID)
		m.rememberCreationTime(now)
		return
	}
	check.wasCutOff = check.wasCutOff || m.hasHandedOver && now.Mono >= max(check.startedAt, m.executedAt)+pauseCheckTime
	e.timers.Set(&check.timer, min(now.Mono+min(max(elapsed/2, minAgeRequestInterval), maxPauseCheckInterval), m.getNextUrgentRequest(now)))
	if m.hasHandedOver && !e.hasPeerAnsweredSince(now, m.executedAt) {
		return // checkExecution probes until the station has a peer again.
	}
	// The relay has had time to acknowledge an earlier round, or the probe before the execution.
	isRelayOverdue := elapsed >= pauseCheckTime ||
		m.record.Group == protocol.GroupAllGo && now.Mono >= max(m.getExecuteAt(), e.startedAt+pauseCheckTime)-pauseCheckTime/2
	isRelaySilent := isRelayOverdue && !e.hasPeerAnsweredSince(now, check.startedAt-3*pauseCheckTime/2)
	if isRelaySilent && check.hasAskedDirectly {
		return
	}
	check.hasAskedDirectly = isRelaySilent
	request := ageMessage{id: spec.ID, sentAt: now.Mono, clockTag: uint16(e.clockID), isDirect: isRelaySilent && !m.hasHandedOver}
	for _, peer := range m.chooseAgePeers(elapsed) {
		request.isUrgent = m.isAgeUrgent(now) && (m.lacksUsableTime() || m.isRemoteStation(peer))
		e.sendAgeMessage(now, peer, request)
		// A direct request may need a handshake, and the station's own link may be the one that is down.
		if request.isDirect {
			return
		}
	}
	check.roundCount++
}

// askRemainingMembers sends a round to the members that have not agreed since a reported pause, and reports whether there are any.
// Those that ended the check may have shared the pause. execute does not wait for these answers.
func (m *liveDecision) askRemainingMembers(now clock.Now) bool {
	e, check, spec := m.engine, &m.ageCheck, &m.record.Spec
	peers := spec.ListMembers(m.getOtherMembers() &^ check.agreed)
	if !check.hasReportedPause || len(peers) == 0 || m.hasHandedOver || m.isRebooted || e.live[spec.ID] != m || !m.mayExecuteHere() {
		return false
	}
	e.timers.Set(&check.timer, now.Mono+min(max((now.Mono-check.startedAt)/4, 2*minAgeRequestInterval), maxPauseCheckInterval))
	// Decisions with no answer at all need the link first.
	if !slices.ContainsFunc(e.ageQueue.members, func(other *liveDecision) bool { return other.ageCheck.needsUrgentRequests && other.isInAgeQueue() }) {
		for index := range min(len(peers), 2*agePeerCount) {
			peer := peers[(m.selfIndex+check.roundCount*2*agePeerCount+index)%len(peers)]
			e.sendAgeMessage(now, peer, ageMessage{id: spec.ID, sentAt: now.Mono, clockTag: uint16(e.clockID)})
		}
		check.roundCount++
	}
	return true
}

// chooseAgePeers returns the stations of one round, the most useful first.
func (m *liveDecision) chooseAgePeers(elapsed time.Duration) (chosen []fleet.StationID) {
	check, spec, remote := &m.ageCheck, &m.record.Spec, m.getRemoteMembers()
	if check.isReopened {
		remote = cmp.Or(m.getUnverifiedTimerMembers(), remote)
	}
	for _, members := range []protocol.MemberSet{remote, m.getOtherMembers() &^ remote &^ check.agreed} {
		peers := spec.ListMembers(members)
		for index := range min(len(peers), agePeerCount) {
			chosen = append(chosen, peers[(m.selfIndex+check.roundCount/2*agePeerCount+index)%len(peers)])
		}
	}
	// All other members may have rebooted too, or be down.
	if m.isUnconfirmed && check.roundCount > 0 || m.hasHandedOver && elapsed >= ageCheckLinger {
		for _, peers := range m.engine.listClockReferences() {
			if len(peers) > 0 && !slices.Contains(chosen, peers[check.roundCount%len(peers)]) {
				chosen = append(chosen, peers[check.roundCount%len(peers)])
			}
		}
	}
	return chosen
}

// isAwaitingAge reports whether execute must wait. Timers that have moved need a confirmation, since the answer may have been delayed.
func (m *liveDecision) isAwaitingAge(now clock.Now) bool {
	check := &m.ageCheck
	// Only the station's own restart or pause extends the wait. Reports of a relay's pauses could otherwise use up the window.
	timeoutAt := max(m.getExecuteAt(), m.engine.startedAt, m.lagFoundAt) + pauseCheckTime
	return check.isActive && (check.isMoved || m.isLateByOtherDecision(now) || now.Mono < min(check.holdUntil, timeoutAt))
}

func (m *liveDecision) takeAge(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	e := m.engine
	if !m.mayExecuteHere() || m.isVerificationFinal(now) {
		return
	}
	m.ageCheck.isResultKnown = m.ageCheck.isResultKnown || answer.holdsResult
	observed := creationRange{answer.sentAt - answer.age, now.Mono - answer.age}
	if m.isRebooted && !m.hasHandedOver {
		m.adoptExternalTimeEstimate(now, sender, answer, observed)
	} else {
		m.compareTimers(now, sender, answer, observed)
	}
	m.resumeTimeVerification(now)
	if e.live[answer.id] == m {
		m.advance(now)
	}
}

// compareTimers follows the member whose timers are furthest ahead, because a pause can only delay them. Any other clock
// can only agree with the timers, which a pause of this machine would not let it do.
func (m *liveDecision) compareTimers(now clock.Now, sender fleet.StationID, answer *ageMessage, observed creationRange) {
	e, check := m.engine, &m.ageCheck
	index, isMember := m.record.Spec.FindMember(sender)
	tolerance := 2 * e.settings.MaxClockError
	isLate, isSenderLate := m.createdAt-m.margin > observed.latest+tolerance, observed.earliest > m.createdAt+tolerance
	// A slow round trip still suffices if the largest lag that it allows does no harm.
	harmlessLag := pauseCheckTime
	if m.hasHandedOver {
		harmlessLag = m.getExecuteAt() + decision.ExecuteWindow + tolerance - m.executedAt
	}
	if isMember && answer.isByTimers && m.hasHandedOver && answer.sentAt >= m.executedAt && !isLate && observed.latest <= m.createdAt+pauseCheckTime {
		check.current |= protocol.OnlyMember(index)
	}
	// A direct session can verify the execution without any contact with the own tower.
	if answer.isDirect && now.Mono >= m.getExecuteAt()-pauseCheckTime {
		check.wasCutOff, check.wasIsolated = true, true
	}
	// The sender may have ended its check on an answer from before these timers moved.
	isSenderUnaware := isSenderLate && isMember && answer.isByTimers && check.hasReportedPause && !m.isRebooted
	if isSenderUnaware && !answer.isSteady {
		e.sendAgeMessage(now, sender, ageMessage{id: answer.id, sentAt: now.Mono, clockTag: uint16(e.clockID), isSteady: true})
	}
	switch {
	case isLate && isMember && (answer.isByTimers || answer.isSteady):
		m.createdAt, m.pausedTime, m.margin, check.isMoved = observed.latest, e.clocks.GetPausedTime(), 0, true
		check.current = 0
		m.withdrawVerification(now)
		m.saveMovedTimers(now)
		m.startAgeCheck(now, 0)
	case answer.sentAt < check.startedAt:
	case !check.isActive:
		if isMember && !isLate && !isSenderUnaware && now.Mono-answer.sentAt <= pauseCheckTime {
			check.agreed |= protocol.OnlyMember(index)
		}
	case isLate || isSenderLate:
		m.limitAgeCheck(now, sender, ageAnswerTimeout)
	case observed.latest-observed.earliest > pauseCheckTime && m.createdAt-observed.earliest > harmlessLag:
		m.limitAgeCheck(now, sender, slowAgeAnswerTimeout)
	default:
		if check.isMoved && answer.isByTimers {
			m.createdAt = min(m.createdAt, observed.latest)
			m.saveMovedTimers(now)
		}
		m.recordAgreement(sender, answer.sentAt)
	}
}

// correctAnswers compares the moved timers with those of all members, since one that has asked for the age may have shared the pause.
func (m *liveDecision) correctAnswers(now clock.Now) {
	if check := &m.ageCheck; check.hasAnswered && !m.hasHandedOver {
		check.hasAnswered, check.hasReportedPause = false, true
		m.startAgeCheck(now, 0)
	}
}

func (m *liveDecision) limitAgeCheck(now clock.Now, sender fleet.StationID, timeout time.Duration) {
	if check := &m.ageCheck; m.hasHandedOver && m.isRemoteStation(sender) {
		if check.timeoutAt == 0 {
			m.startAgeCheck(now, 0) // This ends the backoff of an outage.
		}
		check.timeoutAt, check.wasCutOff = min(cmp.Or(check.timeoutAt, clock.Never), now.Mono+timeout), true
	}
}

// isRemoteStation reports whether station is in another tower, or no member is.
func (m *liveDecision) isRemoteStation(station fleet.StationID) bool {
	return m.engine.isInOtherTower(station) || !slices.ContainsFunc(m.record.Spec.Members, m.engine.isInOtherTower)
}

// recordAgreement ends the check unless sender may have shared a pause.
func (m *liveDecision) recordAgreement(sender fleet.StationID, sentAt time.Duration) {
	check := &m.ageCheck
	if index, isMember := m.record.Spec.FindMember(sender); isMember {
		if check.agreed |= protocol.OnlyMember(index); m.hasHandedOver && sentAt >= m.executedAt {
			check.heard |= protocol.OnlyMember(index)
		}
	}
	awaitsUnheard := check.isReopened && m.getUnverifiedTimerMembers() != 0 && sentAt < check.startedAt+ageAnswerTimeout
	if m.isRemoteStation(sender) && !awaitsUnheard {
		check.isActive, check.isMoved, check.timeoutAt, check.checkedAt = false, false, 0, max(check.checkedAt, sentAt)
		check.suspectedCreatedAt, check.needsUrgentRequests = clock.Never, false
	}
}

// retainForAgeCheck keeps a retiring decision that has executed.
func (m *liveDecision) retainForAgeCheck(now clock.Now) {
	e, check := m.engine, &m.ageCheck
	m.rememberCreationTime(now)
	if !m.hasHandedOver {
		e.timers.Set(&check.timer, clock.Never)
		e.timers.Set(&m.drift.timer, clock.Never)
		return
	}
	e.retired[m.record.Spec.ID] = m
	if !check.isActive {
		check.timer.Fire = m.requestAges
		e.timers.Set(&check.timer, now.Mono+ageCheckLinger)
	}
}

// handlePauses passes a pause of a relay on to its peers, and starts the checks after that or a peer's report of one.
func (e *Engine) handlePauses(now clock.Now) {
	own, reported := e.clocks.GetPossiblePausedTime(), e.clocks.GetReportedPausedTime()
	isInDoubt := reported-e.handledPauses.reported > e.settings.MaxClockError
	if own-e.handledPauses.own > e.settings.MaxClockError {
		e.handledPauses.own = own
		isInDoubt = e.network.AnnouncePause(now) || isInDoubt
	}
	if !isInDoubt {
		return
	}
	e.handledPauses.reported = reported
	affected := slices.Concat(e.listLive(), e.watched)
	for _, id := range slices.SortedFunc(maps.Keys(e.retired), decision.CompareIDs) {
		affected = append(affected, e.retired[id])
	}
	for _, m := range affected {
		if !m.isVerificationFinal(now) {
			m.ageCheck.hasReportedPause = true
			m.withdrawVerification(now)
			m.queueAgeCheck(now, decision.ExecuteWindow)
			m.resumeTimeVerification(now)
		}
	}
}
