package database

import (
	"bytes"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// HistoryEntry is the alarm of Summary with the given Number or, if Summary is nil, StationAlarm.
type HistoryEntry struct {
	Summary      *Summary
	Number       int
	StationAlarm StationAlarm
}

// HistorySpan selects alarms by the time at which they were raised. Zero values set no bound.
type HistorySpan struct {
	Since, Until time.Time
	// Cursor is the result of the previous ScanHistory.
	Cursor []byte
}

// ScanHistory visits the alarms in span, newest first. If visit declines one, it returns the cursor that continues with that one.
func (d *Database) ScanHistory(span HistorySpan, visit func(HistoryEntry) bool) (cursor []byte, err error) {
	lower, upper := makeHistoryPrefix(span.Since, 0), kv.FindUpperBound([]byte{historyPrefix})
	if !span.Until.IsZero() {
		upper = makeHistoryPrefix(span.Until, 0)
	}
	if len(span.Cursor) > 0 && bytes.Compare(span.Cursor, upper) < 0 {
		upper = span.Cursor
	}
	err = d.disk.scanRange(lower, upper, true, func(key, value []byte) (err error) {
		entry := HistoryEntry{Number: parseHistoryNumber(key)}
		if entry.Number == 0 {
			err = decodeValue(key, value, &entry.StationAlarm)
		} else {
			entry.Summary, err = d.FindSummary(parseID(key))
		}
		// A summary that was rebuilt after damage can have fewer alarms than the index.
		isPruned := entry.Number != 0 && (entry.Summary == nil || entry.Number > len(entry.Summary.Alarms))
		if err != nil || isPruned || visit(entry) {
			return err
		}
		cursor = append(bytes.Clone(key), 0)
		return kv.ErrStop
	})
	return cursor, err
}

// ListAlarmedSince returns up to limit IDs at or above from, in order, of the decisions that have had an alarm since raisedAt.
func (d *Database) ListAlarmedSince(raisedAt time.Time, from decision.ID, limit int) (ids []decision.ID, err error) {
	err = d.disk.scanRange(makeHistoryPrefix(raisedAt, 0), kv.FindUpperBound([]byte{historyPrefix}), false, func(key, _ []byte) error {
		if parseHistoryNumber(key) != 0 && decision.CompareIDs(parseID(key), from) >= 0 {
			ids = append(ids, parseID(key))
		}
		return nil
	})
	slices.SortFunc(ids, decision.CompareIDs)
	ids = slices.Compact(ids)
	return ids[:min(len(ids), limit)], err
}
