package database

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// comparisonTime is the further time that an uncertain group gets. Most soon turn out unanimous.
const comparisonTime = feed.HeartbeatInterval + 5*time.Second

// GetTimerStart returns the time from which the centre's confirm_timeout counts, or zero if no report is awaited.
func (s *Summary) GetTimerStart() time.Time {
	if s.Spec == nil || s.IsOverdue || s.Resolution != nil {
		return time.Time{}
	}
	view := s.BuildGroupView(time.Time{})
	switch windowEnd := s.ExecuteAt().Add(decision.ExecuteWindow); {
	case view.Confirmation == decision.ConfirmationPending || view.Unreported != nil && !s.areResultsOverdue() || view.Status == decision.StatusPending && !s.Spec.Test:
		return windowEnd
	case view.Group == protocol.GroupUncertain:
		// A member closes as uncertain only just before the time of execution, which it may not know.
		return slices.MinFunc([]time.Time{windowEnd, s.ChangedAt}, time.Time.Compare).Add(comparisonTime)
	default:
		return time.Time{}
	}
}

// HasDoubt reports whether a report has shown an alarm, or an outcome other than GO. The members then send each change at once.
func (s *Summary) HasDoubt() bool {
	return len(s.Alarms) > 0 || s.selectMembers(hasSavedOutcome) != s.selectMembers(hasGo)
}

// MarkOverdue ends the decision's timer with an alarm, if its Summary.GetTimerStart is still set and before limit.
func (t *Transaction) MarkOverdue(id decision.ID, limit time.Time) {
	summary := t.loadSummary(id)
	if start := summary.GetTimerStart(); !start.IsZero() && start.Before(limit) {
		summary.IsOverdue = true
	}
}

func (d *Database) loadTimers() error {
	summaries, err := d.listIndexed([]byte{timerPrefix}, Span{})
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	d.cache.timerStarts = map[decision.ID]time.Time{}
	for _, summary := range summaries {
		d.cache.setTimer(summary)
	}
	return err
}

// ListTimersBefore returns the decisions whose Summary.GetTimerStart is set and before limit, newest first.
func (d *Database) ListTimersBefore(limit time.Time) (ids []decision.ID) {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	for id, start := range d.cache.timerStarts {
		if start.Before(limit) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b decision.ID) int { return decision.CompareIDs(b, a) })
	return ids
}
