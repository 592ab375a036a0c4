package centre

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// DecisionAlarm is an alarm about a decision. View has no Members.
type DecisionAlarm struct {
	database.Alarm
	Number int
	View   decision.View
}

// DescribeAlarm returns the alarm of summary that has the given number.
func (c *Centre) DescribeAlarm(summary *database.Summary, number int) DecisionAlarm {
	return DecisionAlarm{Alarm: summary.Alarms[number-1], Number: number, View: summary.BuildGroupView(c.config.ReadClock())}
}

// ListDecisionAlarms returns the newest limit open alarms of each type, most severe type first, and the
// counts of all. Each names the members that it concerns now.
func (c *Centre) ListDecisionAlarms(limit int) (alarms []DecisionAlarm, counts alarm.Counts, err error) {
	for alarmType := range alarm.DecisionTypeCount {
		summaries, err := c.db.ListAlarmed(alarmType, database.Span{IsDescending: true, Limit: limit})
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
					described := c.DescribeAlarm(summary, index+1)
					described.Members = summary.FindAlarmCauses()[alarmType]
					alarms = append(alarms, described)
				}
			}
		}
	}
	return alarms, c.db.GetAlarmCounts(), nil
}

// CountOpenAlarms returns the number of open alarms by code. The error says why the counts may be out of date.
func (c *Centre) CountOpenAlarms() (map[string]int, error) {
	counts := map[string]int{alarm.NotReady.String(): len(c.listOwnAlarms())}
	for alarmType, count := range c.db.GetAlarmCounts() {
		counts[alarm.Type(alarmType).String()] = count
	}
	for key := range c.db.GetStationAlarms() {
		counts[string(key.Type)]++
	}
	return counts, c.db.GetFault()
}

// ListDecisionAlarmHistory returns every alarm that a decision has had, newest first.
func (c *Centre) ListDecisionAlarmHistory(id decision.ID) (entries []database.HistoryEntry, err error) {
	summary, err := c.db.FindSummary(id)
	if summary != nil {
		for number := len(summary.Alarms); number > 0; number-- {
			entries = append(entries, database.HistoryEntry{Summary: summary, Number: number})
		}
	}
	return entries, err
}

// ScanAlarmHistory is database.Database.ScanHistory.
func (c *Centre) ScanAlarmHistory(span database.HistorySpan, visit func(database.HistoryEntry) bool) (cursor []byte, err error) {
	return c.db.ScanHistory(span, visit)
}

// AcknowledgeAlarms is database.Summary.Acknowledge. It has no effect at the other centre or the members.
func (c *Centre) AcknowledgeAlarms(ctx context.Context, id decision.ID, numbers []int, caller string) (decision.View, error) {
	// The write may take effect after ctx has ended.
	err := runUntilCancelled(ctx, func() error {
		defer c.acknowledged.addID(id)
		return c.editSummary(context.WithoutCancel(ctx), id, func(summary *database.Summary, now time.Time) error { return summary.Acknowledge(now, numbers, caller) })
	})
	if err != nil {
		return decision.View{}, err
	}
	return c.readView(id)
}
