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

// JudgePreparation judges the round that precedes the opening of a retry of previous, if State.FindOpeningObstacle has
// found an obstacle that a round may remove. It returns the cancellations that the retry lists, or a conflict.
//
// With allowsShorthand it adds the only cancellation that previous does not list, if every member of previous replies from an
// intact disk and none ended that attempt for another reason. A caller that saw the attempt end has then seen that
// cancellation. An automatic retry gets no shorthand.
func (r *Round) JudgePreparation(previous decision.ID, lineage decision.Lineage, allowsShorthand bool, elapsed time.Duration) (listed []decision.CancellationID, err error) {
	obstacle := r.State.FindOpeningObstacle(&lineage)
	attempt, isFound := r.State.FindAttempt(previous)
	// A further cancellation that the caller names counts even if the round has not found it.
	isOnlyCancellation := len(r.State.listUnlisted(attempt.Listed)) == 1 && len(lineage.Listed) <= len(attempt.Listed)
	if allowsShorthand && isFound && len(obstacle.Cancellations) > 0 && isOnlyCancellation && attempt.Endings&^EndedAsCancelled == 0 {
		if !holdsForAll(attempt.Members, r.hasReplied) {
			return nil, failAtTimeout(elapsed, obstacle.NewConflict())
		}
		if holdsForAll(attempt.Members, func(station fleet.StationID) bool { return r.isIntactSince(station, previous) }) {
			lineage.Listed = append(slices.Clone(lineage.Listed), obstacle.Cancellations[0].ID)
			slices.SortFunc(lineage.Listed, decision.CompareCancellationIDs)
			obstacle = r.State.FindOpeningObstacle(&lineage)
		}
	}
	if other, _ := r.State.FindAttempt(obstacle.Attempt); (obstacle.Cause == CauseAwaited || obstacle.Cause == CauseGo) && !r.isConfirmedBy(&other, elapsed) {
		return nil, decision.ErrPending
	}
	if obstacle.Cause == CauseNone && len(lineage.Listed) > decision.MaxActionCancellations {
		return nil, decision.NewError(decision.CodeInvalid, "after_cancellations", "the retry names more than %d cancellations", decision.MaxActionCancellations)
	}
	return lineage.Listed, obstacle.NewConflict()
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
		return failAtTimeout(elapsed, decision.NewRetryError(decision.CodeUnavailable, "too few members of the action's first group answer to rule out another retry"))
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

// JudgeCancellation judges the round of the cancellation with id, which has been merged into the initial state. The errors are CodeTooLate and CodeTimeout.
// After either the cancellation stays in force wherever it has been saved.
func (r *Round) JudgeCancellation(id decision.CancellationID, elapsed time.Duration) (decision.CancelResult, error) {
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
	required := State{Cancellations: r.initial.Cancellations}
	result := decision.CancelResult{ID: id, IsComplete: r.IsComplete(required)}
	for _, station := range r.listStations() {
		if r.hasReplied(station) && r.replies[station].State.Covers(required) && (result.IsComplete || r.hasEndedAttemptAt(station)) {
			result.ConfirmedBy = append(result.ConfirmedBy, station)
		}
	}
	switch {
	case len(result.ConfirmedBy) == 0:
		return decision.CancelResult{}, failAtTimeout(elapsed, decision.NewError(decision.CodeTimeout, "", "too few members answer to rule out a retry among the others; the cancellation is still being sent"))
	case !r.hasOptionalReplies(elapsed):
		return decision.CancelResult{}, decision.ErrPending
	}
	return result, nil
}

// hasEndedAttemptAt reports whether station, with an intact disk, is a member of an attempt that this round has cancelled.
func (r *Round) hasEndedAttemptAt(station fleet.StationID) bool {
	return slices.ContainsFunc(r.initial.Attempts, func(before Attempt) bool {
		after, _ := r.State.FindAttempt(before.ID)
		return before.Status == StatusOpen && after.Endings&EndedAsCancelled != 0 && before.HasMember(station) && r.isIntact(station)
	})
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
// The error is CodeTimeout. It can raise State.Closed, so the driver calls ListTargets after it.
func (r *Round) JudgeRead(id decision.ID, elapsed time.Duration) (maySwitch decision.ID, err error) {
	named, _ := r.State.FindAttempt(id)
	required, hasMembers := State{Closed: named.Number}, true
	if named.Endings&EndedAsRefused != 0 && named.Number > r.State.Closed {
		// The key stays free, so of this number the answer covers only the attempts that exist, as a refusal does.
		required.Closed, hasMembers = named.Number-1, holdsForAll(named.Members, r.hasReplied)
	}
	// A withdrawn attempt may have yielded to one of the same number, which a read must not end.
	if named.Status.IsVoid() && (!named.Endings.IsWithdrawn() || r.IsComplete(State{}) && r.State.findNonVoid() == nil && r.hasOptionalReplies(elapsed)) {
		r.State.Merge(required)
	}
	return r.judgeAllVoid(named.Number > 0 && hasMembers && r.IsComplete(required), elapsed)
}

// JudgeRefusal says whether a node may refuse a request whose key may have been sent before. It returns the zero ID if so,
// and otherwise an attempt that may switch, or CodeTimeout. The node checks State.FindRepeat first.
// Every named member must reply, since a first attempt may be held by its initiator alone. A retry with a new key names none.
func (r *Round) JudgeRefusal(elapsed time.Duration) (maySwitch decision.ID, err error) {
	isUnknown := len(r.State.Attempts) == 0 && len(r.State.FirstGroups) == 0
	return r.judgeAllVoid(holdsForAll(r.named, r.hasReplied) && (isUnknown || r.IsComplete(State{})), elapsed)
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
