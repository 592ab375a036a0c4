package engine

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// closeSlack is the lateness of the close timer that does not postpone an unsaved event.
const closeSlack = 20 * time.Millisecond

// liveDecision is one live decision at one member, from its offer until the group's results are known
// or overdue. claim.go is its interface to the network.
type liveDecision struct {
	engine *Engine
	member protocol.Member
	// record is what the next batch writes, apart from the member's durable state and unsavedResult.
	record    decision.Record
	selfIndex int
	timers    *timing.Timers
	// createdAt is that of timers, as of their last change.
	createdAt time.Duration
	// closedAt is when this process fixed the outcome.
	closedAt time.Duration
	timer    clock.Timer
	route    routeState
	action   actionLink

	// progress is the fullest state that the route has reported, and voted the members known to have voted YES.
	progress protocol.State
	voted    protocol.MemberSet
	// unreachable is the members that the route cannot reach, as far as it has said before level 1.
	unreachable protocol.MemberSet
	// plannedUnreachable is those that the initiator's plan named. The route still reaches one whose disk is faulty.
	plannedUnreachable protocol.MemberSet
	// start is set at the initiator, until it claims level 0.
	start *planner.Start
	// withholdReason is why the member does not claim its saved level, if it does not.
	withholdReason decision.Reason
	// unsavedResult is the controller's report until it is on disk.
	unsavedResult timedResult
	// hasUnsavedConflict means that record.HasConflictingResult is not yet on disk.
	hasUnsavedConflict bool
	// refusal is set if the route has refused the decision that this station has opened.
	refusal *decision.Error

	facts factState

	// askResultsAt is the earliest time of the next direct request for results.
	askResultsAt time.Duration

	isRestored bool
	// hasRevokedMember means that the fleet has lost the key that a member had when this station joined.
	hasRevokedMember bool
	// isApproved means that a controller with an interlock has voted YES.
	isApproved bool
	// isAwaitingReservation withholds the initiator's YES, and its caller's Answer.
	isAwaitingReservation bool
	// isResultDelivered means that the route has shown that it holds this member's result.
	isResultDelivered   bool
	isHandOverRequested bool
	// isRecordDirty means that more than the level has changed since the last batch.
	isRecordDirty bool
	isQueued      bool
	isWriting     bool
	isSpecSaved   bool

	hasProposed, hasDecided bool
	// handoverCount is the number of writes of execute that have begun and not failed.
	handoverCount int
}

func (e *Engine) addLiveDecision(now clock.Now, record decision.Record, isRestored bool) *liveDecision {
	m := &liveDecision{engine: e, record: record, isRestored: isRestored}
	m.selfIndex, _ = record.Spec.FindMember(e.self.ID)
	m.timer.Fire = m.advance
	e.live[record.Spec.ID] = m
	m.acquireAction()
	if isRestored {
		m.member = protocol.RestoreMember(record.Threshold, record.GetSchedule(), record.Durable)
		m.isSpecSaved, m.hasProposed = true, true
		m.facts.saved, m.facts.published = getGroupFacts(&record), getGroupFacts(&record)
		m.hasDecided = record.Outcome != protocol.OutcomeNone
	} else {
		m.member = protocol.NewMember(record.Threshold, record.GetSchedule())
		m.markRecordDirty()
	}
	m.startTimers(now)
	m.openRoute(now)
	m.advance(now)
	return m
}

// listLive returns the live decisions in order of ID, which keeps runs deterministic.
func (e *Engine) listLive() []*liveDecision {
	return slices.SortedFunc(maps.Values(e.live), func(a, b *liveDecision) int {
		return decision.CompareIDs(a.record.Spec.ID, b.record.Spec.ID)
	})
}

// getExecuteAt returns this member's time of execution with GO, and else when the decision is over for it.
func (m *liveDecision) getExecuteAt() time.Duration {
	return m.getLatestExecuteAt() - m.member.GetSkew()
}

// getLatestExecuteAt is getExecuteAt for a member that lacks level K+1.
func (m *liveDecision) getLatestExecuteAt() time.Duration {
	return m.createdAt + m.member.GetLatestExecuteTime()
}

// getCloseMargin returns the planned time for the sync of the outcome.
func (m *liveDecision) getCloseMargin() time.Duration {
	return m.record.Spec.Deadline - m.record.Spec.CloseAt
}

// getCloseDelay makes a restarted member wait for getExecuteAt, since closing shows whether it is below the threshold.
func (m *liveDecision) getCloseDelay() time.Duration {
	if m.isRestored {
		return m.getCloseMargin()
	}
	return 0
}

// getCloseAt returns when the member fixes its outcome.
func (m *liveDecision) getCloseAt() time.Duration {
	return m.createdAt + m.member.GetCloseTime() + m.getCloseDelay()
}

// getUnsavedAt returns when a closed member with no outcome on disk says so. One that closed late, after a
// pause or on learning the first cutoff, still gets the planned time for the sync.
func (m *liveDecision) getUnsavedAt() time.Duration {
	return max(m.getExecuteAt(), m.closedAt+m.getCloseMargin()-closeSlack)
}

// closeIfDue runs before any input, because a paused process may read datagrams before its timers fire.
func (m *liveDecision) closeIfDue(now clock.Now) {
	if m.hasMissedStartTimeout(now) {
		m.cancelAtStartTimeout()
	}
	if !m.isAwaitingRecovery() {
		m.member.CloseIfDue(now.Mono - m.createdAt - m.getCloseDelay())
	}
}

// isAwaitingRecovery reports whether the member restarted below its threshold. The reconciler
// decides such a member, after it has asked the group whether the disk lost writes.
func (m *liveDecision) isAwaitingRecovery() bool {
	return m.isRestored && !m.member.IsClosed() && m.member.GetSaved().Level < m.record.Threshold
}

// advance derives every consequence of the member's state and the time.
func (m *liveDecision) advance(now clock.Now) {
	e := m.engine
	m.closeIfDue(now)
	// A member that waits for votes claims nothing, and claimIfAllowed must be able to end that wait.
	if m.checkAction(now) || m.isWaitingToStart() {
		m.claimIfAllowed(now)
	}
	// A crash is inside the split bound, and running on with a broken state is not.
	if err := m.member.CheckInvariants(); err != nil {
		panic(fmt.Sprintf("decision %s: %v", m.record.Spec.ID, err))
	}
	if m.member.IsClosed() && m.record.Outcome == protocol.OutcomeNone {
		m.recordOutcome()
		m.endReservationWait()
		m.closedAt = now.Mono
	}
	m.recordCancellation()
	m.publishClaim(now)
	if !m.hasProposed && m.isSpecSaved {
		m.hasProposed = true
		e.unannounced = append(e.unannounced, m)
		e.announceWaiting(now)
	}
	if outcome, group := m.getPublishedResult(now); outcome != protocol.OutcomeNone {
		m.resolveGroup(group)
		m.publishGroup(now)
		m.advanceExecution(now, outcome)
	} else if now.Mono >= m.getUnsavedAt() && m.member.IsClosed() && !m.record.WasUnsaved {
		m.record.WasUnsaved, m.isRecordDirty = true, true
		m.emitEvent(now, decision.EventUnsaved)
	}
	if m.isRecordDirty || !m.member.IsSaved() && !m.isWriting {
		e.writer.enqueue(m)
	}
	m.timers.SetProgress(now, m.getProgress())
	m.setTimerOrRetire(now)
}

// resolveGroup replaces only uncertainty: a restarted member's record may know more than its level shows.
func (m *liveDecision) resolveGroup(group protocol.Group) {
	if group != protocol.GroupUncertain && m.record.Group == protocol.GroupUncertain {
		m.record.Group, m.record.WasUncertain, m.isRecordDirty = group, true, true
	}
}

func (m *liveDecision) setTimerOrRetire(now clock.Now) {
	wakeAt := clock.Never
	switch {
	case !m.member.IsClosed() && now.Mono < m.getCloseAt():
		wakeAt = min(m.getCloseAt(), m.getNextClaimAttempt(now), m.action.wakeAt)
	case now.Mono < m.getExecuteAt():
		wakeAt = m.getExecuteAt()
	case m.record.Execution == decision.ExecutionScheduled:
		wakeAt = now.Mono + claimRetryInterval
	case m.record.Execution == decision.ExecutionDue:
		wakeAt = m.getExecuteNotAfter() + 1
	case m.isGatheringResults(now):
		wakeAt = min(m.getOverdueAt(), m.askForResults(now))
	case !m.isQueued && !m.isWriting:
		m.retire(now)
		return
	case now.Mono < m.getUnsavedAt():
		wakeAt = m.getUnsavedAt()
	case now.Mono < m.getOverdueAt():
		// A stalled disk must not delay the unconfirmed alarm.
		wakeAt = m.getOverdueAt()
	}
	m.engine.timers.Set(&m.timer, wakeAt)
}

// recordOutcome fills in the record of a member that has just closed.
func (m *liveDecision) recordOutcome() {
	record := &m.record
	record.Durable, record.Group = m.member.GetLatest(), m.member.InferGroup()
	m.isRecordDirty = true
	switch {
	case record.Outcome == protocol.OutcomeGo:
		record.Reason = decision.ReasonThresholdReached
		if !record.Spec.Test {
			record.Confirmation = decision.ConfirmationPending
		}
	case record.Reason == decision.ReasonNone:
		record.Reason, record.HeldUpBy = m.explainTimeout()
	}
}

// explainTimeout returns why a member that knows of no NO closed below its threshold, and who held it up.
func (m *liveDecision) explainTimeout() (decision.Reason, protocol.MemberSet) {
	self, missingVotes := protocol.OnlyMember(m.selfIndex), m.getMissingVotes()
	switch {
	case m.record.Vote == protocol.VoteNone:
		return decision.ReasonNoLocalVote, self
	case m.withholdReason != decision.ReasonNone:
		return m.withholdReason, self
	case missingVotes != 0 && m.voted == 0:
		// The route has said nothing, so no member can be blamed.
		return decision.ReasonVotesMissing, 0
	case missingVotes != 0:
		return decision.ReasonVotesMissing, missingVotes
	case m.progress.Seen != 0 && m.progress.Level == m.record.Level:
		return decision.ReasonBelowThreshold, protocol.AllMembers(len(m.record.Spec.Members)) &^ m.progress.Seen &^ self
	default:
		return decision.ReasonBelowThreshold, 0
	}
}

// getMissingVotes returns the members whose YES is not known to be on disk.
func (m *liveDecision) getMissingVotes() protocol.MemberSet {
	if m.member.GetLatest().Level > 0 {
		return 0
	}
	missing := protocol.AllMembers(len(m.record.Spec.Members)) &^ m.voted
	if m.member.GetSaved().Vote == protocol.VoteYes {
		missing &^= protocol.OnlyMember(m.selfIndex)
	}
	return missing
}

// forgetSlack lets the removal of an executed decision share a wake-up. It delays only the end of a drain.
const forgetSlack = 100 * time.Millisecond

// retire frees a decision whose every change is on disk.
func (m *liveDecision) retire(now clock.Now) {
	e, id := m.engine, m.record.Spec.ID
	m.closeRoute(now)
	delete(e.live, id)
	e.actions.Release(m.action.Action)
	if record := m.buildRecord(); !record.Finished {
		e.reconciler.Track(e.correctClock(now), record)
	}
	m.releaseTimers(now)
	forgetAt := clock.Never
	if m.record.Execution == decision.ExecutionExecuted && now.Mono < m.getExecuteNotAfter() {
		e.executed[id], forgetAt = m, m.getExecuteNotAfter()
		m.timer.Fire = func(clock.Now) { delete(e.executed, id) }
	}
	e.timers.SetWithSlack(&m.timer, forgetAt, forgetSlack)
}

func (m *liveDecision) markRecordDirty() {
	m.isRecordDirty = true
	m.engine.writer.enqueue(m)
}

// buildRecord returns the record as it is to be stored.
func (m *liveDecision) buildRecord() decision.Record {
	record := m.record
	record.Durable = m.member.GetLatest()
	if record.Execution == decision.ExecutionScheduled || record.Execution == decision.ExecutionDue {
		record.Execution = decision.ExecutionNone
	}
	m.applyResult(&record, m.unsavedResult)
	record.Finished = record.Outcome != protocol.OutcomeNone && recovery.IsResolved(&record)
	if record.Finished {
		record.Timers = decision.SavedTimers{}
	}
	return record
}

// buildView shows nothing but the spec and the votes until the outcome may be reported.
func (m *liveDecision) buildView(now clock.Now) decision.View {
	if outcome, _ := m.getPublishedResult(now); outcome != protocol.OutcomeNone {
		return m.buildPublishedView()
	}
	view := decision.View{Spec: m.record.Spec, Vote: m.member.GetSaved().Vote, OpenedBy: m.record.OpenedBy, Status: decision.StatusUnsaved}
	if view.Vote != protocol.VoteNone {
		view.VotedAt = m.record.VotedAt
	}
	if now.Mono < m.getUnsavedAt() {
		view.Status, view.MissingVotes = decision.StatusPending, m.record.Spec.ListMembers(m.getMissingVotes())
		if m.member.GetLatest().Level == 0 {
			view.Unreachable = m.record.Spec.ListMembers(m.unreachable | m.plannedUnreachable&m.getMissingVotes())
		}
	}
	return view
}

func (m *liveDecision) emitEvent(now clock.Now, eventType decision.EventType) {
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
			m.emitEvent(now, decision.EventProposed)
		}
	}
	clear(e.unannounced)
	e.unannounced = e.unannounced[:0]
}
