package live

import (
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// This file is a live decision's interface to the network. The route sends getClaim, and the learn methods take what is
// true of the group, in any order and any number of times.

// claimRetryInterval is the longest that the group waits after a controller or a clock has recovered.
const claimRetryInterval = 50 * time.Millisecond

// claim is everything that a member tells the network. It derives from saved state alone.
type claim struct {
	protocol.Claim
	// Veto is set for protocol.ClaimVeto.
	Veto decision.Veto
	// Result is set once the controller's report is on disk, whatever the kind.
	Result decision.Result
}

func (m *Decision) getClaim() claim {
	current := claim{Claim: m.member.GetClaim(), Result: m.getSavedResult()}
	switch {
	case m.isAwaitingReservation:
		return claim{}
	case current.Kind == protocol.ClaimVeto:
		current.Veto = m.Latest.GetVeto()
	}
	return current
}

func (m *Decision) getSavedResult() decision.Result {
	if m.GetPhase() != lifecycle.PhaseDeciding {
		return m.GetSaved().Result
	}
	return decision.ResultNone
}

func (m *Decision) canClaim(now clock.Now) bool {
	return !m.isAwaitingReservation && m.member.CanClaim(now.Mono-m.CreatedAt)
}

// claimIfAllowed claims the saved level from commit_at on, while the member could execute together
// with its group. No condition depends on the threshold.
func (m *Decision) claimIfAllowed(now clock.Now) {
	if m.isWaitingToStart() {
		if now.Mono >= m.getTimeoutAt() {
			m.cancelAtStartTimeout()
		}
		return
	}
	if !m.canClaim(now) || now.Mono < m.getCommitAt() {
		return
	}
	var isLasting bool
	switch m.withholdReason, isLasting = m.findWithholdReason(now); {
	case m.withholdReason == decision.ReasonNone:
		m.member.ClaimSavedLevel(now.Mono - m.CreatedAt)
		m.startSchedule(now)
	case isLasting && m.member.CanCancel():
		m.voteNoForStation(m.withholdReason)
	}
}

// findWithholdReason returns why the member could not execute together with its group, if it could
// not. isLasting means that the group should not wait for that to change.
func (m *Decision) findWithholdReason(now clock.Now) (reason decision.Reason, isLasting bool) {
	switch state := m.timers.ClassifyClocks(now); {
	case m.node.IsCloned(now):
		return decision.ReasonCloned, true
	case m.hasRevokedMember:
		return decision.ReasonKeyRevoked, true
	case state != timing.ClockConfirmed:
		return decision.ReasonClockOffset, state == timing.ClockWrong
	case !m.hasController() && !m.Latest.Spec.Test:
		return decision.ReasonNoController, false
	default:
		return decision.ReasonNone, false
	}
}

// getNextClaimAttempt returns when claimIfAllowed may next succeed without another input.
func (m *Decision) getNextClaimAttempt(now clock.Now) time.Duration {
	switch {
	case m.isWaitingToStart():
		return m.getTimeoutAt()
	case !m.canClaim(now):
		return clock.Never
	case now.Mono < m.getCommitAt():
		return m.getCommitAt()
	default:
		return now.Mono + claimRetryInterval
	}
}

// learnVotes takes in members that have, or had, a YES on disk, and those that the route cannot reach now.
func (m *Decision) learnVotes(now clock.Now, voted, unreachable protocol.MemberSet) {
	m.voted, m.unreachable = m.voted|voted, unreachable&^m.Self
	if m.member.CanCancel() {
		m.Advance(now)
	}
}

// learnState takes in that state.Level exists, with the first cutoff if the sender gave it. state.Seen may
// be empty; it only names the members that hold the group up.
func (m *Decision) learnState(now clock.Now, state protocol.State, firstCutoff time.Duration) {
	m.closeIfDue(now)
	before := m.member
	m.LearnFirstCutoff(firstCutoff)
	if m.member.LearnLevel(now.Mono-m.CreatedAt, state.Level) {
		m.progress, m.voted = m.progress.Merge(state), m.voted|state.Seen
	} else {
		m.node.Counters.LevelsRefused++
	}
	if m.member != before {
		m.Advance(now)
	}
}

// learnAllGo takes in that level K+1 exists.
func (m *Decision) learnAllGo(now clock.Now) {
	m.learnState(now, protocol.State{Level: m.Latest.Threshold + 1}, 0)
}

// LearnVeto takes in that the member with the given index has a NO on disk.
func (m *Decision) LearnVeto(now clock.Now, memberIndex int, veto decision.Veto) {
	m.closeIfDue(now)
	before := m.member
	if !m.member.LearnVeto() {
		m.node.Counters.LevelsRefused++
	}
	if m.member == before {
		return
	}
	if !before.IsClosed() {
		record := &m.Latest
		record.Reason, record.HeldUpBy, record.Note = veto.GetReason(), protocol.OnlyMember(memberIndex), strings.ToValidUTF8(veto.Note, "")
		switch {
		case m.isRestored:
			record.Reason = decision.ReasonRestarted
		case veto.IsTimeout() && before.GetLatest().Vote == protocol.VoteNone:
			record.Reason, record.HeldUpBy = decision.ReasonNoLocalVote, m.Self
		case veto.IsTimeout():
			record.HeldUpBy = veto.HeldUpBy & protocol.AllMembers(len(record.Spec.Members))
		}
	}
	m.Advance(now)
}

// learnResults takes in members that have those results on disk. The member stays live until the
// sets include itself, because the route would otherwise lose its claim.
func (m *Decision) learnResults(now clock.Now, switched, failed protocol.MemberSet) {
	m.execution.isResultDelivered = m.execution.isResultDelivered || (switched|failed)&m.Self != 0
	m.execution.watchResults(now, m.MergeResults(switched, failed))
	if now.Mono >= m.getExecuteAt() {
		m.Advance(now)
	}
}
