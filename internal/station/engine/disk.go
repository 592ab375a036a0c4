package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func (e *Engine) takeBatch(now clock.Now) *decision.Batch {
	batch := e.node.Records.BuildBatch(now)
	if batch == nil {
		return nil
	}
	e.node.Reconciler.AppendWrites(batch)
	e.operations.ObserveBatch(batch)
	e.node.Actions.AppendWrites(batch)
	for index := range batch.Records {
		// The Monitor must see the results that the reconciler has gathered.
		if record := &batch.Records[index]; record.UnverifiedTimerMembers != 0 {
			e.node.Timing.ObserveRecord(now, record)
		}
	}
	return e.node.Records.StartBatch(now)
}

// CompleteSync reports the result of the outstanding batch. After an error nothing counts as saved,
// and the engine hands the same state over again in a later batch.
func (e *Engine) CompleteSync(now clock.Now, err error) {
	corrected := e.node.CorrectClock(now)
	batch, elapsed := e.node.Records.CompleteSync(corrected, err)
	if err == nil {
		e.centre.reportRecords(now, batch.Records)
		if e.centre.station != nil {
			e.centre.station.ObserveActions(now, batch.Actions)
		}
		e.syncProbe.recordSync(now, elapsed)
	}
	e.node.Reconciler.CompleteSync(corrected, batch, err)
	e.node.Actions.CompleteSync(batch, err)
	e.operations.ResumeCalls()
	e.live.ApplyChanges(now)
}

// CompleteRead says that Run of the outstanding Output.Read has returned.
func (e *Engine) CompleteRead(now clock.Now) { e.node.Records.Reader.CompleteRead(now) }

// CheckHistory is recovery.Reconciler.CheckHistory.
func (e *Engine) CheckHistory(now clock.Now, from, before decision.ID, canWait bool) error {
	return e.node.Reconciler.CheckHistory(e.node.CorrectClock(now), from, before, canWait)
}
