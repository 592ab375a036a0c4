package engine

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// Clock samples come from a member's relay, which can share its error or be down. A member that has a reason to doubt
// its timers therefore asks other members for the decision's age by theirs. The age depends on no wall clock and no threshold.

const (
	// ageMessageKind is the first byte of an ageMessage. It lies between the kinds of reconcile and feed.
	ageMessageKind = 0x0f
	// agePeerCount members of other towers, and as many of the own one, are asked in each round.
	agePeerCount = 2
	// minAgeRequestInterval is the start of the backoff between rounds.
	minAgeRequestInterval = pauseCheckTime / 4
	// ageAnswerTimeout is how long an alarm by wall clocks waits for an answer that refutes it.
	ageAnswerTimeout = 5 * time.Second
	// maxAgeCheckTime is how long a member asks if nobody answers.
	maxAgeCheckTime = 24 * time.Hour
	// ageCheckLinger keeps an executed decision after its last result, which can precede the relay's report of a pause.
	ageCheckLinger = 2 * pauseCheckTime
)

// ageMessage is a request, or the answer that echoes it.
type ageMessage struct {
	// isDirect means that the message bypasses the relays. hasAge is false in an answer if the sender's timers are not its original ones.
	isAnswer, isDirect, hasAge bool
	id                         decision.ID
	// sentAt is the requester's monotonic time.
	sentAt, age time.Duration
}

func (a *ageMessage) code(c *codec.Coder) {
	c.Flags(&a.isAnswer, &a.isDirect, &a.hasAge)
	c.Fixed(a.id[:])
	codec.Signed(c, &a.sentAt)
	if a.hasAge {
		c.Milliseconds(&a.age, math.MaxInt64/4)
	}
}

func (e *Engine) sendAgeMessage(now clock.Now, peer fleet.StationID, message ageMessage) {
	c := &codec.Coder{Output: []byte{ageMessageKind}}
	message.code(c)
	if message.isDirect {
		e.network.SendDirectControl(now, peer, c.Output)
	} else {
		e.network.SendControl(now, peer, c.Output, false)
	}
}

// ageCheck is a member's comparison of its timers with those of other members.
type ageCheck struct {
	timer clock.Timer
	// pending is the members that have not answered a request from startedAt on. It is empty once the check has ended.
	pending    protocol.MemberSet
	startedAt  time.Duration
	roundCount int
	// holdUntil is how long execute waits for the check.
	holdUntil time.Duration
	// hasAge means that some member has given an age, and isMoved that one has replaced createdAt.
	hasAge, isMoved bool
	// latestCreatedAt is the latest creation time by the timers of the member that is furthest ahead, if hasAge.
	latestCreatedAt time.Duration
	// hasAskedDirectly stops further rounds until some peer answers.
	hasAskedDirectly bool
	// hasConfirmedExecution means that a remote member has agreed with the timers since the last handover of execute.
	hasConfirmedExecution bool
}

// getRemoteMembers returns the members that are least likely to share a clock fault: those of other towers, or else all others.
func (m *membership) getRemoteMembers() (remote protocol.MemberSet) {
	for index, id := range m.record.Spec.Members {
		if station := m.engine.fleet.FindByID(id); station != nil && station.Tower != m.engine.self.Tower {
			remote |= protocol.OnlyMember(index)
		}
	}
	return cmp.Or(remote, m.getOtherMembers())
}

func (m *membership) getOtherMembers() protocol.MemberSet {
	return protocol.AllMembers(len(m.record.Spec.Members)) &^ protocol.OnlyMember(m.selfIndex)
}

// mayExecuteHere reports whether this process has handed execute over, or still may.
func (m *membership) mayExecuteHere() bool {
	record := &m.record
	return !record.Spec.Test && (record.Outcome == protocol.OutcomeNone || m.hasHandedOver ||
		record.Outcome == protocol.OutcomeGo && slices.Contains([]decision.Execution{decision.ExecutionNone, decision.ExecutionScheduled, decision.ExecutionDue}, record.Execution))
}

// startAgeCheck starts the check, or starts it again. execute waits for it for up to holdTime.
func (m *membership) startAgeCheck(now clock.Now, holdTime time.Duration) {
	if check := &m.ageCheck; m.mayExecuteHere() {
		check.pending, check.startedAt, check.holdUntil = m.getOtherMembers(), now.Mono, max(check.holdUntil, now.Mono+holdTime)
		check.roundCount, check.hasAskedDirectly, check.timer.Fire = 0, false, m.requestAges
		m.engine.timers.Set(&check.timer, now.Mono)
		if id := m.record.Spec.ID; m.engine.live[id] != m {
			m.engine.retired[id] = m
		}
	}
}

func (m *membership) requestAges(now clock.Now) {
	e, check, spec := m.engine, &m.ageCheck, &m.record.Spec
	elapsed, remote := now.Mono-check.startedAt, m.getRemoteMembers()
	if check.pending == 0 || elapsed > maxAgeCheckTime || !m.mayExecuteHere() {
		check.pending = 0
		delete(e.retired, spec.ID)
		return
	}
	e.timers.Set(&check.timer, now.Mono+min(max(elapsed/2, minAgeRequestInterval), maxPauseCheckInterval))
	if m.hasHandedOver && !e.hasPeerAnsweredSince(now, m.executedAt) {
		return // checkExecution probes until the station has a peer again.
	}
	// The relay has had time to acknowledge an earlier round, or the probe before the execution.
	isRelayOverdue := elapsed >= pauseCheckTime || m.record.Group == protocol.GroupAllGo && now.Mono >= m.getExecuteAt()-pauseCheckTime/2
	isRelaySilent := isRelayOverdue && !e.hasPeerAnsweredSince(now, check.startedAt-3*pauseCheckTime/2)
	if isRelaySilent && check.hasAskedDirectly {
		return
	}
	check.hasAskedDirectly = isRelaySilent
	request := ageMessage{id: spec.ID, sentAt: now.Mono, isDirect: isRelaySilent && !m.hasHandedOver}
	for _, members := range []protocol.MemberSet{check.pending & remote, check.pending &^ remote} {
		peers := spec.ListMembers(members)
		for index := range min(len(peers), agePeerCount) {
			e.sendAgeMessage(now, peers[(m.selfIndex+check.roundCount/2*agePeerCount+index)%len(peers)], request)
			// A direct request may need a handshake, and the station's own link may be the one that is down.
			if request.isDirect {
				return
			}
		}
	}
	check.roundCount++
}

// isAwaitingAge reports whether execute must wait. Timers that have moved need a confirmation, since the answer may have been delayed.
func (m *membership) isAwaitingAge(now clock.Now) bool {
	check := &m.ageCheck
	return check.pending != 0 && (check.isMoved || now.Mono < min(check.holdUntil, max(m.getExecuteAt(), check.startedAt)+pauseCheckTime))
}

// lacksAge reports whether a restarted member still relies on wall clocks alone, which its whole tower may have wrong.
func (m *membership) lacksAge() bool {
	return m.isRestored && m.ageCheck.pending != 0 && !m.ageCheck.hasAge
}

func (e *Engine) receiveAgeMessage(now clock.Now, sender fleet.StationID, encoded []byte) {
	var message ageMessage
	c := codec.NewDecoder(encoded[1:])
	if message.code(c); c.Finish() != nil {
		return
	}
	m := cmp.Or(e.live[message.id], e.retired[message.id])
	if message.isAnswer {
		if m != nil {
			m.takeAge(now, sender, &message)
		}
		return
	}
	if m != nil {
		message.age, message.hasAge = now.Mono-m.createdAt, !m.isRestored
	} else {
		state, _ := e.classifyClock(now)
		message.age, message.hasAge = now.Wall.Sub(message.id.CreatedAt()), state == clockConfirmed && message.id.CreatedAt().After(e.joinAfter)
	}
	message.isAnswer, message.age = true, max(message.age, 0).Truncate(time.Millisecond)
	e.sendAgeMessage(now, sender, message)
}

// takeAge follows the member whose timers are furthest ahead, because a pause can only delay them.
func (m *membership) takeAge(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	e, check := m.engine, &m.ageCheck
	index, isMember := m.record.Spec.FindMember(sender)
	if !isMember || m.isUndated || !m.mayExecuteHere() {
		return
	}
	// By the sender's timers, the decision was created between earliest and latest.
	earliest, latest, tolerance := answer.sentAt-answer.age, now.Mono-answer.age, 2*e.settings.MaxClockError
	if answer.hasAge && (!check.hasAge || latest < check.latestCreatedAt) {
		check.hasAge, check.latestCreatedAt = true, latest
	}
	isEarly := answer.hasAge && m.isRestored && m.createdAt-m.margin < min(earliest, check.latestCreatedAt)-tolerance
	isLate := answer.hasAge && m.createdAt-m.margin > latest+tolerance
	switch {
	case isEarly && m.hasHandedOver:
		m.wasEarly, check.pending = true, 0
	case isEarly || isLate:
		m.createdAt, m.pausedTime, m.margin, m.isProvisional, check.isMoved = check.latestCreatedAt, e.clocks.GetPausedTime(), 0, false, true
		m.startAgeCheck(now, 0)
	case answer.sentAt < check.startedAt || (check.isMoved || m.isRestored) && latest-earliest > pauseCheckTime:
		// The answer is too old or too imprecise to confirm the timers.
	case answer.hasAge && m.isRestored && m.createdAt-m.margin < check.latestCreatedAt-tolerance:
		// Only a faster round trip can tell an early timer from a slow answer.
	default:
		if answer.hasAge && check.isMoved {
			m.createdAt = min(m.createdAt, latest)
		}
		check.pending &^= protocol.OnlyMember(index)
		if remote := m.getRemoteMembers(); answer.hasAge && remote.Has(index) {
			check.pending, check.hasConfirmedExecution = 0, check.hasConfirmedExecution || m.hasHandedOver && answer.sentAt >= m.executedAt
		} else if check.pending&remote == 0 {
			check.pending = 0
		}
	}
	if m.hasHandedOver && (isEarly || isLate) {
		m.armExecutionCheck(now.Mono)
	}
	if e.live[answer.id] == m {
		m.advance(now)
	}
}

// checkAgeIfIsolated starts the check if nothing has come from another tower since the execution: the own one may have been cut off and paused.
func (m *membership) checkAgeIfIsolated(now clock.Now) {
	check := &m.ageCheck
	if m.hasHandedOver && check.pending == 0 && check.startedAt <= m.executedAt && m.record.GetUnreported().Covers(m.getRemoteMembers()) {
		m.startAgeCheck(now, 0)
	}
}

// retainForAgeCheck keeps a retiring decision that has executed.
func (m *membership) retainForAgeCheck(now clock.Now) {
	e, check := m.engine, &m.ageCheck
	if !m.hasHandedOver {
		e.timers.Set(&check.timer, clock.Never)
		return
	}
	e.retired[m.record.Spec.ID] = m
	if m.checkAgeIfIsolated(now); check.pending == 0 {
		check.timer.Fire = m.requestAges
		e.timers.Set(&check.timer, now.Mono+ageCheckLinger)
	}
}

// handlePauses passes a pause of a relay on to its peers, and starts the checks after that or a peer's report of one.
func (e *Engine) handlePauses(now clock.Now) {
	own, reported := e.clocks.GetPausedTime(), e.clocks.GetReportedPausedTime()
	isInDoubt := reported-e.handledPauses.reported > e.settings.MaxClockError
	if own-e.handledPauses.own > e.settings.MaxClockError {
		e.handledPauses.own = own
		isInDoubt = e.network.AnnouncePause(now) || isInDoubt
	}
	if !isInDoubt {
		return
	}
	e.handledPauses.reported = reported
	for _, m := range e.listLive() {
		m.startAgeCheck(now, decision.ExecuteWindow)
	}
	for _, id := range slices.SortedFunc(maps.Keys(e.retired), decision.CompareIDs) {
		e.retired[id].startAgeCheck(now, 0)
	}
}
