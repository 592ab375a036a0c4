package runner

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// controller plays one station's part of the script, with the policy that package scenario states.
// It outlives restarts of its station.
type controller struct {
	*Station
	run *run

	switchFailureCount atomic.Int32

	// historyMutex keeps the station's entries in order of time.
	historyMutex sync.Mutex

	knownMutex sync.Mutex
	// known maps the IDs of the station's decisions, as far as any controller of this host has seen
	// them, to their request numbers.
	known map[decision.ID]int
}

func (c *controller) record(entry *history.Entry) {
	c.historyMutex.Lock()
	defer c.historyMutex.Unlock()
	entry.Station = c.Index
	c.run.record(entry)
}

// recordAnswer records entry together with what the station said of a decision.
func (c *controller) recordAnswer(entry *history.Entry, answer *client.Decision) {
	var err error
	if entry.Decision, err = decision.ParseID(answer.ID); err != nil {
		c.run.fail(err)
		return
	}
	entry.View = history.View{
		Status: decision.Status(answer.Outcome), Reason: decision.Reason(answer.Reason),
		Group: protocol.Group(answer.Group), Execution: decision.Execution(answer.Execution),
		Rounds: answer.Rounds, SplitBound: answer.SplitBound, PredictedGo: answer.PredictedGo,
		ExecuteAt: answer.ExecuteAt, ExecuteNotAfter: answer.ExecuteNotAfter, VoteBy: answer.VoteBy, CommitAt: answer.CommitAt,
		Confirmation: decision.Confirmation(answer.Confirmation), UnreachableCount: len(answer.Unreachable),
	}
	if script := c.run.world.FindDecision(answer.Action); script != nil {
		entry.Request = script.GetRequestNumber()
		c.run.addDecision(entry.Decision, script, answer.ExecuteNotAfter)
	}
	c.record(entry)
}

// toErrorCode returns history.CodeTransport for any failure after which the call may have taken effect.
func toErrorCode(err error) decision.ErrorCode {
	_, isIndeterminate := errors.AsType[*client.IndeterminateError](err)
	switch code := client.GetErrorCode(err); {
	case err == nil:
		return ""
	case isIndeterminate || code == "" || code == client.CodeTimeout || code == client.CodeInternal:
		return history.CodeTransport
	default:
		return decision.ErrorCode(code)
	}
}

func (c *controller) openDecision(ctx context.Context, script *scenario.Decision) {
	request := c.run.world.BuildRequest(script)
	call := c.run.world.BuildOpenEntry(script)
	c.record(&call)
	if c.outage.isActive() {
		c.record(&history.Entry{Kind: history.KindOpened, Request: script.GetRequestNumber(), Error: history.CodeTransport})
		return
	}
	answer, err := c.Client.Open(ctx, client.OpenRequest{
		Members: request.Members, Action: request.Action, Vote: client.Vote(request.Vote), Rounds: request.Rounds,
		MaxRisk: request.MaxRisk, Deadline: client.Duration(request.Deadline), RideThrough: client.Duration(request.RideThrough),
		VoteTime: client.Duration(request.VoteTime), IdempotencyKey: request.IdempotencyKey, IsNewKey: true,
		Execution: client.ExecutionMode(request.Timing), MaxSkew: client.Duration(request.MaxSkew),
		Priority: client.Priority(request.Priority), CancelTime: (*client.Duration)(request.CancelTime), MinGo: request.MinGo,
	})
	entry := &history.Entry{Kind: history.KindOpened, Request: script.GetRequestNumber(), Error: toErrorCode(err)}
	if err != nil {
		c.record(entry)
		return
	}
	c.recordAnswer(entry, &answer)
}

// readClock returns the controller's wall clock, which is its station's.
func (c *controller) readClock() time.Time {
	return time.Now().Add(time.Duration(c.faults.clockOffset.Load()))
}

// listen handles the station's events until ctx ends.
func (c *controller) listen(ctx context.Context) {
	if c.IsCentre() {
		c.observeCentre(ctx)
		return
	}
	var state client.StreamState
	for c.outage.waitForEnd(ctx) {
		streamCtx, disconnect := context.WithCancel(ctx)
		c.outage.setDisconnect(disconnect)
		stream := c.Client.NewStream(streamCtx, client.StreamOptions{Role: client.RoleController, State: state, Now: c.readClock, CheckLiveness: c.outage.checkLiveness})
		if err := c.readStream(ctx, stream); streamCtx.Err() == nil {
			c.run.fail(err)
		}
		state = stream.GetState()
		stream.Close()
		disconnect()
	}
}

func (c *controller) readStream(ctx context.Context, stream *client.Stream) error {
	for {
		event, err := stream.Next()
		if err != nil {
			return err
		}
		if c.outage.isActive() {
			if !c.outage.waitForEnd(ctx) {
				return ctx.Err()
			}
			if event.Type == client.EventExecute && time.Now().After(event.ExpiresAt) {
				event.Type = client.EventExecuteExpired
			}
		}
		c.handleEvent(ctx, &event)
	}
}

func (c *controller) handleEvent(ctx context.Context, event *client.Event) {
	entry := &history.Entry{Kind: history.KindEvent, Event: decision.EventType(event.Type), EventID: event.ID}
	c.recordAnswer(entry, &event.Decision)
	call := history.Entry{Request: entry.Request, Decision: entry.Decision}
	executeAt := event.Decision.ExecuteAt
	switch {
	case entry.Event == decision.EventExecute:
		c.run.awaitAlarm(c.Index, entry.Decision)
		if call.Result = decision.ResultSwitched; c.switchFailureCount.Load() > 0 {
			call.Result = decision.ResultFailed
		}
		c.run.tasks.Go(func() { c.reportResult(ctx, call, executeAt) })
	case scenario.IsConfirmationEvent(entry.Event):
		c.run.cancelAlarmWait(c.Index, entry.Decision)
	case entry.Event == decision.EventProposed && entry.Request > 0:
		script := &c.run.world.Decisions[entry.Request-1]
		if vote, delay := c.run.world.GetVote(script, c.Index); vote != protocol.VoteNone && script.Initiator != c.Index {
			c.run.tasks.Go(func() {
				c.castVote(ctx, call, client.VoteRequest{Vote: client.Vote(vote), MaxSkew: client.Duration(script.MaxSkew)}, delay, executeAt)
			})
		}
		if delay, isCancelling := c.run.world.GetCancelTime(script, c.Index, executeAt.Sub(c.readClock())); isCancelling {
			c.run.tasks.Go(func() { c.cancelDecision(ctx, call, delay) })
		}
	}
}

// makeCall waits for delay and for the end of any outage, and then records a call and its answer. It
// returns the error code, which is empty on success and once ctx has ended.
func (c *controller) makeCall(ctx context.Context, entry history.Entry, delay time.Duration, call func(id string) error) decision.ErrorCode {
	if !sleepFor(ctx, delay) || !c.outage.waitForEnd(ctx) {
		return ""
	}
	c.record(&entry)
	err := call(entry.Decision.String())
	entry.Kind, entry.Error = entry.Kind.GetAnswerKind(), toErrorCode(err)
	c.record(&entry)
	return entry.Error
}

func (c *controller) castVote(ctx context.Context, entry history.Entry, vote client.VoteRequest, delay time.Duration, executeAt time.Time) {
	entry.Kind, entry.Vote = history.KindVote, protocol.Vote(vote.Vote)
	call := func(id string) error { return c.Client.SubmitVote(ctx, id, vote) }
	for scenario.ShouldRetryVote(c.makeCall(ctx, entry, delay, call), c.readClock(), executeAt) {
		delay = scenario.RetryInterval
	}
}

func (c *controller) cancelDecision(ctx context.Context, entry history.Entry, delay time.Duration) {
	entry.Kind = history.KindCancel
	c.makeCall(ctx, entry, delay, func(id string) error {
		_, err := c.Client.Cancel(ctx, id, "")
		return err
	})
}

func (c *controller) reportResult(ctx context.Context, entry history.Entry, executeAt time.Time) {
	entry.Kind = history.KindReport
	call := func(id string) error { return c.Client.SubmitResult(ctx, id, client.Result(entry.Result)) }
	for delay := scenario.SwitchTime; scenario.ShouldRetryReport(c.makeCall(ctx, entry, delay, call), c.readClock(), executeAt); {
		delay = scenario.RetryInterval
	}
}
