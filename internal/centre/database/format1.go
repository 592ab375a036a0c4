package database

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// maxMigratedDecisions is about a day's, and takes a few seconds to read. Older summaries are left to IndexMigratedSummaries.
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
	next := d.disk.header
	next.version = 2
	return d.disk.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		return d.visitRecentAndIndexed([]byte{alarmPrefix, pendingPrefix}, func(summary *Summary) error {
			for _, prefix := range listIndexPrefixes(summary) {
				_ = batch.Set(makeKey([]byte(prefix), summary.ID), nil, nil)
			}
			return nil
		})
	})
}

// visitRecentAndIndexed visits the summaries that a migration indexes at the start: those in indexes, and the newest maxMigratedDecisions.
func (d *Database) visitRecentAndIndexed(indexes []byte, visit func(*Summary) error) (err error) {
	visitFound := func(summary *Summary, err error) error {
		if err != nil || summary == nil {
			return err
		}
		return visit(summary)
	}
	for _, prefix := range indexes {
		err = errors.Join(err, d.disk.scanPrefix([]byte{prefix}, func(key, _ []byte) error { return visitFound(d.FindSummary(parseID(key))) }))
	}
	visitedCount := 0
	return errors.Join(err, d.disk.scanRange([]byte{summaryPrefix}, []byte{summaryPrefix + 1}, true, func(key, value []byte) error {
		if visitedCount++; visitedCount > maxMigratedDecisions {
			return kv.ErrStop
		}
		return visitFound(decodeSummary(key, value))
	}))
}
