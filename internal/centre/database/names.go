package database

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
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

func (t nameTable) addRow(key, name []byte) error {
	station := parseStationKey(key)
	t[station] = append(t[station], pastName{time.UnixMilli(int64(binary.BigEndian.Uint64(key[5:]))), string(name)})
	return nil
}

// SaveNames records the names that are new in stations. Names are never deleted.
func (d *Database) SaveNames(now time.Time, stations *fleet.Fleet) error {
	if err := d.disk.lockWrites(); err != nil {
		return err
	}
	defer d.disk.unlockWrites()
	stored := *d.cache.names.Load()
	names, reported, revision := maps.Clone(stored), d.ListStations(), stations.GetRevision()
	evidence := renameEvidence{reported: reported, file: stations, revision: revision, revisionWithOldNames: names.computeRevision(stations)}
	updated := map[fleet.StationID]Station{}
	err := d.disk.writeBatch(func(batch *pebble.Batch) error {
		for _, station := range stations.Stations() {
			// The first name also covers the history from before the centre knew the station.
			past, since := names[station.ID], time.UnixMilli(0)
			if last := len(past) - 1; last >= 0 && past[last].name == station.Name {
				continue
			} else if last >= 0 {
				changedAt := slices.MinFunc([]time.Time{now, evidence.findRenameTime(station.ID, past[last].since, now)}, time.Time.Compare)
				since = selectLatestTime(changedAt.Truncate(time.Millisecond), past[last].since.Add(time.Millisecond))
			}
			names[station.ID] = append(slices.Clip(past), pastName{since, station.Name})
		}
		for id, station := range reported {
			later := listChangesAfter(station.revisionChanges, revision)
			if last := len(station.revisionChanges) - len(later) - 1; last > 0 && len(names[id]) > 0 {
				names[id] = applyReportedNames(names[id], station.revisionChanges[:last], station.revisionChanges[last].since)
			}
			if isReload := d.namedRevision != 0 && d.namedRevision != revision; isReload && len(later) == len(station.revisionChanges) {
				later = clearRestarts(later)
			}
			if !slices.Equal(later, station.revisionChanges) {
				station.revisionChanges = later
				updated[id] = station
				_ = batch.Set(makeStationKey(id), encodeValue(&station), nil)
			}
		}
		for id, past := range names {
			saveNameRows(batch, id, stored[id], past)
		}
		return nil
	})
	if err != nil {
		return err
	}
	d.cache.names.Store(&names)
	d.namedRevision = revision
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	maps.Copy(d.cache.stations, updated)
	return nil
}

// computeRevision returns the revision that stations would have with the latest names of t, or zero if those are not unique.
func (t nameTable) computeRevision(stations *fleet.Fleet) fleet.Revision {
	rows := slices.Clone(stations.Stations())
	for index := range rows {
		if past := t[rows[index].ID]; len(past) > 0 {
			rows[index].Name = past[len(past)-1].name
		}
	}
	renamed, err := fleet.New(rows)
	if err != nil {
		return 0
	}
	return renamed.GetRevision()
}

// GetStationNames returns the names at the creation of a decision. An unknown station has the empty name.
func (d *Database) GetStationNames(id decision.ID) func(fleet.StationID) string {
	names, createdAt := *d.cache.names.Load(), id.CreatedAt()
	return func(station fleet.StationID) string { return findNameAt(names[station], createdAt) }
}

// HasNames reports whether SaveNames has ever been called. The simulator does not call it.
func (d *Database) HasNames() bool { return len(*d.cache.names.Load()) > 0 }

// FindStationIDs returns every station that has or had name.
func (d *Database) FindStationIDs(name string) (stations []fleet.StationID) {
	for station, past := range *d.cache.names.Load() {
		if slices.ContainsFunc(past, func(p pastName) bool { return p.name == name }) {
			stations = append(stations, station)
		}
	}
	return stations
}
