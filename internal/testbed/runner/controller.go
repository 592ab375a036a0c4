package runner

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const listPageSize = 1000

// controller plays one station's part of the script, with the policy that package scenario states.
// It outlives restarts of its station.
type controller struct {
	*Station
	run *run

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
		ExecuteAt: answer.ExecuteAt, ExecuteNotAfter: answer.ExecuteNotAfter, VoteBy: answer.VoteBy,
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
	answer, err := c.Client.Open(ctx, client.OpenRequest{
		Members: request.Members, Action: request.Action, Vote: client.Vote(request.Vote), Rounds: request.Rounds,
		MaxRisk: request.MaxRisk, Deadline: client.Duration(request.Deadline), RideThrough: client.Duration(request.RideThrough),
		IdempotencyKey: request.IdempotencyKey,
	})
	entry := &history.Entry{Kind: history.KindOpened, Request: script.GetRequestNumber(), Error: toErrorCode(err)}
	if err != nil {
		c.record(entry)
		return
	}
	c.recordAnswer(entry, &answer)
}

// listen handles the station's events until ctx ends.
func (c *controller) listen(ctx context.Context) {
	stream := c.Client.NewStream(ctx, client.StreamOptions{Role: client.RoleController})
	defer stream.Close()
	for {
		event, err := stream.Next()
		if err != nil {
			if ctx.Err() == nil {
				c.run.fail(err)
			}
			return
		}
		entry := &history.Entry{Kind: history.KindEvent, Event: decision.EventType(event.Type), EventID: event.ID}
		c.recordAnswer(entry, &event.Decision)
		if event.Type != client.EventProposed || entry.Request == 0 {
			continue
		}
		script := &c.run.world.Decisions[entry.Request-1]
		if vote, delay := c.run.world.GetVote(script, c.Index); vote != protocol.VoteNone && script.Initiator != c.Index {
			call := history.Entry{Request: entry.Request, Decision: entry.Decision, Vote: vote}
			executeAt := event.Decision.ExecuteAt
			c.run.tasks.Go(func() { c.castVote(ctx, call, delay, executeAt) })
		}
	}
}

func (c *controller) castVote(ctx context.Context, entry history.Entry, delay time.Duration, executeAt time.Time) {
	for ; sleepFor(ctx, delay); delay = scenario.VoteRetryInterval {
		entry.Kind, entry.Error = history.KindVote, ""
		c.record(&entry)
		_, err := c.Client.Vote(ctx, entry.Decision.String(), client.Vote(entry.Vote))
		entry.Kind, entry.Error = history.KindVoted, toErrorCode(err)
		c.record(&entry)
		if !scenario.ShouldRetryVote(entry.Error, time.Now(), executeAt) {
			return
		}
	}
}

// followRestart queries the station's decisions as soon as it answers, and records when it is ready.
func (c *controller) followRestart(ctx context.Context) {
	if c.WaitUntilServing(ctx) != nil {
		return
	}
	c.run.tasks.Go(func() { _, _ = c.queryAll(ctx) }) // The final query repeats whatever fails here.
	if c.waitUntil(ctx, "ready", c.checkReady) == nil {
		c.record(&history.Entry{Kind: history.KindReady})
	}
}

func (c *controller) addKnown(id decision.ID, request int) {
	c.knownMutex.Lock()
	defer c.knownMutex.Unlock()
	c.known[id] = request
}

// queryAll records the station's answer for every decision that it lists or that the controller
// knows of. It returns the decisions whose answers are not final.
func (c *controller) queryAll(ctx context.Context) (unsettled map[decision.ID]int, err error) {
	c.knownMutex.Lock()
	unsettled = maps.Clone(c.known)
	c.knownMutex.Unlock()
	for request := (client.ListRequest{Limit: listPageSize}); ; {
		page, err := c.Client.List(ctx, request)
		if err != nil {
			return nil, err
		}
		for index := range page.Decisions {
			entry := &history.Entry{Kind: history.KindResult}
			c.recordAnswer(entry, &page.Decisions[index])
			if unsettled[entry.Decision] = entry.Request; scenario.IsFinalStatus(entry.View.Status) {
				delete(unsettled, entry.Decision)
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return unsettled, c.queryEach(ctx, unsettled)
		}
	}
}

// queryEach gets the decisions one by one, and deletes those whose answers are final.
func (c *controller) queryEach(ctx context.Context, unsettled map[decision.ID]int) error {
	for _, id := range slices.Collect(maps.Keys(unsettled)) {
		answer, err := c.Client.Get(ctx, id.String(), 0)
		entry := &history.Entry{Kind: history.KindResult, Request: unsettled[id], Decision: id, Error: toErrorCode(err)}
		switch entry.Error {
		case "":
			c.recordAnswer(entry, &answer)
		case history.CodeTransport:
			return err
		default:
			c.record(entry)
		}
		if entry.Error == decision.CodeNotFound || err == nil && scenario.IsFinalStatus(entry.View.Status) {
			delete(unsettled, id)
		}
	}
	return nil
}

// recordDisk records what the disk of a killed station holds.
func (c *controller) recordDisk() error {
	err := c.scanDisk(func(record *decision.Record) {
		entry := &history.Entry{Kind: history.KindDisk, Decision: record.Spec.ID, View: history.View{Status: history.GetDiskStatus(record)}}
		if script := c.run.world.FindDecision(record.Spec.Action); script != nil {
			entry.Request = script.GetRequestNumber()
			c.run.addDecision(entry.Decision, script, record.Spec.ExecuteNotAfter())
		}
		c.record(entry)
	})
	if err == nil {
		c.record(&history.Entry{Kind: history.KindDiskRead})
	}
	return err
}
