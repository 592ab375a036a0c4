package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// queryBatchSize queries every queryInterval bound the history entries of one window.
	queryBatchSize     = 16
	queryInterval      = 20 * time.Millisecond
	queryRetryInterval = 500 * time.Millisecond
)

// controller follows the policy in package scenario. It survives crashes of its station.
type controller struct {
	station *station
	world   *scenario.World
	// scripts holds the decisions that this station has yet to open, in order of time.
	scripts   []*scenario.Decision
	known     []knownDecision
	indexByID map[decision.ID]int
	// busyUntil is the latest submission or end of an execution window that this controller knows of.
	busyUntil time.Duration

	// blockedCalls wait for a paused station, and unsavedCalls for an engine.Answer.
	blockedCalls, unsavedCalls, admittedCalls []call

	// queries and retries hold indexes into known. While either has any, an eventQuery is scheduled.
	queries, retries []int
	// retryUntil is zero before the final queries.
	retryUntil time.Duration
}

type knownDecision struct {
	id decision.ID
	// script is nil for a decision that a test opened with Simulation.Call.
	script     *scenario.Decision
	isProposed bool
	// deadline is the time of execution.
	deadline time.Duration
}

// call is an opening call if vote is VoteNone, and a voting call otherwise.
type call struct {
	script *scenario.Decision
	id     decision.ID
	vote   protocol.Vote
}

func getRequestNumber(script *scenario.Decision) int {
	if script == nil {
		return 0
	}
	return script.GetRequestNumber()
}

// getErrorCode returns the code that an API client would see, which is empty for nil.
func getErrorCode(err error) decision.ErrorCode {
	if err == nil {
		return ""
	}
	if refusal, ok := errors.AsType[*decision.Error](err); ok {
		return refusal.Code
	}
	return history.CodeTransport
}

// track returns the index in known of a decision, which it adds if necessary.
func (c *controller) track(id decision.ID, script *scenario.Decision) int {
	index, found := c.indexByID[id]
	if !found {
		index = len(c.known)
		c.indexByID[id], c.known = index, append(c.known, knownDecision{id: id})
	}
	if script != nil {
		c.known[index].script = script
	}
	return index
}

func (c *controller) startLoad() {
	if len(c.scripts) == 0 {
		return
	}
	slices.SortStableFunc(c.scripts, func(a, b *scenario.Decision) int { return cmp.Compare(a.At, b.At) })
	c.busyUntil = max(c.busyUntil, c.station.sim.loadStart+c.scripts[len(c.scripts)-1].At+1)
	c.scheduleSubmit()
}

func (c *controller) scheduleSubmit() {
	if len(c.scripts) > 0 {
		c.station.schedule(c.station.sim.loadStart+c.scripts[0].At, event{kind: eventSubmit})
	}
}

func (c *controller) submit() {
	script := c.scripts[0]
	c.scripts = c.scripts[1:]
	c.scheduleSubmit()
	c.station.record(c.world.BuildOpenEntry(script))
	c.makeCall(call{script: script})
}

func (c *controller) castVote(knownIndex int) {
	known := c.known[knownIndex]
	vote, _ := c.world.GetVote(known.script, c.station.index)
	c.station.record(history.Entry{Kind: history.KindVote, Decision: known.id, Vote: vote})
	c.makeCall(call{script: known.script, id: known.id, vote: vote})
}

func (c *controller) makeCall(pending call) {
	st := c.station
	if st.engine == nil {
		c.answerCall(pending, history.CodeTransport)
		return
	}
	if !st.isRunning() {
		c.blockedCalls = append(c.blockedCalls, pending)
		return
	}
	var err error
	if pending.vote == protocol.VoteNone {
		pending.id, err = st.engine.Open(st.readClock(), c.world.BuildRequest(pending.script))
	} else {
		err = st.engine.CastVote(st.readClock(), pending.id, pending.vote, "")
	}
	switch {
	case err != nil:
		c.answerCall(pending, getErrorCode(err))
	case st.engine.IsSaved(pending.id):
		c.answerCall(pending, "")
	default:
		c.unsavedCalls = append(c.unsavedCalls, pending)
		// The sync that makes the deadline known may be a few windows away.
		c.busyUntil = max(c.busyUntil, st.now+decision.ExecuteWindow)
	}
}

// makeBlockedCalls makes the calls that waited for a pause to end. An opening call that is still
// blocked after the last deadline has timed out.
func (c *controller) makeBlockedCalls() {
	blocked := c.blockedCalls
	c.blockedCalls = nil
	for _, pending := range blocked {
		if c.station.sim.isFinishing && pending.vote == protocol.VoteNone {
			c.answerCall(pending, history.CodeTransport)
		} else {
			c.makeCall(pending)
		}
	}
}

// handleAnswer ends the calls that wait for the decision. It does not call the engine, so it leaves
// the opening calls that succeeded to finishAdmittedCalls.
func (c *controller) handleAnswer(answer engine.Answer) {
	c.unsavedCalls = slices.DeleteFunc(c.unsavedCalls, func(pending call) bool {
		switch {
		case pending.id != answer.ID:
			return false
		case pending.vote == protocol.VoteNone && answer.Err == nil:
			c.admittedCalls = append(c.admittedCalls, pending)
		default:
			c.answerCall(pending, getErrorCode(answer.Err))
		}
		return true
	})
}

func (c *controller) finishAdmittedCalls() {
	for _, admitted := range c.admittedCalls {
		c.answerCall(admitted, "")
	}
	c.admittedCalls = c.admittedCalls[:0]
}

func (c *controller) abortCalls() {
	for _, pending := range slices.Concat(c.unsavedCalls, c.blockedCalls) {
		c.answerCall(pending, history.CodeTransport)
	}
	c.unsavedCalls, c.blockedCalls = nil, nil
}

// answerCall records the end of a call. code is empty on success.
func (c *controller) answerCall(answered call, code decision.ErrorCode) {
	st := c.station
	if answered.vote != protocol.VoteNone {
		st.record(history.Entry{Kind: history.KindVoted, Decision: answered.id, Vote: answered.vote, Error: code})
		if code != "" {
			c.retryVote(c.indexByID[answered.id], code)
		}
		return
	}
	entry := history.Entry{Kind: history.KindOpened, Request: answered.script.GetRequestNumber(), Error: code}
	if code == "" {
		if view, err := st.engine.Get(st.readClock(), answered.id); err != nil {
			entry.Error = getErrorCode(err)
		} else {
			entry.Decision, entry.View = answered.id, history.NewView(&view)
			c.observeSpec(&view.Spec)
		}
	}
	st.record(entry)
}

func (c *controller) retryVote(knownIndex int, code decision.ErrorCode) {
	if st := c.station; scenario.ShouldRetryVote(code, Epoch.Add(st.now), Epoch.Add(c.known[knownIndex].deadline)) {
		st.schedule(st.now+scenario.VoteRetryInterval, event{kind: eventVote, index: knownIndex})
	}
}

// observeSpec tracks a decision and extends the run to its execution window. It returns the index in known.
func (c *controller) observeSpec(spec *decision.Spec) int {
	index := c.track(spec.ID, c.world.FindDecision(spec.Action))
	if known := &c.known[index]; known.deadline == 0 && spec.Rounds > 0 {
		// The second term keeps an initiator whose clock is far ahead from prolonging the run.
		st := c.station
		known.deadline = min(spec.ExecuteAt().Sub(Epoch)-min(st.clockOffset, 0), st.now+spec.Deadline+st.sim.config.Settings.MaxClockError)
		c.busyUntil = max(c.busyUntil, known.deadline+decision.ExecuteWindow)
	}
	return index
}

// handleEvent reports whether it called the engine.
func (c *controller) handleEvent(e *decision.Event) (hasCalled bool) {
	st, spec := c.station, &e.View.Spec
	index := c.observeSpec(spec)
	known := &c.known[index]
	entry := history.Entry{
		Kind: history.KindEvent, Request: getRequestNumber(known.script), Decision: spec.ID, Event: e.Type, View: history.NewView(&e.View),
	}
	switch e.Type {
	case decision.EventExecute:
		if st.engine.ConfirmExecute(st.readClock(), spec.ID) {
			entry.EventID = e.FormatID()
			st.record(entry)
		}
		return true
	case decision.EventProposed:
		if script := known.script; script != nil && !known.isProposed && script.Initiator != st.index {
			if vote, delay := c.world.GetVote(script, st.index); vote != protocol.VoteNone {
				st.schedule(st.now+delay, event{kind: eventVote, index: index})
			}
		}
		known.isProposed = true
	}
	st.record(entry)
	return false
}

func (c *controller) isQuerying() bool { return len(c.queries)+len(c.retries) > 0 }

func (c *controller) startFinalQueries(now time.Duration) {
	c.retryUntil = now + scenario.FinalQueryTimeout
	c.queryAll(now)
}

// queryAll starts a query of every known decision, in place of any queries in progress.
func (c *controller) queryAll(now time.Duration) {
	if !c.isQuerying() && len(c.known) > 0 {
		c.station.schedule(now, event{kind: eventQuery})
	}
	c.queries, c.retries = make([]int, len(c.known)), nil
	for index := range c.queries {
		// Newest first: those may still be live after a restart.
		c.queries[index] = len(c.known) - 1 - index
	}
}

func (c *controller) runQueries() {
	st := c.station
	batch := c.queries[:min(len(c.queries), queryBatchSize)]
	c.queries = c.queries[len(batch):]
	for _, index := range batch {
		if !c.query(&c.known[index]) && st.now < c.retryUntil {
			c.retries = append(c.retries, index)
		}
	}
	switch {
	case len(c.queries) > 0:
		st.schedule(st.now+queryInterval, event{kind: eventQuery})
	case len(c.retries) > 0:
		c.queries, c.retries = c.retries, nil
		st.schedule(st.now+queryRetryInterval, event{kind: eventQuery})
	}
}

// query records a decision's result, and reports whether it is final.
func (c *controller) query(known *knownDecision) (isFinal bool) {
	st := c.station
	entry := history.Entry{Kind: history.KindResult, Request: getRequestNumber(known.script), Decision: known.id, Error: history.CodeTransport}
	if st.isRunning() {
		if view, err := st.engine.Get(st.readClock(), known.id); err != nil {
			entry.Error = getErrorCode(err)
			isFinal = entry.Error == decision.CodeNotFound
		} else {
			entry.Error, entry.View, isFinal = "", history.NewView(&view), scenario.IsFinalStatus(view.Status)
		}
	}
	st.record(entry)
	return isFinal
}
