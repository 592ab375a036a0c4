package operations

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
)

// Subject names any attempt of an action.
type Subject struct {
	ID decision.ID
	// Spec is set at a centre. A station finds it.
	Spec *decision.Spec
}

// subjectCall is a Cancel or a ReadAction.
type subjectCall struct {
	*Call
	service *Service
	spec    *decision.Spec
	// startRound follows the load of the action. withoutSpec ends the call with the view of a decision whose spec no station has.
	startRound  step
	withoutSpec func(view *decision.View) error
}

func (c *subjectCall) findSubject(now clock.Now) (next step, err error) {
	s := c.service
	if c.spec == nil {
		if c.spec, err = s.findSpec(now, c.Call, c.ID, s.Network.ListNeighbors(searchedNeighborCount)); err != nil {
			return nil, err
		}
	}
	switch {
	case c.spec != nil && (s.Self.IsCentre || s.IsMemberOf(c.spec)):
		c.action = s.Actions.Acquire(c.spec.GetActionID())
		return c.awaitLoad, nil
	case c.spec != nil:
		return nil, decision.NewError(decision.CodeNotFound, "id", "this station is not a member of decision %s", c.ID)
	}
	view, err := s.Get(now, c.ID)
	if decision.GetErrorCode(err) == decision.CodeNotFound && !c.search.hasInitiatorReply {
		err = decision.NewRetryError(decision.CodeUnavailable, "the proposal of decision %s has not arrived, and its initiator does not answer", c.ID)
	}
	if err != nil {
		return nil, err
	}
	return nil, c.withoutSpec(&view)
}

// awaitLoad does not let a slow or faulty disk stop the round. The node then does not count in it.
func (c *subjectCall) awaitLoad(now clock.Now) (step, error) {
	if errors.Is(c.action.CheckLoaded(), decision.ErrPending) && now.Mono < c.stepStartedAt+actionsync.OwnDiskTimeout {
		return nil, decision.ErrPending
	}
	return c.startRound, nil
}

// ReadAction finds out whether any attempt of the subject's action has switched or still may. It sets Call.Action.
func (s *Service) ReadAction(now clock.Now, subject Subject) *Call {
	c := &subjectCall{Call: &Call{ID: subject.ID}, service: s, spec: subject.Spec}
	c.withoutSpec = func(*decision.View) error {
		c.Action = decision.ActionStatus{MaySwitch: true, Attempt: c.ID}
		return nil
	}
	c.startRound = func(now clock.Now) (step, error) {
		if c.spec.Test {
			c.Action.Cancellations = c.action.State().Cancellations
			return nil, nil
		}
		s.recoverRecord(now, c.Call, c.spec)
		c.round = s.Actions.StartRound(now, c.action, actionsync.Question{Change: action.FromSpec(c.spec), Priority: s.chooseReadPriority(now, c.spec.Members)})
		return c.judgeRead, nil
	}
	return s.startCall(now, c.Call, c.findSubject)
}

// chooseReadPriority keeps reads, which are never refused for load, out of the urgent budget while that refuses retries.
func (s *Service) chooseReadPriority(now clock.Now, members []fleet.StationID) rpc.Priority {
	if s.Network.CheckRoundLoad(now, members) != nil {
		s.calls.normalReadsUntil = now.Mono + readBackoffTime
	}
	if now.Mono < s.calls.normalReadsUntil {
		return rpc.PriorityNormal
	}
	return s.chooseRoundPriority()
}

func (c *subjectCall) judgeRead(now clock.Now) (step, error) {
	closed := c.round.State.Closed
	attempt, err := c.round.JudgeRead(c.ID, c.round.GetElapsed(now))
	if c.round.State.Closed != closed {
		c.service.Actions.ResumeRound(c.round)
	}
	// The round has only a summary of the cancellations.
	known := action.State{Cancellations: c.round.State.Cancellations}
	known.Merge(action.State{Cancellations: c.action.State().Cancellations})
	c.Action = decision.ActionStatus{MaySwitch: !attempt.IsZero(), Attempt: attempt, Cancellations: known.Cancellations}
	return nil, err
}

type cancelCall struct {
	subjectCall
	cancellation decision.ActionCancellation
}

// Cancel cancels the subject's action in the name of the token caller. It sets Call.Cancellation and Call.View. After
// decision.CodeTooLate or decision.CodeTimeout the cancellation can still stop a later attempt.
func (s *Service) Cancel(now clock.Now, subject Subject, note, caller string) *Call {
	c := &cancelCall{
		subjectCall:  subjectCall{Call: &Call{ID: subject.ID}, service: s, spec: subject.Spec},
		cancellation: decision.ActionCancellation{Caller: caller, Note: note, At: decision.TruncateTime(now.Wall)},
	}
	c.startRound, c.cleanUp = c.addCancellation, c.continueRound
	c.withoutSpec = func(view *decision.View) error {
		if view.Status == decision.StatusRecovering {
			return decision.NewRetryError(decision.CodeUnavailable, "the station is recovering decision %s", c.ID)
		}
		return newClosedError("")
	}
	return s.startCall(now, c.Call, c.validate)
}

func (c *cancelCall) validate(clock.Now) (step, error) {
	if _, err := io.ReadFull(c.service.Random, c.cancellation.ID[:]); err != nil {
		return nil, fmt.Errorf("draw cancellation ID: %w", err)
	}
	c.cancellation.ID[0] |= 1 // The zero ID is that of earlier disk formats.
	return c.findSubject, cmp.Or(validateText("note", c.cancellation.Note, decision.MaxNoteBytes), validateText("cancelled_by", c.cancellation.Caller, decision.MaxCallerBytes))
}

// criticalCancelTime before commit_at leaves a caller the time to repeat a cancellation that has timed out, also with a wrong clock.
const criticalCancelTime = time.Minute

// maxCancelTimeout is for a cancellation that waits behind many others. It leaves 1 s of the 10 s that the API gives a call.
const maxCancelTimeout = 2 * action.RoundTimeout

func (c *cancelCall) addCancellation(now clock.Now) (step, error) {
	s, attempts := c.service, c.action.State().Attempts
	if index := slices.IndexFunc(attempts, func(attempt action.Attempt) bool { return attempt.Status == action.StatusSwitched }); index >= 0 {
		err := decision.NewError(decision.CodeTooLate, "", "attempt %s of this action has switched", attempts[index].ID)
		err.Attempt = attempts[index].ID
		return nil, err
	}
	change := action.FromSpec(c.spec)
	change.Cancellations = []decision.ActionCancellation{c.cancellation}
	// A cancellation that waits behind reads and retries can miss commit_at. Only one that is close to it may displace other decisions.
	priority := rpc.PriorityCritical
	if c.spec.ID.CreatedAt().Add(c.spec.CommitAt).Sub(now.Wall) > criticalCancelTime {
		priority = rpc.PriorityPaced
	}
	c.round = s.Actions.StartRound(now, c.action, actionsync.Question{Change: change, Priority: priority, MaxTimeout: maxCancelTimeout})
	// A member that the proposal has yet to reach saves a record, so that it can show the decision.
	record := decision.Record{Spec: *c.spec, Reason: decision.ReasonCancelled, VotedAt: c.cancellation.At}
	record.MarkCancelled(&c.cancellation)
	if s.live.Get(c.ID) != nil || !s.live.CanJoin(now, c.spec) || s.Records.AddVetoedRecord(s.CorrectClock(now), record) != nil {
		s.recoverRecord(now, c.Call, c.spec)
	}
	return c.judge, nil
}

func (c *cancelCall) judge(now clock.Now) (next step, err error) {
	elapsed := c.service.Actions.GetExtendedElapsed(now, c.round)
	if c.Cancellation, err = c.round.JudgeCancellation(c.cancellation.ID, c.ID, elapsed); decision.GetErrorCode(err) == decision.CodeTooLate && c.maySilentMemberCancel() {
		if elapsed < action.RoundTimeout {
			return nil, decision.ErrPending
		}
		timeout := decision.NewError(decision.CodeTimeout, "", "no member that answers can stop attempt %s any more, so it may switch unless a silent one does; "+
			"the cancellation is still being sent", c.ID)
		timeout.Attempt, err = c.ID, timeout
	}
	// A test with GO is void, since it switches nothing. Success would still claim that it is NO-GO.
	if subject, _ := c.round.State.FindAttempt(c.ID); err == nil && subject.Endings == action.EndedAsTest {
		tooLate := decision.NewError(decision.CodeTooLate, "", "test %s has started its levels, and has GO or may", c.ID)
		c.Cancellation, tooLate.Attempt, err = decision.CancelResult{}, c.ID, tooLate
	}
	return c.markSubject, err
}

// maySilentMemberCancel reports whether the subject is open, and a member that has not replied may have voted NO in time: any
// for a call from before commit_at, and this station, whose NO waits for its disk, for any call.
func (c *cancelCall) maySilentMemberCancel() bool {
	subject, _ := c.round.State.FindAttempt(c.ID)
	isEarly := c.cancellation.At.Before(c.ID.CreatedAt().Add(c.spec.CommitAt))
	return subject.Status == action.StatusOpen && slices.ContainsFunc(c.round.ListSilent(), func(station fleet.StationID) bool {
		return subject.HasMember(station) && (isEarly || station == c.service.Self.ID)
	})
}

// markSubject shows the cancellation in the station's own record. The cancellation holds without that write.
func (c *cancelCall) markSubject(now clock.Now) (next step, err error) {
	s := c.service
	if !s.Self.IsCentre && now.Mono < c.stepStartedAt+2*actionsync.OwnDiskTimeout {
		if isDone, _ := s.Records.AmendNoGo(s.CorrectClock(now), c.ID, func(record *decision.Record) bool { return record.MarkCancelled(&c.cancellation) }); !isDone {
			return nil, decision.ErrPending
		}
	}
	c.View, err = s.describeSpec(now, c.spec)
	return nil, err
}

// continueRound keeps resending the cancellation to the silent nodes, whatever the caller was told.
func (c *cancelCall) continueRound(now clock.Now) {
	if c.round != nil {
		c.service.Actions.ContinueRound(now, c.round, actionsync.SpreadTime, &action.State{Cancellations: []decision.ActionCancellation{c.cancellation}})
		c.round = nil
	}
}
