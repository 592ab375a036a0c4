package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// stationVetoNotes has each reason for which a station votes NO without its controller, with the note
// that tells the other members.
var stationVetoNotes = map[decision.Reason]string{
	decision.ReasonRiskCeiling: "the split bound is above the station's risk ceiling",
	decision.ReasonClockOffset: "the station's clock is out of step",
	decision.ReasonCloned:      "two live processes hold the station's key",
	decision.ReasonKeyRevoked:  "a member has been removed from the station's fleet file, or has a new key there",
	decision.ReasonUnsupported: "the request uses a feature that the station's release lacks",
	decision.ReasonDraining:    "the station is draining",
}

func formatTime(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }

// CastVote records the controller's vote, and for a NO its reason. The call ends once that is on disk.
// Repeating a vote is harmless. A YES that waits for another attempt's outcome is not recorded yet.
func (e *Engine) CastVote(now clock.Now, id decision.ID, ballot decision.Ballot) *Call {
	return e.startWrite(now, id, func(now clock.Now) (refusal, err error) { return nil, e.applyVote(now, id, ballot) })
}

func (e *Engine) applyVote(now clock.Now, id decision.ID, ballot decision.Ballot) error {
	vote, note := ballot.Vote, ballot.Note
	if vote == protocol.VoteNone {
		return newInvalidError("vote", "expected %q or %q", protocol.VoteYes, protocol.VoteNo)
	}
	if err := validateVote(vote, note); err != nil {
		return err
	}
	if ballot.MaxSkew < 0 {
		return newInvalidError("max_skew", "%v is negative", ballot.MaxSkew)
	}
	m, current, maxSkew, err := e.loadVote(now, id)
	switch {
	case err != nil:
		return err
	case vote == protocol.VoteYes && ballot.MaxSkew < maxSkew:
		return newInvalidError("max_skew", "the decision lets its members switch up to %v apart, and the vote allows %v", maxSkew, ballot.MaxSkew)
	case current == vote:
	case current == protocol.VoteNo && m != nil && m.Latest.Reason != decision.ReasonVetoed:
		return decision.NewError(decision.CodeConflict, "vote", "the station has voted %q itself, for the reason %q", current, m.Latest.Reason)
	case current == protocol.VoteYes && m != nil && m.member.CanCancel():
		return decision.NewError(decision.CodeConflict, "vote", "the station has already voted %q; cancel the decision instead", current)
	case current != protocol.VoteNone:
		return decision.NewError(decision.CodeConflict, "vote", "the station has already voted %q, and a vote is final", current)
	case m == nil || m.isRestored || m.member.IsClosed():
		return newClosedError("vote")
	case vote == protocol.VoteYes && now.Mono > m.getVoteBy():
		return decision.NewError(decision.CodeTooLate, "vote", "vote_by was %s", formatTime(id.CreatedAt().Add(m.Latest.Spec.VoteBy)))
	case vote == protocol.VoteYes && !e.canVoteYes(now):
		return decision.NewRetryError(decision.CodeUnavailable, "the station cannot vote YES: %s", e.findNotReadyReason(now))
	case vote == protocol.VoteYes && m.action.CheckLoaded() != nil:
		return m.action.CheckLoaded()
	case vote == protocol.VoteYes:
		m.takeYes(now)
		if m.Latest.Reason == decision.ReasonDuplicate {
			return decision.NewError(decision.CodeConflict, "vote", "the station votes %q: decision %s is an attempt of the same action, and may switch or have switched", protocol.VoteNo, m.Latest.Note)
		}
		if m.Latest.Reason == decision.ReasonCancelled {
			return decision.NewError(decision.CodeConflict, "vote", "the station votes %q: the action has been cancelled", protocol.VoteNo)
		}
	default:
		m.castVeto(now, note)
	}
	return nil
}

func (m *liveDecision) getVoteBy() time.Duration { return m.CreatedAt + m.Latest.Spec.VoteBy }

func (e *Engine) canVoteYes(now clock.Now) bool {
	return e.reconciler.IsCaughtUp() && e.timing.GetClockError(now) == 0
}

func newClosedError(field string) error {
	return decision.NewError(decision.CodeTooLate, field, "the decision has closed, or the station has restarted since its proposal")
}

// loadVote returns the decision if it is live, the station's latest vote, saved or not, and the spec's max_skew.
func (e *Engine) loadVote(now clock.Now, id decision.ID) (m *liveDecision, vote protocol.Vote, maxSkew time.Duration, err error) {
	if m = e.refreshLive(now, id); m != nil {
		latest := m.BuildRecord()
		return m, latest.GetPublishedVote(), latest.Spec.GetMaxSkew(), nil
	}
	view, err := e.Get(now, id)
	return nil, view.Vote, view.Spec.GetMaxSkew(), err
}

// voteYes requires that the attempt is runnable, and an advance after it.
func (m *liveDecision) voteYes(now clock.Now) {
	m.Latest.VotedAt = decision.TruncateTime(now.Wall)
	m.member.CastVote(protocol.VoteYes)
}

// castVeto takes the NO of an open member's controller.
func (m *liveDecision) castVeto(now clock.Now, note string) {
	m.Latest.VotedAt = decision.TruncateTime(now.Wall)
	if m.voteNo(decision.ReasonVetoed, note); note != "" {
		m.engine.startVetoNotice(now, &m.Latest)
	}
	m.advance(now)
}

// voteNo votes NO, in place of a YES if there is one. It requires CanCancel, and an advance after it.
func (m *liveDecision) voteNo(reason decision.Reason, note string) {
	m.Latest.Reason, m.Latest.Note, m.Latest.HeldUpBy = reason, note, m.Self
	m.member.Cancel()
}

// voteNoForStation is voteNo for one of stationVetoNotes.
func (m *liveDecision) voteNoForStation(reason decision.Reason) {
	m.voteNo(reason, stationVetoNotes[reason])
}

// findVetoReason returns why the station votes NO in a new decision without asking its controller, if
// it does. A saved NO, unlike silence, releases the other members at once.
func (e *Engine) findVetoReason(now clock.Now, spec *decision.Spec) decision.Reason {
	switch {
	case spec.HasUnknownExtension():
		return decision.ReasonUnsupported
	case spec.Rounds < toRounds(e.settings.RiskCeiling):
		return decision.ReasonRiskCeiling
	case e.timing.GetClockError(now) != 0 || spec.CloseAt-spec.SettleAt < 2*e.settings.MaxClockError:
		return decision.ReasonClockOffset
	case e.isCloned(now):
		return decision.ReasonCloned
	case e.drain.isActive:
		return decision.ReasonDraining
	default:
		return decision.ReasonNone
	}
}
