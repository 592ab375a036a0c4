package live

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Level 1 needs the initiator's claim of level 0, so the initiator decides when the levels start. Until
// then the decision costs no risk, and the initiator's NO can still end it for the whole group.

// mayStart reports whether the member may claim level 0. A claim outlives a member that is lost, and
// ends its right to cancel, so every member waits for all votes. The initiator also waits for unreachable members.
func (m *Decision) mayStart() bool {
	return m.getMissingVotes() == 0 && (m.start == nil || m.unreachable == 0)
}

// isWaitingToStart reports whether the member waits for other members, or is an initiator that waits for its controller.
func (m *Decision) isWaitingToStart() bool {
	hasVoted := m.member.GetLatest().Vote != protocol.VoteNone
	return !m.isAwaitingReservation && m.member.CanCancel() && (hasVoted && !m.mayStart() || !hasVoted && m.start != nil)
}

// getTimeoutAt returns when a member that may not start ends the decision. The others leave that to the initiator
// for as long as level 1 can be created.
func (m *Decision) getTimeoutAt() time.Duration {
	if m.start == nil {
		return m.CreatedAt + m.Latest.Spec.SettleAt
	}
	return max(m.CreatedAt+m.start.TimeoutAt, m.getCommitAt())
}

// hasMissedStartTimeout reports whether a paused process is about to close without the NO that would have ended its wait.
func (m *Decision) hasMissedStartTimeout(now clock.Now) bool {
	return m.member.CanCancel() && now.Mono >= max(m.getCloseAt(), m.getTimeoutAt()) && (m.isAwaitingReservation || m.isWaitingToStart())
}

// cancelAtStartTimeout cancels the decision in the name of the members that held it up.
func (m *Decision) cancelAtStartTimeout() {
	reason, heldUpBy := decision.ReasonVotesMissing, m.getMissingVotes()
	switch {
	case m.member.GetLatest().Vote == protocol.VoteNone:
		reason, heldUpBy = decision.ReasonNoLocalVote, m.Self
	case heldUpBy == 0:
		reason, heldUpBy = decision.ReasonUnreachable, m.unreachable
	case m.voted == 0:
		heldUpBy = m.unreachable // The route has reported no vote, so no other member can be blamed.
	}
	m.voteNo(reason, "")
	m.Latest.HeldUpBy = heldUpBy
}

// startSchedule chooses the first cutoff, once, with the initiator's claim of level 0.
func (m *Decision) startSchedule(now clock.Now) {
	if spec := &m.Latest.Spec; m.start != nil && spec.CutoffSpan > 0 {
		// The wire and the disk hold whole milliseconds, and zero stands for no first cutoff.
		firstCutoff := m.node.Network.GetFirstCutoff(m.start, spec, now.Mono-m.CreatedAt).Truncate(time.Millisecond)
		m.LearnFirstCutoff(max(min(firstCutoff, spec.SettleAt), time.Millisecond))
	}
	m.start = nil
}
