package protocol

import (
	"fmt"
	"time"
)

// Member is one member's state machine for one decision. It is a comparable value, so a model
// checker can copy and hash it.
//
// The caller writes GetLatest's value to disk, and passes it to ConfirmSaved after the sync.
// Everything that leaves the member, through GetClaim and GetResult, derives from saved state.
// Each parameter now is the member's clock, as the time since the decision's creation.
type Member struct {
	threshold Level
	schedule  Schedule
	latest    Durable
	saved     Durable
	// maxLevel is the highest level that can exist: one above the last that this member has claimed,
	// or zero before its first claim.
	maxLevel Level
	// certain is GroupAllGo or GroupAllNoGo once the result is proven for the whole group.
	certain   Group
	closed    bool
	restarted bool
}

// NewMember starts a member that has not voted.
func NewMember(threshold Level, schedule Schedule) Member {
	return Member{threshold: threshold, schedule: schedule}
}

// RestoreMember resumes from disk after a restart. The member never votes, cancels, adopts or claims
// a level again, so a restart equals a permanent link cut and reveals nothing about the threshold.
func RestoreMember(threshold Level, schedule Schedule, saved Durable) Member {
	member := Member{threshold: threshold, schedule: schedule, latest: saved, saved: saved, restarted: true}
	member.closed = saved.Outcome != OutcomeNone
	if saved.Vote == VoteYes {
		// Claims are not on disk, so the previous process may have claimed the saved level.
		member.maxLevel = saved.Level + 1
	}
	if saved.Level > threshold {
		member.certain, member.closed = GroupAllGo, true
	}
	return member
}

// CastVote records the first vote and reports whether vote is the member's vote.
func (m *Member) CastVote(vote Vote) bool {
	if m.latest.Vote == VoteNone && m.isActive() {
		m.latest.Vote = vote
		if vote == VoteNo {
			m.close()
		}
	}
	return m.latest.Vote == vote
}

// CanCancel reports whether the member is open and certain to have claimed no level.
func (m *Member) CanCancel() bool { return m.maxLevel == 0 && m.isActive() }

// Cancel votes NO if CanCancel, even after a YES. Level 1 needs this member's claim, so it never exists.
func (m *Member) Cancel() {
	if m.CanCancel() {
		m.latest.Vote = VoteNo
		m.close()
	}
}

// CanClaim reports whether the saved level is unclaimed, and now is before its cutoff. The caller reads
// now after the sync.
func (m *Member) CanClaim(now time.Duration) bool {
	return m.maxLevel <= m.saved.Level && m.saved.Vote == VoteYes && m.isActive() && now < m.schedule.GetCutoff(m.saved.Level+1)
}

func (m *Member) isActive() bool { return !m.closed && !m.restarted }

// ClaimSavedLevel lets GetClaim state the saved level, if CanClaim. The caller may delay it for any reason
// that does not depend on the threshold: the member then looks like one whose uplink is cut.
func (m *Member) ClaimSavedLevel(now time.Duration) {
	if m.CanClaim(now) {
		m.maxLevel = m.saved.Level + 1
	}
}

// LearnFirstCutoff takes in C(1), which the initiator chooses once, independently of the threshold.
// It ignores zero, and every value after the first.
func (m *Member) LearnFirstCutoff(firstCutoff time.Duration) {
	if !m.schedule.isKnown() && !m.closed {
		m.schedule.First = firstCutoff
	}
}

// LearnLevel takes in that level exists. Level K+1 ends the protocol. It refuses, and returns false for,
// a level that cannot exist without a claim that this member has not made, or whose cutoff is unknown.
func (m *Member) LearnLevel(now time.Duration, level Level) bool {
	if m.isActive() {
		// A paused process may read datagrams before its timers fire.
		m.CloseIfDue(now)
	}
	if level > m.maxLevel || level > 0 && m.isActive() && !m.schedule.isKnown() {
		return false
	}
	if m.isActive() {
		m.latest.Level = max(m.latest.Level, level)
		if level > m.threshold {
			m.latest.Skew = m.getSkewAt(now)
		}
	}
	if level > m.threshold {
		m.certain = GroupAllGo
		m.close()
	}
	return true
}

// LearnVeto takes in that some member has a NO on disk, so level 1 can never exist. It returns false,
// and changes nothing, if level 1 does exist.
func (m *Member) LearnVeto() bool {
	if m.latest.Level > 0 {
		return false
	}
	m.certain = GroupAllNoGo
	m.close()
	return true
}

// GetSchedule returns the cutoffs. The caller saves Schedule.First in the same write as level 1.
func (m *Member) GetSchedule() Schedule { return m.schedule }

// GetCloseTime returns T(min(level, K)). An open member holds at most K, so the result does not show K.
func (m *Member) GetCloseTime() time.Duration {
	return m.schedule.GetCloseTime(m.latest.Level, m.threshold)
}

// GetLatestExecuteTime returns when the members with GO execute at the latest, if this member has GO. Like
// GetCloseTime, it does not show K.
func (m *Member) GetLatestExecuteTime() time.Duration {
	return m.schedule.GetExecuteTime(m.latest.Level, m.threshold)
}

// GetSkew returns how long before GetLatestExecuteTime this member's window opens. It is zero until level K+1 is on disk,
// and never above the saved value, so a restart cannot extend a window.
func (m *Member) GetSkew() time.Duration { return min(m.saved.Skew, m.latest.Skew) }

// getSkewAt returns, in whole milliseconds, the skew of a window that opens at now, or as near to it as the schedule allows.
func (m *Member) getSkewAt(now time.Duration) time.Duration {
	return min(max(m.GetLatestExecuteTime()-now+time.Millisecond-1, 0), m.schedule.MaxSkew).Truncate(time.Millisecond)
}

// postponeUnsavedWindow keeps a slow sync of level K+1 from using up the window.
func (m *Member) postponeUnsavedWindow(now time.Duration) {
	if m.saved.Level <= m.threshold && m.latest.Skew > 0 && now >= m.GetLatestExecuteTime()-max(m.latest.Skew-m.schedule.Margin, 0) {
		m.latest.Skew = m.getSkewAt(now)
	}
}

// CloseIfDue closes the member from GetCloseTime on.
func (m *Member) CloseIfDue(now time.Duration) {
	if m.postponeUnsavedWindow(now); now >= m.GetCloseTime() {
		m.close()
	}
}

// close fixes the outcome. No level is adopted or claimed afterwards.
func (m *Member) close() {
	if m.closed {
		return
	}
	m.closed = true
	switch {
	case m.latest.Level >= m.threshold:
		m.latest.Outcome = OutcomeGo
	case m.restarted:
		m.latest.Outcome = OutcomeAbstained
	default:
		m.latest.Outcome = OutcomeNoGo
	}
}

// IsClosed reports whether the outcome is fixed, saved or not.
func (m *Member) IsClosed() bool { return m.closed }

// GetLatest returns the state that the next write is to save.
func (m *Member) GetLatest() Durable { return m.latest }

// GetSaved returns the state that is known to be on disk.
func (m *Member) GetSaved() Durable { return m.saved }

// IsSaved reports whether the latest state is known to be on disk.
func (m *Member) IsSaved() bool { return m.latest == m.saved }

// ConfirmSaved records that state, a value from GetLatest, has been synced.
func (m *Member) ConfirmSaved(now time.Duration, state Durable) {
	m.postponeUnsavedWindow(now)
	m.saved = state
}

// ClaimKind is the type of a Claim.
type ClaimKind uint8

// Claim kinds.
const (
	// ClaimNone says nothing. A missing vote or an abstention is never sent as a NO.
	ClaimNone ClaimKind = iota
	// ClaimVoted says that this member has a YES on disk, which it may still cancel. It counts for no level.
	ClaimVoted
	// ClaimLevel says that this member has a final YES and at least Claim.Level on disk.
	ClaimLevel
	// ClaimAllGo says that level K+1 exists.
	ClaimAllGo
	// ClaimVeto says that this member has a NO on disk.
	ClaimVeto
)

// Claim is what a member may tell the network.
type Claim struct {
	Kind  ClaimKind
	Level Level
}

// GetClaim returns the member's current claim.
func (m *Member) GetClaim() Claim {
	switch {
	case m.certain == GroupAllGo:
		return Claim{Kind: ClaimAllGo}
	case m.saved.Vote == VoteNo:
		return Claim{Kind: ClaimVeto}
	case m.saved.Vote == VoteNone || m.restarted:
		return Claim{}
	case m.maxLevel == 0:
		return Claim{Kind: ClaimVoted}
	default:
		return Claim{Kind: ClaimLevel, Level: m.maxLevel - 1}
	}
}

// InferGroup returns what a closed member will know of the group once its latest state is saved.
func (m *Member) InferGroup() Group { return m.inferGroup(m.latest) }

func (m *Member) inferGroup(state Durable) Group {
	if m.certain != GroupNone {
		return m.certain
	}
	return state.InferGroup(m.threshold)
}

// GetResult returns the outcome that may be reported, and what is known of the group. The outcome
// is OutcomeNone while the member is open, or closed with its outcome not yet on disk.
func (m *Member) GetResult() (Outcome, Group) {
	outcome := m.saved.Outcome
	if m.saved.Level >= m.threshold {
		outcome = OutcomeGo
	}
	if !m.closed || outcome == OutcomeNone {
		return OutcomeNone, GroupNone
	}
	return outcome, m.inferGroup(m.saved)
}

// CheckInvariants returns an error if the state contradicts the proof. The error names no level and
// no threshold, so it may be logged.
func (m *Member) CheckInvariants() error {
	var violation string
	switch latest, saved := &m.latest, &m.saved; {
	case latest.Level < saved.Level || latest.Level > m.maxLevel || m.maxLevel > saved.Level+1:
		violation = "the saved, claimed and adopted levels are out of order"
	case m.maxLevel > 0 && (saved.Vote != VoteYes || latest.Vote != VoteYes):
		violation = "a level was claimed without a final YES"
	case latest.Level > 0 && !m.schedule.isKnown():
		violation = "a level was adopted without the first cutoff"
	case saved.Outcome != OutcomeNone && saved.Outcome != latest.Outcome:
		violation = "a saved outcome changed"
	case latest.Outcome != OutcomeNone && (latest.Outcome == OutcomeGo) != (latest.Level >= m.threshold):
		violation = "the outcome contradicts the level"
	case m.certain == GroupAllGo && saved.Level < m.threshold || m.certain == GroupAllNoGo && latest.Level > 0:
		violation = "the group result contradicts the level"
	case latest.Skew < 0 || latest.Skew > m.schedule.MaxSkew || latest.Skew > 0 && latest.Level <= m.threshold:
		violation = "the skew exceeds what the level and the schedule allow"
	default:
		return nil
	}
	return fmt.Errorf("protocol invariant broken: %s", violation)
}
