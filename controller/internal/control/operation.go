package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const (
	// readBackInterval is about the travel time of a breaker.
	readBackInterval = 50 * time.Millisecond
	// retryInterval applies while the station or a device does not answer.
	retryInterval = 500 * time.Millisecond
)

// noWindow is the end of the window of an operation that only reads the equipment back. One that a restart has
// interrupted gets it too: its command may have been sent, and protection may have tripped the breaker since.
var noWindow time.Time

// startOperation saves an operation, in one write with recordEvent, and only then starts it.
func (c *controller) startOperation(ctx context.Context, decision client.Decision, expiresAt time.Time, recordEvent func(*state)) error {
	if !slices.Contains(c.interlocks.ListHolders(), decision.ID) {
		// A result is final, so "failed" could hide that another controller has switched.
		c.logger.Error("ALARM", "type", "not switching or reporting a decision that this controller has not accepted", "decision", decision.ID)
		return c.file.update(recordEvent)
	}
	started, isRunning := operation{DecisionID: decision.ID, Action: decision.Action}, false
	err := c.file.update(func(s *state) {
		recordEvent(s)
		_, isRunning = s.Operations[decision.ID]
		if !isRunning {
			s.Operations[decision.ID] = started
		}
	})
	if err == nil && !isRunning {
		c.tasks.Go(func() error { return c.finishOperation(ctx, started, expiresAt) })
	}
	return err
}

func (c *controller) finishOperation(ctx context.Context, pending operation, expiresAt time.Time) error {
	logger := c.logger.With("decision", pending.DecisionID, "action", pending.Action)
	if pending.Result == "" {
		failure := c.operateEquipment(ctx, pending, expiresAt, logger)
		if err := ctx.Err(); err != nil {
			return err
		}
		pending.Result = client.ResultSwitched
		if failure != nil {
			logger.Error("ALARM", "type", "not switched", "error", failure)
			pending.Result = client.ResultFailed
		}
		// Saved before it is sent, so that a restart cannot report a different one.
		if err := c.file.update(func(s *state) { s.Operations[pending.DecisionID] = pending }); err != nil {
			return err
		}
	}
	if err := c.reportResult(ctx, pending, expiresAt.IsZero(), logger); err != nil {
		return err
	}
	return c.file.update(func(s *state) { delete(s.Operations, pending.DecisionID) })
}

// operateEquipment sends the commands if that is still safe, and returns nil if every device then reads back in position.
func (c *controller) operateEquipment(ctx context.Context, pending operation, expiresAt time.Time, logger *slog.Logger) error {
	action, err := c.switchgear.findAction(pending.DecisionID, pending.Action)
	if err != nil {
		return err
	}
	// The group is switching, so a shutdown does not hold the commands back.
	window, cancel := context.WithDeadline(context.WithoutCancel(ctx), expiresAt)
	defer cancel()
	readyNames, err := c.checkOperation(window, pending.DecisionID, action, expiresAt)
	if err != nil {
		logger.Warn("sending no command", "error", err)
	}
	var devices errgroup.Group
	for name, target := range action.Set {
		devices.Go(func() error {
			device, logger := c.switchgear.devices[name], logger.With("equipment", name, "position", target)
			if slices.Contains(readyNames, name) && time.Now().Before(expiresAt) {
				logger.Info("command sent", "error", device.SendCommand(window, target))
			}
			if err := readBack(ctx, device, target, logger); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return devices.Wait()
}

func (c *controller) checkOperation(ctx context.Context, decisionID string, action config.Action, expiresAt time.Time) (readyNames []string, err error) {
	if !time.Now().Before(expiresAt) {
		return nil, errors.New("the execution window has closed, or a restart interrupted the operation")
	}
	for _, name := range listEquipment(action) {
		if c.interlocks.GetHolder(name) != decisionID {
			return nil, fmt.Errorf("%s was added to the action after the vote", name)
		}
	}
	// The other members are switching, so one lost response must not end the attempt.
	readyNames, err = c.switchgear.checkAction(ctx, action)
	for err != nil && sleep(ctx, readBackInterval) == nil {
		readyNames, err = c.switchgear.checkAction(ctx, action)
	}
	return readyNames, err
}

// readBack returns a *positionError if device is not at target after its OperateTimeout. While the device cannot be
// read it keeps trying: the group's unconfirmed alarm is then true, and "failed" might not be.
func readBack(ctx context.Context, device equipment.Device, target string, logger *slog.Logger) error {
	timeoutAt := time.Now().Add(device.OperateTimeout)
	endErr := device.EndCommand(ctx, target)
	for {
		isOverdue, interval := !time.Now().Before(timeoutAt), readBackInterval
		position, err := device.ReadPosition(ctx)
		if err == nil && endErr != nil {
			endErr = device.EndCommand(ctx, target)
		}
		switch {
		case err != nil:
			logger.Warn("cannot read the position", "error", err)
			interval = retryInterval
		case position == target && endErr == nil:
			return nil
		case isOverdue && position == target:
			logger.Error("ALARM", "type", "the command's pulse was not ended", "error", endErr)
			return nil
		case isOverdue:
			return errors.Join(&positionError{position, target}, endErr)
		}
		if err := sleep(ctx, interval); err != nil {
			return err
		}
	}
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
		if err == nil && current.Result == "" {
			current, err = c.station.ReportResult(ctx, pending.DecisionID, pending.Result)
		}
		switch client.GetErrorCode(err) {
		case client.CodeConflict, client.CodeNotFound, client.CodeTooLate, client.CodeInvalid:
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
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
