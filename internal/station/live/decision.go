package live

import (
	"container/list"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// closeSlack is the lateness of the close timer that does not postpone an unsaved event.
const closeSlack = 20 * time.Millisecond

// Decision is one live decision at one member, from its offer until the group's results are known
// or overdue. claim.go is its interface to the network.
type Decision struct {
	set *Set
	// closedAt is when this process fixed the outcome.
	closedAt  time.Duration
	timer     clock.Timer
	route     route
	execution execution
	action    actionLink
	// endedElement is the position in Set.ended, or nil.
	endedElement *list.Element
	// isEvicted means that the decision has left Set.ended, and retires before its time of execution.
	isEvicted bool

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

	// openingCentre is the centre for which this station has opened the decision, or zero. No restart needs it, since the station then claims no level.
	openingCentre fleet.StationID
	// hasRevokedMember means that the fleet has lost the key that a member or openingCentre had when this station joined.
	hasRevokedMember bool
	// isApproved means that a controller with an interlock has voted YES.
	isApproved bool
	// isAwaitingReservation withholds the initiator's YES, and the end of its opening call.
	isAwaitingReservation bool
	hasProposed           bool
	participant
}

// getUnsavedAt returns when a closed member with no outcome on disk says so. One that closed late, after a
// pause or on learning the first cutoff, still gets the planned time for the sync.
func (m *Decision) getUnsavedAt() time.Duration {
	return max(m.getExecuteAt(), m.closedAt+m.getCloseMargin()-closeSlack)
}

// closeIfDue runs before any input, because a paused process may read datagrams before its timers fire.
func (m *Decision) closeIfDue(now clock.Now) {
	if m.hasMissedStartTimeout(now) {
		m.cancelAtStartTimeout()
	}
	if !m.isAwaitingRecovery() {
		m.member.CloseIfDue(now.Mono - m.CreatedAt - m.getCloseDelay())
	}
}

// isAwaitingRecovery reports whether the member restarted below its threshold. The reconciler
// decides such a member, after it has asked the group whether the disk lost writes.
func (m *Decision) isAwaitingRecovery() bool {
	return m.isRestored && !m.member.IsClosed() && m.member.GetSaved().Level < m.Latest.Threshold
}

// Advance derives every consequence of the member's state and the time.
func (m *Decision) Advance(now clock.Now) {
	s := m.set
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
	m.route.publishClaim(now, m.getClaim())
	if !m.hasProposed && m.GetSaved() != nil {
		m.hasProposed = true
		s.unannounced = append(s.unannounced, m)
		s.AnnounceWaiting(now)
	}
	if outcome, group := m.GetReleasedResult(now); outcome != protocol.OutcomeNone {
		m.execution.resolveGroup(group)
		m.execution.advanceExecution(now, outcome)
	}
	s.Records.Publish(now, &m.Entry)
	s.Records.QueueWrite(&m.Entry)
	m.timers.SetProgress(now, m.getProgress())
	m.setTimerOrRetire(now)
}

func (m *Decision) setTimerOrRetire(now clock.Now) {
	wakeAt := clock.Never
	switch {
	case !m.member.IsClosed() && now.Mono < m.getCloseAt():
		wakeAt = min(m.getCloseAt(), m.getNextClaimAttempt(now), m.action.wakeAt)
	case now.Mono < m.getExecuteAt() && !m.isEvicted:
		wakeAt = m.getExecuteAt()
		m.limitEndedDecisions(now)
	case m.Latest.Execution == decision.ExecutionScheduled:
		wakeAt = now.Mono + claimRetryInterval
	case m.Latest.Execution == decision.ExecutionDue:
		wakeAt = m.execution.getExecuteNotAfter() + 1
	case m.execution.isGatheringResults(now):
		wakeAt = min(m.execution.getOverdueAt(), m.execution.askForResults(now))
	case !m.HasPendingWrite():
		m.retire(now)
		return
	case now.Mono < m.getUnsavedAt():
		wakeAt = m.getUnsavedAt()
	case now.Mono < m.execution.getOverdueAt():
		// A stalled disk must not delay the unconfirmed alarm.
		wakeAt = m.execution.getOverdueAt()
	}
	m.node.Timers.Set(&m.timer, min(wakeAt, now.FindNextTime(m.GetPublishTime())))
}

// limitEndedDecisions counts m as ended once its NO-GO is on disk, and evicts the oldest such decision beyond the limit.
// No member of these decisions can have GO, so the time of their retirement says nothing of a threshold that is in use.
func (m *Decision) limitEndedDecisions(now clock.Now) {
	if m.endedElement != nil || !m.IsAllNoGo() || m.member.GetLatest().Level > 0 || m.HasPendingWrite() {
		return
	}
	ended := &m.set.ended
	m.endedElement = ended.PushBack(m)
	if ended.Len() > maxEndedDecisions {
		oldest := ended.Remove(ended.Front()).(*Decision)
		oldest.endedElement, oldest.isEvicted = nil, true
		m.node.Timers.Expedite(&oldest.timer, now.Mono)
	}
}

// recordOutcome fills in the record of a member that has just closed.
func (m *Decision) recordOutcome() {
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
func (m *Decision) explainTimeout() (decision.Reason, protocol.MemberSet) {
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
func (m *Decision) getMissingVotes() protocol.MemberSet {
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
func (m *Decision) retire(now clock.Now) {
	s, id := m.set, m.GetID()
	m.route.close(now)
	if delete(s.decisions, id); m.endedElement != nil {
		s.ended.Remove(m.endedElement)
	}
	s.Actions.Release(m.action.Action)
	if s.Records.EndLive(&m.Entry); !m.Latest.Finished {
		s.Reconciler.Track(s.CorrectClock(now), m.Latest)
	}
	m.execution.releaseTimers(now)
	forgetAt := clock.Never
	if m.Latest.Execution == decision.ExecutionExecuted && now.Mono < m.execution.getExecuteNotAfter() {
		s.executed[id], forgetAt = &m.execution, m.execution.getExecuteNotAfter()
		m.timer.Fire = func(clock.Now) { delete(s.executed, id) }
	}
	s.Timers.SetWithSlack(&m.timer, forgetAt, forgetSlack)
}

// BuildView adds what the route has said of the votes.
func (m *Decision) BuildView(now clock.Now) decision.View {
	view := m.node.Records.Describe(now, &m.Entry)
	if view.Status == decision.StatusPending {
		if view.MissingVotes = m.Latest.Spec.ListMembers(m.getMissingVotes()); m.member.GetLatest().Level == 0 {
			view.Unreachable = m.Latest.Spec.ListMembers(m.unreachable | m.plannedUnreachable&m.getMissingVotes())
		}
	}
	return view
}
