package engine

import (
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// UnsavedAlarm is an unsaved or failed alarm that was published while a faulty disk could not save it. The caller keeps
// these in memory that outlasts the process, so that the next one neither executes after unsaved nor forgets failed.
type UnsavedAlarm struct {
	ID decision.ID
	// The other fields are those of decision.Record.
	WasUnsaved                          bool
	Switched, Failed, Missed, SavedNoGo protocol.MemberSet
}

// unsavedAlarms holds the alarms since the writer was last idle.
type unsavedAlarms struct {
	byID       map[decision.ID]UnsavedAlarm
	hasChanged bool
}

// applyUnsavedAlarm reports whether record has such an alarm, and so must be written.
func (e *Engine) applyUnsavedAlarm(record *decision.Record) bool {
	alarm, found := e.unsavedAlarms.byID[record.Spec.ID]
	record.WasUnsaved = record.WasUnsaved || alarm.WasUnsaved
	record.Switched, record.Failed = record.Switched|alarm.Switched, record.Failed|alarm.Failed
	record.Missed, record.SavedNoGo = record.Missed|alarm.Missed, record.SavedNoGo|alarm.SavedNoGo
	if record.Confirmation != decision.ConfirmationNone && found && record.GetNotSwitched() != 0 {
		record.Confirmation = decision.ConfirmationFailed
	}
	return found
}

// restoreRecords resumes the unfinished records, with the alarms that the previous process could not save.
func (e *Engine) restoreRecords(config *Config) {
	e.unsavedAlarms = unsavedAlarms{byID: map[decision.ID]UnsavedAlarm{}}
	for _, alarm := range config.UnsavedAlarms {
		e.unsavedAlarms.byID[alarm.ID] = alarm
	}
	for _, record := range config.Recovered.Unfinished {
		needsWrite := e.applyUnsavedAlarm(&record)
		e.restore(e.now, record)
		if m := e.live[record.Spec.ID]; needsWrite && m != nil {
			m.markRecordDirty()
		} else if needsWrite {
			e.reconciler.RewriteRecord(record.Spec.ID)
		}
	}
}

// updateUnsavedAlarms requires the final Events of output, and that its Batch has been taken.
func (e *Engine) updateUnsavedAlarms(output *Output) {
	alarms := &e.unsavedAlarms
	if e.writer.isOutstanding || e.writer.hasFailed {
		for index := range output.Events {
			e.addUnsavedAlarm(&output.Events[index])
		}
	} else if len(alarms.byID) > 0 {
		clear(alarms.byID)
		alarms.hasChanged = true
	}
	if alarms.hasChanged {
		alarms.hasChanged = false
		output.UnsavedAlarms = new(slices.Collect(maps.Values(alarms.byID)))
	}
}

func (e *Engine) addUnsavedAlarm(event *decision.Event) {
	if event.Type != decision.EventUnsaved && event.Type != decision.EventFailed {
		return
	}
	id := event.View.Spec.ID
	alarm, published := e.unsavedAlarms.byID[id], e.reconciler.GetPublishedRecord(id)
	if m := e.live[id]; m != nil {
		published = &m.record
	}
	if event.Type == decision.EventUnsaved {
		alarm.WasUnsaved = true
	} else if published != nil {
		alarm.Switched, alarm.Failed, alarm.Missed, alarm.SavedNoGo = published.Switched, published.Failed, published.Missed, published.SavedNoGo
	}
	alarm.ID = id
	e.unsavedAlarms.byID[id], e.unsavedAlarms.hasChanged = alarm, true
}
