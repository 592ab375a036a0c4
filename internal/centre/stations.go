package centre

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// silenceTimeout lets a heartbeat be repeated 6 times.
	silenceTimeout = 2 * feed.HeartbeatInterval
	// stationAlarmInterval is half the interval at which a station polls its health.
	stationAlarmInterval = 500 * time.Millisecond
	// actionSaveInterval is how long a new action may be in memory only.
	actionSaveInterval = time.Second
	// spreadTimeout is the time that a published revision gets, so that it does not raise an alarm about every station.
	spreadTimeout = time.Minute
)

// StationMonitor derives the state and the alarms of each station, and the centre's own, from their reports. It is safe for concurrent use.
type StationMonitor struct {
	// Catalogue has what the controllers have reported of their equipment.
	Catalogue catalogue.Catalogue

	node      Node
	self      fleet.StationID
	db        *database.Database
	readClock func() time.Time
	contacts  *contactLog
	// traffic has the last *feed.Traffic of each fleet.StationID.
	traffic          sync.Map
	ownAlarmRaisedAt atomic.Pointer[time.Time]
}

func (m *StationMonitor) updateRefills() {
	m.Catalogue.SetRefills(m.node.GetFleet(), m.db.ListRefills())
}

func (m *StationMonitor) saveActions(context.Context) error {
	m.updateRefills()
	return m.Catalogue.SaveActions(m.db.SaveActions)
}

// HasCurrentEquipment reports whether a current report of station shows a controller, and the catalogue has all that it has sent.
func (m *StationMonitor) HasCurrentEquipment(station fleet.StationID) bool {
	last, _ := m.db.FindStation(station)
	return m.contacts.hasRecentContact(station) && last.Health.HasController && m.Catalogue.IsCurrent(station)
}

// DescribeFleet returns the state of every station and wired relay, in order of ID.
func (m *StationMonitor) DescribeFleet() client.Fleet {
	stations := m.node.GetFleet()
	self := stations.FindByID(m.self)
	result := client.Fleet{
		Centre: self.Name, CanOperate: self.CanOperate, FleetRevision: stations.GetRevision().String(),
		Time: decision.TruncateTime(m.readClock()), Stations: make([]client.StationState, 0, len(stations.Stations())),
	}
	m.visitStations(stations, result.Time, func(_ fleet.StationID, state client.StationState) { result.Stations = append(result.Stations, state) })
	return result
}

// visitStations visits the states of DescribeFleet. It runs twice a second, so it allocates next to nothing for a station without an alarm.
func (m *StationMonitor) visitStations(stations *fleet.Fleet, now time.Time, visit func(fleet.StationID, client.StationState)) {
	contacts, isFaulty, revision := m.contacts.takeReading(), m.db.GetFault() != nil, stations.GetRevision()
	month, isSpreading, savedAlarms := feed.GetMonth(now), m.isSpreading(stations), m.db.GetStationAlarms()
	isOnSilentTower, revisionText := findStationsOfSilentTowers(stations, contacts, savedAlarms), revision.String()
	for index := range stations.Stations() {
		station := &stations.Stations()[index]
		if station.IsCentre {
			continue
		}
		state := client.StationState{Name: station.Name, Tower: station.Tower.Name, RelayOnly: station.RelayOnly, TowerSilent: isOnSilentTower[station.ID]}
		if station.HasLocation {
			state.Location = (*client.Location)(&station.Location)
		}
		state.MonthBytes = m.describeTraffic(station.ID, month)
		last, hasReported := m.db.FindStation(station.ID)
		if health := &last.Health; hasReported {
			state.LastContact, state.Version, state.FleetRevision = last.LastContact, health.Version, revisionText
			if health.Revision != revision {
				state.FleetRevision = health.Revision.String()
			}
			state.Ready, state.NotReadyReason, state.Draining, state.Controller = health.IsReady, health.NotReadyReason, health.IsDraining, health.HasController
			if id := slices.Index(health.IsLinkDown[:], true); id >= 0 {
				state.DownLink = fleet.UplinkID(id).String()
			}
		}
		// A silent station's own alarm covers its process, and repairs no device.
		if contacts.isSilentWithin(station.ID, 0) {
			state.Alarms = []client.AlarmType{client.AlarmSilent}
			if state.DeviceFault = m.describeDeviceFault(station.ID, false, savedAlarms); state.DeviceFault != "" {
				state.Alarms = append(state.Alarms, client.AlarmDeviceUnreadable)
			}
		} else if hasReported {
			state.DeviceFault = m.describeDeviceFault(station.ID, state.Controller, savedAlarms)
			_, hasMismatchAlarm := savedAlarms[database.StationAlarmKey{Station: station.ID, Type: client.AlarmFleetMismatch}]
			state.Alarms = listHealthAlarms(&state, last.Health.Revision != revision && (hasMismatchAlarm || !isSpreading))
		}
		if state.Stale = isFaulty || state.TowerSilent || !contacts.hasRecentContact(station.ID); state.Stale {
			state.Ready, state.Controller = false, false
		}
		visit(station.ID, state)
	}
}

// describeDeviceFault keeps a saved alarm open while the station is silent or has no controller, and until it has sent its devices again
// after a restart of the centre.
func (m *StationMonitor) describeDeviceFault(station fleet.StationID, hasController bool, savedAlarms map[database.StationAlarmKey]database.StationAlarm) string {
	saved := savedAlarms[database.StationAlarmKey{Station: station, Type: client.AlarmDeviceUnreadable}].Detail
	switch faults, hasDevices := m.Catalogue.DescribeFaults(station); {
	case !hasController:
		return saved
	case hasDevices:
		return faults
	default:
		return cmp.Or(faults, saved)
	}
}

type firstSeenKey struct{ monitor *StationMonitor }

// isSpreading reports whether stations is signed, and has been the centre's for less than spreadTimeout.
func (m *StationMonitor) isSpreading(stations *fleet.Fleet) bool {
	firstSeenAt := stations.Memoize(firstSeenKey{m}, func() any { return time.Now() }).(time.Time)
	return stations.GetSignedFile() != nil && time.Since(firstSeenAt) < spreadTimeout
}

func listHealthAlarms(state *client.StationState, hasFleetMismatch bool) (alarms []client.AlarmType) {
	if !state.Ready && !state.Draining {
		alarms = append(alarms, client.AlarmNotReady)
	}
	if !state.Controller && !state.RelayOnly {
		alarms = append(alarms, client.AlarmNoController)
	}
	if hasFleetMismatch {
		alarms = append(alarms, client.AlarmFleetMismatch)
	}
	if state.DeviceFault != "" {
		alarms = append(alarms, client.AlarmDeviceUnreadable)
	}
	if state.DownLink != "" {
		alarms = append(alarms, client.AlarmLinkDown)
	}
	return alarms
}

// findStationAlarms iterates over the alarms whose cause holds now.
func (m *StationMonitor) findStationAlarms() iter.Seq2[database.StationAlarmKey, client.Alarm] {
	stations, saved, now := m.node.GetFleet(), m.db.GetStationAlarms(), decision.TruncateTime(m.readClock())
	var ids []fleet.StationID
	var states []client.StationState
	m.visitStations(stations, now, func(id fleet.StationID, state client.StationState) {
		if state.TowerSilent || len(state.Alarms) > 0 {
			ids, states = append(ids, id), append(states, state)
		}
	})
	return func(yield func(database.StationAlarmKey, client.Alarm) bool) {
		namesByTower := map[string][]string{}
		for index := range states {
			state := &states[index]
			if state.TowerSilent {
				namesByTower[state.Tower] = append(namesByTower[state.Tower], state.Name)
			}
			for _, alarmType := range state.Alarms {
				key := database.StationAlarmKey{Station: ids[index], Type: alarmType}
				alarm := client.Alarm{Type: alarmType, Stations: []string{state.Name}, Station: state, RaisedAt: cmp.Or(saved[key].RaisedAt, now)}
				if alarm.Detail = describeCause(alarmType, state); state.TowerSilent && alarmType == client.AlarmSilent {
					alarm.Tower = state.Tower
				}
				if !yield(key, alarm) {
					return
				}
			}
		}
		for _, tower := range slices.Sorted(maps.Keys(namesByTower)) {
			// The history has a tower's alarm under its first station, with the tower's name as the detail.
			key := database.StationAlarmKey{Station: stations.FindByName(namesByTower[tower][0]).ID, Type: client.AlarmTowerSilent}
			if !yield(key, client.Alarm{Type: key.Type, Stations: namesByTower[tower], Tower: tower, RaisedAt: cmp.Or(saved[key].RaisedAt, now)}) {
				return
			}
		}
	}
}

func describeCause(alarm client.AlarmType, station *client.StationState) string {
	switch {
	case alarm == client.AlarmSilent && station.LastContact.IsZero():
		return "it has never reported"
	case alarm == client.AlarmSilent && station.Draining:
		return "it was draining"
	case alarm == client.AlarmNotReady:
		return station.NotReadyReason
	case alarm == client.AlarmFleetMismatch:
		return "it has revision " + station.FleetRevision
	case alarm == client.AlarmDeviceUnreadable:
		return station.DeviceFault
	case alarm == client.AlarmLinkDown:
		return "its " + station.DownLink + " link is down"
	default:
		return ""
	}
}

// ListStationAlarms returns the open alarms of each type: the centre's own, and then in order of the stations' IDs.
// Those that a silent tower explains come last, so that a limit drops them first.
func (m *StationMonitor) ListStationAlarms() map[client.AlarmType][]client.Alarm {
	byType := map[client.AlarmType][]client.Alarm{client.AlarmNotReady: m.listOwnAlarms()}
	for _, alarm := range m.findStationAlarms() {
		byType[alarm.Type] = append(byType[alarm.Type], alarm)
	}
	slices.SortStableFunc(byType[client.AlarmSilent], func(a, b client.Alarm) int { return cmp.Compare(a.Tower, b.Tower) })
	return byType
}

func (m *StationMonitor) saveStationAlarms(context.Context) error {
	details := map[database.StationAlarmKey]string{}
	for key, alarm := range m.findStationAlarms() {
		if details[key] = alarm.Detail; key.Type == client.AlarmTowerSilent {
			details[key] = alarm.Tower
		}
	}
	return m.db.SetStationAlarms(m.readClock(), details)
}

// describeTraffic returns nil unless station has reported a count of month since the centre's start.
func (m *StationMonitor) describeTraffic(station fleet.StationID, month feed.Month) *client.LinkBytes {
	if stored, _ := m.traffic.Load(station); stored != nil && stored.(*feed.Traffic).Month == month {
		counts := stored.(*feed.Traffic).Bytes
		return &client.LinkBytes{Primary: counts[fleet.Primary], Backup: counts[fleet.Backup]}
	}
	return nil
}

// CountOpenAlarms returns the number of alarms by code. An acknowledged one counts until its decision is resolved.
func (m *StationMonitor) CountOpenAlarms() map[string]int {
	counts := map[string]int{alarm.NotReady.String(): len(m.listOwnAlarms())}
	_, byType := m.db.CountIncidents()
	for alarmType, count := range byType {
		counts[alarm.Type(alarmType).String()] = count
	}
	for key := range m.db.GetStationAlarms() {
		counts[string(key.Type)]++
	}
	return counts
}
