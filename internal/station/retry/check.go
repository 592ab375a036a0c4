package retry

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Check compares one retry with the other attempts of its action, at one member. At the initiator it starts as the
// check of a draft, before the retry has an ID.
type Check struct {
	action
	checker *Checker
	id      uint64
	// requestedRetry is that of the retry's spec.
	requestedRetry decision.ID
	// requestedAt is the time of the caller's request, or for an automatic retry that of requestedRetry.
	// In a draft it follows the clock up to requestedBy.
	requestedAt, requestedBy time.Time
	isAutomatic              bool
	// peers holds the last complete answer of each node, this station included.
	peers   map[fleet.StationID]answer
	partial map[fleet.StationID]*partialAnswer
	// heldAttempts is a set.
	heldAttempts map[heldAttempt]bool

	// isOpen means that the retry is on this station's disk. Until then it is a draft, under draftKey.
	isOpen   bool
	draftKey string
	// isCleared means that only evidence of a switch or a cancellation can still stop the retry. conflict is final once set.
	isCleared bool
	conflict  *Conflict
	// isLocal means that the check sends no queries.
	isLocal  bool
	onChange func()

	timer clock.Timer
	// The check waits for optional answers until optionalUntil, and for the others until timeoutAt.
	startedAt, optionalUntil, timeoutAt time.Duration
	// finishedAt is when a draft had its verdict and stopped asking, or zero.
	finishedAt time.Duration
	// queryAt is the time of the next queries, and deadlineAt that of the retry's latest execution.
	queryAt, deadlineAt time.Duration
	queriedVersion      uint64
	watchCount          int
}

// partialAnswer holds the indexes of the parts of one answer that have arrived.
type partialAnswer struct {
	serial  uint64
	indexes map[int]bool
}

func (c *Check) setRetry(spec *decision.Spec) {
	c.retry, c.requestedRetry, c.isAutomatic, c.requestedAt = decision.NewAttempt(spec), spec.RequestedRetry, spec.IsAutomaticRetry(), spec.ID.CreatedAt()
	if c.isAutomatic {
		c.requestedAt = spec.RequestedRetry.CreatedAt()
	}
}

// IsCleared reports whether the member may claim levels, as long as GetConflict is nil.
func (c *Check) IsCleared() bool { return c.isCleared }

// GetConflict returns the attempt for which the member must claim no further level, or nil.
func (c *Check) GetConflict() *Conflict { return c.conflict }

// Start takes in that the retry is saved and admitted, with the monotonic times by which it must be cleared and by which it
// executes. onChange follows a change of IsCleared or GetConflict, and must not call the Checker. Later calls do nothing.
func (c *Check) Start(now clock.Now, timeoutAt, deadlineAt time.Duration, onChange func()) {
	if c.isOpen {
		return
	}
	c.isOpen, c.onChange = true, onChange
	c.startedAt, c.queryAt, c.timeoutAt, c.deadlineAt = now.Mono, now.Mono, max(timeoutAt, now.Mono+minQueryInterval), deadlineAt
	if c.draftKey == "" {
		c.optionalUntil = min(now.Mono+optionalAnswerTimeout, c.timeoutAt)
	}
	delete(c.peers, c.checker.self)
	c.checker.timers.Set(&c.timer, now.Mono)
}

// Close frees the check.
func (c *Check) Close() {
	c.checker.timers.Set(&c.timer, clock.Never)
	c.checker.checks = slices.DeleteFunc(c.checker.checks, func(other *Check) bool { return other == c })
	if c.checker.drafts[c.draftKey] == c {
		delete(c.checker.drafts, c.draftKey)
	}
}

// loadOwnStates reads this station's disk. The host follows the links itself, so one read is complete.
func (c *Check) loadOwnStates() error {
	states, err := c.checker.host.ListStates(c.buildSelector())
	if err != nil {
		return err
	}
	c.mergeStates(states)
	c.peers[c.checker.self] = answer{header: header{version: c.getVersion()}, isLost: c.checker.mayHaveLost(c.buildSelector(), states)}
	return nil
}

func (c *Check) receiveAnswer(now clock.Now, from fleet.StationID, part *answer) {
	// The sender has followed the links of the tags that it adds, so those need no second query to it.
	isCurrent := part.version == c.getVersion()
	c.mergeStates(part.states)
	c.addHeldAttempts(from, part.states)
	if part.isCancelled && c.isOpen && c.conflict == nil {
		c.conflict = &Conflict{Attempt: c.retry.RetryOf, Cause: CauseCancelled}
		c.onChange()
	}
	partial := c.partial[from]
	if partial == nil || partial.serial != part.serial {
		partial = &partialAnswer{serial: part.serial, indexes: map[int]bool{}}
		c.partial[from] = partial
	}
	if partial.indexes[part.partIndex] = true; len(partial.indexes) == part.partCount && isCurrent && (part.isOpen || !c.peers[from].isOpen) {
		part.version, part.states = c.getVersion(), nil
		c.peers[from] = *part
	}
	c.expedite(now)
}

// expedite leaves a check alone between its draft's success and Start.
func (c *Check) expedite(now clock.Now) {
	if c.isOpen || c.checker.drafts[c.draftKey] == c {
		c.checker.timers.Expedite(&c.timer, now.Mono)
	}
	if c.isOpen && c.conflict == nil && findEvidence(c.states) != nil {
		c.conflict = c.findConflict()
		c.onChange()
	}
}

// getVerdict returns the conflict, or nil for a retry that may switch, and whether that is final.
func (c *Check) getVerdict(now clock.Now) (conflict *Conflict, isFinal bool) {
	if !c.isOpen && !c.isAutomatic {
		// The retry's ID will have at least this time.
		c.requestedAt = slices.MinFunc([]time.Time{decision.TruncateTime(now.Wall), c.requestedBy}, time.Time.Compare)
	}
	switch conflict = c.findConflict(); {
	case conflict != nil && (conflict.Cause == CauseSwitched || conflict.Cause == CauseTooManyAttempts):
		return conflict, true
	case c.isCoveredByInitiator():
		return nil, true
	case conflict == nil, !c.isOpen && conflict.Cause == CauseUnproven && c.hasAnswered(c.checker.self):
		return conflict, now.Mono >= c.optionalUntil || !c.lacksOptionalAnswer()
	case !c.isOpen:
		return conflict, now.Mono >= c.timeoutAt || c.hasAnswered(c.checker.self) && !c.lacksOptionalAnswer()
	default:
		// Of two open retries the earlier yields, so that they do not wait for each other.
		return conflict, now.Mono >= c.timeoutAt || conflict.Cause == CauseUnproven && decision.CompareIDs(conflict.Attempt, c.retry.ID) > 0 && conflict.Attempt != c.retry.RetryOf
	}
}

func (c *Check) advance(now clock.Now) {
	wakeAt := clock.Never
	if !c.isCleared && (!c.hasAnswered(c.checker.self) || now.Mono >= c.queryAt) && c.loadOwnStates() != nil {
		wakeAt = now.Mono + max(diskPollInterval, (now.Mono-c.startedAt)/16)
	}
	conflict, isFinal := c.getVerdict(now)
	switch {
	case !c.isOpen && now.Mono >= c.timeoutAt+resultLifetime:
		c.Close()
		return
	case !c.isOpen && isFinal:
		c.checker.isRetryDue, c.finishedAt = true, cmp.Or(c.finishedAt, now.Mono)
		c.checker.timers.Set(&c.timer, c.timeoutAt+resultLifetime)
		return
	case isFinal && !c.isCleared && c.conflict == nil:
		c.conflict, c.isCleared, c.isLocal = conflict, conflict == nil, c.isCoveredByInitiator()
		c.onChange()
	}
	if c.conflict != nil || c.isLocal {
		return
	}
	if _, isLoaded := c.peers[c.checker.self]; isLoaded && (now.Mono >= c.queryAt || c.queriedVersion != c.getVersion()) {
		c.sendQueries(now)
	}
	c.checker.timers.Set(&c.timer, min(wakeAt, now.FindNextTime(c.queryAt, c.optionalUntil, c.timeoutAt)))
}

// sendQueries asks the nodes whose answer is missing or may change. Once that is no longer urgent it asks the
// centres, which send no evidence unasked, and one member in turn.
func (c *Check) sendQueries(now clock.Now) {
	elapsed := now.Mono - c.startedAt
	members, centres := c.listMembersToAsk(), c.checker.host.ListCentres()
	if c.isCleared {
		members = slices.DeleteFunc(members, func(member fleet.StationID) bool { return !c.isLeftOut(member) })
	}
	targets := slices.Concat(members, centres)
	c.queriedVersion, c.queryAt = c.getVersion(), now.Mono+min(max(elapsed/4, minQueryInterval), maxQueryInterval)
	isUrgent := elapsed < requiredAnswerTimeout
	if c.isCleared && elapsed >= optionalAnswerTimeout {
		if targets = centres; len(members) > 0 {
			targets = append(slices.Clone(centres), members[c.watchCount%len(members)])
		}
		c.watchCount, c.queryAt, isUrgent = c.watchCount+1, now.Mono+watchInterval, false
	} else {
		targets = slices.DeleteFunc(targets, c.hasFinalAnswer)
	}
	query := Query{header: header{checkID: c.id, version: c.getVersion(), isOpen: c.isOpen}, Selector: c.buildSelector()}
	for _, target := range targets {
		query.needsEvidenceOnly, query.retry, query.watchTime = c.isCleared && c.hasFinalAnswer(target), nil, 0
		if isCentre := slices.Contains(centres, target); c.isOpen && c.isLeftOut(target) {
			if !isCentre {
				query.watchTime = min(max(c.deadlineAt-now.Mono, 0), decision.MaxDeadline)
			}
			if !query.needsEvidenceOnly {
				query.retry, query.requestedRetry = &c.retry, c.requestedRetry
			}
		}
		c.checker.host.Send(target, encodeMessage(message{query: &query}), isUrgent)
	}
}

// hasFinalAnswer is false while station has not heard of the open retry, or may get the proof of an attempt.
func (c *Check) hasFinalAnswer(station fleet.StationID) bool {
	return c.hasAnswered(station) && !c.isUnlinked(station) && c.peers[station].isOpen == c.isOpen && (c.isCleared || !slices.ContainsFunc(c.states, func(state State) bool {
		return slices.Contains(state.Members, station) && c.isUnproven(&state)
	}))
}
