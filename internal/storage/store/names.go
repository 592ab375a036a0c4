package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// namesVersion counts the fleet changes that renamed a station. Each record holds the version at its
// first write, so its names do not depend on any clock. Records of format 1 have version 0.
type namesVersion uint32

// stationName is a name that station has had since a version.
type stationName struct {
	station fleet.StationID
	since   namesVersion
	name    string
}

// nameTable holds every name of every station that has been in the fleet. It is immutable.
type nameTable struct {
	version namesVersion
	// rows is in order of station, then of version.
	rows []stationName
}

// findRows returns the names of station, oldest first.
func (t *nameTable) findRows(station fleet.StationID) []stationName {
	// Most fleets number their stations from 1 and have renamed none, which saves a search with a cache miss in each step.
	if index := int(station) - 1; t.version == 0 && index >= 0 && index < len(t.rows) && t.rows[index].station == station {
		return t.rows[index : index+1]
	}
	start, _ := slices.BinarySearchFunc(t.rows, station, func(row stationName, id fleet.StationID) int { return cmp.Compare(row.station, id) })
	end := start
	for end < len(t.rows) && t.rows[end].station == station {
		end++
	}
	return t.rows[start:end]
}

func (t *nameTable) wasRenamed(station fleet.StationID) bool {
	return t.version > 0 && len(t.findRows(station)) > 1
}

// mergeFleet returns t itself if stations has no new name.
func (t *nameTable) mergeFleet(stations *fleet.Fleet) *nameTable {
	merged := &nameTable{version: t.version}
	for _, station := range stations.Stations() {
		rows := t.findRows(station.ID)
		if len(rows) == 0 {
			merged.rows = append(merged.rows, stationName{station: station.ID, name: station.Name})
		} else if rows[len(rows)-1].name != station.Name {
			merged.version = t.version + 1
			merged.rows = append(merged.rows, stationName{station: station.ID, since: merged.version, name: station.Name})
		}
	}
	if len(merged.rows) == 0 {
		return t
	}
	merged.rows = slices.Concat(t.rows, merged.rows)
	slices.SortStableFunc(merged.rows, func(a, b stationName) int { return cmp.Compare(a.station, b.station) })
	return merged
}

func (c fieldCodec) codeStationName(row *stationName) {
	c.codeStationID(&row.station)
	codec.Unsigned(c.Coder, &row.since, math.MaxUint32)
	c.codeText(&row.name)
}

// encodeTable returns a CRC-32C, followed by the rows.
func (t *nameTable) encodeTable() []byte {
	encoder := fieldCodec{&codec.Coder{Output: make([]byte, crc32.Size)}}
	for index := range t.rows {
		encoder.codeStationName(&t.rows[index])
	}
	binary.LittleEndian.PutUint32(encoder.Output, crc32.Checksum(encoder.Output[crc32.Size:], checksumTable))
	return encoder.Output
}

func readNameTable(options *Options) (*nameTable, error) {
	table := &nameTable{}
	content, err := kv.ReadFile(options.FS, options.getPath(namesName))
	if errors.Is(err, os.ErrNotExist) {
		return table, nil
	} else if err != nil {
		return nil, err
	}
	var checksum [crc32.Size]byte
	decoder := fieldCodec{codec.NewDecoder(content)}
	decoder.Fixed(checksum[:])
	for decoder.HasInput() {
		var row stationName
		decoder.codeStationName(&row)
		table.rows, table.version = append(table.rows, row), max(table.version, row.since)
	}
	if decoder.Finish() != nil || binary.LittleEndian.Uint32(checksum[:]) != crc32.Checksum(content[crc32.Size:], checksumTable) {
		return nil, fmt.Errorf("%s is damaged; restore it, or delete it to show all history with the current station names", namesName)
	}
	return table, nil
}

// SetFleet records the names in stations, for the decisions that are first written from now on. It
// never waits for I/O: SaveNames or the next maintenance saves them.
func (s *Store) SetFleet(stations *fleet.Fleet) {
	for {
		if previous := s.names.Load(); s.names.CompareAndSwap(previous, previous.mergeFleet(stations)) {
			return
		}
	}
}

// SaveNames syncs a file if a name is new. A failure appears in GetFailure, and is retried.
func (s *Store) SaveNames() {
	s.namesMutex.Lock()
	defer s.namesMutex.Unlock()
	table := s.names.Load()
	if table == s.savedNames {
		return
	}
	err := s.files.writeFile(namesName, table.encodeTable())
	if err == nil {
		s.savedNames = table
	} else {
		err = fmt.Errorf("write %s: %w", namesName, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.namesErr = err
}

// GetStationNames returns a function that gives a station's name at the time of decision id, or "" for
// a station that was never in the fleet. It reads the archive only for a station that was renamed.
func (s *Store) GetStationNames(id decision.ID) func(fleet.StationID) string {
	table := s.names.Load()
	getVersion := sync.OnceValue(func() namesVersion { return s.findNamesVersion(id, true) })
	return func(station fleet.StationID) string {
		rows := table.findRows(station)
		for len(rows) > 1 && rows[1].since <= getVersion() {
			rows = rows[1:]
		}
		if len(rows) == 0 {
			return ""
		}
		return rows[0].name
	}
}

// FindStationIDs returns every station that has or had name.
func (s *Store) FindStationIDs(name string) []fleet.StationID {
	var stations []fleet.StationID
	for _, row := range s.names.Load().rows {
		if row.name == name {
			stations = append(stations, row.station)
		}
	}
	return slices.Compact(stations)
}

// findNamesVersion returns the current version for a decision that is not stored or cannot be read.
func (s *Store) findNamesVersion(id decision.ID, includeArchive bool) namesVersion {
	s.mutex.Lock()
	recent := s.working.entries[id]
	s.mutex.Unlock()
	if recent != nil {
		return recent.namesVersion
	}
	version := s.names.Load().version
	if includeArchive {
		// An unreadable archive must stop neither a write nor an event, and reads of the record report it.
		_ = s.readArchive(func(a *archive) error {
			value, found, err := a.findValue(id)
			if found {
				version = value.namesVersion
			}
			return err
		})
	}
	return version
}
