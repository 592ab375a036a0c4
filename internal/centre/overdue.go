package centre

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// timerInterval plus overdueCheckTime keep the alarm within 15 s of execution, with the default confirm_timeout.
	timerInterval = 250 * time.Millisecond
	// overdueCheckTime gives three members 15 attempts to say that a report is merely late.
	overdueCheckTime = 2400 * time.Millisecond
	// maxOverdueChecks at once keep up with a storm in which no report arrives.
	maxOverdueChecks = 1024
	// backlogCheckInterval is that of the checks of a decision whose reports wait in a backlog.
	backlogCheckInterval = time.Second
	// maxBacklogPause between two reports, a member still counts as working through its backlog.
	maxBacklogPause = feed.HeartbeatInterval
)

// overdueWatcher raises the alarms that members cannot, because none of them has contact with the centre.
type overdueWatcher struct {
	*Centre
	checks sync.WaitGroup
	// checking has the decisions whose check has not been received from checked.
	checking map[decision.ID]bool
	checked  chan decision.ID
	// postponedAt has the decisions that isPostponed has found in a backlog, with the time of that.
	postponedAt map[decision.ID]time.Time
}

func (c *Centre) watchOverdue(ctx context.Context) {
	// Stations report what happened while the centre was down once they have been greeted.
	select {
	case <-time.After(time.Second * time.Duration(len(c.GetFleet().Stations())) / startupNotificationsPerSecond):
	case <-ctx.Done():
	}
	w := overdueWatcher{Centre: c, checking: map[decision.ID]bool{}, checked: make(chan decision.ID, maxOverdueChecks), postponedAt: map[decision.ID]time.Time{}}
	defer w.checks.Wait()
	c.repeatTask(ctx, timerInterval, "raise overdue alarms", w.checkTimers)
}

func (w *overdueWatcher) checkTimers(ctx context.Context) error {
	limit := w.config.ReadClock().Add(-w.config.Settings.ConfirmTimeout)
	maps.DeleteFunc(w.postponedAt, func(_ decision.ID, at time.Time) bool { return time.Since(at) >= backlogCheckInterval })
	var overdueIDs []decision.ID
	for range len(w.checked) {
		id := <-w.checked
		if delete(w.checking, id); !w.isPostponed(id) {
			overdueIDs = append(overdueIDs, id)
		}
	}
	err := w.writer.updateDatabase(func(t *database.Transaction) {
		for _, id := range overdueIDs {
			t.MarkOverdue(id, limit)
		}
	})
	for _, id := range w.db.ListTimersBefore(limit) {
		if !w.checking[id] && len(w.checking) < maxOverdueChecks && !w.isPostponed(id) {
			w.checking[id] = true
			w.checks.Go(func() {
				w.askMembers(ctx, id)
				w.checked <- id
			})
		}
	}
	return err
}

// isPostponed reports whether a member's report of the decision waits in a backlog. That member has reported since the execution,
// and would send an alarm ahead of the backlog. A question about each such decision would only delay those alarms.
func (w *overdueWatcher) isPostponed(id decision.ID) bool {
	if _, isRecent := w.postponedAt[id]; isRecent {
		return true
	}
	summary, _ := w.db.FindSummary(id) // Without it nothing explains the delay.
	if summary == nil || summary.Spec == nil || summary.HasDoubt() {
		return false
	}
	reading, dueAt := w.readCoverage(), summary.GetTimerStart().Add(w.config.Settings.ConfirmTimeout)
	for _, member := range summary.Stations {
		found := reading.findCoverage(member)
		if found.hasBacklog && found.deliveredUntil.Before(dueAt) && found.reportedAt.After(summary.ExecuteAt()) && reading.now.Sub(found.reportedAt) < maxBacklogPause {
			w.postponedAt[id] = time.Now()
			return true
		}
	}
	return false
}

// askMembers stores a member's current state. If execution is still ahead at that member, the centre's clock is
// ahead. It then repeats until the member has every result or its own alarm, or falls silent.
func (w *overdueWatcher) askMembers(ctx context.Context, id decision.ID) {
	for isLive, isClockAhead := true, false; isLive; {
		summary, _ := w.db.FindSummary(id) // Without it only the initiator is asked.
		attemptCtx, cancel := context.WithTimeout(ctx, overdueCheckTime)
		reply, _ := w.caller.callStations(attemptCtx, overdueCheckTime, feed.Call{Operation: feed.OperationGet, Decision: id}, w.caller.listPeers(id, summary)...)
		isAwaitingResults := reply != nil && reply.Entry != nil && reply.Entry.Confirmation == decision.ConfirmationPending
		isClockAhead = reply != nil && reply.IsLive || isAwaitingResults && (isClockAhead || reply.Entry.Own.Execution == decision.ExecutionNone)
		isLive = isClockAhead && ctx.Err() == nil
		if reply == nil || reply.Entry == nil || reply.Entry.Confirmation != decision.ConfirmationCompleted {
			// The member's own alarm is due now, and names fewer stations.
			<-attemptCtx.Done()
		}
		cancel()
	}
}
