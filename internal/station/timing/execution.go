package timing

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// execution is the part of Timers that dates a handover of execute. Each time is zero until it applies.
type execution struct {
	// executedAt is the last handover. isAssumed means that an earlier process may have made it, or none.
	executedAt time.Duration
	isAssumed  bool
	// lag is how far the timers have moved since, and laterPauses the part of it that provably followed the execution.
	lag, laterPauses time.Duration
	// remoteResultAt is when a remote member's result first followed it.
	remoteResultAt time.Duration
	// verifiedAt began stateVerified. Until quietAt a relay may still report a pause that the last result has revealed.
	verifiedAt, quietAt time.Duration
	// verdictAt is when the wait for a date of the lag ends, and timeoutAt the wait for a conclusive reply.
	verdictAt, timeoutAt time.Duration
}

// getPending is audit.getPending while an execution by the member's own timers can still be judged.
func (t *Timers) getPending() protocol.MemberSet {
	if t.isRebooted || t.state.isOpen() || t.state > stateVerified {
		return 0
	}
	return t.audit.getPending(&t.group)
}

// isSettled reports whether a pause that shows from now on cannot concern the timers.
func (t *Timers) isSettled(now clock.Now) bool {
	return t.state > stateVerified || t.state == stateVerified && now.Mono >= t.quietAt && t.verdictAt == 0 &&
		t.getPending()|t.group.others&^t.audit.reported&^t.audit.compared == 0
}

// RecordExecution takes a handover of execute.
func (t *Timers) RecordExecution(now clock.Now) {
	t.execution = execution{executedAt: now.Mono}
	t.audit.compared, t.audit.covered = 0, 0
	t.monitor.clocks.RequestSample(now.Mono)
	t.startVerification(now)
}

// AssumeExecution takes that an earlier process of this boot may have handed execute over, at any time in the window.
// isCertain means that the controller has said so.
func (t *Timers) AssumeExecution(now clock.Now, isCertain bool) {
	if t.state.isOpen() {
		t.executedAt, t.isAssumed = cmp.Or(t.executedAt, min(now.Mono, t.GetWindowEnd())), !isCertain
		t.startVerification(now)
	}
}

// HasExecuted reports whether an execution has been recorded or assumed.
func (t *Timers) HasExecuted() bool { return !t.state.isOpen() && t.state != stateClosed }

func (t *Timers) startVerification(now clock.Now) {
	if t.state.isAsking() {
		t.state = stateQuestioned
	} else {
		t.state = stateExecuted
	}
	t.activate(now)
}

// RecordResults takes the members whose results have just arrived at a live decision.
func (t *Timers) RecordResults(now clock.Now, members protocol.MemberSet) {
	m, a := t.monitor, &t.audit
	if members &= t.group.others &^ a.reported; members == 0 {
		return
	}
	pending := t.getPending()
	if a.reported |= members; now.Mono <= t.getLastWindowEnd()-t.margin {
		a.timely |= members
	}
	// After a restart of the station or its relay, no report of a pause would follow them.
	if !m.clocks.CanProvePause(t.createdAt+t.commitAge, 0) {
		a.scope = scopeAll
	}
	if !t.HasExecuted() {
		return
	}
	if t.remoteResultAt == 0 && members&t.group.remote != 0 {
		t.remoteResultAt = now.Mono
	}
	if t.state == stateVerified {
		if t.quietAt = now.Mono + 2*exchangeTime; t.getPending() != pending {
			t.since = now.Mono
		}
	}
	m.queue.Expedite(&t.timer, now.Mono+minPollInterval)
}

// ObserveRecord takes a record that is not live, at the start and whenever it is written. A result that it has gained
// came without the route, and so without a clock sample.
func (m *Monitor) ObserveRecord(now clock.Now, record *decision.Record) {
	t := m.all.find(record.Spec.ID)
	switch {
	case (t == nil || t.state == stateClosed) && record.Timers.ClockID == m.clockID:
		t = m.newTimers(now, &record.Spec)
		t.progress = Progress{Stage: StageLevels, DueAge: record.ExecuteAt().Sub(t.id.CreatedAt()) - record.Skew, Skew: record.Skew}
		t.loadRecord(now, record)
		m.join.noteDecision(t.id, m.towers.self.ID)
		switch {
		case record.IsTimeUnverified:
			t.executedAt, t.isAssumed = cmp.Or(t.executedAt, t.GetWindowEnd()), record.Execution == decision.ExecutionUnknown
			t.state, t.audit.scope = stateQuestioned, scopeAll
		case t.executedAt != 0 && record.Execution != decision.ExecutionMissed:
			t.state = stateVerified
		default:
			t.state = stateClosed
		}
		t.activate(now)
	case t != nil && !t.isLive && t.HasExecuted():
		if added := (record.Switched | record.Failed) & t.group.others &^ t.audit.reported; added != 0 {
			t.audit.reported, t.audit.required = t.audit.reported|added, t.audit.required|added
			if t.state == stateVerified {
				t.since = now.Mono
			}
			t.advance(now)
		}
		if record.UnverifiedTimerMembers&t.GetCheck().cleared != 0 {
			m.output.Changed = append(m.output.Changed, t) // The comparison has preceded the result.
		}
	}
}

// withdrawRecentVerification discards a verification that a relay's report could not have preceded.
func (t *Timers) withdrawRecentVerification(now clock.Now) {
	if t.state == stateVerified && t.verifiedAt != 0 && now.Mono < t.verifiedAt+exchangeTime {
		t.state, t.since = stateQuestioned, now.Mono
	}
}

// getSlack returns how long before the end of its window the execution was, if the decision was created at createdAt.
func (t *Timers) getSlack(createdAt time.Duration) time.Duration {
	return createdAt + t.progress.DueAge + decision.ExecuteWindow - (t.executedAt - t.laterPauses)
}

// checkExecution returns the time of the next check.
func (t *Timers) checkExecution(now clock.Now) time.Duration {
	m := t.monitor
	if t.lag > t.laterPauses {
		t.laterPauses = max(t.laterPauses, min(t.lag, m.clocks.SumPausesAfter(t.executedAt)))
	}
	if t.getSlack(t.createdAt) < 0 {
		return t.judgeLateExecution(now)
	}
	t.verdictAt = 0
	switch {
	case t.state == stateVerified && now.Mono >= t.since+retentionTime:
		t.audit.compared = t.group.others // Their timers are gone by now.
		return clock.Never
	case t.state == stateVerified && t.isSettled(now):
		return clock.Never
	case t.state == stateVerified:
		return now.FindNextTime(t.quietAt, t.since+retentionTime)
	case now.Mono > t.executedAt+verificationTimeout:
		t.state = stateUnverifiable
		return clock.Never
	case t.state == stateQuestioned && t.timeoutAt != 0 && now.Mono >= t.timeoutAt:
		t.state = stateOverdue
	}
	return t.verifyExecution(now)
}

// judgeLateExecution first lets the other peers' samples, or the relay, show that the pause followed the execution.
func (t *Timers) judgeLateExecution(now clock.Now) time.Duration {
	t.verdictAt = cmp.Or(t.verdictAt, now.Mono+exchangeTime)
	switch {
	case now.Mono < t.verdictAt:
		return t.verdictAt
	case now.Mono < t.verdictAt+urgentCallTimeout && t.monitor.isDatingPause(now):
		return now.Mono + minPollInterval
	case t.state == stateVerified || t.isAssumed || t.laterPauses > t.monitor.maxError:
		t.state = stateUnverifiable
	default:
		t.state = stateLate
	}
	return clock.Never
}

// verifyExecution needs no message of its own if the samples are unbroken, and a remote result has passed the relay. That
// may have shared a pause, but has then heard from outside, and needs only a moment to report it.
func (t *Timers) verifyExecution(now clock.Now) time.Duration {
	m, elapsed := t.monitor, now.Mono-t.executedAt
	resultTimeout := remoteResultTimeout + m.linkDelay
	isVerified := t.state == stateExecuted && t.checkedAt >= t.executedAt
	if !isVerified && elapsed >= exchangeTime {
		areSamplesFresh := m.probePeers(t.executedAt)
		switch {
		case !m.hasContactSince(t.executedAt):
			if elapsed >= 2*exchangeTime+m.linkDelay {
				t.audit.scope = max(t.audit.scope, scopeIsolated)
			}
		case t.state != stateExecuted:
		case !m.clocks.CanProvePause(t.checkedAt, t.executedAt) || m.clocks.GetWallLag(t.readClock(now)) > m.maxError:
			t.doubt(now, 0)
		case areSamplesFresh && t.remoteResultAt != 0:
			isVerified = now.Mono >= t.remoteResultAt+exchangeTime
		case elapsed >= resultTimeout || t.remoteResultAt == 0 && t.group.remote&^t.audit.reported == 0:
			t.state, t.since = stateQuestioned, now.Mono
		}
	}
	if isVerified && t.isContradicted(now) {
		t.state = stateUnverifiable
		return clock.Never
	} else if isVerified {
		t.state, t.since, t.verifiedAt, t.quietAt = stateVerified, now.Mono, now.Mono, now.Mono+exchangeTime
		return t.quietAt
	}
	if t.state != stateExecuted {
		t.audit.scope = max(t.audit.scope, scopeTowers)
	}
	wakeAt := now.FindNextTime(t.executedAt+exchangeTime, t.executedAt+resultTimeout, t.timeoutAt, now.Mono+min(max(elapsed, exchangeTime), maxPollInterval))
	if t.remoteResultAt != 0 {
		wakeAt = min(wakeAt, now.FindNextTime(t.remoteResultAt+exchangeTime))
	}
	return wakeAt
}

// isContradicted reports whether monotonic clocks have shown a pause that the wall clocks deny. Either some machines were paused and their
// wall clocks are behind, or the others' clocks have jumped ahead. No node can tell which, and in one of the two the execution is mistimed.
func (t *Timers) isContradicted(now clock.Now) bool {
	m := t.monitor
	offset := m.clocks.GetOffset(t.readClock(now))
	hasFollowedMember := t.source != 0 && offset.HasQuorum && offset.Proven > m.getTolerance()
	// A wall clock that has just been corrected has shown the pause, and the timers have started by it.
	isWallClockSteady := m.steps.steadySince <= max(m.startedAt, t.createdAt-pauseSignLifetime)
	hasIgnoredRelay := isWallClockSteady && m.reportedAt > max(t.createdAt, 0) && m.clocks.GetLostTime()-t.lostTime > m.getTolerance()
	return hasFollowedMember || hasIgnoredRelay
}
