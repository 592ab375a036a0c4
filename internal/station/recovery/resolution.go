package recovery

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Resolve records an operator's resolution of a decision that is not live. The caller answers once
// IsSaved(id). decision.CodeNotFound means that the station has no record to add it to, and will get none.
func (r *Reconciler) Resolve(now clock.Now, id decision.ID, resolution *decision.Resolution) error {
	view, err := r.Get(now, id)
	if r.restartLookupAtCentres(now, id) {
		return newRecoveringError(id)
	} else if err != nil {
		return err
	}
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return err
	case view.Status == decision.StatusRecovering || r.isAwaitingRecord(id, e):
		return newRecoveringError(id)
	case e == nil:
		return decision.NewError(decision.CodeNotFound, "id", "this station has no record of decision %s", id)
	}
	merged := decision.MergeResolutions(e.latest.Resolution, resolution)
	if merged == e.latest.Resolution {
		return nil
	}
	if !r.retainEvidence(now, e) {
		return newBusyError("reconciled or inspected", maxEvidenceEntries)
	}
	e.latest.Resolution, e.isDirty = merged, true
	return nil
}

// restartLookupAtCentres reports whether it did, which it does once for a lookup. A centre supplies a decision that no member
// has closed only once it is resolved, so an earlier denial no longer holds.
func (r *Reconciler) restartLookupAtCentres(now clock.Now, id decision.ID) bool {
	l := r.lookups[id]
	if l == nil || l.isForResolution || len(r.config.Centres) == 0 {
		return false
	}
	if !l.isConfirmed { // It may have ended as foreign.
		r.removeLookup(l)
		l = r.newLookup(now, id)
		r.addSource(now, l, id.Initiator())
	}
	l.isForResolution, l.expireAt = true, max(l.expireAt, now.Mono+clientLookupTimeout)
	for _, centre := range r.config.Centres {
		r.addSource(now, l, centre)
	}
	return true
}
