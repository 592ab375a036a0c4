package recovery

import (
	"cmp"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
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
	id := record.Spec.ID
	switch {
	case r.entries[id] != nil:
	case len(r.entries) < maxTrackedEntries || record.Confirmation == decision.ConfirmationPending && len(r.entries) < maxEntries:
		e := r.newEntry(now, record)
		// The alarms that the engine raised stay counted without a gap.
		r.raiseAlarms(now, e)
		e.alarmUntil = min(e.alarmUntil, max(now.ToMono(cmp.Or(record.AlarmedAt, record.ExecuteAt()).Add(alarmLifetime)), now.Mono+minAlarmLifetime))
		r.addEntry(now, e)
	case !r.overflow.isPending || decision.CompareIDs(id, r.overflow.from) < 0:
		r.overflow.isPending, r.overflow.from = true, id
	}
}

// IsTracked reports whether the Reconciler holds the decision, possibly with a record not yet on disk.
func (r *Reconciler) IsTracked(id decision.ID) bool { return r.entries[id] != nil }

// findEntry returns the entry of id, or nil if there is no record. An entry that is read from the
// Archive is not in r.entries until retainEntry is called.
func (r *Reconciler) findEntry(now clock.Now, id decision.ID) (*entry, error) {
	if e := r.entries[id]; e != nil {
		return e, nil
	}
	record, err := r.loadRecord(id)
	if err != nil || record == nil {
		return nil, err
	}
	return r.newEntry(now, *record), nil
}

// retainEntry schedules e for the next Advance. It returns false if the table is full.
func (r *Reconciler) retainEntry(now clock.Now, e *entry) bool {
	switch {
	case r.entries[e.getID()] != nil:
		r.timers.Set(&e.timer, now.Mono)
	case len(r.entries) < maxEntries:
		r.addEntry(now, e)
	default:
		return false
	}
	return true
}

func (r *Reconciler) addEntry(now clock.Now, e *entry) {
	if l := r.lookups[e.getID()]; l != nil {
		r.removeLookup(l)
	}
	if evicted := r.evicted[e.getID()]; evicted != nil {
		e.alarms, e.alarmUntil = evicted.alarms, evicted.alarmUntil
		r.removeEvictedAlarm(e.getID())
	}
	r.entries[e.getID()] = e
	r.timers.Set(&e.timer, now.Mono)
}

// CountUnresolved returns the number of decisions in memory that are being reconciled or recovered.
func (r *Reconciler) CountUnresolved() (count int) {
	for _, e := range r.entries {
		if e.saved == nil || !e.saved.Finished && (e.alarmOnlyEntries == nil || e.isDirty || e.isWriting) {
			count++
		}
	}
	return count
}

func (r *Reconciler) removeEntry(now clock.Now, e *entry) {
	delete(r.entries, e.getID())
	r.timers.Set(&e.timer, clock.Never)
	for _, member := range e.latest.Spec.Members {
		r.cancelRequest(member, e.getID())
	}
	if r.overflow.isPending {
		r.timers.Expedite(&r.overflow.timer, now.Mono+overflowScanInterval)
	}
}

func (r *Reconciler) scanOverflow(now clock.Now) {
	o := &r.overflow
	scan := idScan{from: o.from, maxScanned: maxScannedRecords, maxIDs: maxScannedRecords}
	scan.isSelected = func(record *decision.Record) bool { return !record.Finished }
	page, err := loadResult(r, query{kind: queryUnfinished, id: o.from}, scan.fetchPage)
	isComplete := err == nil
	for _, id := range page.ids {
		if r.entries[id] != nil || r.evicted[id] != nil || r.host.IsLive(id) {
			continue
		}
		record, err := r.loadRecord(id)
		if err != nil || len(r.entries) >= maxTrackedEntries {
			isComplete = false
		} else if record != nil && !record.Finished {
			r.Track(now, *record)
		}
	}
	if isComplete {
		o.from, o.isPending = page.next, !page.next.IsZero()
	}
	if o.isPending && len(r.entries) < maxTrackedEntries {
		r.timers.Set(&o.timer, now.Mono+overflowScanInterval)
	}
}
