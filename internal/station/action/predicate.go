package action

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// An action has no further attempt beyond either limit.
const (
	// maxAttemptBytes is for the encoded summary: over 400 attempts that are not void, or 40 groups of the largest size with no station
	// in common. With every cancellation and some concurrent attempts it then still fits one message.
	maxAttemptBytes = 10_000
	// maxAttemptCount is for the attempts that were not refused. It allows a duplicate beside each numbered one.
	maxAttemptCount = 2 * decision.MaxAttempts
)

// Cause says why an attempt is not runnable.
type Cause uint8

// Causes. A member votes no for each but CauseNone and CauseAwaited, unless it has already claimed a level.
const (
	// CauseNone means that the attempt is runnable: a member may vote yes, and claim level 0.
	CauseNone Cause = iota
	// CauseSwitched means that another attempt has switched. It is the one cause that also forbids further levels.
	CauseSwitched
	// CauseCancelled means that the attempt does not list every cancellation.
	CauseCancelled
	// CauseClosed means that the attempt's number is closed, or that the attempt itself has ended.
	CauseClosed
	// CauseGo means that another attempt has GO.
	CauseGo
	// CauseRefused means that the attempt does not list the latest refusal of its key.
	CauseRefused
	// CauseSuperseded means that another open attempt takes precedence.
	CauseSuperseded
	// CauseFull means that the action has no room for another attempt. It stops only an opening.
	CauseFull
	// CauseAwaited means that only open attempts that must yield are in the way. The member votes no in those if it can,
	// and otherwise waits for their status until vote_by.
	CauseAwaited
)

// Obstacle is the result of the predicate.
type Obstacle struct {
	Cause Cause
	// Attempt is the other attempt that is in the way, or zero.
	Attempt decision.ID
	// Cancellations is those that the attempt does not list, for CauseCancelled.
	Cancellations []decision.ActionCancellation
	// Refusal is set for CauseRefused.
	Refusal decision.RefusalID
}

// FindObstacle is the predicate. An attempt is runnable if its number exceeds Closed, it lists every cancellation and the refusal
// of its key, and every other attempt is void or failed. candidate need not be in s.
func (s *State) FindObstacle(candidate Attempt) Obstacle {
	// A member asks at every level, and most actions have one attempt.
	if len(s.Attempts) == 1 && s.Attempts[0].ID == candidate.ID && s.Attempts[0].Status == StatusOpen && len(s.Cancellations)+len(s.Refusals) == 0 && candidate.Number > s.Closed {
		return Obstacle{}
	}
	findOther := func(isSelected func(*Attempt) bool) (id decision.ID) {
		if other := s.findGreatest(func(other *Attempt) bool { return other.ID != candidate.ID && isSelected(other) }); other != nil {
			id = other.ID
		}
		return id
	}
	if id := findOther(func(other *Attempt) bool { return other.Status == StatusSwitched }); !id.IsZero() {
		return Obstacle{Cause: CauseSwitched, Attempt: id}
	}
	if unlisted := s.listUnlisted(candidate.Listed); len(unlisted) > 0 {
		return Obstacle{Cause: CauseCancelled, Cancellations: unlisted}
	}
	if held, _ := s.FindAttempt(candidate.ID); candidate.Number <= s.Closed || held.Status.PermitsOthers() || s.isFirstOfAnotherGroup(&candidate) {
		return Obstacle{Cause: CauseClosed, Attempt: s.findLatest(candidate.ID)}
	}
	if id := findOther(func(other *Attempt) bool { return other.Status == StatusGo }); !id.IsZero() {
		return Obstacle{Cause: CauseGo, Attempt: id}
	}
	if refusal := s.findUnlistedRefusal(&candidate); refusal != 0 {
		return Obstacle{Cause: CauseRefused, Refusal: refusal}
	}
	// An attempt that can get no further yes displaces no other.
	if id := findOther(func(other *Attempt) bool {
		return other.Status == StatusOpen && comparePrecedence(*other, candidate) > 0 && len(s.listUnlisted(other.Listed)) == 0 && s.findUnlistedRefusal(other) == 0
	}); !id.IsZero() {
		return Obstacle{Cause: CauseSuperseded, Attempt: id}
	}
	if id := findOther(func(other *Attempt) bool { return other.Status == StatusOpen }); !id.IsZero() {
		return Obstacle{Cause: CauseAwaited, Attempt: id}
	}
	return Obstacle{}
}

// isFirstOfAnotherGroup reports whether candidate repeats, with another group, the first request of an action that has had an attempt.
// That attempt's initiator, which closes its number, may be no member of candidate, and neither may the quorum that holds its retries.
// So one that has ended as a duplicate counts too, and a member that holds two such attempts ends both. An open one may yet prove refused.
func (s *State) isFirstOfAnotherGroup(candidate *Attempt) bool {
	isOtherGroup := func(members []fleet.StationID) bool { return !slices.Equal(members, candidate.Members) }
	return candidate.Number == 1 && slices.ContainsFunc(s.Attempts, func(other Attempt) bool {
		isCompeting := other.Number == 1 && len(candidate.Members) > 0 && isOtherGroup(other.Members) && other.Endings&EndedAsRefused == 0
		return other.ID != candidate.ID && other.Status.PermitsOthers() && (isCompeting || !other.Endings.IsWithdrawn())
	}) && slices.ContainsFunc(s.FirstGroups, func(group decision.FirstGroup) bool { return isOtherGroup(group.Members) })
}

// findLatest returns the attempt, other than excluded, that the next retry must name. It is one that is known to have been
// proposed, and a withdrawn one only if no other has the closed number.
func (s *State) findLatest(excluded decision.ID) decision.ID {
	latest := s.findGreatest(func(other *Attempt) bool {
		return other.ID != excluded && other.Rounds > 0 && !other.Endings.IsWithdrawn()
	})
	if latest == nil || latest.Number < s.Closed {
		latest = cmp.Or(s.findGreatest(func(other *Attempt) bool { return other.ID != excluded && other.Number == s.Closed && other.Rounds > 0 }), latest, &Attempt{})
	}
	return latest.ID
}

// listUnlisted returns every cancellation if the set is full, since it may then have dropped one.
func (s *State) listUnlisted(listed []decision.CancellationID) (unlisted []decision.ActionCancellation) {
	for _, cancellation := range s.Cancellations {
		if len(s.Cancellations) == decision.MaxActionCancellations || !slices.Contains(listed, cancellation.ID) {
			unlisted = append(unlisted, cancellation)
		}
	}
	return unlisted
}

// RequiresNo reports whether a member that has claimed no level votes no.
func (o Obstacle) RequiresNo() bool { return o.Cause != CauseNone && o.Cause != CauseAwaited }

// GetReason returns the reason and the note of that vote.
func (o Obstacle) GetReason() (reason decision.Reason, note string) {
	switch {
	case o.Cause == CauseCancelled:
		return decision.ReasonCancelled, o.Cancellations[0].Note
	case o.Cause == CauseRefused:
		return decision.ReasonRefused, ""
	case o.Attempt.IsZero():
		return decision.ReasonDuplicate, ""
	default:
		return decision.ReasonDuplicate, o.Attempt.String()
	}
}

// NewConflict returns the error for a request that the obstacle stops, or nil for CauseNone.
func (o Obstacle) NewConflict() error {
	var err *decision.Error
	switch {
	case o.Cause == CauseNone:
		return nil
	case o.Cause == CauseCancelled && len(o.Cancellations) == decision.MaxActionCancellations:
		err = decision.NewError(decision.CodeConflict, "", "the action has been cancelled %d times, which forbids further attempts", len(o.Cancellations))
	case o.Cause == CauseCancelled:
		var descriptions []string
		for _, cancellation := range o.Cancellations {
			descriptions = append(descriptions, fmt.Sprintf("%s by %s, with note %q", cancellation.ID, cmp.Or(cancellation.Caller, "an unnamed caller"), cancellation.Note))
		}
		err = decision.NewError(decision.CodeConflict, "after_cancellations", "the action is cancelled, and only a retry that names each cancellation can run: %s", strings.Join(descriptions, "; "))
		err.Cancellations = o.Cancellations
	case o.Cause == CauseRefused:
		err = decision.NewError(decision.CodeConflict, "after_refusal",
			"a request with this key was refused as invalid or infeasible, and its caller was told that nothing switches; only a request that names the refusal %s can run", o.Refusal)
		err.Refusal = o.Refusal
	case o.Cause == CauseFull:
		err = decision.NewError(decision.CodeConflict, "retry_of", "the action has had too many attempts for another; confirm that none may switch, and open a new action")
	case o.Cause == CauseSwitched:
		err = decision.NewError(decision.CodeConflict, "", "attempt %s of this action has switched", o.Attempt)
	case o.Cause == CauseClosed && o.Attempt.IsZero():
		err = decision.NewError(decision.CodeConflict, "", "this request has already had its attempt; retry the latest attempt of the action")
	case o.Cause == CauseClosed:
		err = decision.NewError(decision.CodeConflict, "", "this action has already had attempt %s; follow or retry that one", o.Attempt)
	default:
		err = decision.NewError(decision.CodeConflict, "", "attempt %s of this action may switch", o.Attempt)
	}
	err.Attempt = o.Attempt
	return err
}

// FindRepeat returns the attempt that a request with key and number repeats. The node returns that attempt if the terms
// match, and otherwise a conflict. A withdrawn attempt counts only if it was proposed, and once its number is closed.
func (s *State) FindRepeat(key string, number int) (repeated Attempt, isFound bool) {
	found := s.findGreatest(func(attempt *Attempt) bool { return attempt.ID.HasDigestOf(key) && !attempt.Endings.IsWithdrawn() })
	if found == nil && number <= s.Closed {
		found = s.findGreatest(func(attempt *Attempt) bool { return attempt.ID.HasDigestOf(key) && attempt.Rounds > 0 })
	}
	if found == nil {
		return Attempt{}, false
	}
	return *found, true
}

// FindOpeningObstacle is FindObstacle for a request with key that FindRepeat has not found. lineage is that of the new attempt.
// With CauseAwaited or CauseGo the state may be out of date, so the node first runs a round with Round.JudgePreparation.
func (s *State) FindOpeningObstacle(key decision.KeyDigest, lineage *decision.Lineage) Obstacle {
	obstacle := s.FindObstacle(Attempt{ID: decision.NewID(time.Time{}, 0, key), Number: lineage.Number, Listed: lineage.Listed})
	switch {
	case obstacle.Cause == CauseSwitched || obstacle.Cause == CauseClosed:
	case s.findGreatest(func(other *Attempt) bool {
		return other.Number >= lineage.Number && !other.Endings.IsWithdrawn() && other.Status != StatusOpen
	}) != nil:
		// A second key for one retry would leave an attempt out of the summed risk.
		return Obstacle{Cause: CauseClosed, Attempt: s.findLatest(decision.ID{})}
	case obstacle.Cause == CauseSuperseded:
		obstacle.Cause = CauseAwaited
	case obstacle.Cause == CauseNone && len(s.Attempts) > 0 && s.isFull():
		obstacle.Cause = CauseFull
	}
	return obstacle
}

func (s *State) isFull() bool {
	return len(s.Attempts)-s.countRefusedAttempts() >= maxAttemptCount ||
		len((State{FirstGroups: s.FirstGroups, Attempts: s.selectAttempts(&State{})}).Encode()) > maxAttemptBytes
}

// FindEndingCancellation returns the earliest cancellation that attempt does not list, or nil. It is nil for any attempt
// but those with the highest number.
func (s *State) FindEndingCancellation(attempt *Attempt) (earliest *decision.ActionCancellation) {
	if len(s.Cancellations) == 0 || slices.ContainsFunc(s.Attempts, func(other Attempt) bool { return other.Number > attempt.Number }) {
		return nil
	}
	for index := range s.Cancellations {
		if cancellation := &s.Cancellations[index]; !slices.Contains(attempt.Listed, cancellation.ID) &&
			(earliest == nil || earliest.At.IsZero() || !cancellation.At.IsZero() && cancellation.At.Before(earliest.At)) {
			earliest = cancellation
		}
	}
	return earliest
}
