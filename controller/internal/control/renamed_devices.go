package control

import (
	"context"
	"slices"

	"github.com/pelham-grid/gonogo/client"
)

// listHoldersOfUnknownNames returns the decisions whose interlocks have a name that the configuration no longer has.
func (s *switchgear) listHoldersOfUnknownNames(interlocks map[string]string) (decisionIDs []string) {
	for name, id := range interlocks {
		if _, isKnown := s.devices[name]; !isKnown && !slices.Contains(decisionIDs, id) {
			decisionIDs = append(decisionIDs, id)
		}
	}
	return decisionIDs
}

// reserveRenamedDevices gives each alarm among renamedHolderIDs the devices that its action has now.
// A decision that may still execute gets none, since its vote has not checked them.
func (c *controller) reserveRenamedDevices(ctx context.Context) {
	for _, id := range c.renamedHolderIDs {
		if !slices.Contains(c.interlocks.ListHolders(), id) {
			continue
		}
		holder, err := c.station.Get(ctx, id, 0)
		if err != nil || holder.IsSettled() || holder.IsAwaitingConfirmation() || holder.Execution == client.ExecutionScheduled || holder.Execution == client.ExecutionDue {
			continue
		}
		action, _ := c.switchgear.findAction(holder.ID, holder.Action) // An unknown action has no equipment.
		for _, name := range listEquipment(action) {
			if err := c.interlocks.Reserve(id, name); err != nil {
				c.logger.Error("ALARM", "type", "a decision with a renamed device is unsettled, and its equipment is in use", "decision", id, "error", err)
			}
		}
	}
}
