package live

import (
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
)

// A member votes YES, and claims level 0, only while its attempt is runnable in the station's state of the action. Once
// another attempt has switched it claims no further level. It still adopts levels, so it looks like a member whose uplink
// is cut. The state has only saved outcomes, so no condition depends on a live threshold.

const (
	// routeVetoTimeout is how long a member that knows its attempt to be void waits for the route's NO, which names its author.
	routeVetoTimeout = time.Second
	// The wait between the rounds for an open attempt that is in the way doubles within these limits.
	minStatusInterval, maxStatusInterval = 500 * time.Millisecond, 30 * time.Second
	// reloadInterval spaces the reads of an action state on a disk that fails.
	reloadInterval = 250 * time.Millisecond
)

// actionLink is a live decision's relation to its action.
type actionLink struct {
	*actionsync.Action
	attempt action.Attempt
	// isYesDeferred means that the controller has voted YES, and that the attempt is not yet runnable.
	isYesDeferred bool
	// wakeAt is when checkAction must run again without another input.
	wakeAt time.Duration
	// voteNoAt and refreshAt are zero until the first wait for the route's NO, and the first read or round.
	voteNoAt, refreshAt, refreshInterval time.Duration
}

// acquireAction links a new live decision to its action.
func (m *Decision) acquireAction() {
	table, spec := m.node.Actions, &m.Latest.Spec
	acquire := table.Acquire
	if !m.isRestored && spec.Lineage.IsZero() && !spec.ID.HasKey() {
		acquire = table.AcquireNew
	}
	m.action = actionLink{Action: acquire(spec.GetActionID()), attempt: action.NewAttempt(spec), refreshInterval: minStatusInterval}
	if table.AddUnsaved(m.action.Action, action.FromSpec(spec)); m.isRestored {
		table.AddRecord(m.action.Action, &m.Latest)
	}
}

// GetAction returns the state of the action of which the decision is an attempt.
func (m *Decision) GetAction() *actionsync.Action { return m.action.Action }

func (m *Decision) findObstacle() action.Obstacle {
	return m.action.State().FindObstacle(m.action.attempt)
}

// IsAllNoGo reports whether the member has closed, and knows that no member has GO.
func (m *Decision) IsAllNoGo() bool {
	return m.member.IsClosed() && m.member.InferGroup() == protocol.GroupAllNoGo
}

// checkAction applies the predicate before each claim, and reports whether it allows one.
func (m *Decision) checkAction(now clock.Now) (mayClaim bool) {
	link, obstacle := &m.action, m.findObstacle()
	if link.wakeAt = clock.Never; m.member.CanCancel() {
		return m.checkActionBeforeLevels(now, obstacle)
	}
	m.learnCancellation()
	if obstacle.Cause != action.CauseSwitched {
		return true
	}
	switch record, outcome := &m.Latest, m.member.GetLatest().Outcome; {
	case outcome == protocol.OutcomeGo:
		// The others execute whatever this member does, so it executes too, with an alarm.
		_ = m.node.Records.MarkRepeatedSwitch(&m.Entry) // A live entry needs no room.
	case outcome != protocol.OutcomeNone && record.Outcome == protocol.OutcomeNone && record.Reason == decision.ReasonNone:
		record.Reason, record.Note = obstacle.GetReason()
		record.HeldUpBy = m.Self
	}
	return false
}

// learnCancellation closes a restored member once another has ended the attempt as cancelled. It cannot vote NO itself, and the
// route forgets that NO within seconds.
func (m *Decision) learnCancellation() {
	if !m.isRestored || m.member.IsClosed() {
		return
	}
	if held, _ := m.action.State().FindAttempt(m.GetID()); held.Status == action.StatusNoGo && held.Endings&action.EndedAsCancelled != 0 && m.member.LearnVeto() {
		m.Latest.Reason = decision.ReasonRestarted
	}
}

func (m *Decision) checkActionBeforeLevels(now clock.Now, obstacle action.Obstacle) (mayClaim bool) {
	s, link := m.set, &m.action
	held, _ := link.State().FindAttempt(link.attempt.ID)
	isLate := now.Mono >= m.GetVoteBy()
	switch loadError := link.CheckLoaded(); {
	case obstacle.Cause == action.CauseClosed && held.Endings != 0 && held.Endings&^(action.EndedOtherwise|action.EndedAsTest) == 0:
		// The decision has ended for a reason that only the route or its timeout gives.
	case obstacle.RequiresNo() && held.Status.IsVoid() && m.GetSaved() != nil && (link.voteNoAt == 0 || now.Mono < link.voteNoAt) && !link.isYesDeferred:
		if link.voteNoAt == 0 {
			link.voteNoAt = now.Mono + routeVetoTimeout
		}
		link.wakeAt = link.voteNoAt
	case obstacle.RequiresNo(), obstacle.Cause == action.CauseAwaited && isLate && (link.isYesDeferred || m.member.GetLatest().Vote == protocol.VoteYes):
		m.voteNoForObstacle(now, obstacle, held.Endings)
	case loadError != nil:
		if !errors.Is(loadError, decision.ErrPending) && link.isRefreshDue(now, reloadInterval) {
			s.Actions.Reload(link.Action)
		}
	case obstacle.Cause == action.CauseAwaited:
		if link.isRefreshDue(now, link.refreshInterval) {
			s.Actions.Spread(now, link.Action, actionsync.Question{Priority: rpc.PriorityNormal}, action.RoundTimeout)
			link.refreshInterval = min(2*link.refreshInterval, maxStatusInterval)
		}
		link.wakeAt = now.FindNextTime(link.wakeAt, m.GetVoteBy())
	case !link.isYesDeferred || isLate:
		return true
	case s.CanVoteYes(now):
		link.isYesDeferred = false
		m.voteYes(now)
		return true
	default:
		link.wakeAt = now.Mono + claimRetryInterval
	}
	return false
}

// isRefreshDue reports whether a read or round is due, in which case the next one is due after interval.
func (l *actionLink) isRefreshDue(now clock.Now, interval time.Duration) (isDue bool) {
	if isDue = now.Mono >= l.refreshAt; isDue {
		l.refreshAt = now.Mono + interval
	}
	l.wakeAt = l.refreshAt
	return isDue
}

// voteNoForObstacle takes the reasons for which other members have ended the attempt.
func (m *Decision) voteNoForObstacle(now clock.Now, obstacle action.Obstacle, endings action.Endings) {
	reason, note := obstacle.GetReason()
	if obstacle.Cause == action.CauseClosed && endings&(action.EndedAsRefused|action.EndedAsDraft) != 0 {
		reason, note = decision.ReasonRefused, ""
	}
	if reason == decision.ReasonCancelled {
		m.Latest.VotedAt, m.Latest.CancelledBy = decision.TruncateTime(now.Wall), obstacle.Cancellations[0].Caller
	}
	m.voteNo(reason, note)
}

// recordCancellation adds the caller and the note of a cancellation to a record that has ended without GO.
func (m *Decision) recordCancellation() {
	if cancellation := m.action.State().FindEndingCancellation(&m.action.attempt); cancellation != nil && m.IsAllNoGo() && m.Latest.MarkCancelled(cancellation) {
		m.MarkDirty()
	}
}

// TakeYes takes the controller's YES. The member then votes YES or NO, or waits for the status of another attempt.
func (m *Decision) TakeYes(now clock.Now) {
	if m.action.CheckLoaded() == nil && m.findObstacle().Cause == action.CauseNone {
		m.voteYes(now)
	} else {
		m.action.isYesDeferred = true
	}
	m.Advance(now)
}
