package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// admitWithProbes admits the operation of decision to the schedule, and measures writes only where the answer depends on them:
// those that were slow if it does not fit, and unmeasured ones if it would not fit with their request_timeout.
func (c *controller) admitWithProbes(ctx context.Context, decision client.Decision, action config.Action, budget time.Duration) error {
	startedAt, probedAddresses := time.Now(), map[string]bool{}
	for remainingNames := slices.Sorted(maps.Keys(action.Set)); ; {
		refusal := c.schedule.admitOperation(c.switchgear.planOperation(decision, action), budget, c.interlocks.ListHolders)
		uncertainAddresses := c.schedule.listUncertainAddresses(decision.ID, budget)
		var chosenName string
		var chosen equipment.Load
		for _, name := range slices.Sorted(maps.Keys(action.Set)) {
			load := c.switchgear.devices[name].EstimateLoad(action.Set[name])
			// A write that is still slow confirms the refusal. The next proposal probes another device.
			if refusal != nil && load.IsWriteSlow && load.ProbedAt.After(startedAt) {
				return refusal
			}
			// One probe of each connection keeps the vote prompt. The rechecks probe the other devices.
			isUncertain := load.UnmeasuredTime > 0 && load.ProbedAt.IsZero() && !probedAddresses[load.Address] &&
				(uncertainAddresses[load.Address] || uncertainAddresses[load.SharedOutput])
			isNeeded := load.CanProbe && slices.Contains(remainingNames, name) && (isUncertain || refusal != nil && load.IsWriteSlow)
			if isNeeded && (chosenName == "" || load.ProbedAt.Before(chosen.ProbedAt)) {
				chosenName, chosen = name, load
			}
		}
		if chosenName == "" {
			return refusal
		}
		remainingNames, probedAddresses[chosen.Address] = slices.DeleteFunc(remainingNames, func(name string) bool { return name == chosenName }), true
		if err := c.switchgear.devices[chosenName].ProbeWrite(ctx, getVotePriority(), func() error { return c.checkProbePermitted(decision.ID, action, chosen) }); err != nil {
			return fmt.Errorf("%s: %w", chosenName, err)
		}
	}
}

// checkProbePermitted also excludes a test decision, which holds no interlock.
func (c *controller) checkProbePermitted(decisionID string, action config.Action, load equipment.Load) error {
	if c.schedule.hasWindowNear(c.estimateStationTime(), load.Address, load.RequestTimeout) {
		return errors.New("the probe could delay a command")
	}
	return errors.Join(c.checkInterlock(decisionID, action), c.switchgear.checkLockout())
}
