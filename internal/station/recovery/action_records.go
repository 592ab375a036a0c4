package recovery

import (
	"cmp"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// getLatest returns stored with the changes that are not on disk yet.
func (r *Reconciler) getLatest(stored *decision.Record) *decision.Record {
	if e := r.entries[stored.Spec.ID]; e != nil {
		return new(e.latest)
	}
	for _, live := range r.host.ListLiveTagged(stored.Spec.GetOwnTag()) {
		if live.Spec.ID == stored.Spec.ID {
			return live
		}
	}
	return stored
}

// ListActionRecords returns the latest state of the attempts that have one of tags or ids, and of those that a tag or
// retry_of links to them, oldest first. Only its ID finds a refused decision.
func (r *Reconciler) ListActionRecords(tags []decision.Tag, ids []decision.ID) ([]*decision.Record, error) {
	return decision.CollectAttempts(tags, ids, decision.AttemptSource[decision.Record]{
		ListTagged: r.listAttempts,
		Find: func(id decision.ID) (*decision.Record, error) {
			record, err := r.loadRecord(id)
			if record == nil {
				return nil, err
			}
			return r.getLatest(record), nil
		},
		ListLinks: func(record *decision.Record) []decision.Attempt {
			return append([]decision.Attempt{decision.NewAttempt(&record.Spec)}, record.Retries...)
		},
	})
}

// PredatesLoss reports whether the disk may have lost writes since the creation of id.
func (r *Reconciler) PredatesLoss(id decision.ID) bool { return r.predatesLoss(id) }

// SaveRetry adds retry to the record of id, which is not live, and returns decision.ErrPending until that is on disk.
func (r *Reconciler) SaveRetry(now clock.Now, id decision.ID, retry *decision.Attempt) error {
	e, err := r.findEntry(now, id)
	switch {
	case e == nil:
		return cmp.Or(err, decision.ErrPending)
	case e.saved != nil && e.saved.HasRetry(retry.ID):
		return nil
	case !e.latest.HasRetry(retry.ID) && r.retainEvidence(now, e):
		e.latest.AddRetry(retry)
		if e.isDirty = true; e.latest.Group == protocol.GroupAllNoGo {
			r.queueWrite(e) // This write before dueAt reveals no threshold.
		}
	}
	return decision.ErrPending
}

// FetchRecord asks source for a decision that this station has no record of, and reports whether one may still come.
func (r *Reconciler) FetchRecord(now clock.Now, id decision.ID, source fleet.StationID) bool {
	if l := r.lookups[id]; l != nil {
		return !l.isForeign && !r.isExhausted(l)
	}
	return !r.isExpired(now, id) && r.addLookupSource(now, id, source)
}

// FetchAndSaveRecord is FetchRecord that also saves a decision from before the start whose deadline has not passed, so that its
// tags find it. It must be repeated. The record has only the spec, and the time of its write follows from the caller's query.
func (r *Reconciler) FetchAndSaveRecord(now clock.Now, id decision.ID, source fleet.StationID) {
	if r.entries[id] == nil && r.FetchRecord(now, id, source) && r.predatesStart(id) {
		// A lookup gets no spec before the deadline.
		answer, _ := r.askMembers(now, inquiry{kind: inquiryID, spec: &decision.Spec{ID: id, Members: []fleet.StationID{source}}})
		if answer.spec != nil && answer.id == id {
			r.addFetchedSpec(now, source, &memberState{spec: answer.spec})
		}
	}
	if e := r.entries[id]; e != nil && e.saved == nil && e.isFetched {
		r.queueWrite(e)
	}
}

// MarkRepeatedSwitch raises the alarm of a conflicting result for a decision with GO that is not live, because another
// attempt of its action has switched too. The caller has just read its record.
func (r *Reconciler) MarkRepeatedSwitch(now clock.Now, id decision.ID) error {
	e, err := r.findEntry(now, id)
	switch {
	case e == nil:
		return err
	case !r.retainEvidence(now, e):
		return newBusyError("reconciled or inspected", maxEvidenceEntries)
	}
	e.setConflictingResult(now)
	return nil
}

// maxEvidenceEntries leaves room in a full table for what must stop a retry.
const maxEvidenceEntries = maxEntries + 256

// retainEvidence is retainEntry with the limit maxEvidenceEntries.
func (r *Reconciler) retainEvidence(now clock.Now, e *entry) bool {
	if r.retainEntry(now, e) {
		return true
	}
	hasRoom := len(r.entries) < maxEvidenceEntries
	if hasRoom {
		r.addEntry(now, e)
	}
	return hasRoom
}

// setConflictingResult also reopens the record, so that the other members are told.
func (e *entry) setConflictingResult(now clock.Now) {
	e.latest.HasConflictingResult, e.isDirty = true, true
	e.reopenRecord(now)
}
