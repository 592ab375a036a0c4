package database

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
)

// maxMigratedDecisions is about a day's, and takes a few seconds to read. Older summaries with no open
// alarm and an outcome are left to IndexMigratedSummaries.
const maxMigratedDecisions = 1 << 20

// restoreFormat1Alarms fills in the alarms of a summary that was stored without them. ChangedAt stands in for their times.
func (s *Summary) restoreFormat1Alarms(acknowledged alarm.Set) {
	if s.Spec == nil {
		return
	}
	causes := s.FindAlarmCauses()
	for alarmType := range alarm.DecisionTypeCount {
		occurrence := Alarm{Type: alarmType, Members: causes[alarmType], RaisedAt: s.ChangedAt}
		if acknowledged.Has(alarmType) {
			occurrence.AcknowledgedAt, occurrence.AcknowledgedBy = s.ChangedAt, s.AcknowledgedBy
		}
		if occurrence.Members == 0 {
			occurrence.EndedAt = s.ChangedAt
		}
		if occurrence.Members != 0 || acknowledged.Has(alarmType) || s.Raised&transientAlarms[alarmType] != 0 {
			s.Alarms = append(s.Alarms, occurrence)
		}
	}
}

// migrateFormat1 adds the new indexes in one atomic write. Summaries keep their encoding until they change.
func (d *Database) migrateFormat1() error {
	next := d.header
	next.version = 2
	return d.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		addIndexes := func(summary *Summary, err error) error {
			if err == nil && summary != nil {
				for _, prefix := range listIndexPrefixes(summary) {
					_ = batch.Set(makeKey([]byte(prefix), summary.ID), nil, nil)
				}
			}
			return err
		}
		visitIndexed := func(key, _ []byte) error { return addIndexes(d.FindSummary(parseID(key))) }
		visitedCount := 0
		visitSummary := func(key, value []byte) error {
			if visitedCount++; visitedCount > maxMigratedDecisions {
				return errStop
			}
			return addIndexes(decodeSummary(key, value))
		}
		return errors.Join(
			d.scanPrefix([]byte{alarmPrefix}, visitIndexed), d.scanPrefix([]byte{pendingPrefix}, visitIndexed),
			d.scanRange([]byte{summaryPrefix}, findUpperBound([]byte{summaryPrefix}), true, visitSummary))
	})
}
