package protocol

// Member is one member's state machine for one decision. It is a comparable value, so a model
// checker can copy and hash it.
//
// The caller writes GetUnsaved's value to disk, and passes it to ConfirmSaved after the sync.
// Everything that leaves the member, through Advertise and GetResult, derives from saved state.
type Member struct {
	threshold Level
	latest    Durable
	saved     Durable
	// certain is GroupAllGo or GroupAllNoGo once the result is proven for the whole group.
	certain   Group
	closed    bool
	restarted bool
}

// NewMember starts a member that has not voted.
func NewMember(threshold Level) Member { return Member{threshold: threshold} }

// RestoreMember resumes from disk after a restart. The member never votes, adopts or advertises a
// level again, so a restart equals a permanent link cut and reveals nothing about the threshold.
func RestoreMember(threshold Level, saved Durable) Member {
	member := Member{threshold: threshold, latest: saved, saved: saved, restarted: true}
	member.closed = saved.Outcome != OutcomeNone
	if saved.Level > threshold {
		member.certain, member.closed = GroupAllGo, true
	}
	return member
}

// CastVote records the first vote and reports whether vote is the member's vote.
func (m *Member) CastVote(vote Vote) bool {
	if m.latest.Vote == VoteNone && !m.closed && !m.restarted {
		m.latest.Vote = vote
		if vote == VoteNo {
			m.Close()
		}
	}
	return m.latest.Vote == vote
}

// Adopt takes in a level that exists. Level K+1 ends the protocol.
func (m *Member) Adopt(level Level) {
	switch {
	case level > m.threshold:
		m.LearnAllGo()
	case !m.closed && !m.restarted && m.latest.Vote == VoteYes:
		m.latest.Level = max(m.latest.Level, level)
	}
}

// LearnAllGo takes in that level K+1 exists, so every member has level K on disk.
func (m *Member) LearnAllGo() {
	if m.saved.Level < m.threshold {
		// Only a disk that lost writes can be below K here. Reconciliation recovers its outcome.
		return
	}
	if !m.closed && !m.restarted {
		m.latest.Level = m.threshold + 1
	}
	m.certain = GroupAllGo
	m.Close()
}

// LearnVeto takes in that some member has a NO on disk, so level 1 can never exist.
func (m *Member) LearnVeto() {
	m.certain = GroupAllNoGo
	m.Close()
}

// Close fixes the outcome. No level is adopted afterwards.
func (m *Member) Close() {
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

// GetUnsaved returns the latest state, and whether it differs from the saved state.
func (m *Member) GetUnsaved() (Durable, bool) { return m.latest, m.latest != m.saved }

// GetSaved returns the state that is known to be on disk.
func (m *Member) GetSaved() Durable { return m.saved }

// ConfirmSaved records that state, a value from GetUnsaved, has been synced.
func (m *Member) ConfirmSaved(state Durable) { m.saved = state }

// ClaimKind is the type of a Claim.
type ClaimKind uint8

// Claim kinds.
const (
	// ClaimNone says nothing. A missing vote or an abstention is never sent as a NO.
	ClaimNone ClaimKind = iota
	// ClaimLevel says that this member has a YES and Claim.Level on disk.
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

// Advertise returns the member's current claim.
func (m *Member) Advertise() Claim {
	switch {
	case m.certain == GroupAllGo:
		return Claim{Kind: ClaimAllGo}
	case m.saved.Vote == VoteNo:
		return Claim{Kind: ClaimVeto}
	case m.saved.Vote == VoteYes && !m.restarted:
		return Claim{Kind: ClaimLevel, Level: m.saved.Level}
	default:
		return Claim{}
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
