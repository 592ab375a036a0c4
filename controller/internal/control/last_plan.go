package control

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const (
	// maxSamplingTime limits the additional reads of sampleRefusals.
	maxSamplingTime = time.Second
	// voteMargin and two requests to the station are the time before vote_by at which those reads end.
	voteMargin = 200 * time.Millisecond
)

// watchForLateSlowdown returns a context for the checks of holder. It ends, in time for a cancellation, if checkLatestCapacity fails.
// It plans once and as late as possible, so a slowdown that has ended by then cancels nothing.
func (c *controller) watchForLateSlowdown(ctx context.Context, holder client.Decision, action config.Action, commitAt time.Time) context.Context {
	ctx, _ = c.times.checkBeforeCommit(ctx, commitAt, func(ctx context.Context) error {
		c.lastPlanMutex.Lock()
		defer c.lastPlanMutex.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return c.checkLatestCapacity(holder, action)
	})
	return ctx
}

// checkLatestCapacity is checkCapacity for a decision whose commit_at leaves no time for the medians to follow a slowdown,
// or for a write of the state file to time out.
func (c *controller) checkLatestCapacity(decision client.Decision, action config.Action) error {
	if writeAge := c.file.getWriteAge(); writeAge > maxCheckStallTime {
		return fmt.Errorf("a write of state.json has not ended after %v", writeAge.Round(time.Millisecond))
	}
	return c.admitWithLatestLoads(decision, action, c.file.writeTimes.GetConfirmedLatest(0), 0)
}

// admitWithLatestLoads requires that the plan would fit with requests that are slower by the fraction uncertainty.
func (c *controller) admitWithLatestLoads(decision client.Decision, action config.Action, writeTime time.Duration, uncertainty float64) error {
	planned := c.switchgear.planOperation(decision, action)
	planned.usesLatestTimes = true
	return c.admitOperation(planned, writeTime, uncertainty)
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
	if samples := writeTimes.ListSamples(); c.admitWithLatestLoads(decision, action, samples[len(samples)-1], 0) == nil {
		return nil
	}
	return c.checkStateFile(ctx)
}

// sampleRefusals reads the devices of action in turn while that may change the vote: until the plan fits even with the highest share of
// busy refusals that the responses permit, or fails with none, or the time ends. A small action or a fast server needs no such read.
func (c *controller) sampleRefusals(ctx context.Context, decision client.Decision, action config.Action) error {
	names := listEquipment(action)
	endAt := time.Now().Add(min(decision.VoteBy.Add(-voteMargin-2*c.times.roundTrips.GetMedian()).Sub(c.times.estimateNow()), maxSamplingTime))
	// A read that is in progress at endAt may end. Other votes go first.
	ctx, cancel := context.WithDeadline(ctx, endAt.Add(voteMargin/2))
	defer cancel()
	for round := 0; ; round++ {
		var uncertainNames []string
		var uncertainty float64
		var hasRefusals bool
		for _, name := range names {
			if load := c.switchgear.devices[name].EstimateLatestLoad(""); load.Uncertainty > 0 {
				uncertainNames, uncertainty, hasRefusals = append(uncertainNames, name), max(uncertainty, load.Uncertainty), hasRefusals || load.HasRefusals
			}
		}
		if len(uncertainNames) == 0 {
			return nil
		}
		name := uncertainNames[round%len(uncertainNames)]
		device := c.switchgear.devices[name]
		if device.EstimateLoad("").ReadTime > time.Until(endAt) || c.admitWithLatestLoads(decision, action, c.file.writeTimes.GetConfirmedLatest(0), uncertainty) == nil ||
			c.checkLatestCapacity(decision, action) != nil && !hasRefusals {
			return nil
		}
		if _, err := device.ReadState(ctx, c.deferUntilSlack(equipment.Priority{DueAt: time.Now()}), false); err != nil && ctx.Err() == nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
}

func (s *switchgear) estimateLatestLoads(action config.Action) map[string]connectionLoad {
	return s.sumDeviceLoads(action, equipment.Device.EstimateLatestLoad)
}
