package centre

import (
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// contactLog times silence on the monotonic clock, and never counts the centre's own downtime.
type contactLog struct {
	mutex     sync.Mutex
	startedAt time.Time
	// heardAt holds the zero time for a station that was already silent when the centre stopped.
	heardAt map[fleet.StationID]time.Time
}

func (l *contactLog) restoreSilence(open map[database.StationAlarmKey]database.StationAlarm) {
	l.startedAt, l.heardAt = time.Now(), map[fleet.StationID]time.Time{}
	for alarm := range open {
		if alarm.Type == client.AlarmSilent {
			l.heardAt[alarm.Station] = time.Time{}
		}
	}
}

func (l *contactLog) recordContact(station fleet.StationID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heardAt[station] = time.Now()
}

func (l *contactLog) isHeardSinceStart(station fleet.StationID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.heardAt[station].IsZero()
}

func (l *contactLog) isSilent(station fleet.StationID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	heardAt, isKnown := l.heardAt[station]
	if !isKnown {
		heardAt = l.startedAt
	}
	return time.Since(heardAt) > silenceTimeout
}
