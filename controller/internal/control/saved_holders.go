package control

import (
	"maps"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// loadSavedHolders prepares the plans for the decisions that held equipment before the start, whose devices this process has yet to read.
func (c *controller) loadSavedHolders(saved state) {
	c.needsFirstReview.Store(len(saved.Interlocks) > 0)
	for name, decisionID := range saved.Interlocks {
		c.unplannedIDs.Store(decisionID, true)
		if device, isFound := c.switchgear.devices[name]; isFound {
			device.Times.AssumeReadTime(saved.ReadTimes[name])
		}
	}
}

// planSavedHolder returns a decision from before the start to the schedule, once. Its first check would do so only after reads that yield to votes.
func (c *controller) planSavedHolder(holder client.Decision) {
	if holder.ExecuteAt.IsZero() {
		return
	}
	_, isUnplanned := c.unplannedIDs.LoadAndDelete(holder.ID)
	mayExecute := holder.Outcome.IsInProgress() || holder.Execution == client.ExecutionScheduled || holder.Execution == client.ExecutionDue
	if action, err := c.switchgear.findAction(holder.ID, holder.Action); isUnplanned && mayExecute && err == nil {
		c.schedule.commitOperation(c.switchgear.planOperation(holder, action))
	}
}

// storeReadTimes puts the read times of the reserved devices into the state, if they have changed.
func (c *controller) storeReadTimes() {
	readTimes := map[string]time.Duration{}
	for name, device := range c.switchgear.devices {
		if c.interlocks.GetHolder(name) != "" {
			readTimes[name] = device.Times.GetReadTime()
		}
	}
	if !maps.Equal(readTimes, c.file.getReadTimes()) {
		c.file.update(func(s *state) { s.ReadTimes = readTimes })
	}
}
