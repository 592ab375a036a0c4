package centre

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// maxRecentUncertain bounds the search for uncertain groups that are no alarm yet.
const maxRecentUncertain = 1024

// DecisionAlarm is an open alarm about a decision.
type DecisionAlarm struct {
	Type     database.AlarmType
	Stations []fleet.StationID
	View     decision.View
}

// ListDecisionAlarms returns the newest limit alarms of each type, most severe type first, and the counts of all.
func (c *Centre) ListDecisionAlarms(limit int) (alarms []DecisionAlarm, counts [database.AlarmTypeCount]int, err error) {
	for alarm := range database.AlarmTypeCount {
		summaries, err := c.db.ListAlarmed(alarm, database.Span{IsDescending: true, Limit: limit})
		if err != nil {
			return nil, counts, err
		}
		for _, summary := range summaries {
			// The alarm may have closed since the index was read.
			if summary.GetOpenAlarms().Has(alarm) && (alarm != database.AlarmUncertain || !c.isComparingOutcomes(summary)) {
				view := summary.BuildView(c.config.ReadClock())
				view.Members = nil
				alarms = append(alarms, DecisionAlarm{Type: alarm, Stations: summary.ListAlarmStations()[alarm], View: view})
			}
		}
	}
	counts, err = c.countAlarms()
	return alarms, counts, err
}

// isComparingOutcomes reports whether it is too early to take an uncertain group for an alarm. Most
// such groups soon turn out unanimous, and the next report says so.
func (c *Centre) isComparingOutcomes(summary *database.Summary) bool {
	const reportTime = feed.HeartbeatInterval + 5*time.Second
	return c.config.ReadClock().Before(summary.Spec.ExecuteNotAfter().Add(c.config.Settings.ConfirmTimeout + reportTime))
}

func (c *Centre) countAlarms() ([database.AlarmTypeCount]int, error) {
	counts := c.db.GetAlarmCounts()
	uncertain, err := c.db.ListAlarmed(database.AlarmUncertain, database.Span{IsDescending: true, Limit: maxRecentUncertain})
	for _, summary := range uncertain {
		if c.isComparingOutcomes(summary) {
			counts[database.AlarmUncertain] = max(counts[database.AlarmUncertain]-1, 0)
		}
	}
	return counts, err
}
