package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// maxSamplingTime limits the additional reads of sampleRefusals.
const maxSamplingTime = time.Second

// watchForLateSlowdown returns a context for the checks of holder. It ends, in time for a cancellation, if checkLatestCapacity fails.
// It plans once and as late as possible, so a slowdown that has ended by then cancels nothing.
func (c *controller) watchForLateSlowdown(ctx context.Context, holder client.Decision, action config.Action, commitAt time.Time) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	roundTripTime, _ := c.roundTripTimes.GetStatistics()
	timer := time.AfterFunc(time.Until(commitAt)-cancellationMargin-roundTripTime, func() {
		c.lastPlanMutex.Lock()
		defer c.lastPlanMutex.Unlock()
		if ctx.Err() != nil {
			return
		}
		if err := c.checkLatestCapacity(holder, action); err != nil {
			cancel(err)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// checkLatestCapacity is checkCapacity for a decision whose commit_at leaves no time for the medians to follow a slowdown,
// or for a write of the state file to time out.
func (c *controller) checkLatestCapacity(decision client.Decision, action config.Action) error {
	if writeAge := c.file.getWriteAge(); writeAge > maxCheckStallTime {
		return fmt.Errorf("a write of state.json has not ended after %v", writeAge.Round(time.Millisecond))
	}
	return c.admitWithLatestLoads(decision, action, c.file.writeTimes.GetConfirmedLatest(0))
}

func (c *controller) admitWithLatestLoads(decision client.Decision, action config.Action, writeTime time.Duration) error {
	planned := c.switchgear.planOperation(decision, action)
	planned.usesLatestTimes = true
	return c.admitOperation(planned, writeTime)
}

// repeatOutliers repeats each read of action, and the write of the state file, whose one slow sample would not count in checkLatestCapacity.
// The earlier samples may be those of a decision long ago, and no check may follow the vote. Two slow writes can exceed
// vote_time, so the write is repeated only if the plan fails with its slow sample.
func (c *controller) repeatOutliers(ctx context.Context, decision client.Decision, action config.Action) error {
	slowPart := config.Action{Set: maps.Clone(action.Set), Require: maps.Clone(action.Require)}
	for _, name := range listEquipment(action) {
		if !c.switchgear.devices[name].EstimateLatestLoad(action.Set[name]).HasOutlier {
			delete(slowPart.Set, name)
			delete(slowPart.Require, name)
		}
	}
	if _, err := c.checkEquipment(ctx, slowPart, c.deferUntilSlack(getVotePriority())); err != nil {
		return err
	}
	writeTimes := &c.file.writeTimes
	if !writeTimes.EndsWithOutlier(writeTimes.GetConfirmedLatest(0)) {
		return nil
	}
	if samples := writeTimes.ListSamples(); c.admitWithLatestLoads(decision, action, samples[len(samples)-1]) == nil {
		return nil
	}
	return c.checkStateFile(ctx)
}

// sampleRefusals repeats the reads of action while checkLatestCapacity fails on a connection with busy refusals, since a few responses
// give a high bound of their share. It plans to use at most half of the time until vote_by.
func (c *controller) sampleRefusals(ctx context.Context, decision client.Decision, action config.Action) error {
	hasRefusals := func(name string) bool { return c.switchgear.devices[name].EstimateLatestLoad("").HasRefusals }
	deadline := time.Now().Add(min(decision.VoteBy.Sub(c.estimateStationTime())/2, maxSamplingTime))
	for slices.ContainsFunc(listEquipment(action), hasRefusals) {
		readTimes := map[string]time.Duration{}
		for _, name := range listEquipment(action) {
			load := c.switchgear.devices[name].EstimateLoad(action.Set[name])
			if readTimes[load.Address] += load.ReadTime; readTimes[load.Address] > time.Until(deadline) {
				return nil
			}
		}
		if c.checkLatestCapacity(decision, action) == nil {
			return nil
		}
		if _, err := c.checkEquipment(ctx, action, c.deferUntilSlack(getVotePriority())); err != nil {
			return err
		}
	}
	return nil
}

func (s *switchgear) estimateLatestLoads(action config.Action) map[string]connectionLoad {
	return s.sumDeviceLoads(action, equipment.Device.EstimateLatestLoad)
}
