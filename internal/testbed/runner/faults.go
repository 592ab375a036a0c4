package runner

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// maxLoggedTargets is the number of a fault's targets that the log names.
const maxLoggedTargets = 6

// scheduleFaults applies the world's faults until ctx ends. A host that rejoins skips the faults that
// are over, and the kills and drains that began before it did.
func (r *run) scheduleFaults(ctx context.Context, applying *sync.WaitGroup) {
	r.proxy.GetNetwork().ScheduleFaults(r.proxy.ToModelTime(r.startAt))
	for index := range r.world.Faults {
		fault := &r.world.Faults[index]
		isRestart := fault.Kind == scenario.FaultKill || fault.Kind == scenario.FaultDrain
		if fault.GetEnd() < r.joinedAt || isRestart && fault.At < r.joinedAt {
			continue
		}
		applying.Go(func() { r.applyFault(ctx, fault, fmt.Sprintf("snapshot-%d", index)) })
	}
}

func (r *run) applyFault(ctx context.Context, fault *scenario.Fault, snapshotName string) {
	var targets []*controller
	for _, station := range fault.Stations {
		if target := r.controllers[station]; target != nil && !fault.Kind.IsNetwork() {
			targets = append(targets, target)
		}
	}
	forEachTarget := func(apply func(*controller) error) {
		var running sync.WaitGroup
		for _, target := range targets {
			running.Go(func() {
				if err := apply(target); err != nil {
					r.fail(fmt.Errorf("apply %s to station %s: %w", fault.Kind, target.Name, err))
				}
			})
		}
		running.Wait()
	}
	if fault.Disk == scenario.DiskStale && r.sleepUntil(ctx, fault.GetSnapshotTime()) {
		forEachTarget(func(c *controller) error { return c.takeSnapshot(ctx, snapshotName) })
	}
	if !r.sleepUntil(ctx, fault.At) || len(targets) == 0 && !fault.Kind.IsNetwork() {
		return
	}
	r.recordFault(fault)
	forEachTarget(func(c *controller) error {
		switch fault.Kind {
		case scenario.FaultKill:
			return c.applyKill(ctx, fault, snapshotName)
		case scenario.FaultDrain:
			return c.applyDrain(ctx, fault)
		default:
			c.changeCondition(fault, 1)
			if r.sleepUntil(ctx, fault.GetEnd()) {
				c.changeCondition(fault, -1)
			}
			return nil
		}
	})
}

func (r *run) recordFault(fault *scenario.Fault) {
	entry := r.world.BuildFaultEntry(fault)
	r.record(&entry)
	names := append(r.world.GetStationNames(fault.Stations), entry.Fault.Towers...)
	if len(names) > maxLoggedTargets {
		names = append(names[:maxLoggedTargets], fmt.Sprintf("and %d more", len(names)-maxLoggedTargets))
	}
	if fault.Disk != "" {
		names = append(names, fmt.Sprintf("(disk: %s)", fault.Disk))
	}
	if r.showsProgress {
		r.logf("%6.1fs  fault: %s for %v %s", r.getElapsed().Seconds(), fault.Kind, fault.For, strings.Join(names, " "))
	}
}

// changeCondition begins a fault that leaves the process alive with sign 1, and ends it with -1.
func (c *controller) changeCondition(fault *scenario.Fault, sign int32) {
	switch fault.Kind {
	case scenario.FaultPause:
		c.changePauseCount(int(sign))
	case scenario.FaultDiskStall:
		c.faults.diskStallCount.Add(sign)
	case scenario.FaultDiskFull:
		c.faults.diskFullCount.Add(sign)
	case scenario.FaultClockSkew:
		c.faults.clockOffset.Add(int64(sign) * int64(fault.Offset))
	case scenario.FaultControllerOutage:
		c.outage.changeCount(fault.Mode, int(sign))
	case scenario.FaultSwitchFailure:
		c.switchFailureCount.Add(sign)
	default:
		c.run.fail(fmt.Errorf("the runner does not implement the fault kind %q", fault.Kind))
	}
}

func (c *controller) applyKill(ctx context.Context, fault *scenario.Fault, snapshotName string) error {
	c.Kill()
	if fault.Disk == scenario.DiskEmpty || fault.Disk == scenario.DiskStale {
		if err := c.recordDisk(); err != nil {
			return err
		}
		if err := c.replaceDisk(snapshotName); err != nil {
			return err
		}
	}
	return c.restartAt(ctx, fault.GetEnd())
}

// applyDrain sends SIGTERM, as a service manager would, and restarts the station after its exit.
func (c *controller) applyDrain(ctx context.Context, fault *scenario.Fault) error {
	draining := c.getProcess()
	if !draining.isDraining.CompareAndSwap(false, true) {
		return nil // A second SIGTERM would stop the station at once.
	}
	draining.sendSignal(syscall.SIGTERM)
	select {
	case <-ctx.Done():
		return nil
	case <-draining.exited:
	}
	if !draining.command.ProcessState.Success() {
		return nil // A kill or a crash ended it, and owns the restart.
	}
	c.Kill()
	return c.restartAt(ctx, c.run.getElapsed()+fault.For)
}

func (c *controller) recordDowntime(end time.Duration) {
	c.record(&history.Entry{Kind: history.KindFault, Fault: &history.Fault{Kind: history.FaultKill, End: end, Stations: []int{c.Index}}})
}

func (c *controller) restartAt(ctx context.Context, at time.Duration) error {
	if !c.run.sleepUntil(ctx, at) {
		return nil
	}
	if err := c.Restart(); err != nil {
		return err
	}
	c.record(&history.Entry{Kind: history.KindRestart})
	c.followRestart(ctx)
	return nil
}
