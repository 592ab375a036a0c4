package reconcile

import (
	"bytes"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
)

const (
	// maxTrackedEntries limits the entries that Track and the overflow scan add.
	maxTrackedEntries = 2048
	// maxEntries leaves room for the records that a client or a peer needs now.
	maxEntries = maxTrackedEntries + 256
	// maxScannedRecords limits one Archive scan, which blocks the engine.
	maxScannedRecords    = 256
	overflowScanInterval = 100 * time.Millisecond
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
	case len(r.entries) < maxTrackedEntries:
		r.addEntry(now, r.newEntry(now, record))
	case !r.overflow.isPending || bytes.Compare(id[:], r.overflow.from[:]) < 0:
		r.overflow.isPending, r.overflow.from = true, id
	}
}

// findEntry returns the entry of id, or nil if there is no record. An entry that is read from the
// Archive is not in r.entries until retainEntry is called.
func (r *Reconciler) findEntry(now clock.Now, id decision.ID) (*entry, error) {
	if e := r.entries[id]; e != nil {
		return e, nil
	}
	record, found, err := r.config.Archive.FindRecord(id)
	if err != nil || !found {
		return nil, err
	}
	return r.newEntry(now, record), nil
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
	r.entries[e.getID()] = e
	r.unresolvedCount += e.countUnresolved()
	r.timers.Set(&e.timer, now.Mono)
}

func (e *entry) countUnresolved() int {
	if e.saved != nil && e.saved.Finished {
		return 0
	}
	return 1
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
	scannedCount, isComplete := 0, true
	err := r.config.Archive.ScanRecords(r.overflow.from, func(record decision.Record) bool {
		r.overflow.from = record.Spec.ID
		if scannedCount++; scannedCount > maxScannedRecords || len(r.entries) >= maxTrackedEntries {
			isComplete = false
			return false
		}
		if !record.Finished && !r.host.IsLive(record.Spec.ID) {
			r.Track(now, record)
		}
		return true
	})
	r.overflow.isPending = err != nil || !isComplete
	if r.overflow.isPending && len(r.entries) < maxTrackedEntries {
		r.timers.Set(&r.overflow.timer, now.Mono+overflowScanInterval)
	}
}
