package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/reconcile"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// closeSlack is the lateness of the close timer that does not postpone an unsaved event.
const closeSlack = 20 * time.Millisecond

// membership is one live decision at one member, from its offer until its execution is settled and saved.
type membership struct {
	engine *Engine
	member protocol.Member
	// record is what the next batch writes, apart from the member's durable state.
	record decision.Record
	// createdAt is on the monotonic clock, so a later step of the wall clock moves no timer.
	createdAt time.Duration
	// proposedAt is when the controller was asked for its vote, or zero.
	proposedAt time.Duration
	// unsavedAt is when a closed member with no outcome on disk says so.
	unsavedAt time.Duration
	// unsentOffer waits for the initiator's first sync. Members rely on the initiator's disk to know
	// every decision that exists, and so does its idempotency key.
	unsentOffer *wire.Offer
	timer       clock.Timer
	pace        planner.Pace
	relays      []*attachment
	// progress is the fullest state that a relay has reported, and vetoer the member with a saved NO.
	progress protocol.State
	vetoer   protocol.MemberSet

	isRestored bool
	// isRecordDirty means that more than the level has changed since the last batch.
	isRecordDirty bool
	isQueued      bool
	isWriting     bool
	isSpecSaved   bool

	hasProposed, hasDecided, hasWarnedUnsaved bool
}

func (e *Engine) addMembership(now clock.Now, record decision.Record, isRestored bool) *membership {
	m := &membership{engine: e, record: record, createdAt: e.toMono(now, record.Spec.ID.CreatedAt())}
	m.pace = planner.NewPace(&m.record.Spec, e.fleet, m.createdAt)
	m.timer.Fire, m.unsavedAt = m.advance, m.getExecuteAt()
	e.live[record.Spec.ID] = m
	if record.IdempotencyKey != "" {
		e.liveKeys[record.IdempotencyKey] = m
	}
	if isRestored {
		m.member = protocol.RestoreMember(record.Threshold, record.Durable)
		m.isRestored, m.isSpecSaved, m.hasProposed = true, true, true
		m.hasDecided = record.Outcome != protocol.OutcomeNone
	} else {
		m.member = protocol.NewMember(record.Threshold)
		e.planner.NoteMembership(now)
		m.markRecordDirty()
	}
	m.advance(now)
	return m
}

// refuse votes NO for the station itself.
func (m *membership) refuse(now clock.Now, reason decision.Reason) {
	m.record.Reason = reason
	m.member.CastVote(protocol.VoteNo)
	m.advance(now)
}

// isRefusal reports whether the station itself voted NO.
func (m *membership) isRefusal() bool {
	return m.record.Vote == protocol.VoteNo && m.record.Reason != decision.ReasonVetoed
}

func (m *membership) getExecuteAt() time.Duration { return m.createdAt + m.record.Spec.Deadline }

// getCloseAt returns when the member fixes its outcome. A restarted member waits for the deadline
// itself, since closing shows whether it is below the threshold.
func (m *membership) getCloseAt() time.Duration {
	if m.isRestored {
		return m.getExecuteAt()
	}
	return m.createdAt + m.record.Spec.CloseAt
}

// closeIfDue runs before any input, because a paused process may read datagrams before its timers fire.
func (m *membership) closeIfDue(now clock.Now) {
	if now.Mono >= m.getCloseAt() && !m.isAwaitingRecovery() {
		m.member.Close()
	}
}

// isAwaitingRecovery reports whether the member restarted below its threshold. The reconciler
// decides such a member, after it has asked the group whether the disk lost writes.
func (m *membership) isAwaitingRecovery() bool {
	return m.isRestored && !m.member.IsClosed() && m.member.GetSaved().Level < m.record.Threshold
}

// advance derives every consequence of the member's state and the time.
func (m *membership) advance(now clock.Now) {
	e := m.engine
	m.closeIfDue(now)
	if m.member.IsClosed() && m.record.Outcome == protocol.OutcomeNone {
		m.recordOutcome()
		// A process that was paused past its close still gets the planned time for the sync.
		m.unsavedAt = max(m.unsavedAt, now.Mono+m.record.Spec.Deadline-m.record.Spec.CloseAt-closeSlack)
	}
	m.advertise(now)
	if !m.hasProposed && m.isSpecSaved {
		m.hasProposed = true
		e.unannounced = append(e.unannounced, m)
		e.announceWaiting(now)
	}
	outcome, group := m.member.GetResult()
	// Only uncertainty gives way: a restarted member's record may know more than its level shows.
	if group != protocol.GroupNone && group != protocol.GroupUncertain && m.record.Group == protocol.GroupUncertain {
		m.record.Group, m.isRecordDirty = group, true
		if m.hasDecided {
			m.emit(now, decision.EventReconciled)
		}
	}
	executeAt := m.getExecuteAt()
	if outcome != protocol.OutcomeNone {
		m.advanceExecution(now, outcome, executeAt)
	} else if now.Mono >= m.unsavedAt && m.member.IsClosed() && !m.hasWarnedUnsaved {
		m.hasWarnedUnsaved = true
		m.emit(now, decision.EventUnsaved)
	}
	if _, isUnsaved := m.member.GetUnsaved(); m.isRecordDirty || isUnsaved && !m.isWriting {
		e.writer.enqueue(m)
	}
	wakeAt := clock.Never
	switch {
	case !m.member.IsClosed() && now.Mono < m.getCloseAt():
		wakeAt = m.getCloseAt()
	case now.Mono < executeAt:
		wakeAt = executeAt
	case m.record.Execution == decision.ExecutionDue:
		wakeAt = executeAt + decision.ExecuteWindow + 1
	case !m.isQueued && !m.isWriting:
		m.retire(now)
		return
	case now.Mono < m.unsavedAt:
		wakeAt = m.unsavedAt
	}
	e.timers.Set(&m.timer, wakeAt)
}

// recordOutcome fills in the record of a member that has just closed.
func (m *membership) recordOutcome() {
	record := &m.record
	record.Durable, _ = m.member.GetUnsaved()
	record.Group = m.member.InferGroup()
	m.isRecordDirty = true
	selfIndex, _ := record.Spec.FindMember(m.engine.self.ID)
	reason := decision.ReasonBelowThreshold
	switch {
	case record.Outcome == protocol.OutcomeGo:
		record.Reason = decision.ReasonThresholdReached
		return
	case record.Vote == protocol.VoteNo:
		reason, record.HeldUpBy = decision.ReasonVetoed, protocol.OnlyMember(selfIndex)
	case m.isRestored:
		reason = decision.ReasonRestarted
	case m.vetoer != 0:
		reason, record.HeldUpBy = decision.ReasonVetoed, m.vetoer
	case record.Vote == protocol.VoteNone:
		reason, record.HeldUpBy = decision.ReasonNoLocalVote, protocol.OnlyMember(selfIndex)
	case record.Level == 0:
		reason = decision.ReasonVotesMissing
		fallthrough
	default:
		if m.progress.Seen != 0 && m.progress.Level == record.Level {
			record.HeldUpBy = protocol.AllMembers(len(record.Spec.Members)) &^ m.progress.Seen &^ protocol.OnlyMember(selfIndex)
		}
	}
	if record.Reason == decision.ReasonNone {
		record.Reason = reason
	}
}

// advanceExecution announces a saved outcome, and issues execute inside its window only.
func (m *membership) advanceExecution(now clock.Now, outcome protocol.Outcome, executeAt time.Duration) {
	record := &m.record
	previous := record.Execution
	if outcome == protocol.OutcomeGo && !record.Spec.Test && previous != decision.ExecutionExecuted && previous != decision.ExecutionMissed {
		// A restarted member times the window by its wall clock, and acts on a disk that it trusts.
		isUnsafe := m.isRestored && (m.engine.getClockError(now) != 0 || m.getClockStep(now) != 0 || m.engine.reconciler.IsSuspect(record))
		switch {
		case now.Mono < executeAt:
			record.Execution = decision.ExecutionScheduled
		case now.Mono > executeAt+decision.ExecuteWindow || m.hasWarnedUnsaved || isUnsafe:
			record.Execution = decision.ExecutionMissed
			m.isRecordDirty = true
		default:
			record.Execution = decision.ExecutionDue
		}
	}
	if !m.hasDecided {
		m.hasDecided = true
		m.emit(now, decision.EventDecided)
	}
	switch record.Execution {
	case previous:
	case decision.ExecutionDue:
		m.emit(now, decision.EventExecute)
	case decision.ExecutionMissed:
		m.emit(now, decision.EventMissed)
	}
}

// retire frees a decision whose every change is on disk.
func (m *membership) retire(now clock.Now) {
	e := m.engine
	m.detachAll()
	delete(e.live, m.record.Spec.ID)
	delete(e.liveKeys, m.record.IdempotencyKey)
	if record := m.buildRecord(); !record.Finished {
		e.reconciler.Track(e.correctClock(now), record)
	}
	forgetAt := clock.Never
	if id := m.record.Spec.ID; m.record.Execution == decision.ExecutionExecuted {
		e.executed[id], forgetAt = m, m.getExecuteAt()+decision.ExecuteWindow
		m.timer.Fire = func(clock.Now) { delete(e.executed, id) }
	}
	e.timers.Set(&m.timer, forgetAt)
}

func (m *membership) markRecordDirty() {
	m.isRecordDirty = true
	m.engine.writer.enqueue(m)
}

// buildRecord returns the record as it is to be stored.
func (m *membership) buildRecord() decision.Record {
	record := m.record
	record.Durable, _ = m.member.GetUnsaved()
	if record.Execution == decision.ExecutionScheduled || record.Execution == decision.ExecutionDue {
		record.Execution = decision.ExecutionNone
	}
	record.Finished = record.Outcome != protocol.OutcomeNone && reconcile.IsResolved(&record)
	return record
}

// buildView shows nothing but the spec and the saved vote until the outcome may be reported.
func (m *membership) buildView(now clock.Now) decision.View {
	if outcome, _ := m.member.GetResult(); outcome != protocol.OutcomeNone {
		return decision.NewView(&m.record, m.engine.self.ID)
	}
	view := decision.View{Spec: m.record.Spec, Vote: m.member.GetSaved().Vote, Status: decision.StatusPending}
	if now.Mono >= m.unsavedAt {
		view.Status = decision.StatusUnsaved
	}
	return view
}

func (m *membership) emit(now clock.Now, eventType decision.EventType) {
	e := m.engine
	event := decision.Event{Type: eventType, View: m.buildView(now)}
	if eventType == decision.EventMissed {
		event.Member = e.self.ID
	}
	e.events = append(e.events, event)
}

// announceWaiting asks the controller for its votes, once the station has caught up after a disk loss.
func (e *Engine) announceWaiting(now clock.Now) {
	if len(e.unannounced) == 0 || !e.reconciler.IsCaughtUp() {
		return
	}
	for _, m := range e.unannounced {
		// An initiator that opened with its own NO is still told, like every initiator.
		if !m.member.IsClosed() || !m.hasDecided && m.record.Spec.ID.Initiator() == e.self.ID {
			m.proposedAt = now.Mono
			m.emit(now, decision.EventProposed)
		}
	}
	clear(e.unannounced)
	e.unannounced = e.unannounced[:0]
}
