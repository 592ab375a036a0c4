package control

import (
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// reserveRenamedDevices gives an alarm the devices that its action has now, since interlocks are saved by name and the
// configuration may have been edited. A decision that may still execute gets none, since its vote has not checked them.
func (c *controller) reserveRenamedDevices(holder client.Decision) {
	if holder.IsSettled() || holder.IsAwaitingConfirmation() || holder.Execution == client.ExecutionScheduled || holder.Execution == client.ExecutionDue {
		return
	}
	// The holder may have been released since the review began.
	if !slices.Contains(c.interlocks.ListHolders(), holder.ID) {
		return
	}
	action, _ := c.switchgear.findAction(holder.ID, holder.Action) // An unknown action has no equipment.
	for _, name := range listEquipment(action) {
		// A device that another decision holds is taken in the first review after its release.
		if c.interlocks.GetHolder(name) == "" && c.interlocks.Reserve(holder.ID, name) == nil {
			c.logger.Info("reserved a device that the configuration has added to an unsettled decision", "decision", holder.ID, "equipment", name)
		}
	}
}

// waitForFirstReview keeps a vote just after the start from preceding reserveRenamedDevices, planSavedHolder and adoptLaterDecisions.
func (c *controller) waitForFirstReview(ctx context.Context) {
	for deadline := time.Now().Add(superviseTimeout); (c.needsFirstReview.Load() || c.needsFirstListing.Load()) && time.Now().Before(deadline) && sleep(ctx, requestRepeatInterval) == nil; {
	}
}
