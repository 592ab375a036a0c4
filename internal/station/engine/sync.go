package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func (e *Engine) takeBatch(now clock.Now) *decision.Batch {
	batch := e.records.BuildBatch(now)
	if batch == nil {
		return nil
	}
	e.reconciler.AppendWrites(batch)
	e.observeBatch(batch)
	e.actions.AppendWrites(batch)
	return e.records.StartBatch(now)
}

// CompleteSync reports the result of the outstanding batch. After an error nothing counts as saved,
// and the engine hands the same state over again in a later batch.
func (e *Engine) CompleteSync(now clock.Now, err error) {
	e.now = now
	batch, elapsed := e.records.CompleteSync(e.correctClock(now), err)
	if err == nil {
		e.reportRecords(now, batch.Records)
		e.recordSync(now, elapsed)
	}
	e.reconciler.CompleteSync(e.correctClock(now), batch, err)
	e.actions.CompleteSync(batch, err)
	e.calls.isDue = true
	e.applyLiveChanges(now)
}

// IsSaved reports whether the decision is admitted, and its spec, vote, result and conflicting result are on disk.
func (e *Engine) IsSaved(id decision.ID) bool {
	entry, m := e.records.GetEntry(id), e.live[id]
	return entry == nil || entry.IsInputSaved() && (m == nil || !m.isAwaitingReservation)
}
