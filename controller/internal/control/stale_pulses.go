package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// An earlier process may have left a pulse set, and every record of its decision may be lost. So after each start the controller
// reads all of its pulsed outputs, whatever the station says. The drivers' rehearsals refuse a vote while one is set.

// pulsedOutput is the output of one command that has yet to be read clear or reset.
type pulsedOutput struct {
	*deviceOperation
	readAt time.Time
	// wasSet is the result of the last reading.
	wasSet       bool
	failureCount int
}

// endStalePulses returns once every pulsed output of the named devices is known to be clear, or ctx has ended.
func (c *controller) endStalePulses(ctx context.Context, names []string) {
	var outputs []*pulsedOutput
	for _, name := range names {
		device := c.switchgear.devices[name]
		for _, position := range device.ListPulsedPositions() {
			// A gateway may hold the command until readAt.
			outputs = append(outputs, &pulsedOutput{readAt: time.Now().Add(maxCommandDelay), deviceOperation: &deviceOperation{
				Device: device, name: name, target: position, logger: c.logger.With("equipment", name, "position", position),
			}})
		}
	}
	for len(outputs) > 0 && sleep(ctx, retryInterval) == nil {
		outputs = slices.DeleteFunc(outputs, func(output *pulsedOutput) bool {
			return time.Now().After(output.readAt) && c.checkPulsedOutput(ctx, output)
		})
	}
}

// checkPulsedOutput reports whether output needs no further reading.
func (c *controller) checkPulsedOutput(ctx context.Context, output *pulsedOutput) (isSettled bool) {
	// A deferred read is left to the next round. No window opens before the station has answered.
	readCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	isOverdue := output.failureCount < pollAttempts && time.Since(output.readAt) >= maxPollDeferral
	priority := equipment.Priority{DueAt: time.Now().Add(time.Hour), IsPoll: true, ShouldDefer: func(address string, timeout time.Duration) bool {
		if !c.times.estimateNow().IsZero() && c.shouldDeferPoll(address, timeout, isOverdue) {
			cancel()
		}
		return readCtx.Err() != nil
	}}
	wasOperating := c.switchgear.isOperating(output.name)
	isSet, err := output.ReadOutput(readCtx, priority, output.target)
	switch isUnsupported := errors.Is(err, equipment.ErrUnsupported); {
	case readCtx.Err() != nil:
		return false
	case err != nil:
		if output.failureCount++; isUnsupported || output.failureCount == pollAttempts {
			output.logger.Error("ALARM", "type", "a pulsed output cannot be read, and an earlier process may have left it set", "error", err)
		}
		if output.failureCount >= pollAttempts {
			output.readAt = time.Now().Add(faultyPollInterval)
		}
		return isUnsupported
	case !isSet:
		return true
	case wasOperating || c.switchgear.isOperating(output.name):
		output.wasSet = false
		return false
	case !output.wasSet:
		// A pulse of this controller is at most commandBudget longer than configured.
		output.wasSet, output.readAt = true, time.Now().Add(output.GetPulse(output.target)+commandBudget)
		return false
	}
	err = c.endCommand(ctx, output.deviceOperation, c.deferUntilSlack(equipment.Priority{}), "")
	output.logger.Error("ALARM", "type", "ending a pulse that an earlier process has left set", "error", err)
	output.readAt = time.Now().Add(maxCommandDelay)
	return err == nil
}

// isOperating reports whether an operation of this process has yet to end a pulse of the named device.
func (s *switchgear) isOperating(name string) bool {
	_, isCommanding := s.commandingOperations.Load(name)
	_, isPulsing := s.pulsingNames.Load(name)
	return isCommanding || isPulsing
}
