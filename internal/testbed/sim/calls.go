package sim

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// call is a controller's request to change something at its station.
type call struct {
	// started is set once the engine has the call.
	started *engine.Call
	// kind is eventSubmit, eventVote, eventCancel or eventReport.
	kind   eventKind
	script *scenario.Decision
	id     decision.ID
	vote   protocol.Vote
	result decision.Result
}

// callState holds the calls in progress.
type callState struct {
	// waitingCalls wait for a paused station, and unsavedCalls for the end of their engine.Call.
	waitingCalls, unsavedCalls []call
}

// entryKinds holds the history entry before each kind of call, except the opening call.
var entryKinds = [...]history.Kind{eventVote: history.KindVote, eventCancel: history.KindCancel, eventReport: history.KindReport}

// getErrorCode returns the code that an API client would see, which is empty for nil.
func getErrorCode(err error) decision.ErrorCode {
	if err == nil {
		return ""
	}
	return cmp.Or(decision.GetErrorCode(err), history.CodeTransport)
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
		c.waitingCalls = append(c.waitingCalls, pending)
		return
	}
	switch now := st.readClock(); pending.kind {
	case eventSubmit:
		pending.started = st.engine.Open(now, c.world.BuildRequest(pending.script))
	case eventVote:
		pending.started = st.engine.CastVote(now, pending.id, decision.Ballot{Vote: pending.vote, MaxSkew: pending.script.MaxSkew})
	case eventCancel:
		pending.started = st.engine.Cancel(now, engine.Subject{ID: pending.id}, "", "")
	default:
		pending.started = st.engine.ReportResult(now, pending.id, pending.result)
	}
	if pending.started.IsDone && (pending.kind == eventVote || pending.kind == eventReport) {
		c.answerCall(pending, getErrorCode(pending.started.Err))
		return
	}
	if c.unsavedCalls = append(c.unsavedCalls, pending); pending.kind == eventSubmit && !pending.started.IsDone {
		// The answer that makes the deadline known may be a few windows away.
		c.busyUntil = max(c.busyUntil, st.now+st.sim.refusalTimeout+decision.ExecuteWindow)
	}
}

// repeatWaitingCalls follows a pause. An opening call that still waits after the last
// deadline has timed out.
func (c *controller) repeatWaitingCalls() {
	waiting := c.waitingCalls
	c.waitingCalls = nil
	for _, pending := range waiting {
		if c.station.sim.isFinishing && pending.kind == eventSubmit {
			c.answerCall(pending, history.CodeTransport)
		} else {
			c.makeCall(pending)
		}
	}
}

// handleAnswers records the calls that have ended. It does not call the engine.
func (c *controller) handleAnswers() {
	c.unsavedCalls = slices.DeleteFunc(c.unsavedCalls, func(pending call) bool {
		switch started := pending.started; {
		case !started.IsDone:
			return false
		case started.Err != nil || pending.kind != eventSubmit:
			c.answerCall(pending, getErrorCode(started.Err))
		default:
			c.observeSpec(&started.View.Spec)
			c.station.record(history.Entry{Kind: history.KindOpened, Request: pending.script.GetRequestNumber(), Decision: started.ID, View: history.NewView(&started.View)})
		}
		return true
	})
}

func (c *controller) abortCalls() {
	for _, pending := range slices.Concat(c.unsavedCalls, c.waitingCalls) {
		c.answerCall(pending, history.CodeTransport)
	}
	c.callState = callState{}
}

// answerCall records the end of a call, and repeats it if the policy says so. code is empty on success,
// except that handleAnswers records a successful opening call.
func (c *controller) answerCall(answered call, code decision.ErrorCode) {
	st := c.station
	if answered.kind == eventSubmit {
		st.sim.isRefused[answered.script.Index] = code == decision.CodeBusy || code == decision.CodeInfeasible
		st.record(history.Entry{Kind: history.KindOpened, Request: answered.script.GetRequestNumber(), Error: code})
		return
	}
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
