package centre

import (
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// silenceTimeout lets a heartbeat be repeated 6 times.
const silenceTimeout = 2 * feed.HeartbeatInterval

// contactLog times silence on the monotonic clock, and never counts the centre's own downtime.
type contactLog struct {
	mutex     sync.Mutex
	startedAt time.Time
	// heardAt holds the zero time for a station that was already silent when the centre stopped.
	heardAt map[fleet.StationID]time.Time
}

func (l *contactLog) restore(stored map[fleet.StationID]database.Station) {
	l.startedAt, l.heardAt = time.Now(), map[fleet.StationID]time.Time{}
	var stoppedAt time.Time
	for _, station := range stored {
		if station.LastContact.After(stoppedAt) {
			stoppedAt = station.LastContact
		}
	}
	for id, station := range stored {
		if stoppedAt.Sub(station.LastContact) > silenceTimeout {
			l.heardAt[id] = time.Time{}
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

// DescribeFleet returns the state of every station and wired relay, in order of ID.
func (c *Centre) DescribeFleet() client.Fleet {
	stations, self, stored := c.GetFleet(), c.GetSelf(), c.db.ListStations()
	result := client.Fleet{
		Centre: self.Name, CanOperate: self.CanOperate, FleetRevision: stations.GetRevision().String(),
		Time: c.config.ReadClock().Truncate(time.Millisecond).UTC(), Stations: []client.StationState{},
	}
	for index := range stations.Stations() {
		station := &stations.Stations()[index]
		if station.IsCentre {
			continue
		}
		state := client.StationState{Name: station.Name, Tower: station.Tower.Name, RelayOnly: station.RelayOnly}
		if station.HasLocation {
			state.Location = &client.Location{X: station.Location.X, Y: station.Location.Y}
		}
		last, hasReported := stored[station.ID]
		if health := &last.Health; hasReported {
			state.LastContact, state.Version, state.FleetRevision = last.LastContact, health.Version, health.Revision.String()
			state.Ready, state.NotReadyReason, state.Draining, state.Controller = health.IsReady, health.NotReadyReason, health.IsDraining, health.HasController
		}
		// What a silent station last said may no longer hold.
		if c.contacts.isSilent(station.ID) {
			state.Alarms = []client.AlarmType{client.AlarmSilent}
		} else if hasReported {
			state.Alarms = listHealthAlarms(&state, result.FleetRevision)
		}
		result.Stations = append(result.Stations, state)
	}
	return result
}

func listHealthAlarms(state *client.StationState, revision string) (alarms []client.AlarmType) {
	if !state.Ready && !state.Draining {
		alarms = append(alarms, client.AlarmNotReady)
	}
	if !state.Controller && !state.RelayOnly {
		alarms = append(alarms, client.AlarmNoController)
	}
	if state.FleetRevision != revision {
		alarms = append(alarms, client.AlarmFleetMismatch)
	}
	return alarms
}
