package sim

import (
	"errors"
	"slices"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// call is a controller's request to change something at its station.
type call struct {
	// kind is eventSubmit, eventVote, eventCancel or eventReport.
	kind   eventKind
	script *scenario.Decision
	id     decision.ID
	vote   protocol.Vote
	result decision.Result
}

// callState holds the calls in progress.
type callState struct {
	// blockedCalls wait for a paused station, and unsavedCalls for an engine.Answer.
	blockedCalls, unsavedCalls []call
	// admittedCalls are opening calls that have succeeded and have yet to read their decisions.
	admittedCalls []call
}

// entryKinds holds the history entry before each kind of call, except the opening call.
var entryKinds = [...]history.Kind{eventVote: history.KindVote, eventCancel: history.KindCancel, eventReport: history.KindReport}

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

func (c *controller) submit() {
	opening := call{kind: eventSubmit, script: c.scripts[0]}
	c.scripts = c.scripts[1:]
	c.scheduleSubmit()
	c.station.record(c.world.BuildOpenEntry(opening.script))
	if c.isOut() {
		c.answerCall(opening, history.CodeTransport)
		return
	}
	c.makeCall(opening)
}

// startCall handles an eventVote, eventCancel or eventReport.
func (c *controller) startCall(e event) {
	if c.isOut() {
		c.deferredCalls = append(c.deferredCalls, e)
		return
	}
	known := &c.known[e.index]
	started := call{kind: e.kind, script: known.script, id: known.id}
	switch e.kind {
	case eventVote:
		started.vote, _ = c.world.GetVote(known.script, c.station.index)
	case eventReport:
		started.result = known.result
	default:
	}
	c.station.record(history.Entry{Kind: entryKinds[e.kind], Decision: known.id, Vote: started.vote, Result: started.result})
	c.makeCall(started)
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
	switch now := st.readClock(); pending.kind {
	case eventSubmit:
		pending.id, err = st.engine.Open(now, c.world.BuildRequest(pending.script))
	case eventVote:
		err = st.engine.CastVote(now, pending.id, pending.vote, "")
	case eventCancel:
		err = st.engine.Cancel(now, pending.id, "", "")
	default:
		err = st.engine.ReportResult(now, pending.id, pending.result)
	}
	if err != nil || st.engine.IsSaved(pending.id) {
		c.answerCall(pending, getErrorCode(err))
		return
	}
	c.unsavedCalls = append(c.unsavedCalls, pending)
	if pending.kind == eventSubmit {
		// The answer that makes the deadline known may be a few windows away.
		c.busyUntil = max(c.busyUntil, st.now+st.sim.refusalTimeout+decision.ExecuteWindow)
	}
}

// makeBlockedCalls makes the calls that waited for a pause to end. An opening call that is still
// blocked after the last deadline has timed out.
func (c *controller) makeBlockedCalls() {
	blocked := c.blockedCalls
	c.blockedCalls = nil
	for _, pending := range blocked {
		if c.station.sim.isFinishing && pending.kind == eventSubmit {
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
		case pending.kind == eventSubmit && answer.Err == nil:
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

// answerCall records the end of a call, and repeats it if the policy says so. code is empty on success.
func (c *controller) answerCall(answered call, code decision.ErrorCode) {
	if answered.kind == eventSubmit {
		c.answerOpeningCall(answered, code)
		return
	}
	st := c.station
	st.record(history.Entry{Kind: entryKinds[answered.kind].GetAnswerKind(), Decision: answered.id, Vote: answered.vote, Result: answered.result, Error: code})
	if code == "" {
		return
	}
	index, now := c.indexByID[answered.id], st.readClock().Wall
	if executeAt := Epoch.Add(c.known[index].deadline); answered.kind == eventVote && scenario.ShouldRetryVote(code, now, executeAt) ||
		answered.kind == eventReport && scenario.ShouldRetryReport(code, now, executeAt) {
		st.schedule(st.now+scenario.RetryInterval, event{kind: answered.kind, index: index})
	}
}

func (c *controller) answerOpeningCall(answered call, code decision.ErrorCode) {
	st := c.station
	entry := history.Entry{Kind: history.KindOpened, Request: answered.script.GetRequestNumber(), Error: code}
	if code == "" {
		if view, err := st.engine.Get(st.readClock(), answered.id); err != nil {
			entry.Error = getErrorCode(err)
		} else {
			entry.Decision, entry.View = answered.id, history.NewView(&view)
			c.observeSpec(&view.Spec)
		}
	}
	st.sim.isRefused[answered.script.Index] = code == decision.CodeBusy || code == decision.CodeInfeasible
	st.record(entry)
}
