package recovery

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func (d *testDisk) WriteBatch(batch *decision.Batch) {
	for _, record := range batch.Records {
		if d.records[record.Spec.ID] = record; record.IdempotencyKey != "" {
			d.keys[record.IdempotencyKey] = record.Spec.ID
		}
	}
	for _, binding := range batch.Keys {
		d.keys[binding.Key] = binding.ID
	}
	for _, saved := range batch.Actions {
		d.actions[saved.ID] = saved.State
	}
	for _, update := range batch.Levels {
		record := d.records[update.ID]
		record.Level = update.Level
		d.records[update.ID] = record
	}
	if batch.HistoryGap != nil {
		d.historyGap = batch.HistoryGap
	}
	if !batch.LostBefore.IsZero() {
		d.lostBefore, d.isLost = batch.LostBefore, false
	}
}

func (d *testDisk) RecoverState() decision.Recovered {
	recovered := decision.Recovered{DiskLost: d.isLost, LostBefore: d.lostBefore}
	_ = d.ScanRecords(decision.ID{}, func(record decision.Record) bool {
		if !record.Finished {
			recovered.Unfinished = append(recovered.Unfinished, record)
		}
		return true
	})
	return recovered
}
