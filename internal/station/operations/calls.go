package operations

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
)

const (
	// callPollInterval is the precision of a call's timeouts.
	callPollInterval = 50 * time.Millisecond
	// maxUrgentRounds at once are exempt from the budget for control messages, which one round of a large group on narrow links exceeds.
	maxUrgentRounds = 8
	// readBackoffTime is how long reads keep rpc.PriorityNormal after one has found no room for a retry. That signal itself lasts under a second.
	readBackoffTime = 15 * time.Second
	// maxDeferredTasks bounds memory. A peer repeats a request that is dropped.
	maxDeferredTasks = 256
)

// Call is an operation that may wait for the disk or for other nodes, and which the Service drives to its end. Advance returns it exactly once, unless it
// is abandoned. The exported fields are final from then on.
type Call struct {
	// ID is the decision that the call names, has opened or repeats. It is set as soon as it is known.
	ID decision.ID
	// View is that decision after Open, Cancel, CastVote or ReportResult. At a centre it has only the spec.
	View decision.View
	// IsRepeat means that an earlier request with the same idempotency key opened the decision.
	IsRepeat     bool
	Cancellation decision.CancelResult
	Action       decision.ActionStatus
	// Err is set early for a refusal that has yet to be saved.
	Err    error
	IsDone bool

	next step
	// action, round and search are nil, or what the call releases at its end.
	action *actionsync.Action
	round  *actionsync.Round
	search *specSearch
	// cleanUp, unless nil, runs first at the end of the call.
	cleanUp func(now clock.Now)
	// stepStartedAt is when next first ran.
	stepStartedAt time.Duration
	// hasNoTimeout means that only a read, a sync or the route's answer can end a wait, so the call needs no timer.
	hasNoTimeout bool
}

// step does one part of a call, and returns the following one. decision.ErrPending runs the same step again later. Any other
// error, or no following step, ends the call.
type step func(now clock.Now) (next step, err error)

// callQueue holds the calls in progress.
type callQueue struct {
	// waiting is oldest first. done is the result of the next Advance.
	waiting, done []*Call
	// isDue means that something has happened that a call may wait for.
	isDue bool
	timer clock.Timer
	// normalReadsUntil is the end of the last readBackoffTime.
	normalReadsUntil time.Duration
	// deferred has the tasks that wait for a read.
	deferred []func(now clock.Now) error
	// byKey has the opening calls of each idempotency key, oldest first. Only the first one runs.
	byKey map[scopedKey][]*Call
	// drafts has the retries that are in their opening round, and have no record yet.
	drafts     map[decision.ID]bool
	lastLoadID uint64
	// relatedAttempts maps each attempt that a recent conflict has named to one of its action that has a spec.
	relatedAttempts map[decision.ID]decision.ID
}

func (s *Service) startCall(now clock.Now, call *Call, first step) *Call {
	call.next, call.stepStartedAt = first, now.Mono
	if s.runCall(now, call); !call.IsDone {
		s.calls.waiting = append(s.calls.waiting, call)
	}
	return call
}

// RunQuery returns a call that ends once query, which must change nothing before that, returns anything but decision.ErrPending.
func (s *Service) RunQuery(now clock.Now, query func(now clock.Now) error) *Call {
	return s.startCall(now, &Call{hasNoTimeout: true}, func(now clock.Now) (step, error) { return nil, query(now) })
}

// startWrite returns a call that ends with the decision id once what write has added to it is on disk.
func (s *Service) startWrite(now clock.Now, id decision.ID, write func(now clock.Now) (refusal, err error)) *Call {
	call := &Call{ID: id, hasNoTimeout: true}
	return s.startCall(now, call, func(now clock.Now) (step, error) {
		refusal, err := write(now)
		call.Err = refusal
		return s.awaitSave(call), err
	})
}

// awaitSave returns the step that waits for the sync, and then ends the call with its refusal or else the view.
func (s *Service) awaitSave(call *Call) step {
	m := s.live.Get(call.ID)
	wasAwaitingReservation := m != nil && m.IsAwaitingReservation()
	return func(now clock.Now) (next step, err error) {
		switch {
		case wasAwaitingReservation && m.GetRefusal() != nil:
			// Its own code, such as busy, would invite a repetition of this request.
			return nil, decision.NewError(decision.CodeTooLate, "", "the decision was refused while it was being opened: %v", m.GetRefusal())
		case !s.IsSaved(call.ID):
			return nil, decision.ErrPending
		case call.Err != nil:
			return nil, call.Err
		}
		if call.View, err = s.Get(now, call.ID); decision.GetErrorCode(err) != "" {
			// A *decision.Error would tell the client that the write had no effect.
			err = fmt.Errorf("decision %s cannot be read after the write (%s); repeat the request", call.ID, err.Error())
		}
		return nil, err
	}
}

func (s *Service) runCall(now clock.Now, call *Call) {
	for !call.IsDone {
		switch next, err := call.next(now); {
		case errors.Is(err, decision.ErrPending):
			return
		case err != nil || next == nil:
			call.Err, s.calls.done = err, append(s.calls.done, call)
			s.endCall(now, call)
		default:
			call.next, call.stepStartedAt = next, now.Mono
		}
	}
}

// AbandonCall ends a call whose caller has left. What the call has already changed stays in force.
func (s *Service) AbandonCall(now clock.Now, call *Call) {
	if !call.IsDone {
		s.endCall(now, call)
		s.ResumeCalls() // That removes it from the queue, also while no sync ends.
	}
}

func (s *Service) endCall(now clock.Now, call *Call) {
	if call.IsDone = true; call.cleanUp != nil {
		call.cleanUp(now)
	}
	s.setRound(call, nil)
	s.setSearch(call, nil)
	if call.action != nil {
		s.Actions.Release(call.action)
	}
}

// chooseRoundPriority is for the round of a read or an opening call.
func (s *Service) chooseRoundPriority() rpc.Priority {
	urgentCount := 0
	for _, call := range s.calls.waiting {
		if call.round != nil && !call.IsDone {
			if urgentCount++; urgentCount == maxUrgentRounds {
				return rpc.PriorityNormal
			}
		}
	}
	return rpc.PriorityUrgent
}

// setRound ends the call's previous round.
func (s *Service) setRound(call *Call, round *actionsync.Round) {
	s.Actions.EndRound(call.round)
	call.round = round
}

// advanceCalls reports whether it has run any call.
func (s *Service) advanceCalls(now clock.Now) (hasRun bool) {
	q := &s.calls
	if hasRun, q.isDue = q.isDue && len(q.waiting) > 0, false; hasRun {
		for _, call := range q.waiting {
			s.runCall(now, call)
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(call *Call) bool { return call.IsDone })
	}
	if !slices.ContainsFunc(q.waiting, func(call *Call) bool { return !call.hasNoTimeout }) {
		s.Timers.Set(&q.timer, clock.Never)
	} else {
		s.Timers.Expedite(&q.timer, now.Mono+callPollInterval)
	}
	return hasRun
}

// runOrDefer runs task, and repeats it after each read for as long as it returns decision.ErrPending.
func (s *Service) runOrDefer(now clock.Now, task func(now clock.Now) error) {
	if errors.Is(task(now), decision.ErrPending) && len(s.calls.deferred) < maxDeferredTasks {
		s.calls.deferred = append(s.calls.deferred, task)
	}
}

// ResumeAfterRead follows the end or the timeout of a read.
func (s *Service) ResumeAfterRead(now clock.Now) {
	deferred := s.calls.deferred
	s.calls.deferred, s.calls.isDue = nil, true
	s.Actions.ResumeReviews()
	for _, task := range deferred {
		s.runOrDefer(now, task)
	}
}

// describeSpec returns the decision of spec, also if the station has yet to fetch its record.
func (s *Service) describeSpec(now clock.Now, spec *decision.Spec) (decision.View, error) {
	if !s.Self.IsCentre {
		if view, err := s.Get(now, spec.ID); errors.Is(err, decision.ErrPending) || err == nil && view.Spec.Rounds > 0 {
			return view, err
		}
	}
	return decision.View{Spec: *spec, Status: decision.StatusRecovering}, nil
}
