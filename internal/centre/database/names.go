package database

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// pastName is a name that a station had from since on.
type pastName struct {
	since time.Time
	name  string
}

// nameTable has each station's names, oldest first. It is immutable.
type nameTable map[fleet.StationID][]pastName

func makeNameKey(station fleet.StationID, since time.Time) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{namePrefix}, uint32(station)), uint64(since.UnixMilli()))
}

func (d *Database) loadNames() error {
	names := nameTable{}
	defer d.names.Store(&names)
	return d.scanPrefix([]byte{namePrefix}, func(key, value []byte) error {
		station := parseStationKey(key)
		names[station] = append(names[station], pastName{time.UnixMilli(int64(binary.BigEndian.Uint64(key[5:]))), string(value)})
		return nil
	})
}

// SaveNames records the names that are new in stations. Names are never deleted.
func (d *Database) SaveNames(now time.Time, stations *fleet.Fleet) error {
	if err := d.lockWrites(); err != nil {
		return err
	}
	defer d.unlockWrites()
	names, reported := maps.Clone(*d.names.Load()), d.ListStations()
	err := d.writeBatch(func(batch *pebble.Batch) error {
		for _, station := range stations.Stations() {
			// The first name also covers the history from before the centre knew the station.
			past, since := names[station.ID], time.UnixMilli(0)
			if last := len(past) - 1; last >= 0 && past[last].name == station.Name {
				continue
			} else if last >= 0 {
				changedAt := slices.MinFunc([]time.Time{now, findChangeTime(reported, station.ID, stations.GetRevision(), past[last].since, now)}, time.Time.Compare)
				since = selectLatestTime(changedAt.Truncate(time.Millisecond), past[last].since.Add(time.Millisecond))
			}
			names[station.ID] = append(slices.Clip(past), pastName{since, station.Name})
			_ = batch.Set(makeNameKey(station.ID, since), []byte(station.Name), nil)
		}
		return nil
	})
	if err == nil {
		d.names.Store(&names)
	}
	return err
}

// findChangeTime returns when renamed may have loaded revision, as far as the reports show. In doubt a decision gets the
// current names, by which an operator finds the right station.
func findChangeTime(reported map[fleet.StationID]Station, renamed fleet.StationID, revision fleet.Revision, lastRenamedAt, now time.Time) time.Time {
	var lastChange, lastContact time.Time
	var hasReport bool
	for id, station := range reported {
		// An undone change restores an earlier revision, which a station that missed the change has had all along.
		hasLoaded := station.Health.Revision == revision && station.RevisionSince.After(lastRenamedAt)
		if hasLoaded && id == renamed {
			return station.RevisionSince
		} else if hasLoaded {
			lastChange = selectLatestTime(lastChange, station.RevisionSince)
		}
		lastContact, hasReport = selectLatestTime(lastContact, station.LastContact), hasReport || station.LastAcknowledgement.Receipt != 0
	}
	switch {
	case !lastChange.IsZero():
		return lastChange
	case !hasReport && !lastContact.IsZero():
		return lastContact // The centre has been down since.
	default:
		return now
	}
}

// GetStationNames returns the names at the creation of a decision. An unknown station has the empty name.
func (d *Database) GetStationNames(id decision.ID) func(fleet.StationID) string {
	names, createdAt := *d.names.Load(), id.CreatedAt()
	return func(station fleet.StationID) string {
		for _, past := range slices.Backward(names[station]) {
			if !past.since.After(createdAt) {
				return past.name
			}
		}
		return ""
	}
}

// FindStationIDs returns every station that has or had name.
func (d *Database) FindStationIDs(name string) (stations []fleet.StationID) {
	for station, past := range *d.names.Load() {
		if slices.ContainsFunc(past, func(p pastName) bool { return p.name == name }) {
			stations = append(stations, station)
		}
	}
	return stations
}
