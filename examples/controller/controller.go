package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// voteTimeout is shorter than the execution window, so a stalled vote cannot make an execute stale.
const voteTimeout = time.Second

type controller struct {
	station    *client.Client
	switchgear switchgear
	logger     *slog.Logger
	statePath  string
	state      state
}

func newController(station *client.Client, directory string, logger *slog.Logger) (*controller, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	c := &controller{station: station, switchgear: switchgear{directory}, logger: logger, statePath: filepath.Join(directory, "state.json")}
	return c, c.state.load(c.statePath)
}

// run handles events until ctx ends or an error makes it unsafe to continue.
func (c *controller) run(ctx context.Context) error {
	if err := c.finishSwitching(); err != nil {
		return err
	}
	stream := c.station.NewStream(ctx, client.StreamOptions{
		Role:         client.RoleController,
		State:        c.state.Stream,
		OnDisconnect: func(err error) { c.logger.Warn("reconnecting", "error", err) },
	})
	defer stream.Close()
	for {
		event, err := stream.Next()
		if err != nil {
			return err
		}
		if err := c.handleEvent(ctx, event); err != nil {
			return err
		}
		// One write records an execute as handled and as still to be carried out.
		c.state.Stream = stream.GetState()
		if err := c.state.save(c.statePath); err != nil {
			return err
		}
		if err := c.finishSwitching(); err != nil {
			return err
		}
	}
}

// handleEvent must be idempotent, because an event is repeated after a crash before the next save.
func (c *controller) handleEvent(ctx context.Context, event client.Event) error {
	decision := event.Decision
	logger := c.logger.With("decision", decision.ID, "action", decision.Action)
	switch event.Type {
	case client.EventProposed:
		return c.castVote(ctx, decision, logger)
	case client.EventDecided, client.EventReconciled:
		logger.Info(string(event.Type), "outcome", decision.Outcome, "reason", decision.Reason, "group", decision.Group)
		// While the group is uncertain another member may switch, so the interlock is left to expire.
		if decision.Group == client.GroupAllNoGo || decision.Test {
			c.state.releaseInterlock(decision.ID)
		}
	case client.EventExecute:
		c.state.Switching = &decision
	case client.EventMissed, client.EventSplit, client.EventUnsaved, client.EventExecuteExpired:
		logger.Error("ALARM", "type", event.Type, "member", event.Member)
	}
	return nil
}

func (c *controller) castVote(ctx context.Context, decision client.Decision, logger *slog.Logger) error {
	if decision.Vote == client.VoteNo || time.Now().After(decision.ExecuteNotAfter) {
		return nil
	}
	vote := client.VoteNo
	if c.state.holdsInterlock(decision.ID) || (c.switchgear.isAvailable() && c.state.isInterlockFree()) {
		// The interlock is on disk before the YES leaves, so a restart cannot promise it twice.
		vote, c.state.Interlock = client.VoteYes, &interlock{DecisionID: decision.ID, ExpiresAt: decision.ExecuteNotAfter}
		if err := c.state.save(c.statePath); err != nil {
			return err
		}
	}
	if decision.Vote == client.VoteYes && vote == client.VoteNo {
		logger.Error("ALARM", "type", "the opening request voted yes, but the interlock is not available")
		return nil
	}
	voteCtx, cancel := context.WithTimeout(ctx, voteTimeout)
	defer cancel()
	if _, err := c.station.Vote(voteCtx, decision.ID, vote); err != nil {
		// The vote may still have been saved, so the interlock stays held until the result.
		logger.Warn("vote failed", "vote", vote, "error", err)
	} else {
		logger.Info("voted", "vote", vote)
	}
	return ctx.Err() // On shutdown the cursor must not pass a proposal that may have no vote.
}

// finishSwitching carries out a saved execute. After a crash, reading the switchgear back tells
// whether it has already operated.
func (c *controller) finishSwitching() error {
	decision := c.state.Switching
	if decision == nil {
		return nil
	}
	logger := c.logger.With("decision", decision.ID, "action", decision.Action)
	hasOperated, err := c.switchgear.hasOperated(decision.ID)
	switch {
	case err != nil:
		return err
	case hasOperated:
	case time.Now().After(decision.ExecuteNotAfter):
		logger.Error("ALARM", "type", client.EventExecuteExpired)
	default:
		if err := c.switchgear.operate(decision.ID, decision.Action); err != nil {
			return err
		}
		logger.Info("switched")
	}
	c.state.Switching = nil
	c.state.releaseInterlock(decision.ID)
	return c.state.save(c.statePath)
}
