package database

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// cache has copies in memory of the small tables. Changing one needs disk.writeLock too, so its holder reads them without mutex.
// A load that fails leaves what it has read.
type cache struct {
	names atomic.Pointer[nameTable]

	mutex       sync.Mutex
	stations    map[fleet.StationID]Station
	alarmCounts alarm.Counts
	// prunedBefore is that of the header.
	prunedBefore time.Time
	// refills holds each refill.until.
	refills map[fleet.StationID]time.Time
	// timerStarts holds each Summary.GetTimerStart that is set.
	timerStarts map[decision.ID]time.Time
	// incidents holds the types of each one's acknowledged alarms.
	incidents map[decision.ID]alarm.Set
	// stationAlarms is replaced, never modified.
	stationAlarms map[StationAlarmKey]StationAlarm
}

// load goes on after a damaged table.
func (c *cache) load(d *disk) error {
	stations, refills := map[fleet.StationID]Station{}, map[fleet.StationID]time.Time{}
	stationAlarms, names := map[StationAlarmKey]StationAlarm{}, nameTable{}
	err := cmp.Or(
		d.tolerateDamage(scanValues(d, stationPrefix, func(key []byte, station Station) { stations[parseStationKey(key)] = station })),
		d.tolerateDamage(scanValues(d, diskPrefix, func(key []byte, stored storedDisk) {
			station := stations[parseStationKey(key)]
			station.Disk = stored.DiskHistory
			stations[parseStationKey(key)] = station
		})),
		d.tolerateDamage(scanValues(d, refillPrefix, func(key []byte, stored refill) { refills[parseStationKey(key)] = stored.until })),
		d.tolerateDamage(scanValues(d, stationAlarmPrefix, func(_ []byte, open StationAlarm) { stationAlarms[open.StationAlarmKey] = open })),
		d.tolerateDamage(d.scanPrefix([]byte{namePrefix}, names.addRow)),
		d.tolerateDamage(c.countAlarms(d)))
	c.names.Store(&names)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stations, c.refills, c.stationAlarms, c.prunedBefore = stations, refills, stationAlarms, d.header.prunedBefore
	return err
}

func (c *cache) countAlarms(d *disk) error {
	var counts alarm.Counts
	err := d.scanPrefix([]byte{alarmPrefix}, func(key, _ []byte) error {
		counts[key[1]]++
		return nil
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.alarmCounts = counts
	return err
}

// setTimer requires mutex.
func (c *cache) setTimer(summary *Summary) {
	if start := summary.GetTimerStart(); start.IsZero() {
		delete(c.timerStarts, summary.ID)
	} else {
		c.timerStarts[summary.ID] = start
	}
}
