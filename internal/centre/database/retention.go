package database

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

// dayState is stored for each day (UTC) on which a stored decision was created, an alarm was raised or a key was used.
type dayState struct {
	// addedAt is the uptime at which the last of those was stored.
	addedAt time.Duration
}

func (s *dayState) codeFields(c *codec.Coder) { codec.Signed(c, &s.addedAt) }

func getDay(at time.Time) int64 { return max(at.UnixMilli(), 0) / dayMilliseconds }

func getDayStart(day int64) time.Time { return time.UnixMilli(day * dayMilliseconds).UTC() }

func makeDayStateKey(day int64) []byte {
	return binary.BigEndian.AppendUint32([]byte{dayStatePrefix}, uint32(day))
}

// getUptime returns for how long the database has been open, over all starts, on the monotonic clock. A crash can only lower it.
func (d *disk) getUptime() time.Duration { return d.uptimeAtLoad + time.Since(d.loadedAt) }

// markDay restarts the retention period of the day of at.
func (d *disk) markDay(batch *pebble.Batch, at time.Time) {
	_ = batch.Set(makeDayStateKey(getDay(at)), encodeValue(&dayState{d.getUptime()}), nil)
}

// IsExpired reports whether createdAt is older than the retention period by the clock.
func (d *Database) IsExpired(now, createdAt time.Time) bool {
	return d.disk.options.Retention != 0 && createdAt.Before(now.Add(-d.disk.options.Retention))
}

// GetPrunedBefore returns the end of the newest day that retention has deleted, or zero.
func (d *Database) GetPrunedBefore() time.Time {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	return d.cache.prunedBefore
}

// DeleteExpired deletes the decisions, alarms and keys of each day that is older than the retention period both by now
// and by the uptime, so no wrong clock can shorten their life. It keeps the decisions of listUnfinished, and the open alarms about stations.
func (d *Database) DeleteExpired(ctx context.Context, now time.Time) error {
	if err := d.refillErasedHistory(now); err != nil {
		return err
	}
	days, err := d.listExpiredDays(now)
	if len(days) == 0 || err != nil {
		return err
	}
	if err := d.deleteOpenings(days); err != nil {
		return err
	}
	for _, day := range slices.Sorted(maps.Keys(days)) {
		if err := d.deleteDay(day, days[day]); err != nil {
			return err
		}
	}
	// New writes never overlap the deleted ranges, so nothing else would free their space soon.
	for day := range days {
		for _, span := range listDayRanges(day) {
			err = errors.Join(err, d.disk.useInstance(func(current *instance) error { return current.db.Compact(ctx, span) }))
		}
	}
	return err
}

func (d *Database) listExpiredDays(now time.Time) (map[int64]dayState, error) {
	if err := d.disk.lockWrites(); err != nil {
		return nil, err
	}
	defer d.disk.unlockWrites()
	days := map[int64]dayState{}
	return days, scanValues(&d.disk, dayStatePrefix, func(key []byte, state dayState) {
		day := int64(binary.BigEndian.Uint32(key[1:]))
		if d.IsExpired(now, getDayStart(day+1)) && d.disk.getUptime()-state.addedAt > d.disk.options.Retention {
			days[day] = state
		}
	})
}

// listDayRanges returns the summaries of a day, and its entries in the large indexes.
func listDayRanges(day int64) []pebble.KeyRange {
	return []pebble.KeyRange{
		makeIDRange([]byte{summaryPrefix}, day),
		{Start: makeDayPrefix(day), End: makeDayPrefix(day + 1)},
		{Start: makeStateDayPrefix(day), End: makeStateDayPrefix(day + 1)},
		{Start: makeTagDayPrefix(day), End: makeTagDayPrefix(day + 1)},
		{Start: makeHistoryPrefix(getDayStart(day), 0), End: makeHistoryPrefix(getDayStart(day+1), 0)},
	}
}

func makeIDRange(prefix []byte, day int64) pebble.KeyRange {
	return pebble.KeyRange{Start: makeKey(prefix, findFirstID(day*dayMilliseconds)), End: makeKey(prefix, findFirstID((day+1)*dayMilliseconds))}
}

// deleteDay leaves a day alone whose state is no longer expected.
func (d *Database) deleteDay(day int64, expected dayState) error {
	if err := d.disk.lockWrites(); err != nil {
		return err
	}
	defer d.disk.unlockWrites()
	var state dayState
	if _, err := d.disk.readValue(makeDayStateKey(day), &state); err != nil || state != expected {
		return err
	}
	unfinished, err := d.listUnfinished()
	if err != nil {
		return err
	}
	next := d.disk.header
	next.prunedBefore = selectLatestTime(next.prunedBefore, getDayStart(day+1))
	err = d.disk.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		ranges := listDayRanges(day)
		for _, prefix := range listIDIndexPrefixes() {
			ranges = append(ranges, makeIDRange(prefix, day))
		}
		for _, span := range ranges {
			_ = batch.DeleteRange(span.Start, span.End, nil)
		}
		_ = batch.Delete(makeDayStateKey(day), nil)
		d.restoreUnfinished(batch, day, unfinished)
		return nil
	})
	if err != nil {
		return err
	}
	d.cache.mutex.Lock()
	d.cache.prunedBefore = next.prunedBefore
	d.cache.mutex.Unlock()
	return errors.Join(d.cache.countAlarms(&d.disk), d.loadTimers(), d.loadIncidents())
}

// listUnfinished returns the incidents, and the decisions whose resolution a member lacks.
// It omits a damaged summary, which cannot be written again.
func (d *Database) listUnfinished() (summaries []*Summary, err error) {
	if summaries, err = d.ListUndelivered(Span{}); err != nil {
		return nil, err
	}
	for _, id := range d.ListIncidents(false) {
		summary, err := d.FindSummary(id)
		if err = d.disk.tolerateDamage(err); err != nil {
			return nil, err
		}
		summaries = append(summaries, summary)
	}
	return slices.DeleteFunc(summaries, func(summary *Summary) bool { return summary == nil || summary.Spec == nil }), nil
}

// restoreUnfinished writes again what batch has deleted of unfinished and of the open alarms about stations. That restarts the retention period of day.
func (d *Database) restoreUnfinished(batch *pebble.Batch, day int64, unfinished []*Summary) {
	for _, summary := range unfinished {
		isRaisedOnDay := slices.ContainsFunc(summary.Alarms, func(occurrence Alarm) bool { return getDay(occurrence.RaisedAt) == day })
		if getDay(summary.ID.CreatedAt()) != day && !isRaisedOnDay {
			continue
		}
		_ = batch.Set(makeSummaryKey(summary.ID), encodeValue(summary), nil)
		addLookupKeys(batch, Change{Before: &Summary{}, After: summary})
		for _, prefix := range listIndexPrefixes(summary) {
			_ = batch.Set(makeKey([]byte(prefix), summary.ID), nil, nil)
		}
		d.disk.markDay(batch, getDayStart(day))
	}
	for key, open := range d.cache.stationAlarms {
		if getDay(open.RaisedAt) == day {
			_ = batch.Set(key.appendTo(makeHistoryPrefix(open.RaisedAt, 0)), encodeValue(&open), nil)
			d.disk.markDay(batch, open.RaisedAt)
		}
	}
}

// openingsPerDeletion bounds the time for which retention delays other writes.
const openingsPerDeletion = 4096

// deleteOpenings scans without the write lock, since that reads every key of the retention period.
func (d *Database) deleteOpenings(days map[int64]dayState) error {
	var keys []string
	err := scanValues(&d.disk, openingPrefix, func(key []byte, opening Opening) {
		if _, isExpired := days[getDay(opening.UsedAt)]; isExpired {
			keys = append(keys, string(key))
		}
	})
	for chunk := range slices.Chunk(keys, openingsPerDeletion) {
		if err == nil {
			err = d.disk.deleteKeys(chunk)
		}
	}
	return err
}

func (d *disk) deleteKeys(keys []string) error {
	if err := d.lockWrites(); err != nil {
		return err
	}
	defer d.unlockWrites()
	return d.writeBatch(func(batch *pebble.Batch) error {
		for _, key := range keys {
			_ = batch.Delete([]byte(key), nil)
		}
		return nil
	})
}
