package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// GetCrashFreeSince returns the decision.Batch.CrashFreeSince of a drain of this process.
func (r *Reconciler) GetCrashFreeSince() time.Time {
	if recovered := &r.config.Recovered; recovered.WasDrained {
		return recovered.CrashFreeSince
	}
	return r.config.JoinAfter
}

// MayLackOpenDecisions reports whether a decision that a disk loss erased may still be open. A first boot counts as a loss.
func (r *Reconciler) MayLackOpenDecisions() bool {
	return r.config.JoinAfter.Before(r.lostBefore.Add(decision.MaxDeadline))
}

// HasEarlierDisk reports whether something suggests that the latest loss was not the station's first boot.
func (r *Reconciler) HasEarlierDisk() bool { return r.hasEarlierDisk }

// wasDrainedDuring reports whether only a drain, and no crash, can have kept the station out of a decision from before its start.
func (r *Reconciler) wasDrainedDuring(id decision.ID) bool {
	return r.config.Recovered.WasDrained && id.CreatedAt().After(r.config.Recovered.CrashFreeSince)
}

// wasPruned reports whether an earlier process, with a shorter retention, may have deleted the record.
func (r *Reconciler) wasPruned(id decision.ID) bool {
	return !id.CreatedAt().After(r.config.Recovered.PrunedUntil) && r.predatesStart(id)
}
