package database

import (
	"bytes"
	"time"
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
	lower, upper := makeHistoryPrefix(span.Since, 0), findUpperBound([]byte{historyPrefix})
	if !span.Until.IsZero() {
		upper = makeHistoryPrefix(span.Until, 0)
	}
	if len(span.Cursor) > 0 && bytes.Compare(span.Cursor, upper) < 0 {
		upper = span.Cursor
	}
	if bytes.Compare(lower, upper) >= 0 {
		return nil, nil
	}
	err = d.scanRange(lower, upper, true, func(key, value []byte) (err error) {
		entry := HistoryEntry{Number: parseHistoryNumber(key)}
		if entry.Number == 0 {
			err = decodeValue(key, value, &entry.StationAlarm)
		} else {
			entry.Summary, err = d.FindSummary(parseID(key))
		}
		isPruned := entry.Number != 0 && entry.Summary == nil
		if err != nil || isPruned || visit(entry) {
			return err
		}
		cursor = append(bytes.Clone(key), 0)
		return errStop
	})
	return cursor, err
}
