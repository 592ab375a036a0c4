package control

import (
	"context"
	"maps"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// loadSavedHolders prepares the plans for the decisions that held equipment before the start, whose devices this process has yet to read.
func (r *restoration) loadSavedHolders(saved state) {
	r.needsFirstReview.Store(len(saved.Interlocks) > 0)
	for name, decisionID := range saved.Interlocks {
		r.unplannedIDs.Store(decisionID, true)
		if device, isFound := r.switchgear.devices[name]; isFound {
			device.Times.AssumeReadTime(saved.ReadTimes[name])
		}
	}
}

// planSavedHolder returns a decision from before the start to the schedule, once. Its first check would do so only after reads that yield to votes.
func (r *restoration) planSavedHolder(holder client.Decision) {
	if holder.ExecuteAt.IsZero() {
		return
	}
	_, isUnplanned := r.unplannedIDs.LoadAndDelete(holder.ID)
	mayExecute := holder.Outcome.IsInProgress() || holder.Execution == client.ExecutionScheduled || holder.Execution == client.ExecutionDue
	if action, err := r.switchgear.findAction(holder.ID, holder.Action); isUnplanned && mayExecute && err == nil {
		r.schedule.commitOperation(r.switchgear.planOperation(holder, action))
	}
}

// storeReadTimes puts the read times of the reserved devices into the state, if they have changed.
func (r *restoration) storeReadTimes() {
	readTimes := map[string]time.Duration{}
	for name, device := range r.switchgear.devices {
		if r.interlocks.GetHolder(name) != "" {
			readTimes[name] = device.Times.GetReadTime()
		}
	}
	if !maps.Equal(readTimes, r.file.getSnapshot().ReadTimes) {
		r.file.update(func(s *state) { s.ReadTimes = readTimes })
	}
}

// reserveRenamedDevices gives an alarm the devices that its action has now, since interlocks are saved by name and the
// configuration may have been edited. A decision that may still execute gets none, since its vote has not checked them.
func (r *restoration) reserveRenamedDevices(holder client.Decision) {
	if holder.IsSettled() || holder.IsAwaitingConfirmation() || holder.Execution == client.ExecutionScheduled || holder.Execution == client.ExecutionDue {
		return
	}
	// The holder may have been released since the review began.
	if !r.interlocks.IsHolder(holder.ID) {
		return
	}
	for _, name := range r.switchgear.listDecisionEquipment(holder) {
		// A device that another decision holds is taken in the first review after its release.
		if r.interlocks.GetHolder(name) == "" && r.interlocks.Reserve(holder.ID, name) == nil {
			r.logger.Info("reserved a device that the configuration has added to an unsettled decision", "decision", holder.ID, "equipment", name)
		}
	}
}

// waitForFirstReview keeps a vote just after the start from preceding reserveRenamedDevices, planSavedHolder and adoptLaterDecisions.
func (r *restoration) waitForFirstReview(ctx context.Context) {
	for deadline := time.Now().Add(superviseTimeout); (r.needsFirstReview.Load() || r.needsFirstListing.Load()) && time.Now().Before(deadline) && sleep(ctx, requestRepeatInterval) == nil; {
	}
}
