package api

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// alarmLookback is how long after a decision's creation an alarm may be raised and still be
// regenerated. Records do not hold the time of an alarm, so all alarms in this span are repeated.
const alarmLookback = 24 * time.Hour

// maxConfirmTime is the highest confirm_timeout, until which a decision can complete without having been unconfirmed.
const maxConfirmTime = 10 * time.Minute

// replayRetryInterval applies while the store cannot be read.
const replayRetryInterval = time.Second

// replayBatch has decisions that may have had an event, and at a centre the events of the alarms that no view implies.
type replayBatch struct {
	views       []decision.View
	alarmEvents []decision.Event
}

// startReplay reads the decisions that may have had an event after since, and closes the channel at the
// end. It runs beside the stream, so that neither a long replay nor a faulty disk can delay an execute.
func (s *server) startReplay(ctx context.Context, since time.Time) <-chan replayBatch {
	batches, from := make(chan replayBatch), since.Add(-alarmLookback)
	span, next, hasAlarms := database.HistorySpan{Since: from}, findFirstID(from), s.centre != nil
	readBatch := func() (batch replayBatch, isLast bool, err error) {
		if hasAlarms {
			var cursor []byte
			if batch, cursor, err = s.readAlarmBatch(span); err == nil {
				span.Cursor, hasAlarms = cursor, cursor != nil
			}
			return batch, false, err
		}
		if batch.views, err = s.listBatch(ctx, centre.Hint{}, next, false); err == nil && len(batch.views) == scanBatchSize {
			next = batch.views[len(batch.views)-1].Spec.ID.GetNext()
		}
		return batch, len(batch.views) < scanBatchSize, err
	}
	go func() {
		for hasLogged := false; ctx.Err() == nil; {
			batch, isLast, err := readBatch()
			if err != nil {
				if !hasLogged && ctx.Err() == nil {
					s.Logger.Warn("cannot replay past events; retrying", "error", err)
				}
				hasLogged = true
				time.Sleep(replayRetryInterval)
				continue
			}
			select {
			case batches <- batch:
			case <-ctx.Done():
				return
			}
			if isLast {
				close(batches)
				return
			}
		}
	}()
	return batches
}

// readAlarmBatch reads a page of a centre's alarm history. It includes the views of the decisions from before span, which the scan by ID omits.
func (s *server) readAlarmBatch(span database.HistorySpan) (batch replayBatch, cursor []byte, err error) {
	scannedCount := 0
	cursor, err = s.centre.Alarms.ScanAlarmHistory(span, func(entry database.HistoryEntry) bool {
		if scannedCount++; entry.Summary == nil || scannedCount > scanBatchSize {
			return scannedCount <= scanBatchSize
		}
		described := s.centre.Alarms.DescribeAlarm(entry.Summary, entry.Number)
		batch.alarmEvents = append(batch.alarmEvents, centre.ListCentreAlarmEvents(&described.View, &described.Alarm)...)
		if entry.Summary.ID.CreatedAt().Before(span.Since) {
			batch.views = append(batch.views, described.View)
		}
		return true
	})
	return batch, cursor, err
}

// writeReplayed writes the events of batch that may have been published after since, except those of the backlog.
func (e *eventStream) writeReplayed(ctx context.Context, batch replayBatch, since time.Time) error {
	if err := e.writeUnlessInBacklog(ctx, batch.alarmEvents); err != nil {
		return err
	}
	for i := range batch.views {
		view := &batch.views[i]
		if createdAt := view.Spec.ID.CreatedAt(); createdAt.After(e.catchUp.time) {
			e.catchUp.time = createdAt
		}
		view.Members = nil
		if err := e.writeUnlessInBacklog(ctx, regenerateEvents(view, since)); err != nil {
			return err
		}
	}
	return nil
}

func (e *eventStream) writeUnlessInBacklog(ctx context.Context, events []decision.Event) error {
	for _, event := range events {
		if e.backlogIDs[event.FormatID()] {
			continue
		}
		if err := e.writeEvent(ctx, event); err != nil {
			return err
		}
	}
	return nil
}

// regenerateEvents returns the events that view implies and that may have been published after since.
// It never returns proposed or execute, which only the running engine can raise.
func regenerateEvents(view *decision.View, since time.Time) []decision.Event {
	var events []decision.Event
	wasLive := !view.GetLastWindowEnd().Before(since.Add(-clockMargin))
	// A centre may hear of a decision long after its end.
	wasLive = wasLive || view.ChangedAt.After(since.Add(-clockMargin))
	decidedAfterRestart := view.Status == decision.StatusAbstained || view.Reason == decision.ReasonRecovered
	if view.Status.IsSaved() && (wasLive || decidedAfterRestart) {
		events = append(events, decision.Event{Type: decision.EventDecided, View: *view})
	}
	if view.Status == decision.StatusUnsaved {
		events = append(events, decision.Event{Type: decision.EventUnsaved, View: *view})
	}
	if view.WasUncertain && (view.Group == protocol.GroupAllGo || view.Group == protocol.GroupAllNoGo) {
		events = append(events, decision.Event{Type: decision.EventReconciled, View: *view})
	}
	if view.Group == protocol.GroupSplit {
		events = append(events, decision.Event{Type: decision.EventSplit, View: *view})
	}
	for _, member := range view.TimeUnverifiedBy {
		events = append(events, decision.Event{Type: decision.EventTimeUnverified, View: *view, Member: member})
	}
	for _, member := range view.MissedBy {
		events = append(events, decision.Event{Type: decision.EventMissed, View: *view, Member: member})
	}
	isAlarm := view.Confirmation == decision.ConfirmationFailed || view.Confirmation == decision.ConfirmationUnconfirmed
	wasGathering := wasLive || view.WasUnconfirmed || view.GetLastWindowEnd().Add(maxConfirmTime).After(since)
	if isAlarm || wasGathering && view.Confirmation == decision.ConfirmationCompleted {
		events = append(events, decision.Event{Type: decision.EventType(view.Confirmation), View: *view})
	}
	// A record does not say which members the first alarm named, so each may have had one of its own.
	if view.Confirmation == decision.ConfirmationFailed && len(view.FailedBy) > 1 || len(view.ListRenewedFailures()) > 0 {
		for _, member := range view.FailedBy {
			// A new event ID would raise again what a resolution has closed.
			if index, _ := view.Spec.FindMember(member); view.Resolution == nil || !(view.Resolution.Failed | view.Resolution.KnownFailed).Has(index) {
				events = append(events, decision.Event{Type: decision.EventFailed, View: *view, Member: member})
			}
		}
	}
	if view.Resolution != nil {
		events = append(events, decision.Event{Type: decision.EventResolved, View: *view})
	}
	return events
}
