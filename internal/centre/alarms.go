package centre

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// DecisionAlarms lists and acknowledges the alarms about decisions. It is safe for concurrent use.
type DecisionAlarms struct {
	db        *database.Database
	readClock func() time.Time
	writer    *writer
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
	err := a.writer.editSummary(ctx, id, func(summary *database.Summary, now time.Time) error { return summary.Acknowledge(now, numbers, caller) })
	if err != nil {
		return decision.View{}, err
	}
	return a.writer.readView(id)
}

// ListAcknowledgedAlarms returns the acknowledged alarms of the newest limit decisions that await a resolution, and whether there are others.
func (a *DecisionAlarms) ListAcknowledgedAlarms(limit int) (alarms []DecisionAlarm, hasMore bool) {
	ids := a.db.ListIncidents(true)
	for _, id := range ids[:min(len(ids), limit)] {
		// A damaged block must not hide the open alarms. The disk's fault is shown with them.
		summary, _ := a.db.FindSummary(id)
		for index := 0; summary != nil && index < len(summary.Alarms); index++ {
			if summary.IsAwaitingResolution(&summary.Alarms[index]) {
				alarms = append(alarms, a.describePresentAlarm(summary, index+1))
			}
		}
	}
	return alarms, len(ids) > limit
}

// CountIncidents is database.Database.CountIncidents.
func (a *DecisionAlarms) CountIncidents() (incidentCount int, byType alarm.Counts) {
	return a.db.CountIncidents()
}

// ListIncidentViews returns the decisions with an open alarm, or an acknowledged one that awaits a resolution.
func (a *DecisionAlarms) ListIncidentViews() (views []decision.View, err error) {
	for _, id := range a.db.ListIncidents(false) {
		summary, err := a.db.FindSummary(id)
		if err != nil {
			return nil, err
		} else if summary != nil {
			views = append(views, summary.BuildView(a.readClock()))
		}
	}
	return views, nil
}
