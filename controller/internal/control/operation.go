package control

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

const (
	// readBackInterval is about the travel time of a breaker.
	readBackInterval = 50 * time.Millisecond
	// retryInterval applies while the station or a device does not answer.
	retryInterval = 500 * time.Millisecond
)

// eventInterrupted is the type of an event that stands for an execute which an earlier process may have obeyed.
const eventInterrupted client.EventType = "interrupted"

// startOperation records an operation, in one edit with recordEvent, and starts it. Unless event is an execute,
// the operation sends no command.
func (c *controller) startOperation(ctx context.Context, event client.Event, recordEvent func(*state)) {
	decision := event.Decision
	if !c.interlocks.IsHolder(decision.ID) {
		// A result is final, so "failed" could hide that another controller has switched.
		c.logger.Error("ALARM", "type", "not switching or reporting a decision that this controller has not accepted", "decision", decision.ID)
		c.file.update(recordEvent)
		return
	}
	// adoptUnrecordedOperations could not tell whether the previous process had an execute.
	_, wasRecovering := c.recoveringIDs.LoadAndDelete(decision.ID)
	isReadOnly := event.Type != client.EventExecute && event.Type != eventInterrupted && !wasRecovering
	started, isRunning := operation{DecisionID: decision.ID, Action: decision.Action, IsReadOnly: isReadOnly}, false
	if !isReadOnly {
		started.Window = executionWindow{event.SentAt, event.ValidFor, decision.ExecuteNotAfter}
	}
	started.Targets, _ = c.switchgear.findAction(decision.ID, decision.Action) // findTargets returns the error.
	c.file.update(func(s *state) {
		recordEvent(s)
		if _, isRunning = s.Operations[decision.ID]; isRunning {
			return
		}
		for id, earlier := range s.Operations {
			if !started.IsReadOnly && (len(earlier.Targets.Set)+len(earlier.Targets.Require) == 0 || movesEquipmentOf(started.Targets, earlier.Targets)) {
				earlier.SupersededNames = c.switchgear.listSupersededNames(earlier, started)
				s.Operations[id] = earlier
			}
		}
		s.Operations[decision.ID] = started
	})
	if !isRunning {
		c.tasks.Go(func() error { return c.finishOperation(ctx, started, event) })
	}
}

// finishOperation takes the zero event for an operation that a restart has interrupted. That sends no command: one may
// have been sent, and protection may have tripped the breaker since.
func (c *controller) finishOperation(ctx context.Context, pending operation, event client.Event) error {
	logger := c.logger.With("decision", pending.DecisionID, "action", pending.Action)
	if pending.Result == "" {
		failure := c.operateEquipment(ctx, pending, event, logger)
		if err := ctx.Err(); err != nil {
			return err
		}
		var result client.Result
		switch {
		case failure == nil:
			result = client.ResultSwitched
		case errors.Is(failure, errNoResult):
			logger.Error("ALARM", "type", "no result", "error", failure)
		default:
			logger.Error("ALARM", "type", "not switched", "error", failure)
			result = client.ResultFailed
			c.recordFailure(pending, failure)
		}
		// Saved before it is sent, so that a restart cannot report a different one.
		c.file.updateOperation(pending.DecisionID, func(o *operation) { o.Result, o.IsLate = result, result == client.ResultSwitched && !o.IsTimely })
		c.saveState(ctx)
		if pending, _ = c.file.findOperation(pending.DecisionID); pending.IsLate {
			logger.Error("ALARM", "type", "the equipment is in position, and may have switched after the execution window")
		}
	}
	// "switched" would complete the decision. With no result the group raises unconfirmed, and an operator checks it.
	for pending.IsLate && pending.Result == client.ResultSwitched && c.interlocks.IsHolder(pending.DecisionID) {
		if err := sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
	// The operator must learn of a late command. With no command, the position is not this decision's result.
	if pending.Result != "" && (!pending.IsLate || !pending.IsReadOnly) {
		if err := c.reportResult(ctx, pending, event.Type != client.EventExecute, logger); err != nil {
			return err
		}
	}
	c.file.update(func(s *state) { delete(s.Operations, pending.DecisionID) })
	return nil
}

// reportResult repeats the report until the station has saved it or never will. A late reading yields to any result
// that the station has, since the equipment may have been operated again meanwhile.
func (c *controller) reportResult(ctx context.Context, pending operation, isLate bool, logger *slog.Logger) error {
	for {
		var current client.Decision
		var err error
		if isLate {
			current, err = c.station.Get(ctx, pending.DecisionID, 0)
		}
		if err == nil && c.restoration.mayHaveBeenReleased(current) {
			logger.Error("ALARM", "type", "no result", "error", "the station and the controller have lost their records of the decision")
			return nil
		}
		if err == nil && current.Result == "" {
			// After the result, a position from before the operation would make a repeated SCADA command look new.
			_ = c.sendReport(ctx) // publishCatalogue logs a failure, which must not hold the result back.
			current, err = c.station.ReportResult(ctx, pending.DecisionID, pending.Result)
		}
		// A request whose body is delayed gets client.CodeInvalid, so that is not final.
		switch client.GetErrorCode(err) {
		case client.CodeConflict, client.CodeNotFound, client.CodeTooLate:
			logger.Error("ALARM", "type", "the station refused the result", "result", pending.Result, "error", err)
			return nil
		case client.CodeUnauthorized, client.CodeForbidden:
			return err
		}
		if err == nil {
			logger.Info("reported", "result", current.Result)
			return nil
		}
		logger.Warn("report failed", "error", err)
		if err := sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
