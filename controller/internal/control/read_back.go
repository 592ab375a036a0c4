package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// deadDeviceTime is the default confirm_timeout, before which a request is deferred by at most maxEarlyDeferral.
const deadDeviceTime = 10 * time.Second

// maxEarlyDeferral covers one other window.
const maxEarlyDeferral = 2 * windowClearance

// maxReadBackDeferral keeps a steady stream of decisions from starving a device that has stopped answering.
const maxReadBackDeferral = 30 * time.Second

// readBackPromotionDelay lets most devices finish their travel, so that a busy connection needs only one reading of each.
const readBackPromotionDelay = 2500 * time.Millisecond

// errNoResult means that no reading can show what an operation did.
var errNoResult = errors.New("the result cannot be determined")

// deviceReading is one device's part of one round of readBack.
type deviceReading struct {
	// mismatch is set if the device is not at its target, and isOverdue if it should be by now.
	mismatch  error
	isOverdue bool
	// isUnknown means that the device could not be read, or that its command could not be ended.
	isUnknown bool
}

// readBack returns nil once one round of reads, after the end of every pulse and the last arrival of a command, shows all devices at their targets. It returns
// *positionError for those that are elsewhere after their OperateTimeout. While a device cannot be read, or its command cannot be
// ended, it keeps trying: the group's unconfirmed alarm is then true, and either result might not be.
func (c *controller) readBack(ctx context.Context, decisionID string, devices []*deviceOperation) error {
	isSuperseded := func(device *deviceOperation) bool {
		current, _ := c.file.findOperation(decisionID)
		return slices.Contains(current.SupersededNames, device.name)
	}
	for round, maxDeferral := 0, maxEarlyDeferral; ; round++ {
		// A round reads one silent device, so that it holds the connection for at most one timeout.
		skipped := slices.DeleteFunc(slices.Clone(devices), func(d *deviceOperation) bool { return !d.mayBeDead() })
		if len(skipped) > 0 {
			polledIndex := round % len(skipped)
			c.waitForOtherWindows(ctx, []string{skipped[polledIndex].name}, maxDeferral)
			skipped = slices.Delete(skipped, polledIndex, polledIndex+1)
		}
		readings, startedAt, isReleased := make([]deviceReading, len(devices)), time.Now(), !c.interlocks.IsHolder(decisionID)
		var reads sync.WaitGroup
		for index, device := range devices {
			if slices.Contains(skipped, device) && device.mayBeDead() && (device.isPulsing() || !isSuperseded(device)) {
				readings[index].isUnknown = true
			} else {
				reads.Go(func() { readings[index] = c.readDevice(ctx, device, isSuperseded) })
			}
		}
		reads.Wait()
		var failure error
		isFinal, isObserved, interval := true, true, readBackInterval
		maxDeferral = maxReadBackDeferral
		for index, reading := range readings {
			failure = errors.Join(failure, reading.mismatch)
			device := devices[index]
			mayArrive := startedAt.Before(device.mayArriveUntil)
			isFinal = isFinal && !reading.isUnknown && !device.isPulsing() && !mayArrive && (reading.mismatch == nil || reading.isOverdue)
			if !reading.isUnknown && !isSuperseded(device) {
				isObserved = c.judgeReading(device, reading, isReleased && startedAt.After(device.observedUntil)) && isObserved
			}
			if !reading.isUnknown || device.unknownSince.IsZero() {
				device.unknownSince = time.Now()
			}
			if time.Since(device.unknownSince) <= deadDeviceTime && (reading.isUnknown || device.isPulsing()) {
				maxDeferral = maxEarlyDeferral
			}
			if (reading.isUnknown || device.isPulsing()) && !slices.Contains(skipped, device) {
				interval = retryInterval
			}
		}
		switch {
		case isFinal && slices.ContainsFunc(devices, isSuperseded):
			return fmt.Errorf("%w: a later decision has operated the equipment", errNoResult)
		case isFinal && !isObserved:
			return fmt.Errorf("%w: a crew may have operated the equipment since the release of its interlock", errNoResult)
		case isFinal:
			return failure
		}
		if failure == nil && slices.ContainsFunc(devices, func(d *deviceOperation) bool { return startedAt.Before(d.mayArriveUntil) }) {
			interval = retryInterval // No device is travelling.
		}
		if err := sleep(ctx, interval); err != nil {
			c.endLatchedCommands(ctx, devices, isSuperseded)
			return err
		}
	}
}

// judgeReading records what reading shows of the device's command, and reports whether it counts. If mayFollowCrew, it counts
// only if it repeats the last reading that did.
func (c *controller) judgeReading(device *deviceOperation, reading deviceReading, mayFollowCrew bool) (isCounted bool) {
	if !mayFollowCrew {
		device.lastObservation = new(device.isInPosition)
	}
	isCounted = device.lastObservation != nil && *device.lastObservation == device.isInPosition
	if isCounted && (device.isInPosition || reading.isOverdue) {
		c.recordCommandResult(device, device.isInPosition)
	}
	return isCounted
}

// waitForOtherWindows keeps requests to the silent devices among names away from the commands of any decision, and from its
// last checks before commit_at. A serial gateway holds its bus until its own timeout, even if the connection is closed.
func (c *controller) waitForOtherWindows(ctx context.Context, names []string, maxDeferral time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxDeferral)
	defer cancel()
	startedAt := time.Now()
	mayDelayCommand := func(name string) bool {
		load, leadTime := c.switchgear.devices[name].EstimateLoad(""), windowClearance
		// A steady stream of windows leaves only shorter gaps.
		if time.Since(startedAt) > windowClearance {
			leadTime = load.RequestTimeout
		}
		now := c.times.estimateNow()
		return load.IsSilent && (c.schedule.hasWindowNear(now, load.Address, leadTime) || c.schedule.hasCommitNear(now, load.Address, leadTime+superviseInterval))
	}
	for slices.ContainsFunc(names, mayDelayCommand) && sleep(ctx, readBackInterval) == nil {
	}
}

// deferUntilSlack is for a check that no cancellation depends on. For up to maxEarlyDeferral, it sends no request that would
// cost a window a command if the unit has just died.
func (c *controller) deferUntilSlack(priority equipment.Priority) equipment.Priority {
	deadline := time.Now().Add(maxEarlyDeferral)
	priority.ShouldDefer = func(address string, requestTimeout time.Duration) bool {
		return time.Now().Before(deadline) && !c.schedule.canAffordTimeout(c.times.estimateNow(), address, requestTimeout)
	}
	return priority
}

// mayBeDead excuses one preempted read, which a single late response causes. A dense stream of windows has no gap for a dead device.
func (d *deviceOperation) mayBeDead() bool {
	return d.preemptionCount != 1 && d.EstimateLoad("").IsSilent
}

func (d *deviceOperation) isPulsing() bool { return d.isOutputSet && d.GetPulse(d.target) > 0 }

// readDevice first ends a pulse that is still in progress. It also ends the command of an overdue device, which would
// otherwise move whenever it comes free.
func (c *controller) readDevice(ctx context.Context, device *deviceOperation, isSuperseded func(*deviceOperation) bool) deviceReading {
	defer func() {
		if device.isInPosition && time.Now().After(device.mayArriveUntil) || !device.isOutputSet || isSuperseded(device) {
			c.switchgear.latchedCommands.Delete(device)
		}
	}()
	if device.isPulsing() {
		if err := c.endCommand(ctx, device, equipment.Priority{}, ""); err != nil {
			device.logger.Warn("cannot end the pulse", "error", err)
			return deviceReading{isUnknown: true}
		}
	}
	if isSuperseded(device) {
		return deviceReading{}
	}
	if device.violation != nil {
		return deviceReading{mismatch: device.violation, isOverdue: true}
	}
	now := time.Now()
	priority := equipment.Priority{DueAt: now, FailsIfPreempted: true, IsAfterCommit: true}
	if device.preemptionCount == 1 {
		priority = c.deferUntilSlack(priority)
	}
	// Any reading may decide the result, which must not wait behind the checks of a busy connection until confirm_timeout.
	if !device.wasRead || !device.mayBeDead() {
		// A check before commit_at has less time left.
		device.wasRead, priority.PromoteAt, priority.PromotionSlack = true, now.Add(readBackPromotionDelay), maxCheckAge
	}
	// A switching device need not be ready after an operation, as while a breaker recharges.
	state, err := device.ReadState(ctx, priority, device.IsSensor())
	if device.preemptionCount++; !errors.Is(err, equipment.ErrPreempted) {
		device.preemptionCount = 0
	}
	if err = cmp.Or(err, state.NotReady); err != nil {
		device.logger.Warn("cannot read the position", "error", err)
		return deviceReading{isUnknown: true}
	}
	c.switchgear.states.recordReading(device.name, state, false)
	if !device.commandedAt.IsZero() && state.AcknowledgedAt.After(device.commandedAt) && !device.mayArriveUntil.IsZero() {
		device.mayArriveUntil = time.Time{}
		device.proofs.recordProof(device.name, state.AcknowledgedAt)
	}
	if device.isInPosition = state.Position == device.target; device.isInPosition {
		if readAt := time.Now(); device.windowEnd.IsZero() || readAt.Before(device.windowEnd) {
			device.proofs.recordProof(device.name, readAt)
		}
		return deviceReading{}
	}
	reading := deviceReading{mismatch: fmt.Errorf("%s: %w", device.name, &positionError{state.Position, device.target}), isOverdue: !now.Before(device.timeoutAt)}
	if device.isUncheckedRequirement {
		device.violation = reading.mismatch
	}
	if reading.isOverdue && device.isOutputSet && !isSuperseded(device) {
		// The device may have moved meanwhile, so only the next round's reading is final.
		reading.isOverdue = false
		if err := c.endCommand(ctx, device, equipment.Priority{}, state.Position); errors.Is(err, equipment.ErrUnsupported) {
			device.logger.Error("ALARM", "type", "the command stays set, and the device may still move", "error", err)
			device.isOutputSet = false
		} else if err != nil {
			device.logger.Warn("cannot end the command", "error", err)
			reading.isUnknown = true
		}
	}
	return reading
}
