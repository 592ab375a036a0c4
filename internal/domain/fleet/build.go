package fleet

import (
	"io"
	"math"
)

const kilometresPerDegree = 111.195

// Build makes a fleet from a station list as a spreadsheet exports it, and also returns the headings
// that it did not recognize. previous may be nil. A station keeps its ID from previous if it keeps
// its public key, or else its name; any other gets an ID that previous and its predecessors never used.
// If rows are defective, the error is an *InvalidError that lists all of them.
func Build(list io.Reader, previous *Fleet) (f *Fleet, ignoredColumns []string, err error) {
	t, err := readTable(list)
	if err != nil {
		return nil, nil, err
	}
	t.normalizeNumbers()
	names := columnNames
	if t.isGeographic() {
		names[columnX], names[columnY] = "longitude", "latitude"
	}
	stations := make([]Station, len(t.rows))
	for index := range t.rows {
		cells := &t.rows[index]
		cells[columnTower], cells[columnLinkClass] = normalizeName(cells[columnTower]), normalizeName(cells[columnLinkClass])
		stations[index] = rowParser{cells, &names, index, &t.problems}.parseStation()
	}
	if t.isGeographic() {
		projectLocations(stations, &t.problems)
	}
	if previous == nil {
		previous = &Fleet{nextID: 1}
	}
	checkUsableKeys(stations, &t.problems)
	nextID := assignIDs(stations, previous)
	if f, err = assemble(stations, &t.problems); err != nil {
		return nil, nil, err
	}
	f.nextID = nextID
	return f, t.ignoredColumns, nil
}

// assignIDs returns the lowest ID that remains unused. A key takes precedence over a name: it stays with
// the machine whose data directory holds the ID, whereas a name can pass to another station.
func assignIDs(stations []Station, previous *Fleet) StationID {
	unclaimedByKey := make(map[PublicKey]StationID, len(previous.stations))
	for _, station := range previous.stations {
		unclaimedByKey[station.PublicKey] = station.ID
	}
	// Each ID is claimed once, so that two rows with one name or key are not also reported for a duplicate ID.
	claimID := func(key PublicKey) StationID {
		id := unclaimedByKey[key]
		delete(unclaimedByKey, key)
		return id
	}
	for index := range stations {
		stations[index].ID = claimID(stations[index].PublicKey)
	}
	nextID := previous.nextID
	for index := range stations {
		station := &stations[index]
		if match := previous.FindByName(station.Name); station.ID == 0 && match != nil {
			station.ID = claimID(match.PublicKey)
		}
		if station.ID == 0 {
			station.ID = nextID
			nextID++
		}
	}
	return nextID
}

// projectLocations replaces (longitude, latitude) with kilometres east and north of the fleet's
// centre, rounded to metres. An equirectangular projection is enough to rank nearby stations.
func projectLocations(stations []Station, problems *problemList) {
	var locations []*Location
	var sumSin, sumCos, sumLatitude float64
	for index := range stations {
		if !stations[index].HasLocation {
			continue
		}
		location := &stations[index].Location
		if math.Abs(location.Y) > 90 || math.Abs(location.X) > 180 {
			problems.addCell(index, columnY, "latitude %v and longitude %v must be within ±90 and ±180 degrees", location.Y, location.X)
		}
		sin, cos := math.Sincos(location.X * math.Pi / 180)
		locations, sumSin, sumCos, sumLatitude = append(locations, location), sumSin+sin, sumCos+cos, sumLatitude+location.Y
	}
	// Whole degrees keep existing coordinates unchanged when a few stations are added or removed.
	centre := Location{X: math.Round(math.Atan2(sumSin, sumCos) * 180 / math.Pi), Y: math.Round(sumLatitude / float64(len(locations)))}
	for _, location := range locations {
		east := math.Remainder(location.X-centre.X, 360) * math.Cos(centre.Y*math.Pi/180)
		*location = Location{X: convertToKilometres(east), Y: convertToKilometres(location.Y - centre.Y)}
	}
}

func convertToKilometres(degrees float64) float64 {
	return math.Round(degrees*kilometresPerDegree*1000) / 1000
}
