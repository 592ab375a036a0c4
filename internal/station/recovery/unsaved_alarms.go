package recovery

import "github.com/pelham-grid/gonogo/internal/domain/decision"

// GetPublishedRecord returns what the controller has been told of a tracked decision, or nil. The caller must not change it.
func (r *Reconciler) GetPublishedRecord(id decision.ID) *decision.Record {
	if e := r.entries[id]; e != nil {
		return e.published
	}
	return nil
}

// RewriteRecord follows a Track of a record that holds more than the disk does.
func (r *Reconciler) RewriteRecord(id decision.ID) {
	if e := r.entries[id]; e != nil {
		e.isDirty = true
		r.queueWrite(e)
	}
}
