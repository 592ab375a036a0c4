package main

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

const (
	// callTimeout is shorter than the execution window, so a stalled call cannot make an execute stale.
	callTimeout = time.Second
	// reportRetryInterval applies while the station is down or cannot save a result.
	reportRetryInterval = 250 * time.Millisecond
)

type controller struct {
	station    *client.Client
	switchgear switchgear
	logger     *slog.Logger
	directory  string
	state      state
}

func newController(station *client.Client, directory string, logger *slog.Logger) (*controller, error) {
	c := &controller{station: station, switchgear: switchgear{directory}, logger: logger, directory: directory}
	return c, c.state.load(c.getStatePath())
}

func (c *controller) getStatePath() string { return filepath.Join(c.directory, "state.json") }

func (c *controller) saveState() error { return c.state.save(c.getStatePath()) }

// run handles events until ctx ends or an error makes it unsafe to continue.
func (c *controller) run(ctx context.Context) error {
	stream := c.station.NewStream(ctx, client.StreamOptions{
		Role:         client.RoleController,
		State:        c.state.Stream,
		OnDisconnect: func(err error) { c.logger.Warn("reconnecting", "error", err) },
	})
	defer stream.Close()
	for {
		if err := c.finishOperation(ctx); err != nil {
			return err
		}
		event, err := stream.Next()
		if err != nil {
			return err
		}
		if err := c.handleEvent(ctx, event); err != nil {
			return err
		}
		// One write records an execute as handled and as still to be carried out.
		c.state.Stream = stream.GetState()
		if err := c.saveState(); err != nil {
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
	case client.EventDecided, client.EventReconciled, client.EventCompleted:
		logger.Info(string(event.Type), "outcome", decision.Outcome, "reason", decision.Reason, "note", decision.Note, "group", decision.Group)
		c.releaseIfSettled(decision)
	case client.EventExecute:
		c.state.Operation = &operation{DecisionID: decision.ID, Action: decision.Action, ExpiresAt: event.ExpiresAt}
	case client.EventFailed, client.EventUnconfirmed, client.EventMissed, client.EventSplit, client.EventUnsaved, client.EventExecuteExpired:
		logger.Error("ALARM", "type", event.Type, "missed_by", decision.MissedBy, "failed_by", decision.FailedBy, "unreported", decision.Unreported)
		isWindowOver := event.Type == client.EventExecuteExpired || event.Type == client.EventUnconfirmed || decision.Execution == client.ExecutionMissed
		if isWindowOver && decision.Result == "" {
			// With no ExpiresAt the operation only reports the state of the switchgear.
			c.state.Operation = &operation{DecisionID: decision.ID, Action: decision.Action}
		}
	}
	return nil
}

func (c *controller) castVote(ctx context.Context, decision client.Decision, logger *slog.Logger) error {
	if decision.Vote == client.VoteNo {
		return nil
	}
	refusal, err := c.acquireInterlock(ctx, decision)
	if err != nil {
		return err
	}
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch {
	case refusal == "":
		_, err = c.station.Vote(callCtx, decision.ID, client.VoteYes)
	case decision.Vote == client.VoteYes: // The opening request has voted without asking this controller.
		_, err = c.station.Cancel(callCtx, decision.ID, refusal)
	default:
		_, err = c.station.VoteWithNote(callCtx, decision.ID, client.VoteNo, refusal)
	}
	if err != nil {
		// A YES may still have been saved, so the interlock stays held until the result.
		logger.Warn("vote failed", "refusal", refusal, "error", err)
	} else {
		logger.Info("voted", "yes", refusal == "", "refusal", refusal)
	}
	return ctx.Err() // On shutdown the cursor must not pass a proposal that may have no vote.
}

// finishOperation carries out a saved execute and reports the result.
func (c *controller) finishOperation(ctx context.Context) error {
	pending := c.state.Operation
	if pending == nil {
		return nil
	}
	logger := c.logger.With("decision", pending.DecisionID, "action", pending.Action)
	if pending.Result == "" {
		// After a crash, reading the switchgear back tells whether it has already operated.
		hasOperated, err := c.switchgear.hasOperated(pending.DecisionID)
		if err != nil {
			return err
		}
		if !hasOperated && c.belongsToAnotherController(ctx, pending) {
			logger.Warn("not switching or reporting: another controller may have handled the decision")
			c.state.Operation = nil
			return c.saveState()
		}
		pending.Result = client.ResultSwitched
		if !hasOperated {
			if err := c.operateSwitchgear(pending); err != nil {
				logger.Error("ALARM", "type", "not switched", "error", err)
				pending.Result = client.ResultFailed
			}
		}
		// Saved before it is sent, so that a restart cannot switch after reporting a failure.
		if err := c.saveState(); err != nil {
			return err
		}
	}
	if err := c.reportResult(ctx, pending, logger); err != nil {
		return err
	}
	c.state.Operation = nil
	return c.saveState()
}

// belongsToAnotherController reports whether this controller never accepted the decision, or is too late
// for one that has a result. A result is final, so its "failed" could hide that the equipment switched.
func (c *controller) belongsToAnotherController(ctx context.Context, pending *operation) bool {
	if c.state.InterlockHolder != pending.DecisionID {
		return true
	}
	if time.Now().Before(pending.ExpiresAt) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	decision, err := c.station.Get(ctx, pending.DecisionID, 0)
	return err == nil && decision.Result != ""
}

func (c *controller) operateSwitchgear(pending *operation) error {
	if time.Now().After(pending.ExpiresAt) {
		return errors.New("the execution window has closed")
	}
	return c.switchgear.operate(pending.DecisionID, pending.Action)
}

// reportResult repeats the report until the station has saved it or never will. Until then the group has an alarm.
func (c *controller) reportResult(ctx context.Context, pending *operation, logger *slog.Logger) error {
	for {
		_, err := c.station.ReportResult(ctx, pending.DecisionID, pending.Result)
		switch client.GetErrorCode(err) {
		case client.CodeConflict, client.CodeNotFound, client.CodeTooLate, client.CodeInvalid:
			logger.Error("ALARM", "type", "the station refused the result", "result", pending.Result, "error", err)
			return nil
		case client.CodeUnauthorized:
			return err
		}
		if err == nil {
			logger.Info("reported", "result", pending.Result)
			return nil
		}
		logger.Warn("report failed", "error", err)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(reportRetryInterval):
		}
	}
}
