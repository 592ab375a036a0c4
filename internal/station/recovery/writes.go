package recovery

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

type writeState uint8

const (
	writeNone writeState = iota
	writeQueued
	writeOutstanding
)

type outstandingWrite struct {
	entry  *entry
	record decision.Record
}

type writeQueue struct {
	queued      []*entry
	outstanding []outstandingWrite
	lostBefore  writeState
	// batch is the last one passed to AppendWrites.
	batch *decision.Batch
}

func (r *Reconciler) queueWrite(e *entry) {
	if e.isDirty && !e.isQueued {
		e.isQueued = true
		r.writes.queued = append(r.writes.queued, e)
	}
}

// AppendWrites adds the state that must be saved to batch, which holds the engine's own writes. If
// batch is then written, CompleteSync must be called before batch changes.
func (r *Reconciler) AppendWrites(batch *decision.Batch) {
	writes := &r.writes
	writes.batch = batch
	if writes.lostBefore == writeQueued {
		batch.LostBefore, writes.lostBefore = r.lostBefore, writeOutstanding
	}
	if batch.DiskOrigin = r.inferDiskOrigin(); batch.DiskOrigin != r.earlierDisk.savedOrigin {
		batch.LostBefore = r.lostBefore
	}
	r.appendHistoryGap(batch)
	count := min(len(writes.queued), maxBatchRecords)
	for _, e := range writes.queued[:count] {
		e.isDirty, e.isQueued, e.isWriting = false, false, true
		batch.Records = append(batch.Records, e.latest)
		writes.outstanding = append(writes.outstanding, outstandingWrite{e, e.latest})
	}
	writes.queued = slices.Delete(writes.queued, 0, count)
}

// CompleteSync takes the result of the last AppendWrites. After an error the state is offered again.
func (r *Reconciler) CompleteSync(now clock.Now, err error) {
	writes := &r.writes
	// Even a failed write may have reached the disk.
	r.reads.invalidateResults(writes.batch)
	for i := range writes.batch.Records {
		r.recent.addID(now, writes.batch.Records[i].Spec.ID)
	}
	if err == nil && !writes.batch.LostBefore.IsZero() {
		r.earlierDisk.savedOrigin = writes.batch.DiskOrigin
	}
	if err == nil && writes.batch.HistoryGap != nil {
		r.history.savedGap = *writes.batch.HistoryGap
	}
	if writes.lostBefore == writeOutstanding {
		writes.lostBefore = writeNone
		if err != nil {
			writes.lostBefore = writeQueued
		}
	}
	for _, write := range writes.outstanding {
		e := write.entry
		e.isWriting = false
		if err != nil {
			e.isDirty = true
			r.queueWrite(e)
			continue
		}
		r.confirmSaved(now, e, write.record)
	}
	writes.outstanding = nil
}

func (r *Reconciler) confirmSaved(now clock.Now, e *entry, record decision.Record) {
	before := e.saved
	e.saved = &record
	r.publishRecord(now, e)
	r.timers.Set(&e.timer, now.Mono)
	hasOwnChange := before == nil || before.Result != record.Result || before.Execution != record.Execution || before.Group != record.Group
	if hasOwnChange && e.getUnnotifiedMembers(now) != 0 {
		e.restartRounds(now, 0)
	}
}
