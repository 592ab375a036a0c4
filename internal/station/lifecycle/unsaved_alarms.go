package lifecycle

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
type unsavedAlarms map[decision.ID]UnsavedAlarm

// ApplyUnsavedAlarm adds the alarm that the previous process could not save to an unfinished record. It reports whether
// there is one, in which case the record must be written.
func (t *Table) ApplyUnsavedAlarm(record *decision.Record) bool {
	alarm, found := t.unsavedAlarms[record.Spec.ID]
	record.WasUnsaved = record.WasUnsaved || alarm.WasUnsaved
	record.Switched, record.Failed = record.Switched|alarm.Switched, record.Failed|alarm.Failed
	record.Missed, record.SavedNoGo = record.Missed|alarm.Missed, record.SavedNoGo|alarm.SavedNoGo
	if record.Confirmation != decision.ConfirmationNone && found && record.GetNotSwitched() != 0 {
		record.Confirmation = decision.ConfirmationFailed
	}
	return found
}

func newUnsavedAlarms(stored []UnsavedAlarm) unsavedAlarms {
	alarms := unsavedAlarms{}
	for _, alarm := range stored {
		alarms[alarm.ID] = alarm
	}
	return alarms
}

// TakeUnsavedAlarms returns all such alarms if they have changed, and otherwise nil. It must follow StartBatch, and precede TakeEvents.
func (t *Table) TakeUnsavedAlarms() *[]UnsavedAlarm {
	alarms, hasChanged := t.unsavedAlarms, false
	if !t.Writer.isOutstanding && !t.Writer.hasFailed {
		if hasChanged = len(alarms) > 0; hasChanged {
			clear(alarms)
		}
	} else {
		for index := range t.events {
			hasChanged = t.addUnsavedAlarm(&t.events[index]) || hasChanged
		}
	}
	if !hasChanged {
		return nil
	}
	return new(slices.Collect(maps.Values(alarms)))
}

func (t *Table) addUnsavedAlarm(event *decision.Event) (isAdded bool) {
	if event.Type != decision.EventUnsaved && event.Type != decision.EventFailed {
		return false
	}
	id := event.View.Spec.ID
	alarm := t.unsavedAlarms[id]
	if e := t.entries[id]; event.Type == decision.EventUnsaved {
		alarm.WasUnsaved = true
	} else if e != nil {
		alarm.Switched, alarm.Failed, alarm.Missed, alarm.SavedNoGo = e.published.Switched, e.published.Failed, e.published.Missed, e.published.SavedNoGo
	}
	alarm.ID = id
	t.unsavedAlarms[id] = alarm
	return true
}
