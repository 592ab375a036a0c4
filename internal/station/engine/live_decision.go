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
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// closeSlack is the lateness of the close timer that does not postpone an unsaved event.
const closeSlack = 20 * time.Millisecond

// liveDecision is one live decision at one member, from its offer until the group's results are known
// or overdue. claim.go is its interface to the network.
type liveDecision struct {
	*lifecycle.Entry
	engine *Engine
	member protocol.Member
	timers *timing.Timers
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
	// refusal is set if the route has refused the decision that this station has opened.
	refusal *decision.Error

	// askResultsAt is the earliest time of the next direct request for results.
	askResultsAt time.Duration

	isRestored bool
	// hasRevokedMember means that the fleet has lost the key that a member had when this station joined.
	hasRevokedMember bool
	// isApproved means that a controller with an interlock has voted YES.
	isApproved bool
	// isAwaitingReservation withholds the initiator's YES, and the end of its opening call.
	isAwaitingReservation bool
	// isResultDelivered means that the route has shown that it holds this member's result.
	isResultDelivered   bool
	isHandOverRequested bool

	hasProposed bool
	// handoverCount is the number of writes of execute that have begun and not failed.
	handoverCount int
}

func (e *Engine) addLiveDecision(now clock.Now, record decision.Record, isRestored bool) *liveDecision {
	m := &liveDecision{engine: e, member: protocol.NewMember(record.Threshold, record.GetSchedule()), isRestored: isRestored, hasProposed: isRestored}
	if isRestored {
		m.member = protocol.RestoreMember(record.Threshold, record.GetSchedule(), record.Durable)
	}
	m.Entry, m.timer.Fire = e.records.StartLive(record, isRestored, &m.member), m.advance
	e.live[record.Spec.ID] = m
	m.acquireAction()
	m.startTimers(now)
	m.openRoute(now)
	m.advance(now)
	return m
}

// applyLiveChanges takes what the table and the reconciler have done to the live entries.
func (e *Engine) applyLiveChanges(now clock.Now) {
	for change := range e.records.TakeLiveChanges {
		m := e.live[change.Entry.GetID()]
		switch change.Kind {
		case lifecycle.ChangeSynced:
			m.sendOffer(now)
			m.advance(now)
		case lifecycle.ChangeResult:
			if m.Latest.Execution == decision.ExecutionScheduled || m.Latest.Execution == decision.ExecutionDue {
				// The controller had its execute from the previous process.
				m.Latest.Execution = decision.ExecutionExecuted
				m.watchUnrecordedExecution(now)
			}
			m.advance(now)
		case lifecycle.ChangeOthersResults:
			m.watchResults(now, change.Members)
			e.timers.Expedite(&m.timer, now.Mono)
		case lifecycle.ChangeNeedsReconciling:
			m.isHandOverRequested = true
			e.timers.Expedite(&m.timer, now.Mono)
		default:
			e.timers.Expedite(&m.timer, now.Mono)
		}
	}
}

// listLive returns the live decisions in order of ID, which keeps runs deterministic.
func (e *Engine) listLive() []*liveDecision {
	return slices.SortedFunc(maps.Values(e.live), func(a, b *liveDecision) int {
		return decision.CompareIDs(a.GetID(), b.GetID())
	})
}

// getExecuteAt returns this member's time of execution with GO, and else when the decision is over for it.
func (m *liveDecision) getExecuteAt() time.Duration {
	return m.getLatestExecuteAt() - m.member.GetSkew()
}

// getLatestExecuteAt is getExecuteAt for a member that lacks level K+1.
func (m *liveDecision) getLatestExecuteAt() time.Duration {
	return m.CreatedAt + m.member.GetLatestExecuteTime()
}

// getCloseMargin returns the planned time for the sync of the outcome.
func (m *liveDecision) getCloseMargin() time.Duration {
	return m.Latest.Spec.Deadline - m.Latest.Spec.CloseAt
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
	return m.CreatedAt + m.member.GetCloseTime() + m.getCloseDelay()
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
		m.member.CloseIfDue(now.Mono - m.CreatedAt - m.getCloseDelay())
	}
}

// isAwaitingRecovery reports whether the member restarted below its threshold. The reconciler
// decides such a member, after it has asked the group whether the disk lost writes.
func (m *liveDecision) isAwaitingRecovery() bool {
	return m.isRestored && !m.member.IsClosed() && m.member.GetSaved().Level < m.Latest.Threshold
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
		panic(fmt.Sprintf("decision %s: %v", m.GetID(), err))
	}
	if m.member.IsClosed() && m.Latest.Outcome == protocol.OutcomeNone {
		m.recordOutcome()
		m.endReservationWait()
		m.closedAt = now.Mono
	}
	m.DueAt, m.UnsavedAt = m.getExecuteAt(), m.getUnsavedAt()
	m.recordCancellation()
	m.publishClaim(now)
	if !m.hasProposed && m.GetSaved() != nil {
		m.hasProposed = true
		e.unannounced = append(e.unannounced, m)
		e.announceWaiting(now)
	}
	if outcome, group := m.GetReleasedResult(now); outcome != protocol.OutcomeNone {
		m.resolveGroup(group)
		m.advanceExecution(now, outcome)
	}
	e.records.Publish(now, m.Entry)
	e.records.QueueWrite(m.Entry)
	m.timers.SetProgress(now, m.getProgress())
	m.setTimerOrRetire(now)
}

// resolveGroup replaces only uncertainty: a restarted member's record may know more than its level shows.
func (m *liveDecision) resolveGroup(group protocol.Group) {
	if group != protocol.GroupUncertain && m.Latest.Group == protocol.GroupUncertain {
		m.Latest.Group, m.Latest.WasUncertain = group, true
		m.MarkDirty()
	}
}

func (m *liveDecision) setTimerOrRetire(now clock.Now) {
	wakeAt := clock.Never
	switch {
	case !m.member.IsClosed() && now.Mono < m.getCloseAt():
		wakeAt = min(m.getCloseAt(), m.getNextClaimAttempt(now), m.action.wakeAt)
	case now.Mono < m.getExecuteAt():
		wakeAt = m.getExecuteAt()
	case m.Latest.Execution == decision.ExecutionScheduled:
		wakeAt = now.Mono + claimRetryInterval
	case m.Latest.Execution == decision.ExecutionDue:
		wakeAt = m.getExecuteNotAfter() + 1
	case m.isGatheringResults(now):
		wakeAt = min(m.getOverdueAt(), m.askForResults(now))
	case !m.HasPendingWrite():
		m.retire(now)
		return
	case now.Mono < m.getUnsavedAt():
		wakeAt = m.getUnsavedAt()
	case now.Mono < m.getOverdueAt():
		// A stalled disk must not delay the unconfirmed alarm.
		wakeAt = m.getOverdueAt()
	}
	m.engine.timers.Set(&m.timer, min(wakeAt, now.FindNextTime(m.GetPublishTime())))
}

// recordOutcome fills in the record of a member that has just closed.
func (m *liveDecision) recordOutcome() {
	record := &m.Latest
	record.Durable, record.Group = m.member.GetLatest(), m.member.InferGroup()
	m.MarkDirty()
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
	self, missingVotes := m.Self, m.getMissingVotes()
	switch {
	case m.Latest.Vote == protocol.VoteNone:
		return decision.ReasonNoLocalVote, self
	case m.withholdReason != decision.ReasonNone:
		return m.withholdReason, self
	case missingVotes != 0 && m.voted == 0:
		// The route has said nothing, so no member can be blamed.
		return decision.ReasonVotesMissing, 0
	case missingVotes != 0:
		return decision.ReasonVotesMissing, missingVotes
	case m.progress.Seen != 0 && m.progress.Level == m.Latest.Level:
		return decision.ReasonBelowThreshold, protocol.AllMembers(len(m.Latest.Spec.Members)) &^ m.progress.Seen &^ self
	default:
		return decision.ReasonBelowThreshold, 0
	}
}

// getMissingVotes returns the members whose YES is not known to be on disk.
func (m *liveDecision) getMissingVotes() protocol.MemberSet {
	if m.member.GetLatest().Level > 0 {
		return 0
	}
	missing := protocol.AllMembers(len(m.Latest.Spec.Members)) &^ m.voted
	if m.member.GetSaved().Vote == protocol.VoteYes {
		missing &^= m.Self
	}
	return missing
}

// forgetSlack lets the removal of an executed decision share a wake-up. It delays only the end of a drain.
const forgetSlack = 100 * time.Millisecond

// retire frees a decision whose every change is on disk.
func (m *liveDecision) retire(now clock.Now) {
	e, id := m.engine, m.GetID()
	m.closeRoute(now)
	delete(e.live, id)
	e.actions.Release(m.action.Action)
	if e.records.EndLive(m.Entry); !m.Latest.Finished {
		e.reconciler.Track(e.correctClock(now), m.Latest)
	}
	m.releaseTimers(now)
	forgetAt := clock.Never
	if m.Latest.Execution == decision.ExecutionExecuted && now.Mono < m.getExecuteNotAfter() {
		e.executed[id], forgetAt = m, m.getExecuteNotAfter()
		m.timer.Fire = func(clock.Now) { delete(e.executed, id) }
	}
	e.timers.SetWithSlack(&m.timer, forgetAt, forgetSlack)
}

// buildView adds what the route has said of the votes.
func (m *liveDecision) buildView(now clock.Now) decision.View {
	view := m.engine.records.Describe(now, m.Entry)
	if view.Status == decision.StatusPending {
		if view.MissingVotes = m.Latest.Spec.ListMembers(m.getMissingVotes()); m.member.GetLatest().Level == 0 {
			view.Unreachable = m.Latest.Spec.ListMembers(m.unreachable | m.plannedUnreachable&m.getMissingVotes())
		}
	}
	return view
}

// announceWaiting asks the controller for its votes, once the station has caught up after a disk loss.
func (e *Engine) announceWaiting(now clock.Now) {
	if len(e.unannounced) == 0 || !e.reconciler.IsCaughtUp() {
		return
	}
	for _, m := range e.unannounced {
		// An initiator that opened with its own NO is still told, like every initiator.
		if !m.member.IsClosed() || m.GetPhase() == lifecycle.PhaseDeciding && m.GetID().Initiator() == e.self.ID {
			e.records.Emit(decision.Event{Type: decision.EventProposed, View: m.buildView(now)})
		}
	}
	clear(e.unannounced)
	e.unannounced = e.unannounced[:0]
}
