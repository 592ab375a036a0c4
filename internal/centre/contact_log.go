package centre

import (
	"context"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	pauseCheckInterval = 500 * time.Millisecond
	// minPause between two readings of the running time means that the process did not run.
	minPause = 3 * time.Second
)

// contactLog times silence on the monotonic clock, and never counts the centre's own downtime or pauses.
type contactLog struct {
	mutex sync.Mutex
	// runningTime is the time from the start until readAt, less the pauses.
	runningTime time.Duration
	readAt      time.Time
	contacts    map[fleet.StationID]contact
}

type contact struct {
	// heardAt is zero for a station that was already silent when the centre stopped.
	heardAt time.Time
	// silentAt is a running time.
	silentAt time.Duration
}

func (l *contactLog) restoreSilence(open map[database.StationAlarmKey]database.StationAlarm) {
	l.readAt, l.contacts = time.Now(), map[fleet.StationID]contact{}
	for alarm := range open {
		if alarm.Type == client.AlarmSilent {
			l.contacts[alarm.Station] = contact{}
		}
	}
}

// readRunningTime requires mutex.
func (l *contactLog) readRunningTime() time.Duration {
	now := time.Now()
	elapsed := now.Sub(l.readAt)
	if l.readAt = now; elapsed < minPause {
		l.runningTime += elapsed
		return l.runningTime
	}
	// A station whose reports have timed out sends the next one only at its heartbeat.
	for station, last := range l.contacts {
		if last.silentAt > l.runningTime {
			last.silentAt = min(last.silentAt+min(elapsed, feed.HeartbeatInterval), l.runningTime+silenceTimeout)
			l.contacts[station] = last
		}
	}
	return l.runningTime
}

// checkForPause has to run in each pauseCheckInterval.
func (l *contactLog) checkForPause(context.Context) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readRunningTime()
	return nil
}

func (l *contactLog) recordContact(station fleet.StationID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.contacts[station] = contact{silentAt: l.readRunningTime() + silenceTimeout, heardAt: time.Now()}
}

// hasRecentContact is false from a start until the station's first report, and may be so after a pause.
func (l *contactLog) hasRecentContact(station fleet.StationID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.contacts[station].heardAt) < silenceTimeout
}

func (l *contactLog) isSilent(station fleet.StationID) bool { return l.isSilentWithin(station, 0) }

// isSilentWithin reports whether station is silent, or will be after lead unless it reports.
func (l *contactLog) isSilentWithin(station fleet.StationID, lead time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runningTime := l.readRunningTime() + lead
	if last, isKnown := l.contacts[station]; isKnown {
		return runningTime >= last.silentAt
	}
	return runningTime >= silenceTimeout
}
