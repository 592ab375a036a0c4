package recovery

import (
	"cmp"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// Track takes over a saved record that is not finished. If the table is full, the record waits on disk for a slot.
func (r *Reconciler) Track(now clock.Now, record decision.Record) {
	if r.records.GetEntry(record.Spec.ID) != nil {
		return
	}
	r.origin.NoteFetchedRecord(&record)
	e := r.wrapEntry(r.records.NewEntry(now, record, true))
	// The alarms that the live decision raised stay counted without a gap.
	e.raiseAlarms(now)
	e.alarmUntil = min(e.alarmUntil, max(now.ToMono(cmp.Or(record.AlarmedAt, record.ExecuteAt()).Add(alarmLifetime)), now.Mono+minAlarmLifetime))
	if (e.hasDeadline() || r.records.HasRoom(lifecycle.MaxTrackedEntries)) && r.retainEntry(now, e) {
		return
	}
	r.removeEvictedEntry(e.GetID())
	evicted := r.addEvictedEntry(now, e)
	if r.queueReload(now, evicted); e.hasDeadline() {
		r.reloadQueue.MoveToFront(evicted.queueElement)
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
	entry, err := r.records.FindFetchableEntry(now, id)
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
		r.removeEvictedEntry(id)
	}
	r.records.SetWaiting(e.Entry, false)
	r.timers.Set(&e.timer, now.Mono)
	return true
}

// CountUnresolved returns the number of decisions that are being reconciled or recovered.
func (r *Reconciler) CountUnresolved() (count int) {
	for _, e := range r.tracked {
		if e.GetSaved() == nil || !e.GetSaved().Finished && (!e.isIdle || e.HasPendingWrite()) {
			count++
		}
	}
	for _, evicted := range r.evicted {
		count += encodeFlag(!evicted.isIdle, 1)
	}
	return count
}

func (r *Reconciler) removeEntry(e *trackedEntry) {
	delete(r.tracked, e.GetID())
	r.records.Remove(e.Entry)
	r.timers.Set(&e.timer, clock.Never)
	for _, member := range e.Latest.Spec.Members {
		r.cancelRequest(member, e.GetID())
	}
}
