package action

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Each Judge method takes the time since the round began, and returns decision.ErrPending while the round must go on.
// From RoundTimeout on it never does. The time only ends waits: no guarantee depends on it.

// failAtTimeout returns err once the round has timed out.
func failAtTimeout(elapsed time.Duration, err error) error {
	if elapsed < RoundTimeout {
		return decision.ErrPending
	}
	return err
}

// JudgePreparation judges the round that precedes the opening of a retry with key and lineage, if State.FindOpeningObstacle has
// found an obstacle that a round may remove. The errors are CodeConflict and CodeUnavailable.
func (r *Round) JudgePreparation(key decision.KeyDigest, lineage *decision.Lineage, elapsed time.Duration) error {
	obstacle := r.State.FindOpeningObstacle(key, lineage)
	switch other, _ := r.State.FindAttempt(obstacle.Attempt); {
	case (obstacle.Cause == CauseAwaited || obstacle.Cause == CauseGo) && !r.isConfirmedBy(&other, elapsed):
		return decision.ErrPending
	case obstacle.Cause == CauseNone && !r.IsComplete(State{}):
		return failAtTimeout(elapsed, newNoQuorumError())
	}
	return obstacle.NewConflict()
}

func newNoQuorumError() error {
	return decision.NewRetryError(decision.CodeUnavailable, "too few members of the action's first group answer from intact disks to rule out another retry")
}

// JudgeRetry judges the round of the retry with id, which is in the initial state. After nil its initiator may vote yes and
// answer the caller, and the vote checks the predicate as any does. The errors are CodeConflict and CodeUnavailable.
func (r *Round) JudgeRetry(id decision.ID, elapsed time.Duration) error {
	retry, _ := r.initial.FindAttempt(id)
	// A member's own no is the outcome of the retry, and no cause to refuse it.
	others := r.State
	others.Attempts = slices.DeleteFunc(slices.Clone(others.Attempts), func(other Attempt) bool { return other.ID == id })
	obstacle := others.FindObstacle(retry)
	// A retry of a disk format before 5 has number 1, so only its key shows that this request repeats it.
	if repeated := r.State.findGreatest(func(other *Attempt) bool {
		return other.Number < retry.Number && id.HasKey() && other.ID.HasSuffixOf(id) && !other.Endings.IsWithdrawn()
	}); repeated != nil {
		obstacle = Obstacle{Cause: CauseClosed, Attempt: repeated.ID}
	}
	silentFailed := r.State.findGreatest(func(other *Attempt) bool {
		return other.Status == StatusFailed && !holdsForAll(other.listMembers(other.FailedBy), r.hasReplied)
	})
	switch {
	case obstacle.RequiresNo():
		return obstacle.NewConflict()
	case !r.IsComplete(State{Attempts: []Attempt{retry}}):
		return failAtTimeout(elapsed, newNoQuorumError())
	case obstacle.Cause == CauseAwaited:
		return failAtTimeout(elapsed, obstacle.NewConflict())
	case silentFailed != nil:
		err := decision.NewError(decision.CodeConflict, "retry_of", "a member that had GO in attempt %s does not answer; restore its link, or resolve that attempt at a centre", silentFailed.ID)
		err.Attempt = silentFailed.ID
		return failAtTimeout(elapsed, err)
	case !r.hasOptionalReplies(elapsed):
		return decision.ErrPending
	}
	return nil
}

func (a *Attempt) listMembers(set protocol.MemberSet) []fleet.StationID {
	return (&decision.Spec{Members: a.Members}).ListMembers(set)
}

// JudgeCancellation judges the round of the cancellation with id, which names the attempt subject and has been merged into the initial
// state. The errors are CodeTooLate and CodeTimeout. After either the cancellation stays in force wherever it has been saved.
func (r *Round) JudgeCancellation(id decision.CancellationID, subject decision.ID, elapsed time.Duration) (decision.CancelResult, error) {
	if remaining := r.State.findMostAdvanced(func(status Status) bool { return !status.PermitsOthers() }); remaining != nil {
		if !r.isConfirmedBy(remaining, elapsed) {
			return decision.CancelResult{}, decision.ErrPending
		}
		err := decision.NewError(decision.CodeTooLate, "", "attempt %s of this action has started its levels, and has switched or may", remaining.ID)
		if remaining.Status == StatusOpen && r.countConfirmations(remaining) == 0 {
			err = decision.NewError(decision.CodeTimeout, "", "no member of attempt %s answers, so it may switch", remaining.ID)
		}
		err.Attempt = remaining.ID
		return decision.CancelResult{}, err
	}
	own := slices.DeleteFunc(slices.Clone(r.initial.Cancellations), func(cancellation decision.ActionCancellation) bool { return cancellation.ID != id })
	required := State{Cancellations: own}
	confirmedBy := slices.DeleteFunc(r.listStations(), func(station fleet.StationID) bool {
		return !r.hasReplied(station) || !r.replies[station].State.Covers(required)
	})
	named, _ := r.State.FindAttempt(subject)
	// A failure before the subject is one that its caller has chosen to retry.
	failed := r.State.findGreatest(func(attempt *Attempt) bool { return attempt.Status == StatusFailed && attempt.Number >= named.Number })
	switch {
	case !r.IsComplete(required):
		err := decision.NewError(decision.CodeTimeout, "", "cancellation %s is incomplete: the known attempts have ended, but too few members have saved it (%d) "+
			"to rule out a retry among the others; it is still being sent", id, len(confirmedBy))
		err.Cancellations, err.ConfirmedBy = own, confirmedBy
		return decision.CancelResult{}, failAtTimeout(elapsed, err)
	case !r.hasOptionalReplies(elapsed):
		return decision.CancelResult{}, decision.ErrPending
	case failed != nil:
		err := decision.NewError(decision.CodeTooLate, "", "attempt %s of this action was executed and has failed, so some devices may have moved; cancellation %s stops its retries", failed.ID, id)
		err.Attempt = failed.ID
		return decision.CancelResult{}, err
	}
	return decision.CancelResult{ID: id, ConfirmedBy: confirmedBy}, nil
}

// findMostAdvanced returns the latest of the attempts with the highest status for which isSelected holds.
func (s *State) findMostAdvanced(isSelected func(Status) bool) *Attempt {
	for status := StatusSwitched; status <= StatusSwitched; status-- {
		if found := s.findGreatest(func(attempt *Attempt) bool { return attempt.Status == status && isSelected(status) }); found != nil {
			return found
		}
	}
	return nil
}

// JudgeRead answers whether the action of the attempt with id may switch: with the attempt that may, or with the zero ID for no.
// A refused attempt whose request can be repeated counts as one that may. The error is CodeTimeout. It can raise State.Closed, so the driver calls ListTargets after it.
func (r *Round) JudgeRead(id decision.ID, elapsed time.Duration) (maySwitch decision.ID, err error) {
	named, _ := r.State.FindAttempt(id)
	if r.State.isRequestRepeatable(&named) {
		if maySwitch, err = r.judgeAllVoid(true, elapsed); err == nil && maySwitch.IsZero() {
			maySwitch = id
		}
		return maySwitch, err
	}
	required := State{Closed: named.Number}
	// A withdrawn attempt may have yielded to one of the same number, which a read must not end.
	if named.Status.IsVoid() && (!named.Endings.IsWithdrawn() || r.IsComplete(State{}) && r.State.findNonVoid() == nil && r.hasOptionalReplies(elapsed)) {
		r.State.Merge(required)
	}
	return r.judgeAllVoid(named.Number > 0 && r.IsComplete(required), elapsed)
}

// isRequestRepeatable reports whether attempt was refused, and its request can still open another. A read does not change that.
func (s *State) isRequestRepeatable(attempt *Attempt) bool {
	return attempt.Endings&EndedAsRefused != 0 && attempt.Number > s.Closed && len(s.listUnlisted(attempt.Listed)) == 0 && (attempt.ID.HasKey() || attempt.Number > 1)
}

// JudgeRefusal says whether a node may refuse a request. It returns the zero ID if so, and otherwise an attempt that may switch,
// or CodeTimeout. The node checks State.FindRepeat first.
//
// A key that may have been sent before takes two rounds, to which every named member must reply. The first finds the attempts, and
// the ID for State.NewRefusal. The second saves that refusal. An attempt of the request needs each of those members, so one with an
// intact disk has either shown it, or will vote no. A retry with a new key takes one round, and names no member.
func (r *Round) JudgeRefusal(elapsed time.Duration) (maySwitch decision.ID, err error) {
	isUnknown := len(r.State.Attempts) == 0 && len(r.State.FirstGroups) == 0
	maySwitch, err = r.judgeAllVoid(holdsForAll(r.named, r.hasReplied) && (isUnknown || r.IsComplete(State{})), elapsed)
	if err == nil && maySwitch.IsZero() && len(r.named) > 0 && !slices.ContainsFunc(r.named, func(station fleet.StationID) bool {
		return r.isIntact(station) && r.replies[station].State.Covers(State{Refusals: r.initial.Refusals})
	}) {
		err = decision.NewError(decision.CodeTimeout, "", "no member has saved the refusal on a disk that is old enough to rule out an earlier attempt")
	}
	return maySwitch, err
}

func (s *State) findNonVoid() *Attempt {
	return s.findMostAdvanced(func(status Status) bool { return !status.IsVoid() })
}

func (r *Round) judgeAllVoid(hasRequiredReplies bool, elapsed time.Duration) (maySwitch decision.ID, err error) {
	switch remaining := r.State.findNonVoid(); {
	case remaining != nil && r.isConfirmedBy(remaining, elapsed):
		return remaining.ID, nil
	case remaining == nil && !hasRequiredReplies:
		return decision.ID{}, failAtTimeout(elapsed, decision.NewError(decision.CodeTimeout, "", "too few members answer to rule out an attempt among the others"))
	case remaining != nil || !r.hasOptionalReplies(elapsed):
		return decision.ID{}, decision.ErrPending
	}
	return decision.ID{}, nil
}
