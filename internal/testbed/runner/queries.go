package runner

import (
	"context"
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const listPageSize = 1000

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
	if c.IsCentre() {
		return nil, nil
	}
	c.knownMutex.Lock()
	unsettled = maps.Clone(c.known)
	c.knownMutex.Unlock()
	err = c.visitDecisions(ctx, func(answer *client.Decision) {
		entry := &history.Entry{Kind: history.KindResult}
		c.recordAnswer(entry, answer)
		if unsettled[entry.Decision] = entry.Request; scenario.IsFinalStatus(entry.View.Status) {
			delete(unsettled, entry.Decision)
		}
	})
	if err != nil {
		return nil, err
	}
	return unsettled, c.queryEach(ctx, unsettled)
}

// visitDecisions lists all of the node's decisions.
func (c *controller) visitDecisions(ctx context.Context, visit func(*client.Decision)) error {
	for request := (client.ListRequest{Limit: listPageSize}); ; {
		page, err := c.Client.List(ctx, request)
		if err != nil {
			return err
		}
		for index := range page.Decisions {
			visit(&page.Decisions[index])
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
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
	entries, err := c.readDisk()
	for index := range entries {
		c.record(&entries[index])
	}
	return err
}

// readDisk returns the history entries of a killed station's disk, with no Station and no Time.
func (c *controller) readDisk() (entries []history.Entry, err error) {
	err = c.scanDisk(func(record *decision.Record) {
		entry := history.Entry{Kind: history.KindDisk, Decision: record.Spec.ID, View: history.View{Status: history.GetDiskStatus(record)}}
		if script := c.run.world.FindDecision(record.Spec.Action); script != nil {
			entry.Request = script.GetRequestNumber()
			c.run.addDecision(entry.Decision, script, record.Spec.ExecuteNotAfter())
		}
		entries = append(entries, entry)
	})
	if err != nil {
		return nil, err
	}
	return append(entries, history.Entry{Kind: history.KindDiskRead}), nil
}
