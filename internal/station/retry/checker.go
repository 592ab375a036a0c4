package retry

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Host is the engine, as the Checker sees it. Its methods must not call the Checker.
type Host interface {
	// Send copies message, which may be lost, duplicated or reordered. An urgent one is held to no budget.
	Send(peer fleet.StationID, message []byte, isUrgent bool)
	// ListStates returns the latest state, saved or not, of the selected attempts, and the retries that their records
	// list. It may return decision.ErrPending.
	ListStates(selector Selector) ([]State, error)
	// SaveRetry adds retry to the record of a selected attempt, and returns decision.ErrPending until that is on disk.
	// Without such a record it asks source for one. isRegistered is false if no record can take the retry,
	// or the station must not count in its quorum. requested is the same retry, as IsCancelled takes it.
	SaveRetry(source fleet.StationID, selector Selector, retry *decision.Attempt, requested *decision.Spec) (isRegistered bool, err error)
	// FetchAttempt asks source for a decision that this station has no record of.
	FetchAttempt(source fleet.StationID, id decision.ID)
	// IsCancelled reports whether the cancellation of a selected attempt covers retry, which has only its ID, RetryOf
	// and RequestedRetry. It may return decision.ErrPending.
	IsCancelled(selector Selector, retry *decision.Spec) (bool, error)
	// PredatesLoss reports whether the disk may have lost writes since the creation of id.
	PredatesLoss(id decision.ID) bool
	// ListCentres returns the control centres that may operate.
	ListCentres() []fleet.StationID
}

// Checker holds one station's checks, and answers those of others.
type Checker struct {
	self   fleet.StationID
	host   Host
	timers clock.Timers
	// lastSerial numbers checks and answers. It starts from the wall clock, so that no process repeats the numbers of another.
	lastSerial uint64
	// checks and watches are in order of creation, which keeps runs deterministic.
	checks  []*Check
	watches []*watch
	drafts  map[string]*Check
	// cleared is the check of the last draft that passed, until NewCheck takes it.
	cleared    *Check
	isRetryDue bool
}

// NewChecker does not call host.
func NewChecker(now clock.Now, self fleet.StationID, host Host) *Checker {
	return &Checker{self: self, host: host, lastSerial: uint64(now.Wall.UnixMicro()), drafts: map[string]*Check{}}
}

// Advance runs the timers that are due.
func (k *Checker) Advance(now clock.Now) { k.timers.FireDue(now) }

// GetWakeTime returns the monotonic time of the next Advance, or clock.Never.
func (k *Checker) GetWakeTime() time.Duration { return k.timers.GetNext() }

// TakeRetrySignal reports whether the calls of CheckDraft that returned decision.ErrPending should be repeated.
func (k *Checker) TakeRetrySignal() (isDue bool) {
	isDue, k.isRetryDue = k.isRetryDue, false
	return isDue
}

func (k *Checker) buildCheck(spec *decision.Spec) *Check {
	k.lastSerial++
	c := &Check{checker: k, id: k.lastSerial, peers: map[fleet.StationID]answer{}, partial: map[fleet.StationID]*partialAnswer{}, heldAttempts: map[heldAttempt]bool{}}
	c.timer.Fire = c.advance
	c.setRetry(spec)
	c.addTags(c.retry.Tags)
	return c
}

// CheckDraft checks a retry that this station is about to open, and saves nothing anywhere. It returns a conflict, or the sum
// of the split bounds of the action's attempts. decision.ErrPending lasts at most requiredAnswerTimeout. No member's clock
// was past requestedBy when the request arrived.
func (k *Checker) CheckDraft(now clock.Now, spec *decision.Spec, requestedBy time.Time) (priorBound float64, conflict *Conflict, err error) {
	key := fmt.Sprint(spec.RetryOf, spec.ListTags(), spec.Members)
	c := k.drafts[key]
	if c == nil {
		if len(k.drafts) >= maxDrafts {
			return 0, nil, decision.NewRetryError(decision.CodeBusy, "the limit of %d retries being checked at once is reached", maxDrafts)
		}
		c = k.buildCheck(spec)
		c.requestedBy = requestedBy
		c.draftKey, c.startedAt, c.optionalUntil, c.timeoutAt = key, now.Mono, now.Mono+optionalAnswerTimeout, now.Mono+requiredAnswerTimeout
		// The ID of a draft names no decision, and may equal that of an earlier repeat.
		c.retry.ID = decision.NewID(time.Time{}, k.self, [decision.IDRandomBytes]byte{})
		k.drafts[key], k.checks = c, append(k.checks, c)
		k.timers.Set(&c.timer, now.Mono)
	}
	if err := c.loadOwnStates(); err != nil {
		return 0, nil, err
	}
	conflict, isFinal := c.getVerdict(now)
	if !isFinal {
		c.expedite(now)
		return 0, nil, decision.ErrPending
	}
	if conflict != nil && conflict.Cause == CauseUnproven {
		conflict = nil // The proof can still come before vote_by, so the check of the open retry decides.
	}
	if c.Close(); conflict == nil {
		k.cleared, c.optionalUntil = c, now.Mono
		if c.finishedAt != 0 && now.Mono > c.finishedAt+minQueryInterval {
			k.cleared = nil // The answers are old, so the check of the open retry starts without them.
		}
	}
	return c.sumBounds(), conflict, nil
}

// HasDraft reports whether a CheckDraft for the action of attempt is waiting for answers.
func (k *Checker) HasDraft(attempt *decision.Attempt) bool {
	for _, c := range k.drafts {
		if c.finishedAt == 0 && c.isLinked(attempt) {
			return true
		}
	}
	return false
}

// NewCheck returns the check of a retry that has become live. At its initiator, that continues the CheckDraft of the
// same opening call.
func (k *Checker) NewCheck(spec *decision.Spec) *Check {
	c := k.cleared
	if k.cleared = nil; c == nil || spec.ID.Initiator() != k.self {
		c = k.buildCheck(spec)
	}
	c.setRetry(spec)
	k.checks = append(k.checks, c)
	return c
}

// Receive takes one message from an authenticated peer. A malformed message changes nothing.
func (k *Checker) Receive(now clock.Now, from fleet.StationID, encoded []byte) {
	switch received := decodeMessage(encoded); {
	case from == k.self:
	case received.query != nil:
		k.receiveQuery(now, from, received.query)
	case received.answer != nil:
		if index := slices.IndexFunc(k.checks, func(c *Check) bool { return c.id == received.answer.checkID }); index >= 0 {
			k.checks[index].receiveAnswer(now, from, received.answer)
		}
	}
}

// AddEvidence takes in that an attempt has switched equipment. It stops the retries of its action at this station
// before it returns, and tells the stations that have asked about one. It waits for no read and no write.
func (k *Checker) AddEvidence(now clock.Now, switched decision.Attempt) {
	states := []State{{Attempt: switched, HasSwitched: true}}
	for _, c := range k.checks {
		if c.isLinked(&switched) && c.retry.ID != switched.ID {
			c.mergeStates(states)
			c.expedite(now)
		}
	}
	for _, w := range k.watches {
		if w.isLinked(&switched) {
			k.sendAnswer(w, answer{}, states)
		}
	}
}

// mayHaveLost relies on selector.IDs to include the first attempt that the asking station knows of.
func (k *Checker) mayHaveLost(selector Selector, states []State) bool {
	return slices.ContainsFunc(selector.IDs, k.host.PredatesLoss) || slices.ContainsFunc(states, func(state State) bool { return k.host.PredatesLoss(state.ID) })
}
