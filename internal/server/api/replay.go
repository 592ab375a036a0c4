package api

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre"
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

// startReplay reads the decisions that may have had an event after since, and closes the channel at the
// end. It runs beside the stream, so that neither a long replay nor a faulty disk can delay an execute.
func (s *server) startReplay(ctx context.Context, since time.Time) <-chan []decision.View {
	batches := make(chan []decision.View)
	go func() {
		for next, hasLogged := findFirstID(since.Add(-alarmLookback)), false; ctx.Err() == nil; {
			views, err := s.listBatch(ctx, centre.Hint{}, next, false)
			if err != nil {
				if !hasLogged && ctx.Err() == nil {
					s.Logger.Warn("cannot replay past events; retrying", "error", err)
				}
				hasLogged = true
				time.Sleep(replayRetryInterval)
				continue
			}
			select {
			case batches <- views:
			case <-ctx.Done():
				return
			}
			if len(views) < scanBatchSize {
				close(batches)
				return
			}
			next = views[len(views)-1].Spec.ID.GetNext()
		}
	}()
	return batches
}

// writeReplayed writes the events of views that may have been published after since, except those of the backlog.
func (e *eventStream) writeReplayed(ctx context.Context, views []decision.View, since time.Time) error {
	for i := range views {
		if createdAt := views[i].Spec.ID.CreatedAt(); createdAt.After(e.catchUp.time) {
			e.catchUp.time = createdAt
		}
		views[i].Members = nil
		for _, event := range regenerateEvents(&views[i], since) {
			if e.backlogIDs[event.FormatID()] {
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
