package recovery

import (
	"cmp"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// overflowScan finds the unfinished records that did not fit into memory.
type overflowScan struct {
	isPending bool
	// from is at or below the lowest ID left on disk.
	from  decision.ID
	timer clock.Timer
}

// Track takes over a saved record that is not finished.
func (r *Reconciler) Track(now clock.Now, record decision.Record) {
	id, limit := record.Spec.ID, lifecycle.MaxTrackedEntries
	if record.Confirmation == decision.ConfirmationPending {
		limit = lifecycle.MaxEntries
	}
	switch {
	case r.records.GetEntry(id) != nil:
	case r.records.HasRoom(limit):
		e := r.wrapEntry(r.records.NewEntry(now, record, true))
		// The alarms that the live decision raised stay counted without a gap.
		e.raiseAlarms(now)
		e.alarmUntil = min(e.alarmUntil, max(now.ToMono(cmp.Or(record.AlarmedAt, record.ExecuteAt()).Add(alarmLifetime)), now.Mono+minAlarmLifetime))
		r.retainEntry(now, e)
	case !r.overflow.isPending || decision.CompareIDs(id, r.overflow.from) < 0:
		r.overflow.isPending, r.overflow.from = true, id
	}
}

// ApplyChanges takes what the table has done to the entries that are not live. It must precede the next batch.
func (r *Reconciler) ApplyChanges(now clock.Now) {
	for change := range r.records.TakeTrackedChanges {
		e := r.tracked[change.Entry.GetID()]
		if e == nil {
			e = r.wrapEntry(change.Entry)
		}
		switch r.retainEntry(now, e); change.Kind {
		case lifecycle.ChangeResult, lifecycle.ChangeLate:
			e.owesResult, e.acknowledged = e.owesResult || change.Kind == lifecycle.ChangeResult, 0
			e.reopenRecord(now)
		case lifecycle.ChangeConflict:
			e.reopenRecord(now)
		case lifecycle.ChangeOwnStateSaved:
			if e.getUnnotifiedMembers(now) != 0 {
				e.restartRounds(now, 0)
			}
		}
	}
}

// findEntry returns the entry of id, or nil if there is no record. It is not in r.tracked until retainEntry is called.
func (r *Reconciler) findEntry(now clock.Now, id decision.ID) (*trackedEntry, error) {
	if e := r.tracked[id]; e != nil {
		return e, nil
	}
	entry, err := r.records.FindEntry(now, id)
	if entry == nil {
		return nil, err
	}
	return r.wrapEntry(entry), nil
}

// retainEntry schedules e for the next Advance. It returns false if the table is full, or e is live.
func (r *Reconciler) retainEntry(now clock.Now, e *trackedEntry) bool {
	if e.IsLive() || !r.records.Retain(e.Entry, lifecycle.MaxEntries) {
		return false
	}
	if id := e.GetID(); r.tracked[id] == nil {
		r.tracked[id] = e
		r.finder.removeLookup(id)
		if evicted := r.evicted[id]; evicted != nil {
			e.alarms, e.alarmUntil = evicted.alarms, evicted.alarmUntil
			r.removeEvictedAlarm(id)
		}
	}
	r.timers.Set(&e.timer, now.Mono)
	return true
}

// CountUnresolved returns the number of decisions in memory that are being reconciled or recovered.
func (r *Reconciler) CountUnresolved() (count int) {
	for _, e := range r.tracked {
		if e.GetSaved() == nil || !e.GetSaved().Finished && (e.GetPhase() != lifecycle.PhaseAlarmOnly || e.HasPendingWrite()) {
			count++
		}
	}
	return count
}

func (r *Reconciler) removeEntry(now clock.Now, e *trackedEntry) {
	delete(r.tracked, e.GetID())
	r.records.Remove(e.Entry)
	r.timers.Set(&e.timer, clock.Never)
	for _, member := range e.Latest.Spec.Members {
		r.cancelRequest(member, e.GetID())
	}
	if r.overflow.isPending {
		r.timers.Expedite(&r.overflow.timer, now.Mono+overflowScanInterval)
	}
}

func (r *Reconciler) scanOverflow(now clock.Now) {
	o := &r.overflow
	scan := lifecycle.IDScan{From: o.from, MaxScanned: maxScannedRecords, MaxIDs: maxScannedRecords}
	scan.IsSelected = func(record *decision.Record) bool { return !record.Finished }
	page, err := r.records.Reader.ScanIDs("unfinished", scan)
	isComplete := err == nil
	for _, id := range page.IDs {
		if r.records.GetEntry(id) != nil || r.evicted[id] != nil {
			continue
		}
		record, err := r.records.Reader.LoadRecord(id)
		if err != nil || !r.records.HasRoom(lifecycle.MaxTrackedEntries) {
			isComplete = false
		} else if record != nil && !record.Finished {
			r.Track(now, *record)
		}
	}
	if isComplete {
		o.from, o.isPending = page.Next, !page.Next.IsZero()
	}
	if o.isPending && r.records.HasRoom(lifecycle.MaxTrackedEntries) {
		r.timers.Set(&o.timer, now.Mono+overflowScanInterval)
	}
}
