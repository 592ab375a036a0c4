package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// urgentPulseEndTime is how long the end of a pulse is tried ahead of other requests, and despite a shutdown.
const urgentPulseEndTime = 2 * time.Second

const maxCommandDelay = equipment.MaxCommandDelay

// deviceOperation is the progress of one device in one operation.
type deviceOperation struct {
	equipment.Device
	name string
	// target is the position that the action sets or requires.
	target string
	// unknownSince is the last round of readBack in which the device answered, or the first round.
	unknownSince time.Time
	// timeoutAt is when a position other than target is a failure.
	timeoutAt time.Time
	// isOutputSet means that a command may have been executed, and has not been ended.
	isOutputSet bool
	// isCommandUnjudged means that a command has been sent, with the result commandErr, and that recordCommandResult has yet to follow.
	isCommandUnjudged bool
	commandErr        error
	// wasRead means that readBack has sent its first read.
	wasRead bool
	// preemptionCount is the number of its last reads in a row that have ended with equipment.ErrPreempted.
	preemptionCount int
	// isInPosition is the result of the last reading.
	isInPosition bool
	// wasInPosition is the result of the check before the command.
	wasInPosition bool
	// commandedAt is the start of the first attempt to send the command.
	commandedAt time.Time
	// commandEnded is closed after the last attempt.
	commandEnded chan struct{}
	// mayArriveUntil is set for a command with no response, which the end of its pulse or a later command may overtake.
	mayArriveUntil time.Time
	// proofs takes no reading after windowEnd, which is the last time for a command, or zero after a restart.
	proofs    *proofCollector
	windowEnd time.Time
	// observedUntil is the time until which a reading shows the operation's effect, even after the release of the interlock.
	observedUntil time.Time
	// lastObservation is isInPosition of the last reading before that time or before the release, or nil.
	lastObservation *bool
	// isUncheckedRequirement means that the action only requires target, and that no check in the window has shown it.
	isUncheckedRequirement bool
	// violation is then set by the first reading of another position, and is final.
	violation error
	// backlogEntry is nil if the operation has no window.
	backlogEntry *backlogEntry
	logger       *slog.Logger
}

// operateEquipment sends the commands if that is still safe, and returns nil if every device then reads back in position.
func (c *controller) operateEquipment(ctx context.Context, pending operation, execute client.Event, logger *slog.Logger) error {
	action, err := c.switchgear.findTargets(pending)
	if err != nil {
		return errors.Join(errNoResult, err)
	}
	defer c.schedule.trackReadBack(pending.DecisionID, func() map[string]connectionLoad { return c.switchgear.estimateLoads(action) })()
	releaseShutdown := c.shutdown.holdShutdown()
	defer releaseShutdown()
	// The group is switching, so a shutdown does not hold the commands back.
	window, cancel := context.WithDeadline(context.WithoutCancel(ctx), execute.ExpiresAt)
	defer cancel()
	entries := map[string]*backlogEntry{}
	if window.Err() == nil {
		for _, name := range listEquipment(action) {
			entries[name] = c.backlog.addEntry(c.switchgear.devices[name], action.Set[name], execute.ExpiresAt)
		}
	}
	updateBacklog := func(checkErr error) {
		for name, entry := range entries {
			if c.backlog.markChecked(entry); checkErr != nil || action.Set[name] == "" {
				c.backlog.removeEntry(entry)
			}
		}
	}
	positions, checkErr := c.checkOperation(window, pending.DecisionID, action, execute.ExpiresAt, updateBacklog)
	updateBacklog(checkErr)
	if checkErr != nil {
		logger.Warn("sending no command", "error", checkErr)
	}
	names := slices.DeleteFunc(listEquipment(action), func(name string) bool { return action.Set[name] == "" && action.RequireBefore[name] != "" })
	proofs := c.newProofCollector(ctx, pending, names, logger)
	defer proofs.verification.Wait()
	// The previous process may have sent the commands of an operation that a restart has interrupted.
	isInterrupted := !pending.IsReadOnly && execute.Type != client.EventExecute
	var devices []*deviceOperation
	for _, name := range names {
		target, isSet := cmp.Or(action.Set[name], action.Require[name]), action.Set[name] != ""
		device := &deviceOperation{
			Device: c.switchgear.devices[name], name: name, target: target, backlogEntry: entries[name], logger: logger.With("equipment", name, "position", target),
			wasInPosition: positions[name] == target, commandEnded: make(chan struct{}), proofs: proofs, windowEnd: execute.ExpiresAt,
			isUncheckedRequirement: !isSet && checkErr != nil, isOutputSet: isSet && isInterrupted,
		}
		if device.isOutputSet && device.EstimateLoad("").Address != "" && (!pending.IsTimely || pending.HasUnansweredCommand) {
			device.mayArriveUntil = time.Now().Add(maxCommandDelay)
		}
		devices = append(devices, device)
		defer c.switchgear.latchedCommands.Delete(device)
	}
	predecessors := findPredecessors(slices.DeleteFunc(slices.Clone(devices), func(d *deviceOperation) bool { return action.Set[d.name] == "" }))
	var hasCommanded atomic.Bool
	var commands, timelyEnds, pulses sync.WaitGroup
	for _, device := range devices {
		commands.Add(1)
		timelyEnds.Add(1)
		pulses.Go(func() {
			provenAt := time.Now()
			if checkErr == nil && action.Set[device.name] != "" {
				if predecessor := predecessors[device]; predecessor != nil {
					<-predecessor.commandEnded
				}
				// A device that is in position gets its command too, which replaces an output that an earlier action has left latched.
				c.switchgear.commandingOperations.Store(device.name, device)
				if c.sendCommand(window, device, action, &hasCommanded); device.commandErr == nil {
					provenAt = time.Now()
				}
			}
			close(device.commandEnded)
			if c.switchgear.recordLatchedCommand(device); !device.mayArriveUntil.IsZero() {
				c.file.updateOperation(pending.DecisionID, func(o *operation) { o.HasUnansweredCommand = true })
			}
			device.timeoutAt = time.Now().Add(max(device.OperateTimeout, time.Until(device.mayArriveUntil)))
			if !isInterrupted {
				device.observedUntil = device.timeoutAt.Add(retryInterval)
			}
			if checkErr == nil && (device.wasInPosition || device.commandErr == nil) {
				proofs.recordProof(device.name, provenAt)
			}
			commands.Done()
			c.endPulse(ctx, device, sync.OnceFunc(timelyEnds.Done))
		})
	}
	if commands.Wait(); !isInterrupted && !hasCommanded.Load() {
		c.file.updateOperation(pending.DecisionID, func(o *operation) { o.IsReadOnly = true })
	}
	timelyEnds.Wait()
	c.schedule.markFinished(pending.DecisionID)
	pulses.Wait()
	c.storeCommandHistory()
	// The reset at a silent device may wait for other windows.
	if holdTime := time.Until(getResetDeadline(devices...).Add(maxEarlyDeferral)); holdTime > 0 {
		defer time.AfterFunc(holdTime, releaseShutdown).Stop()
	} else {
		releaseShutdown()
	}
	// The other members have switched against this position, whatever it is later.
	if _, isViolated := errors.AsType[requirementError](checkErr); isViolated {
		return checkErr
	}
	if err = c.readBack(ctx, pending.DecisionID, devices); err == nil {
		return nil
	}
	// Why no command took effect says more than the position.
	causes := []error{checkErr}
	for _, device := range devices {
		if device.commandErr != nil && !device.isInPosition {
			causes = append(causes, fmt.Errorf("%s: %w", device.name, device.commandErr))
		}
	}
	return errors.Join(append(causes, err)...)
}

// checkOperation saves the operation's record, and then reads the equipment.
// It passes the result of each reading to recordCheck.
func (c *controller) checkOperation(window context.Context, decisionID string, action config.Action, expiresAt time.Time, recordCheck func(error)) (positions map[string]string, err error) {
	if !time.Now().Before(expiresAt) {
		return nil, errors.New("the execution window has closed, or a restart interrupted the operation")
	}
	if err := c.checkInterlock(decisionID, action); err != nil {
		return nil, err
	}
	if err := c.saveOperationRecord(window); err != nil {
		c.logger.Error("ALARM", "type", "switching with no record on disk", "decision", decisionID, "error", err)
	}
	// The other members are switching, so one lost response must not end the attempt.
	for violation := error(nil); ; {
		positions, err = c.switchgear.checkAction(window, equipment.Priority{Urgency: equipment.UrgencyCheck, DueAt: expiresAt}, action)
		if recordCheck(err); err == nil {
			return positions, nil
		}
		if _, isViolated := errors.AsType[requirementError](err); isViolated {
			violation = err
		}
		if violation != nil && len(action.Set) == 0 || sleep(window, readBackInterval) != nil {
			return nil, cmp.Or(violation, err)
		}
		// The schedule has time for one check of each operation, so a repeat follows the others.
		expiresAt = expiresAt.Add(commandBudget)
	}
}

// checkBeforeRepeat checks the part of action that the command of device depends on. It omits whatever the action's other
// commands may change: their devices and, once hasCommanded, RequireBefore and the ready points of other switching devices.
func (s *switchgear) checkBeforeRepeat(window context.Context, dueAt time.Time, device *deviceOperation, action config.Action, hasCommanded bool) error {
	ownPart := config.Action{Set: map[string]string{device.name: device.target}, Require: maps.Clone(action.Require)}
	maps.DeleteFunc(ownPart.Require, func(name, _ string) bool {
		return name != device.name && (action.Set[name] != "" || hasCommanded && action.RequireBefore[name] != "")
	})
	_, err := s.checkDevices(window, equipment.Priority{Urgency: equipment.UrgencyCheck, DueAt: dueAt}, ownPart, func(name string) bool {
		return name == device.name || !hasCommanded || s.devices[name].IsSensor()
	})
	return err
}

// sendCommand repeats a command only if it provably was not executed, and after a new check. It sets hasCommanded, which the
// devices of action share, if the command may have been executed.
func (c *controller) sendCommand(window context.Context, device *deviceOperation, action config.Action, hasCommanded *atomic.Bool) {
	checkPermitted := func() error {
		err := c.switchgear.checkLockout()
		device.isCommandUnjudged = err == nil
		return err
	}
	device.commandedAt = time.Now()
	err := device.SendCommand(window, device.target, checkPermitted)
	c.backlog.removeEntry(device.backlogEntry)
	repeatCommand := func(dueAt time.Time) (isChecked bool) {
		if isChecked = c.switchgear.checkBeforeRepeat(window, dueAt, device, action, hasCommanded.Load()) == nil; isChecked {
			err = device.SendCommand(window, device.target, checkPermitted)
		}
		return isChecked
	}
	for isChecked := true; errors.Is(err, equipment.ErrNotExecuted) && window.Err() == nil; {
		// The schedule has time for one check after the wait for a shared output. Any other repeat follows the checks of other operations.
		if isChecked && errors.Is(err, equipment.ErrOutputInUse) {
			release := device.WaitForOutput(window, device.target)
			expiresAt, _ := window.Deadline()
			isChecked = repeatCommand(expiresAt)
			release()
		} else if sleep(window, equipment.CommandRepeatInterval) == nil {
			isChecked = repeatCommand(time.Now().Add(2 * commandBudget))
		}
	}
	device.commandErr = err
	if device.isOutputSet = !errors.Is(err, equipment.ErrNotExecuted) && !errors.Is(err, equipment.ErrUnsupported); device.isOutputSet {
		hasCommanded.Store(true)
		if device.logger.Info("command sent", "error", err); err != nil {
			device.mayArriveUntil = time.Now().Add(maxCommandDelay)
		}
	} else {
		device.logger.Warn("no command executed", "error", err)
		c.recordCommandResult(device, device.wasInPosition)
	}
}

// endPulse leaves isOutputSet if the device does not confirm the end. readBack then goes on trying.
// It calls releaseConnection, at least once, when it no longer needs the connection ahead of silent devices.
func (c *controller) endPulse(ctx context.Context, device *deviceOperation, releaseConnection func()) {
	defer releaseConnection()
	if !device.isPulsing() {
		c.switchgear.commandingOperations.CompareAndDelete(device.name, device)
		return
	}
	c.switchgear.pulsingNames.Store(device.name, true)
	// A shutdown must neither shorten the pulse nor leave the output set.
	time.Sleep(device.GetPulse(device.target))
	c.switchgear.commandingOperations.CompareAndDelete(device.name, device)
	c.backlog.yieldToCommands(device)
	urgentCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), urgentPulseEndTime)
	defer cancel()
	deadline, _ := urgentCtx.Deadline()
	for hasTriedSilentDevice := false; ; {
		priority := equipment.Priority{Urgency: equipment.UrgencyPulseEnd}
		if device.EstimateLoad("").IsSilent {
			releaseConnection()
			if hasTriedSilentDevice {
				c.waitForOtherWindows(ctx, []string{device.name}, time.Until(deadline))
			} else {
				// One lost response does not show that the device is dead, so this attempt yields only to commands that it could cost.
				hasTriedSilentDevice, priority = true, c.deferUntilSlack(priority)
			}
		}
		err := context.DeadlineExceeded
		if time.Now().Before(deadline) {
			err = c.endCommand(urgentCtx, device, priority, "")
		}
		if err == nil {
			return
		}
		if sleep(urgentCtx, readBackInterval) != nil {
			device.logger.Error("ALARM", "type", "the command's pulse was not ended", "error", err)
			return
		}
	}
}

func (c *controller) endCommand(ctx context.Context, device *deviceOperation, priority equipment.Priority, position string) error {
	mayBeOvertaking := device.isPulsing() && time.Now().Before(device.mayArriveUntil)
	priority.DueAt, priority.FailsIfPreempted, priority.IsAfterCommit = time.Now(), true, true
	// An operation that a restart has interrupted repeats this write, and must not shorten the pulse of a later one.
	shouldDefer := priority.ShouldDefer
	priority.ShouldDefer = func(address string, requestTimeout time.Duration) bool {
		_, isCommanding := c.switchgear.commandingOperations.Load(device.name)
		return isCommanding || shouldDefer != nil && shouldDefer(address, requestTimeout)
	}
	err := device.EndCommand(ctx, priority, device.target, position)
	if err == nil && !mayBeOvertaking {
		device.isOutputSet = false
		c.switchgear.pulsingNames.Delete(device.name)
	}
	return err
}
