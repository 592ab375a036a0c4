package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// An earlier process may have left a pulse set, and every record of its decision may be lost. So after each start the controller
// reads all of its pulsed outputs, whatever the station says. No vote is yes while one is set.

// outputCheckInterval is short, since votes wait while a pulse is set.
const outputCheckInterval = 50 * time.Millisecond

// pulsedOutput is the output of one command that has yet to be read clear or reset.
type pulsedOutput struct {
	*deviceOperation
	equipment.OutputReader
	// readAt is when the next reading is due. A reading of clear is final from finalAt, until which a gateway may hold the command.
	readAt, finalAt time.Time
	// wasSet is the result of the last reading.
	wasSet       bool
	failureCount int
}

// endStalePulses returns once every pulsed output of the named devices is known to be clear, or ctx has ended.
func (c *controller) endStalePulses(ctx context.Context, names []string) {
	var outputs []*pulsedOutput
	finalAt := time.Now().Add(maxCommandDelay)
	for _, name := range names {
		device := c.switchgear.devices[name]
		for _, position := range device.ListPulsedPositions() {
			outputs = append(outputs, &pulsedOutput{OutputReader: device.Driver.(equipment.OutputReader), readAt: finalAt, finalAt: finalAt, deviceOperation: &deviceOperation{
				Device: device, name: name, target: position, logger: c.logger.With("equipment", name, "position", position),
			}})
		}
	}
	for len(outputs) > 0 && sleep(ctx, outputCheckInterval) == nil {
		outputs = slices.DeleteFunc(outputs, func(output *pulsedOutput) bool {
			isDue := time.Now().After(output.readAt) || !output.wasSet && output.failureCount == 0 && output.WasOutputSet(output.target)
			return isDue && c.checkPulsedOutput(ctx, output)
		})
	}
}

// checkPulsedOutput reports whether output needs no further reading.
func (c *controller) checkPulsedOutput(ctx context.Context, output *pulsedOutput) (isSettled bool) {
	// A deferred read is left to the next round. No window opens before the station has answered.
	readCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	isOverdue := output.failureCount < pollAttempts && (time.Since(output.readAt) >= maxPollDeferral || output.WasOutputSet(output.target))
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
		if output.readAt = time.Now().Add(retryInterval); output.failureCount >= pollAttempts {
			output.readAt = time.Now().Add(faultyPollInterval)
		}
		return isUnsupported
	case !isSet:
		output.RecordClearOutput(output.target)
		if output.wasSet = false; output.readAt.Before(output.finalAt) {
			output.readAt = output.finalAt
		}
		return time.Now().After(output.finalAt)
	case wasOperating || c.switchgear.isOperating(output.name):
		output.wasSet, output.readAt = true, time.Now().Add(output.GetPulse(output.target)+commandBudget)
		return false
	case !output.wasSet:
		output.wasSet, output.readAt = true, time.Now().Add(output.GetPulse(output.target)+commandMargin)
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
