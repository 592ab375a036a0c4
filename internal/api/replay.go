package api

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// alarmLookback is how long after a decision's creation an alarm may be raised and still be
// regenerated. Records do not hold the time of an alarm, so all alarms in this span are repeated.
const alarmLookback = 24 * time.Hour

// replayStored regenerates from the store the events that may have been published after since, except
// those in sentIDs. It serves live events between batches, so a long replay cannot delay an execute.
func (e *eventStream) replayStored(ctx context.Context, since time.Time, sentIDs map[string]bool) error {
	scannedCount := 0
	for view, err := range e.scanDecisions(ctx, centre.Hint{}, findFirstID(since.Add(-alarmLookback)), time.Time{}) {
		if err != nil {
			return err
		}
		if createdAt := view.Spec.ID.CreatedAt(); createdAt.After(e.catchUp.time) {
			e.catchUp.time = createdAt
		}
		if scannedCount%scanBatchSize == 0 {
			if err := e.writePublished(ctx); err != nil {
				return err
			}
			e.writeCheckpoint()
			if err := e.flush(streamWriteTimeout); err != nil {
				return err
			}
		}
		scannedCount++
		view.Members = nil
		for _, event := range regenerateEvents(view, since) {
			if sentIDs[event.FormatID()] {
				continue
			}
			if err := e.writeEvent(ctx, event); err != nil {
				return err
			}
		}
	}
	return nil
}

// regenerateEvents returns the events that view implies and that may have been published after since.
// It never returns proposed or execute, which only the running engine can raise.
func regenerateEvents(view *decision.View, since time.Time) []decision.Event {
	var events []decision.Event
	wasLive := !view.Spec.ExecuteNotAfter().Before(since.Add(-clockMargin))
	// A centre may hear of a decision long after its end.
	wasLive = wasLive || view.ChangedAt.After(since.Add(-clockMargin))
	decidedAfterRestart := view.Status == decision.StatusAbstained || view.Reason == decision.ReasonRecovered
	if view.Status.IsSaved() && (wasLive || decidedAfterRestart) {
		events = append(events, decision.Event{Type: decision.EventDecided, View: *view})
	}
	if view.Status == decision.StatusUnsaved {
		events = append(events, decision.Event{Type: decision.EventUnsaved, View: *view})
	}
	if view.Group == protocol.GroupSplit {
		events = append(events, decision.Event{Type: decision.EventSplit, View: *view})
	}
	for _, member := range view.MissedBy {
		events = append(events, decision.Event{Type: decision.EventMissed, View: *view, Member: member})
	}
	isAlarm := view.Confirmation == decision.ConfirmationFailed || view.Confirmation == decision.ConfirmationUnconfirmed
	if isAlarm || wasLive && view.Confirmation == decision.ConfirmationCompleted {
		events = append(events, decision.Event{Type: decision.EventType(view.Confirmation), View: *view})
	}
	return events
}
