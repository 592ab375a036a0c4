package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A damaged block can take records with it together with their index entries. The absence of a key or a tag then
// proves as little as on a replaced disk. A read can be the one that finds the damage, so each read asks again.

// repairedArchive is a decision.Archive that can drop damaged blocks.
type repairedArchive interface {
	// GetDroppedUntil returns the latest creation time of a record that may have been dropped, or zero.
	GetDroppedUntil() time.Time
}

func readDroppedUntil(archive decision.Archive) time.Time {
	if repaired, canDrop := archive.(repairedArchive); canDrop {
		return repaired.GetDroppedUntil()
	}
	return time.Time{}
}

func (q *readQueue) raiseDroppedUntil(until time.Time) {
	if until.After(q.droppedUntil) {
		q.droppedUntil = until
	}
}

// hasDroppedRecords reports whether the reads so far may have missed a record within retention.
func (r *Reconciler) hasDroppedRecords(now clock.Now) bool {
	return !r.reads.droppedUntil.IsZero() && now.Wall.Sub(r.reads.droppedUntil) <= r.config.Retention
}
