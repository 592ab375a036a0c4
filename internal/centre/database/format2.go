package database

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// summariesPerIndexWrite take a few tens of milliseconds, for which other writes wait.
const summariesPerIndexWrite = 4096

// migrateFormat2 starts the retention period of each stored day. Format 2 has no uptime, so each later day with
// history counts as one day of it, except for two, which may be partial.
func (d *disk) migrateFormat2() error {
	summaryDays, summaryErr := d.listStoredDays(
		func(day int64) []byte { return makeSummaryKey(findFirstID(day * dayMilliseconds)) },
		func(key []byte) int64 { return getDay(parseID(key).CreatedAt()) })
	alarmDays, alarmErr := d.listStoredDays(
		func(day int64) []byte { return makeHistoryPrefix(getDayStart(day), 0) },
		func(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:])) / dayMilliseconds })
	if err := errors.Join(d.tolerateDamage(summaryErr), d.tolerateDamage(alarmErr)); err != nil {
		return err
	}
	days, next := slices.Compact(slices.Sorted(slices.Values(append(summaryDays, alarmDays...)))), d.header
	next.version, next.unindexedBefore = 3, highestID
	return d.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		for index, day := range days {
			ageDays := max(len(days)-1-index-2, 0)
			_ = batch.Set(makeDayStateKey(day), encodeValue(&dayState{-time.Duration(ageDays) * 24 * time.Hour}), nil)
		}
		return nil
	})
}

// listStoredDays seeks once for each day that has keys.
func (d *disk) listStoredDays(makeFirstKey func(day int64) []byte, parseDay func(key []byte) int64) (days []int64, err error) {
	err = d.useIterator(func(iterator *pebble.Iterator) error {
		prefix := makeFirstKey(0)[:1]
		iterator.SetBounds(prefix, kv.FindUpperBound(prefix))
		for isValid := iterator.First(); isValid; isValid = iterator.SeekGE(makeFirstKey(days[len(days)-1] + 1)) {
			days = append(days, parseDay(iterator.Key()))
		}
		return iterator.Error()
	})
	return days, err
}

// refillErasedHistory has every station send all its decisions again, if format 2 has deleted some that are not expired.
func (d *Database) refillErasedHistory(now time.Time) error {
	if err := d.disk.lockWrites(); err != nil {
		return err
	}
	defer d.disk.unlockWrites()
	next, stations := d.disk.header, maps.Clone(d.cache.stations)
	if next.format2PrunedBefore.IsZero() || d.IsExpired(now, next.format2PrunedBefore) {
		return nil
	}
	d.disk.options.Logger.Warn("an earlier version has deleted decisions that are within retention_days; stations send them again", "deleted_before", next.format2PrunedBefore)
	next.format2PrunedBefore = time.Time{}
	err := d.disk.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		for id, station := range stations {
			reset := Station{LastContact: station.LastContact, Health: station.Health}
			stations[id] = reset
			_ = batch.Set(makeStationKey(id), encodeValue(&reset), nil)
		}
		return nil
	})
	if err == nil {
		d.cache.mutex.Lock()
		defer d.cache.mutex.Unlock()
		d.cache.stations = stations
	}
	return err
}

// IndexMigratedSummaries adds the next summaries of an earlier format to the alarm history and the indexes by tag and by state,
// newest first. The start does that only for the recent ones. It also raises the alarms that an earlier version left out.
func (d *Database) IndexMigratedSummaries(now time.Time) (isComplete bool, err error) {
	if err := d.disk.lockWrites(); err != nil {
		return false, err
	}
	defer d.disk.unlockWrites()
	next := d.disk.header
	if next.unindexedBefore.IsZero() {
		return true, nil
	}
	span := Span{From: next.unindexedBefore, IsDescending: true, Limit: summariesPerIndexWrite}
	summaries, err := d.ListAll(span)
	if err != nil {
		return false, err
	}
	span.AdvanceCyclically(summaries)
	next.unindexedBefore = span.From
	err = d.disk.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		for _, summary := range summaries {
			if err := d.addMigratedTagKeys(batch, summary); err != nil {
				return err
			}
			_ = batch.Set(makeKey([]byte(makeStatePrefix(summary)), summary.ID), nil, nil)
			if decision.CompareIDs(summary.ID, next.format2Before) >= 0 {
				continue
			}
			for _, prefix := range listIndexPrefixes(summary) {
				_ = batch.Set(makeKey([]byte(prefix), summary.ID), nil, nil)
			}
			if change := rederiveAlarms(decision.TruncateTime(now), summary); !change.isEmpty() {
				_ = batch.Set(makeSummaryKey(summary.ID), encodeValue(change.After), nil)
				d.updateIndexes(batch, change, new(alarm.Counts))
			}
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	return false, errors.Join(d.cache.countAlarms(&d.disk), d.loadTimers(), d.loadIncidents())
}

// rederiveAlarms applies the current rules to a summary of an earlier format.
func rederiveAlarms(now time.Time, stored *Summary) Change {
	after := *stored
	if len(stored.Alarms) == 0 {
		return Change{Before: stored, After: &after}
	}
	causes := stored.FindAlarmCauses()
	after.Alarms = slices.Clone(stored.Alarms)
	for index, occurrence := range slices.Backward(after.Alarms) {
		// An operator has seen this cause, so it continues that alarm and raises no new one.
		if causes[occurrence.Type] != 0 && !occurrence.AcknowledgedAt.IsZero() && occurrence.Members.Covers(causes[occurrence.Type]) {
			after.Alarms[index].EndedAt = time.Time{}
		}
		causes[occurrence.Type] = 0
	}
	after.updateAlarms(now, stored)
	return Change{Before: stored, After: &after}
}
