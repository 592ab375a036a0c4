package control

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// maxShutdownDelay bounds delayShutdown and endLatchedCommands. Twice it is below the 90 s after which systemd kills a service by default.
const maxShutdownDelay = 40 * time.Second

// restartTime is how long a stopped controller is assumed to need until it, or its replacement, can execute again.
const restartTime = 30 * time.Second

// shutdownPollInterval is how often delayShutdown looks for a moment with no operation.
const shutdownPollInterval = 10 * time.Millisecond

// shutdownGate keeps the process running while an operation needs it. It is safe for concurrent use.
type shutdownGate struct {
	holdCount atomic.Int64
	// isStopping means that delayShutdown is waiting.
	isStopping atomic.Bool
}

// delayShutdown returns a context that ends after ctx, once no operation holds the shutdown and hasExecutionNear returns false.
// A standby cannot take over before the process exits, so until then this one must go on handling events.
func (g *shutdownGate) delayShutdown(ctx context.Context, hasExecutionNear func() bool) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer cancel()
		// An operation holds the shutdown before it leaves the schedule, so this order of the two tests misses none.
		for deadline := time.Now().Add(maxShutdownDelay); (hasExecutionNear() || g.holdCount.Load() > 0) && time.Now().Before(deadline); {
			if g.isStopping.Store(true); sleep(delayed, shutdownPollInterval) != nil {
				return
			}
		}
	})
	return delayed, cancel
}

// hasExecutionNear reports whether a decision that is past its commit_at, or nearly, may execute within restartTime.
func (c *controller) hasExecutionNear() bool {
	now := c.times.estimateNow()
	return c.schedule.hasOperation(func(planned plannedOperation) bool {
		return !planned.isFinished && planned.commitAt.Sub(now) < superviseInterval &&
			planned.earliestStart.Sub(now) < restartTime && now.Sub(planned.latestStart) < windowClearance
	})
}

// checkNotStopping keeps a decision from committing on the approval of a process that may exit before its execute_at.
func (g *shutdownGate) checkNotStopping() error {
	if g.isStopping.Load() {
		return errors.New("the controller is stopping")
	}
	return nil
}

// holdShutdown returns a function that ends the hold, and that may be called more than once.
func (g *shutdownGate) holdShutdown() (release func()) {
	g.holdCount.Add(1)
	return sync.OnceFunc(func() { g.holdCount.Add(-1) })
}

// getResetDeadline returns by when the last output that is still set on a connection should have been reset, or zero if there is none.
func getResetDeadline(devices ...*deviceOperation) (deadline time.Time) {
	for _, device := range devices {
		if resetAt := device.timeoutAt.Add(urgentPulseEndTime); device.isOutputSet && device.EstimateLoad("").Address != "" && resetAt.After(deadline) {
			deadline = resetAt
		}
	}
	return deadline
}

// endLatchedCommands covers what delayShutdown has not, as after a fatal error. It waits until each device with a command that has no pulse is in
// position, or has had that command reset after its OperateTimeout. No other process may follow, and a stuck device would move whenever it comes free.
func (c *controller) endLatchedCommands(ctx context.Context, devices []*deviceOperation, isSuperseded func(*deviceOperation) bool) {
	var ends sync.WaitGroup
	for _, device := range devices {
		deadline := getResetDeadline(device)
		if deadline.IsZero() || device.isPulsing() || device.isInPosition {
			continue
		}
		ends.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(time.Until(deadline), maxShutdownDelay))
			defer cancel()
			for {
				if reading := c.readDevice(ctx, device, isSuperseded); !device.isOutputSet || !reading.isUnknown && reading.mismatch == nil {
					return
				}
				if sleep(ctx, readBackInterval) != nil {
					device.logger.Error("ALARM", "type", "the command stays set until the next start, and the device may still move")
					return
				}
			}
		})
	}
	ends.Wait()
}
