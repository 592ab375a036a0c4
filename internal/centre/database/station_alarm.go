package database

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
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

// GetStationAlarms returns the open ones. The caller must not modify the result.
func (d *Database) GetStationAlarms() map[StationAlarmKey]StationAlarm {
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	return d.cache.stationAlarms
}

// SetStationAlarms takes the detail of every alarm whose cause holds. It raises the new ones, and ends all others.
func (d *Database) SetStationAlarms(now time.Time, details map[StationAlarmKey]string) error {
	if err := d.disk.lockWrites(); err != nil {
		return err
	}
	defer d.disk.unlockWrites()
	now = decision.TruncateTime(now)
	open := maps.Clone(d.cache.stationAlarms)
	for key, detail := range details {
		if _, isOpen := open[key]; !isOpen {
			open[key] = StationAlarm{StationAlarmKey: key, RaisedAt: now, Detail: detail}
		}
	}
	err := d.disk.writeBatch(func(batch *pebble.Batch) error {
		for key, alarm := range open {
			_, wasOpen := d.cache.stationAlarms[key]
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
			d.disk.markDay(batch, alarm.RaisedAt)
			_ = batch.Set(key.appendTo(makeHistoryPrefix(alarm.RaisedAt, 0)), encodeValue(&alarm), nil)
		}
		return nil
	})
	if err == nil {
		d.cache.mutex.Lock()
		defer d.cache.mutex.Unlock()
		d.cache.stationAlarms = open
	}
	return err
}
