package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Get returns a decision that is not live. It may start a recovery. Like every method that reads the
// archive, it may return decision.ErrPending.
func (r *Reconciler) Get(now clock.Now, id decision.ID) (decision.View, error) {
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return decision.View{}, err
	case e == nil:
		return r.describeMissing(now, id)
	case !e.latest.Finished && r.entries[id] == nil && r.evicted[id] == nil:
		r.retainEntry(now, e)
	}
	return r.describeEntry(now, e), nil
}

// Describe is Get for a record that the caller has just read from the store. It starts no work.
func (r *Reconciler) Describe(now clock.Now, record *decision.Record) (decision.View, error) {
	// The entry takes precedence, because the store may return a write whose sync has not completed.
	e := r.entries[record.Spec.ID]
	if e == nil {
		e = r.newEntry(now, *record)
	}
	return r.describeEntry(now, e), nil
}

// Inspect returns the threshold and the saved reports of a decision that is not live, and asks the
// members that have not reported.
func (r *Reconciler) Inspect(now clock.Now, id decision.ID) (decision.Inspection, error) {
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return decision.Inspection{}, err
	case e == nil:
		view, err := r.describeMissing(now, id)
		return decision.Inspection{View: view}, err
	case now.Mono < e.discloseAt:
		return decision.Inspection{}, decision.NewError(decision.CodeTooEarly, "",
			"decision %s can be inspected within %v, by its deadline plus max_clock_error", id, (e.deadlineAt + r.config.MaxClockError - now.Mono).Round(time.Millisecond))
	}
	if now.Mono >= e.inspectUntil {
		e.inspected = 0
		e.restartRounds(now, 0)
	}
	e.inspectUntil = now.Mono + inspectTimeout
	if !r.retainEntry(now, e) {
		return decision.Inspection{}, newBusyError("reconciled or inspected", maxEntries)
	}
	inspection := decision.Inspection{View: r.describeEntry(now, e)}
	if e.saved != nil {
		inspection.Threshold = e.saved.Threshold
		inspection.Reports = append(slices.Clone(e.saved.Reports), buildOwnReport(e.saved, r.config.Self))
		slices.SortFunc(inspection.Reports, compareReports)
	}
	return inspection, nil
}

func (r *Reconciler) describeEntry(now clock.Now, e *entry) decision.View {
	record := decision.Record{Spec: e.latest.Spec}
	if e.published != nil {
		record = *e.published
	}
	// Before the deadline an open record looks the same at every level up to K.
	isReleased := now.Mono >= e.dueAt || record.Level > record.Threshold
	if record.Outcome == protocol.OutcomeNone && isReleased && getOutcome(&record) == protocol.OutcomeGo {
		record.Outcome, record.Reason, record.Group = protocol.OutcomeGo, decision.ReasonThresholdReached, inferGroup(&record, r.config.Self)
	}
	view := decision.NewView(&record, r.config.Self)
	switch {
	case record.Outcome != protocol.OutcomeNone:
	case r.isUnsaved(now, e):
		view.Status = decision.StatusUnsaved
	case record.Finished || r.predatesLoss(e.getID()) && now.Mono >= e.dueAt+unknownTimeout:
		view.Reason = decision.ReasonDiskLost
		if view.Group != protocol.GroupSplit {
			view.Group = protocol.GroupUncertain
		}
	default:
		view.Status, view.Reason, view.HeldUpBy = decision.StatusRecovering, decision.ReasonNone, nil
	}
	return view
}

// IsFetchingUninvited reports whether this process has not got the proposal of id, which a member has shown to include this station.
func (r *Reconciler) IsFetchingUninvited(id decision.ID) bool {
	l := r.lookups[id]
	return l != nil && l.isConfirmed && !l.isForeign && !r.isExhausted(l) && !r.predatesStart(id) && !r.isLossTimeProvisional()
}

// describeMissing answers for an ID without a record.
func (r *Reconciler) describeMissing(now clock.Now, id decision.ID) (decision.View, error) {
	view := decision.View{Spec: decision.Spec{ID: id}, Status: decision.StatusRecovering}
	notFound := decision.NewError(decision.CodeNotFound, "id", "this station is not a known member of decision %s", id)
	if r.isExpired(now, id) {
		view.Status = decision.StatusExpired
		return view, nil
	}
	if !r.predatesStart(id) && !r.isLossTimeProvisional() {
		if r.IsFetchingUninvited(id) {
			return view, nil
		}
		return decision.View{}, notFound
	}
	l := r.startClientLookup(now, id)
	if l == nil {
		return decision.View{}, newBusyError("looked up", maxClientLookups)
	}
	isSilent := now.Mono >= l.silentSince+unknownTimeout
	switch {
	case l.isForeign:
		return decision.View{}, notFound
	case r.predatesLoss(id):
		if isSilent || r.isExhausted(l) {
			view.Status, view.Reason = decision.StatusUnknown, decision.ReasonDiskLost
		}
	case r.isLossTimeProvisional():
		// The answer stays recovering until ConfirmStart shows whether id predates the loss.
	case r.isExhausted(l) || isSilent && l.isFleetWide && l.hasDenial && r.isSearched(l):
		return decision.View{}, notFound
	}
	return view, nil
}

func newBusyError(activity string, limit int) *decision.Error {
	return decision.NewRetryError(decision.CodeBusy, "the limit of %d decisions being %s at once is reached", limit, activity)
}
