package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// Get returns a decision, and starts its recovery if need be. Like every method that reads the archive, it may
// return decision.ErrPending.
func (r *Reconciler) Get(now clock.Now, id decision.ID) (decision.View, error) {
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return decision.View{}, err
	case e == nil:
		return r.finder.describeMissing(now, id, r.history.listRelayOnlySources(id))
	case !e.Latest.Finished && r.tracked[id] == nil && (r.evicted[id] == nil || e.hasDeadline()):
		r.retainEntry(now, e)
	}
	return r.records.Describe(now, e.Entry), nil
}

// ReportResult is Table.ReportResult for a decision of which the station may have no record.
func (r *Reconciler) ReportResult(now clock.Now, id decision.ID, result decision.Result) error {
	view, err := r.Get(now, id)
	if err != nil {
		return err
	}
	switch e, err := r.records.FindFetchableEntry(now, id); {
	case e != nil:
		return r.records.ReportResult(now, e, result)
	case err != nil:
		return err
	case view.Status == decision.StatusRecovering, view.Status == decision.StatusUnknown && r.finder.isSearching(id):
		return lifecycle.NewRecoveringError(id)
	default:
		return lifecycle.NewNoResultError(id, view.Status)
	}
}

// Resolve is Table.Resolve likewise. decision.CodeNotFound means that the station has no record to add resolution to, and will get none.
func (r *Reconciler) Resolve(now clock.Now, id decision.ID, resolution *decision.Resolution) error {
	view, err := r.Get(now, id)
	if r.finder.restartLookupAtCentres(now, id) || view.Status == decision.StatusRecovering {
		return lifecycle.NewRecoveringError(id)
	} else if err != nil {
		return err
	}
	switch e, err := r.records.FindFetchableEntry(now, id); {
	case e != nil && (e.GetSaved() != nil || e.IsLive()):
		return r.records.Resolve(e, resolution)
	case err != nil:
		return err
	case e != nil || r.finder.isSearching(id):
		return lifecycle.NewRecoveringError(id)
	default:
		return decision.NewError(decision.CodeNotFound, "id", "this station has no record of decision %s", id)
	}
}

// Inspect returns the threshold and the saved reports of a decision that is not live, and asks the
// members that have not reported.
func (r *Reconciler) Inspect(now clock.Now, id decision.ID) (decision.Inspection, error) {
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return decision.Inspection{}, err
	case e == nil:
		view, err := r.finder.describeMissing(now, id, r.history.listRelayOnlySources(id))
		return decision.Inspection{View: view}, err
	case now.Mono < e.DiscloseAt:
		return decision.Inspection{}, decision.NewError(decision.CodeTooEarly, "",
			"decision %s can be inspected within %v, by its deadline plus max_clock_error", id, (e.DeadlineAt + r.config.MaxClockError - now.Mono).Round(time.Millisecond))
	}
	if now.Mono >= e.inspectUntil {
		e.inspected = 0
		e.restartRounds(now, 0)
	}
	e.inspectUntil = now.Mono + inspectTimeout
	if !r.retainEntry(now, e) {
		return decision.Inspection{}, lifecycle.NewBusyError("reconciled or inspected", lifecycle.MaxEntries)
	}
	inspection := decision.Inspection{View: r.records.Describe(now, e.Entry)}
	if e.GetSaved() != nil {
		inspection.Threshold = e.GetSaved().Threshold
		inspection.Reports = append(slices.Clone(e.GetSaved().Reports), buildOwnReport(e.GetSaved(), r.config.Self))
		slices.SortFunc(inspection.Reports, compareReports)
	}
	return inspection, nil
}
