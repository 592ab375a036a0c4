package engine

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/retry"
)

// A member of a retry claims its first level only once its retry.Check is cleared, and a member of any attempt claims
// no further level once it knows that another attempt has switched. It still adopts levels, so it looks like a member
// whose uplink is cut. Neither condition depends on the decision's own threshold.

// retryState is a live decision's relation to the other attempts of its action.
type retryState struct {
	// check is nil unless the decision is a retry that this process has joined or opened.
	check *retry.Check
	// stoppedBy, unless zero, is the attempt for which the member claims no further level.
	stoppedBy decision.ID
	// otherRetry is that of the draft, at the initiator. It may switch, so the opening call must not end in a refusal.
	otherRetry decision.ID
}

func isCheckedRetry(spec *decision.Spec) bool { return !spec.RetryOf.IsZero() && !spec.Test }

// checkRetry refuses a retry that an attempt on another node's disk stops, and adds every attempt to spec.PriorBound.
// It must be the last step of an opening call that can return decision.ErrPending.
func (e *Engine) checkRetry(now clock.Now, spec *decision.Spec, receivedAt time.Time) error {
	if !isCheckedRetry(spec) {
		return nil
	}
	priorBound, conflict, err := e.retries.CheckDraft(now, spec, receivedAt.Add(2*e.settings.MaxClockError))
	if conflict != nil {
		return e.newRetryConflictError(conflict)
	}
	// The subtraction keeps a rounding error in the sum from adding a whole step.
	spec.PriorBound = max(spec.PriorBound, min(math.Ceil(priorBound*decision.BoundSteps-1e-6)/decision.BoundSteps, 1))
	return err
}

func (e *Engine) newRetryConflictError(conflict *retry.Conflict) error {
	var names []string
	for _, id := range conflict.Silent {
		if station := e.fleet.FindByID(id); station != nil {
			names = append(names, station.Name)
		} else {
			names = append(names, "#"+strconv.Itoa(int(id)))
		}
	}
	var detail string
	switch conflict.Cause {
	case retry.CauseSwitched, retry.CauseUnproven:
		detail = "may switch or have switched equipment"
	case retry.CauseSilentMembers:
		detail = "members that may have had GO in it are left out; restore their links or resolve that decision; unreachable: " + fleet.JoinNames(names, ' ')
	case retry.CauseNoQuorum:
		detail = "too few of its members answer from an intact disk to rule out another retry; unreachable: " + fleet.JoinNames(names, ' ')
	case retry.CauseLoneCancellers:
		detail = fmt.Sprintf("members that can confirm its cancellation until %s are left out; restore their links, or request a retry with a new key after that time; unreachable: %s",
			formatTime(conflict.EndsAt), fleet.JoinNames(names, ' '))
	case retry.CauseUnlinkedMembers:
		detail = "a retry with another group or action text needs each of its remaining members to hold it; repeat the request once they answer; unreachable: " + fleet.JoinNames(names, ' ')
	case retry.CauseCancelled:
		detail = "that action was cancelled"
	case retry.CauseTooManyAttempts:
		detail = "that action has too many attempts to compare"
	}
	return decision.NewError(decision.CodeConflict, "retry_of", "decision %s is an attempt of the same action, and %s", conflict.Attempt, detail)
}

// advanceRetryCheck runs before each claim.
func (m *liveDecision) advanceRetryCheck(now clock.Now) {
	spec, state := &m.record.Spec, &m.retry
	if state.check == nil && isCheckedRetry(spec) && !m.isRestored && !m.member.IsClosed() {
		state.check = m.engine.retries.NewCheck(spec)
	}
	if check := state.check; check != nil {
		if m.isSpecSaved && !m.isAwaitingReservation && !m.member.IsClosed() {
			check.Start(now, max(m.getVoteBy(), m.getCommitAt()), m.createdAt+spec.Deadline, func() { m.engine.deferAdvance(spec.ID, func(*liveDecision) {}) })
		}
		switch conflict := check.GetConflict(); {
		case conflict == nil || !state.stoppedBy.IsZero():
		case conflict.Cause == retry.CauseCancelled && m.member.CanCancel():
			m.voteNo(decision.ReasonCancelled, "an earlier attempt of the same action was cancelled")
		default:
			state.stoppedBy = conflict.Attempt
		}
	}
	if !state.stoppedBy.IsZero() && m.member.CanCancel() {
		m.voteNo(decision.ReasonDuplicate, state.stoppedBy.String())
	}
	switch outcome := m.member.GetLatest().Outcome; {
	case outcome == protocol.OutcomeNone:
	case outcome != protocol.OutcomeGo:
		if m.record.Outcome == protocol.OutcomeNone && m.record.Reason == decision.ReasonNone && !state.stoppedBy.IsZero() {
			m.record.Reason, m.record.Note, m.record.HeldUpBy = decision.ReasonDuplicate, state.stoppedBy.String(), protocol.OnlyMember(m.selfIndex)
		}
		m.closeRetryCheck()
	case !state.stoppedBy.IsZero() && !m.record.HasConflictingResult:
		// The others execute whatever this member does, so it executes too, with an alarm.
		m.record.HasConflictingResult, m.hasUnsavedConflict, m.isRecordDirty = true, true, true
	}
}

// isRetryWithheld reports whether the other attempts keep the member from claiming a level. A member that waits
// for votes claims none anyway, and claimIfAllowed must be able to end that wait.
func (m *liveDecision) isRetryWithheld() bool {
	return (!m.retry.stoppedBy.IsZero() || m.retry.check != nil && !m.retry.check.IsCleared()) && !m.isWaitingToStart()
}

func (m *liveDecision) closeRetryCheck() {
	if m.retry.check != nil {
		m.retry.check.Close()
		m.retry.check = nil
	}
}

// stopOtherAttempts takes in that the attempt switched has switched equipment. Every claim follows an advance, so none
// can come between this call and its effect.
func (e *Engine) stopOtherAttempts(now clock.Now, switched *decision.Spec) {
	if switched.Test {
		return
	}
	attempt := decision.NewAttempt(switched)
	e.retries.AddEvidence(now, attempt)
	for _, tag := range attempt.Tags {
		for _, m := range e.liveByTag[tag] {
			if spec := &m.record.Spec; !spec.Test && spec.ID != switched.ID && m.retry.stoppedBy.IsZero() {
				e.deferAdvance(spec.ID, func(m *liveDecision) { m.retry.stoppedBy = switched.ID })
			}
		}
	}
}

// observeEvidence takes the records of each batch before its sync. So no path by which a record can come to show a switch is missed.
func (e *Engine) observeEvidence(now clock.Now, batch *decision.Batch) {
	if batch == nil {
		return
	}
	for index := range batch.Records {
		record := &batch.Records[index]
		if record.VoidsRetries() {
			e.stopOtherAttempts(now, &record.Spec)
		}
	}
}

// applySwitchedResolution stops the other attempts of a decision that an operator has entered as switched, and raises an
// alarm for those that have had GO. It does not wait for the resolution to be saved.
func (e *Engine) applySwitchedResolution(now clock.Now, id decision.ID) error {
	e.retries.AddEvidence(now, decision.Attempt{ID: id})
	records, err := e.reconciler.ListActionRecords(nil, []decision.ID{id})
	index := slices.IndexFunc(records, func(record *decision.Record) bool { return record.Spec.ID == id })
	if index < 0 || records[index].Spec.Test {
		return err
	}
	e.stopOtherAttempts(now, &records[index].Spec)
	for _, record := range records {
		isUnmarkedGo := record.Outcome == protocol.OutcomeGo && !record.Spec.Test && !record.HasConflictingResult && record.Result != decision.ResultFailed && record.Resolution == nil
		if err == nil && isUnmarkedGo && record.Spec.ID != id && e.live[record.Spec.ID] == nil {
			err = e.reconciler.MarkRepeatedSwitch(e.correctClock(now), record.Spec.ID)
		}
	}
	return err
}
