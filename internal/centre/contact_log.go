package centre

import (
	"context"
	"slices"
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
	// pauseDrainTime after a pause, the node has read each datagram that has waited in its socket.
	pauseDrainTime = 2 * time.Second
	// relayedContactLifetime lets a relay repeat its list, which it sends every 10 s, twice.
	relayedContactLifetime = 12 * time.Second
)

// contactLog times silence on the monotonic clock, and never counts the centre's own downtime or pauses.
type contactLog struct {
	mutex sync.Mutex
	// runningTime is the time from the start until readAt, less the pauses.
	runningTime time.Duration
	readAt      time.Time
	contacts    map[fleet.StationID]contact
	// A datagram that is read before drainedAt, a running time, may have arrived as early as pausedAt.
	pausedAt  time.Time
	drainedAt time.Duration
}

type contact struct {
	// heardAt is zero for a station that was already silent when the centre stopped.
	heardAt time.Time
	// silentAt is a running time.
	silentAt time.Duration
	// isRelayed means that a wired relay gave the contact, and that takeExpiredRelayed has yet to return it.
	isRelayed bool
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
	if l.runningTime >= l.drainedAt {
		l.pausedAt = now.Add(-elapsed)
	}
	l.drainedAt = l.runningTime + pauseDrainTime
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

// findEarliestArrival returns the earliest time at which a request that the node has just read can have reached its socket.
func (l *contactLog) findEarliestArrival() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.readRunningTime() < l.drainedAt {
		return l.pausedAt
	}
	return l.readAt
}

// recordContact takes the result of findEarliestArrival.
func (l *contactLog) recordContact(station fleet.StationID, arrivedAt time.Time) {
	l.setContact(station, arrivedAt, false)
}

func (l *contactLog) recordRelayedContact(station fleet.StationID) {
	l.setContact(station, time.Now(), true)
}

func (l *contactLog) setContact(station fleet.StationID, arrivedAt time.Time, isRelayed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.contacts[station] = contact{silentAt: l.readRunningTime() + silenceTimeout, heardAt: arrivedAt, isRelayed: isRelayed}
}

// takeExpiredRelayed returns, once and in order of ID, up to limit stations whose last contact is a relay's from over relayedContactLifetime ago.
func (l *contactLog) takeExpiredRelayed(limit int) (stations []fleet.StationID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expiredBefore := time.Now().Add(-relayedContactLifetime)
	for station, last := range l.contacts {
		if last.isRelayed && last.heardAt.Before(expiredBefore) {
			stations = append(stations, station)
		}
	}
	slices.Sort(stations)
	stations = stations[:min(len(stations), limit)]
	for _, station := range stations {
		last := l.contacts[station]
		last.isRelayed = false
		l.contacts[station] = last
	}
	return stations
}

func (l *contactLog) hasRecentContact(station fleet.StationID) bool {
	return l.takeReading().hasRecentContact(station)
}

func (l *contactLog) isSilent(station fleet.StationID) bool {
	return l.takeReading().isSilentWithin(station, 0)
}

// contactReading judges any number of stations by one reading of the clock, which costs more than a lookup.
type contactReading struct {
	log         *contactLog
	readAt      time.Time
	runningTime time.Duration
}

func (l *contactLog) takeReading() contactReading {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runningTime := l.readRunningTime()
	return contactReading{l, l.readAt, runningTime}
}

// findContact counts the silence of a station that has not reported yet from the start.
func (l *contactLog) findContact(station fleet.StationID) contact {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last, isKnown := l.contacts[station]; isKnown {
		return last
	}
	return contact{silentAt: silenceTimeout}
}

// hasRecentContact is false from a start until the station's first report, and may be so after a pause.
func (r contactReading) hasRecentContact(station fleet.StationID) bool {
	return r.hasContactWithin(station, silenceTimeout)
}

// hasContactWithin counts the centre's pauses as part of period.
func (r contactReading) hasContactWithin(station fleet.StationID, period time.Duration) bool {
	return r.readAt.Sub(r.log.findContact(station).heardAt) < period
}

// isSilentWithin reports whether station is silent, or will be after lead unless it reports.
func (r contactReading) isSilentWithin(station fleet.StationID, lead time.Duration) bool {
	return r.runningTime+lead >= r.log.findContact(station).silentAt
}
