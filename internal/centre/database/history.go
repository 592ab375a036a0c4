package database

import (
	"bytes"
	"encoding/binary"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// maxDetailBytes exceeds the length of every text in a station's report.
const maxDetailBytes = 1024

// StationAlarmKey identifies an open alarm about a station.
type StationAlarmKey struct {
	Station fleet.StationID
	Type    client.AlarmType
}

func (k StationAlarmKey) appendTo(prefix []byte) []byte {
	return append(binary.BigEndian.AppendUint32(prefix, uint32(k.Station)), k.Type...)
}

// StationAlarm is one occurrence of an alarm about a station.
type StationAlarm struct {
	StationAlarmKey
	RaisedAt, EndedAt time.Time
	// Detail is the cause that the station gave when the alarm was raised.
	Detail string
}

func (a *StationAlarm) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &a.Station, uint64(fleet.MaxStationID))
	codec.Enumeration(c, &a.Type, nil)
	c.Time(&a.RaisedAt)
	c.Time(&a.EndedAt)
	c.Text(&a.Detail, maxDetailBytes)
}

func (d *Database) loadStationAlarms() error {
	d.stationAlarms = map[StationAlarmKey]StationAlarm{}
	return d.scanPrefix([]byte{stationAlarmPrefix}, func(key, value []byte) error {
		var alarm StationAlarm
		err := decodeValue(key, value, &alarm)
		d.stationAlarms[alarm.StationAlarmKey] = alarm
		return err
	})
}

// GetStationAlarms returns the open ones. The caller must not modify the result.
func (d *Database) GetStationAlarms() map[StationAlarmKey]StationAlarm {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.stationAlarms
}

// SetStationAlarms takes the detail of every alarm whose cause holds. It raises the new ones, and ends all others.
func (d *Database) SetStationAlarms(now time.Time, details map[StationAlarmKey]string) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	now = decision.TruncateTime(now)
	open := maps.Clone(d.stationAlarms)
	for key, detail := range details {
		if _, isOpen := open[key]; !isOpen {
			open[key] = StationAlarm{StationAlarmKey: key, RaisedAt: now, Detail: detail}
		}
	}
	err := d.writeBatch(func(batch *pebble.Batch) error {
		for key, alarm := range open {
			_, wasOpen := d.stationAlarms[key]
			switch _, isOpen := details[key]; {
			case wasOpen == isOpen:
				continue
			case isOpen:
				_ = batch.Set(key.appendTo([]byte{stationAlarmPrefix}), encodeValue(&alarm), nil)
			default:
				alarm.EndedAt = now
				delete(open, key)
				_ = batch.Delete(key.appendTo([]byte{stationAlarmPrefix}), nil)
			}
			_ = batch.Set(key.appendTo(makeHistoryPrefix(alarm.RaisedAt, 0)), encodeValue(&alarm), nil)
		}
		return nil
	})
	if err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.stationAlarms = open
	}
	return err
}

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
