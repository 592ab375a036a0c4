package recovery

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// FetchRecord asks source, which holds a decision that includes this station, for the record that this station lacks.
func (r *Reconciler) FetchRecord(now clock.Now, id decision.ID, source fleet.StationID) {
	if !r.origin.IsExpired(now, id) {
		r.finder.addLookupSource(now, id, source)
	}
}

// RecoverRecord is FetchRecord for a decision whose spec source has just sent.
func (r *Reconciler) RecoverRecord(now clock.Now, spec *decision.Spec, source fleet.StationID) {
	id := spec.ID
	if held, err := r.records.FindFetchableEntry(now, id); held != nil || err != nil || r.origin.IsExpired(now, id) {
		return
	}
	// The initiator saves a decision before it proposes it, so the disk has lost that write.
	if id.Initiator() == r.config.Self && r.origin.PredatesStart(id) && !r.origin.PredatesLoss(id) {
		r.declareDiskLost(now, id.CreatedAt())
	}
	if r.origin.PredatesStart(id) {
		r.addFetchedSpec(now, source, &memberState{spec: spec})
	} else {
		// Only the member's state distinguishes a missed proposal from a lost record that a slow clock dates after the start.
		r.finder.addLookupSource(now, id, source)
	}
	r.catchUp.addListSource(now, source, !r.origin.PredatesLoss(id))
}

// addFetchedSpec adds an entry that has no vote, level or outcome, and reports whether it did. A zero
// threshold is fetched later.
func (r *Reconciler) addFetchedSpec(now clock.Now, from fleet.StationID, state *memberState) bool {
	spec, id := state.spec, state.spec.ID
	if lifecycle.GetMember(spec, r.config.Self) == 0 || lifecycle.GetMember(spec, from) == 0 && !r.isCentre(from) {
		return false
	}
	// The engine may have joined the decision since the lookup started.
	existing, err := r.records.FindFetchableEntry(now, id)
	if err != nil {
		return false
	}
	if existing != nil {
		r.finder.removeLookup(id)
		return false
	}
	e := r.wrapEntry(r.records.NewEntry(now, decision.Record{Spec: *spec, Threshold: state.threshold, FirstCutoff: state.firstCutoff}, false))
	if now.Mono < e.DueAt && !r.origin.PredatesStart(id) {
		// By this station's clock the engine can still join it.
		return false
	}
	e.isFetched = true
	r.origin.NoteEarlierDisk(r.origin.PredatesLoss(id))
	r.origin.NoteFetchedRecord(&e.Latest)
	r.history.noteFetchedID(id)
	return r.retainEntry(now, e)
}
