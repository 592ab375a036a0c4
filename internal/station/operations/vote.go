package operations

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/live"
)

func formatTime(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }

// CastVote records the controller's vote, and for a NO its reason. The call ends once that is on disk.
// Repeating a vote is harmless. A YES that waits for another attempt's outcome is not recorded yet.
func (s *Service) CastVote(now clock.Now, id decision.ID, ballot decision.Ballot) *Call {
	return s.startWrite(now, id, func(now clock.Now) (refusal, err error) { return nil, s.applyVote(now, id, ballot) })
}

func (s *Service) applyVote(now clock.Now, id decision.ID, ballot decision.Ballot) error {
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
	m, current, maxSkew, err := s.loadVote(now, id)
	switch {
	case err != nil:
		return err
	case vote == protocol.VoteYes && ballot.MaxSkew < maxSkew:
		return newInvalidError("max_skew", "the decision lets its members switch up to %v apart, and the vote allows %v", maxSkew, ballot.MaxSkew)
	case current == vote:
	case current == protocol.VoteNo && m != nil && m.Latest.Reason != decision.ReasonVetoed:
		return decision.NewError(decision.CodeConflict, "vote", "the station has voted %q itself, for the reason %q", current, m.Latest.Reason)
	case current == protocol.VoteYes && m != nil && m.CanCancel():
		return decision.NewError(decision.CodeConflict, "vote", "the station has already voted %q; cancel the decision instead", current)
	case current != protocol.VoteNone:
		return decision.NewError(decision.CodeConflict, "vote", "the station has already voted %q, and a vote is final", current)
	case m == nil || !m.AcceptsVote():
		return newClosedError("vote")
	case vote == protocol.VoteYes && now.Mono > m.GetVoteBy():
		return decision.NewError(decision.CodeTooLate, "vote", "vote_by was %s", formatTime(id.CreatedAt().Add(m.Latest.Spec.VoteBy)))
	case vote == protocol.VoteYes && !s.CanVoteYes(now):
		return decision.NewRetryError(decision.CodeUnavailable, "the station cannot vote YES: %s", s.FindNotReadyReason(now))
	case vote == protocol.VoteYes && m.GetAction().CheckLoaded() != nil:
		return m.GetAction().CheckLoaded()
	case vote == protocol.VoteYes:
		m.TakeYes(now)
		if m.Latest.Reason == decision.ReasonDuplicate {
			return decision.NewError(decision.CodeConflict, "vote", "the station votes %q: decision %s is an attempt of the same action, and may switch or have switched", protocol.VoteNo, m.Latest.Note)
		}
		if m.Latest.Reason == decision.ReasonCancelled {
			return decision.NewError(decision.CodeConflict, "vote", "the station votes %q: the action has been cancelled", protocol.VoteNo)
		}
	default:
		s.castVeto(now, m, note)
	}
	return nil
}

func newClosedError(field string) error {
	return decision.NewError(decision.CodeTooLate, field, "the decision has closed, or the station has restarted since its proposal")
}

// loadVote returns the decision if it is live, the station's latest vote, saved or not, and the spec's max_skew.
func (s *Service) loadVote(now clock.Now, id decision.ID) (m *live.Decision, vote protocol.Vote, maxSkew time.Duration, err error) {
	if m = s.live.Refresh(now, id); m != nil {
		latest := m.BuildRecord()
		return m, latest.GetPublishedVote(), latest.Spec.GetMaxSkew(), nil
	}
	view, err := s.Get(now, id)
	return nil, view.Vote, view.Spec.GetMaxSkew(), err
}

// ReportResult records what the equipment did after execute. Repeating a result is harmless. The call ends once the result is
// on disk, or with decision.CodeConflict once the conflict is, because no controller repeats a refused result.
func (s *Service) ReportResult(now clock.Now, id decision.ID, result decision.Result) *Call {
	return s.startWrite(now, id, func(now clock.Now) (conflict, err error) {
		if result != decision.ResultSwitched && result != decision.ResultFailed {
			return nil, newInvalidError("result", "%.20q is neither %q nor %q", result, decision.ResultSwitched, decision.ResultFailed)
		}
		if m := s.live.Refresh(now, id); m != nil && now.Mono < m.DueAt && m.IsClockUnconfirmed() {
			return nil, decision.NewRetryError(decision.CodeUnavailable, "no peer has confirmed the station's clock since its restart")
		}
		if err = s.Reconciler.ReportResult(s.CorrectClock(now), id, result); decision.GetErrorCode(err) == decision.CodeConflict {
			conflict, err = err, nil
		}
		if s.live.ApplyChanges(now); err == nil && result == decision.ResultSwitched {
			s.observeSwitch(id)
		}
		return conflict, err
	})
}
