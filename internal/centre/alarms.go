package centre

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// historyScanCount bounds the time for which the search for acknowledged alarms holds the disk.
const historyScanCount = 1000

// DecisionAlarms lists and acknowledges the alarms about decisions. It is safe for concurrent use.
type DecisionAlarms struct {
	db        *database.Database
	readClock func() time.Time
	writer    *writer

	mutex sync.Mutex
	// acknowledgedCounts has the decisions that may have an acknowledged alarm whose incident is unresolved. The count tells a
	// further acknowledgement from the one that a listing has found settled.
	acknowledgedCounts map[decision.ID]int
}

// DecisionAlarm is an alarm about a decision. View has no Members.
type DecisionAlarm struct {
	database.Alarm
	Number int
	View   decision.View
}

// DescribeAlarm returns the alarm of summary that has the given number.
func (a *DecisionAlarms) DescribeAlarm(summary *database.Summary, number int) DecisionAlarm {
	return DecisionAlarm{Alarm: summary.Alarms[number-1], Number: number, View: summary.BuildGroupView(a.readClock())}
}

// describePresentAlarm is DescribeAlarm with the members that the alarm concerns now.
func (a *DecisionAlarms) describePresentAlarm(summary *database.Summary, number int) DecisionAlarm {
	described := a.DescribeAlarm(summary, number)
	described.Members = summary.FindAlarmCauses()[described.Type]
	return described
}

// ListDecisionAlarms returns the newest limit open alarms of each type, most severe type first, and the
// counts of all. Each names the members that it concerns now.
func (a *DecisionAlarms) ListDecisionAlarms(limit int) (alarms []DecisionAlarm, counts alarm.Counts, err error) {
	for alarmType := range alarm.DecisionTypeCount {
		summaries, err := a.db.ListAlarmed(alarmType, database.Span{IsDescending: true, Limit: limit})
		if err != nil {
			return nil, counts, err
		}
		for _, summary := range summaries {
			if summary.Spec == nil {
				// Its table is damaged, so only the index entry is known.
				alarms = append(alarms, DecisionAlarm{Alarm: database.Alarm{Type: alarmType}, View: decision.View{Spec: decision.Spec{ID: summary.ID}, Status: decision.StatusUnknown}})
			}
			for index, occurrence := range summary.Alarms {
				if occurrence.Type == alarmType && occurrence.IsOpen() {
					alarms = append(alarms, a.describePresentAlarm(summary, index+1))
				}
			}
		}
	}
	return alarms, a.db.GetAlarmCounts(), nil
}

// ListDecisionAlarmHistory returns every alarm that a decision has had, newest first.
func (a *DecisionAlarms) ListDecisionAlarmHistory(id decision.ID) (entries []database.HistoryEntry, err error) {
	summary, err := a.db.FindSummary(id)
	if summary != nil {
		for number := len(summary.Alarms); number > 0; number-- {
			entries = append(entries, database.HistoryEntry{Summary: summary, Number: number})
		}
	}
	return entries, err
}

// ScanAlarmHistory is database.Database.ScanHistory.
func (a *DecisionAlarms) ScanAlarmHistory(span database.HistorySpan, visit func(database.HistoryEntry) bool) (cursor []byte, err error) {
	return a.db.ScanHistory(span, visit)
}

// AcknowledgeAlarms is database.Summary.Acknowledge. It has no effect at the other centre or the members.
func (a *DecisionAlarms) AcknowledgeAlarms(ctx context.Context, id decision.ID, numbers []int, caller string) (decision.View, error) {
	// The write may take effect after ctx has ended.
	err := runUntilCancelled(ctx, func() error {
		defer a.addAcknowledged(id)
		return a.writer.editSummary(context.WithoutCancel(ctx), id, func(summary *database.Summary, now time.Time) error { return summary.Acknowledge(now, numbers, caller) })
	})
	if err != nil {
		return decision.View{}, err
	}
	return a.writer.readView(id)
}

func (a *DecisionAlarms) addAcknowledged(id decision.ID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.acknowledgedCounts[id]++
}

// isAwaitingResolution reports whether the alarm at index is acknowledged, and the controllers still hold their interlocks for its cause.
func isAwaitingResolution(summary *database.Summary, index int) bool {
	occurrence := &summary.Alarms[index]
	return summary.Spec != nil && summary.Resolution == nil && occurrence.EndedAt.IsZero() && !occurrence.AcknowledgedAt.IsZero()
}

// findAcknowledgedAlarms reads the alarm history once after a start, newest first, since no index has these.
func (a *DecisionAlarms) findAcknowledgedAlarms(ctx context.Context, logger *slog.Logger) {
	var span database.HistorySpan
	for isDone := false; !isDone && ctx.Err() == nil; {
		scannedCount := 0
		cursor, err := a.db.ScanHistory(span, func(entry database.HistoryEntry) bool {
			if entry.Summary != nil && isAwaitingResolution(entry.Summary, entry.Number-1) {
				a.addAcknowledged(entry.Summary.ID)
			}
			scannedCount++
			return scannedCount <= historyScanCount
		})
		if err != nil {
			logger.Error("cannot list the acknowledged incidents from before the start; see the alarm history", "error", err)
		}
		span.Cursor, isDone = cursor, err != nil || cursor == nil
	}
}

// ListAcknowledgedAlarms returns the acknowledged alarms of the newest limit decisions that await a resolution, and whether there are others.
func (a *DecisionAlarms) ListAcknowledgedAlarms(limit int) (alarms []DecisionAlarm, hasMore bool) {
	a.mutex.Lock()
	counts, listedCount := maps.Clone(a.acknowledgedCounts), 0
	a.mutex.Unlock()
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(counts), decision.CompareIDs)) {
		// A damaged block must not hide the open alarms. The disk's fault is shown with them.
		summary, err := a.db.FindSummary(id)
		earlierCount := len(alarms)
		for index := 0; summary != nil && index < len(summary.Alarms); index++ {
			if !isAwaitingResolution(summary, index) {
				continue
			} else if listedCount == limit {
				return alarms, true
			}
			alarms = append(alarms, a.describePresentAlarm(summary, index+1))
		}
		if len(alarms) > earlierCount {
			listedCount++
		} else if err == nil {
			a.mutex.Lock()
			if a.acknowledgedCounts[id] == counts[id] {
				delete(a.acknowledgedCounts, id)
			}
			a.mutex.Unlock()
		}
	}
	return alarms, false
}
