package reconcile

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// maxBatchRecords keeps a backlog from delaying the levels that share its sync.
const maxBatchRecords = 128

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
}

func (r *Reconciler) queueWrite(e *entry) {
	if e.isDirty && !e.isQueued {
		e.isQueued = true
		r.writes.queued = append(r.writes.queued, e)
	}
}

// AppendWrites adds the state that must be saved to batch. If it adds anything, CompleteSync must
// be called before the next AppendWrites.
func (r *Reconciler) AppendWrites(batch *decision.Batch) {
	writes := &r.writes
	if writes.lostBefore == writeQueued {
		batch.LostBefore, writes.lostBefore = r.lostBefore, writeOutstanding
	}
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

// confirmSaved emits an event for each fact that record adds to the previously saved state.
func (r *Reconciler) confirmSaved(now clock.Now, e *entry, record decision.Record) {
	var before decision.Record
	if e.saved != nil {
		before = *e.saved
	}
	r.unresolvedCount -= e.countUnresolved()
	e.saved = &record
	r.unresolvedCount += e.countUnresolved()
	r.timers.Set(&e.timer, now.Mono)

	view := r.describeEntry(now, e)
	emitEvent := func(eventType decision.EventType, member fleet.StationID) {
		r.host.Emit(decision.Event{Type: eventType, View: view, Member: member})
	}
	if before.Outcome == protocol.OutcomeNone && record.Outcome != protocol.OutcomeNone {
		emitEvent(decision.EventDecided, 0)
	}
	if before.Group == protocol.GroupUncertain && isUnanimous(record.Group) {
		emitEvent(decision.EventReconciled, 0)
	}
	if before.Group != protocol.GroupSplit && record.Group == protocol.GroupSplit {
		emitEvent(decision.EventSplit, 0)
		e.restartAsking(now)
	}
	missedBefore := decision.NewView(&before, r.config.Self).MissedBy
	for _, member := range view.MissedBy {
		if !slices.Contains(missedBefore, member) {
			emitEvent(decision.EventMissed, member)
			if member == r.config.Self {
				e.restartAsking(now)
			}
		}
	}
}
