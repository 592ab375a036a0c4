package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// controller follows the policy in package scenario. It survives crashes of its station, and shares its clock.
type controller struct {
	station *station
	world   *scenario.World
	// scripts holds the decisions that this station has yet to open, in order of time.
	scripts   []*scenario.Decision
	known     []knownDecision
	indexByID map[decision.ID]int
	// busyUntil is the latest submission or end of an execution window that this controller knows of.
	busyUntil time.Duration
	// unconfirmed holds the indexes into known of the executed decisions with no confirmation event.
	unconfirmed []int

	// hasStream means that the event stream is open. isConnected is what the station's engine was last told.
	hasStream, isConnected bool
	// overdueAt is when the station misses the heartbeats of a controller that hangs.
	overdueAt time.Duration
	// unreadEvents and deferredCalls wait for the end of a controller outage.
	unreadEvents  []notification
	deferredCalls []event

	callState
	queryState
}

type knownDecision struct {
	id decision.ID
	// script is nil for a decision that a test opened with Simulation.Call.
	script     *scenario.Decision
	isProposed bool
	// deadline is the time of execution.
	deadline time.Duration
	// result is set at the first execute.
	result decision.Result
}

func (k *knownDecision) getRequestNumber() int {
	if k.script == nil {
		return 0
	}
	return k.script.GetRequestNumber()
}

// notification is an event on its way to the controller.
type notification struct {
	entry      history.Entry
	knownIndex int
	// isWritten means that the station has written an execute to the stream of a controller that hangs.
	isWritten bool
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

func (c *controller) isOut() bool { return c.station.hangCount+c.station.disconnectCount > 0 }

// updateConnection tells a running engine of a change. A controller that hangs keeps a stream,
// and cannot open one.
func (c *controller) updateConnection() {
	st := c.station
	if !st.isRunning() {
		return
	}
	c.hasStream = !c.isOut() || c.hasStream && st.disconnectCount == 0
	if isConnected := c.hasStream && (st.hangCount == 0 || st.now < c.overdueAt); isConnected != c.isConnected {
		c.isConnected = isConnected
		st.engine.SetControllerConnected(st.readClock(), isConnected)
	}
}

// resume catches up with a running station after a fault.
func (c *controller) resume() {
	c.updateConnection()
	c.repeatWaitingCalls()
	if c.isOut() {
		return
	}
	for index := range c.unreadEvents {
		c.readEvent(&c.unreadEvents[index])
	}
	for _, deferred := range c.deferredCalls {
		c.startCall(deferred)
	}
	c.unreadEvents, c.deferredCalls = nil, nil
}

// handleEvent reports whether it may have called the engine.
func (c *controller) handleEvent(e *decision.Event) (hasCalled bool) {
	st, spec := c.station, &e.View.Spec
	n := notification{knownIndex: c.observeSpec(spec)}
	n.entry = history.Entry{
		Kind: history.KindEvent, Request: c.known[n.knownIndex].getRequestNumber(), Decision: spec.ID, Event: e.Type, View: history.NewView(&e.View),
	}
	isExecute := e.Type == decision.EventExecute
	if isExecute {
		n.entry.EventID = e.FormatID()
	}
	if c.isOut() {
		n.isWritten = isExecute && c.hasStream && st.engine.ConfirmExecute(st.readClock(), spec.ID)
		c.unreadEvents = append(c.unreadEvents, n)
	} else {
		c.readEvent(&n)
	}
	return isExecute
}

func (c *controller) readEvent(n *notification) {
	switch eventType := n.entry.Event; {
	case eventType == decision.EventExecute:
		if !c.isExecutable(n) {
			return
		}
		c.executeAction(n.knownIndex)
	case eventType == decision.EventProposed:
		c.answerProposal(n.knownIndex)
	case scenario.IsConfirmationEvent(eventType):
		c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(index int) bool { return index == n.knownIndex })
	}
	c.station.record(n.entry)
}

func (c *controller) isExecutable(n *notification) bool {
	now := c.station.readClock()
	if n.isWritten {
		return !now.Wall.After(n.entry.View.ExecuteNotAfter)
	}
	return c.station.engine.ConfirmExecute(now, n.entry.Decision)
}

func (c *controller) executeAction(knownIndex int) {
	st, known := c.station, &c.known[knownIndex]
	if known.result != decision.ResultNone {
		return
	}
	known.result = decision.ResultSwitched
	if st.switchFailureCount > 0 {
		known.result = decision.ResultFailed
	}
	c.unconfirmed = append(c.unconfirmed, knownIndex)
	st.schedule(st.now+scenario.SwitchTime, event{kind: eventReport, index: knownIndex})
}

func (c *controller) answerProposal(knownIndex int) {
	st, known := c.station, &c.known[knownIndex]
	if known.script == nil || known.isProposed {
		return
	}
	known.isProposed = true
	if vote, delay := c.world.GetVote(known.script, st.index); vote != protocol.VoteNone && known.script.Initiator != st.index {
		st.schedule(st.now+delay, event{kind: eventVote, index: knownIndex})
	}
	if delay, isCancelling := c.world.GetCancelTime(known.script, st.index, known.deadline-st.now); isCancelling {
		st.schedule(st.now+delay, event{kind: eventCancel, index: knownIndex})
	}
}

// isAwaitingAlarm reports whether the run must go on to show that an alarm comes in time.
func (c *controller) isAwaitingAlarm(now time.Duration) bool {
	return slices.ContainsFunc(c.unconfirmed, func(index int) bool { return now <= c.known[index].deadline+history.AlarmTimeout })
}
