package fleet

import (
	"io"
	"math"
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const kilometresPerDegree = 111.195

// Build makes a fleet from a station list as a spreadsheet exports it, and also returns the headings
// that it did not recognize. previous may be nil. A station gets the ID that its public key has in previous
// or had at its removal, or else the ID of its name; any other gets an ID that previous and its predecessors never used.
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
		cells[columnBackupTower] = normalizeName(cells[columnBackupTower])
		stations[index] = rowParser{cells, &names, index, &t.problems}.parseStation()
	}
	if t.isGeographic() {
		projectLocations(stations, &t.problems)
	}
	if previous == nil {
		previous = &Fleet{lineage: lineage{nextID: 1}}
	}
	checkUsableKeys(stations, &t.problems)
	checkTowerSpellings(stations, &t.problems)
	checkBackupTowers(stations, &t.problems)
	t.checkCommentedRows(previous)
	t.checkShortRows()
	assignIDs(stations, previous)
	if f, err = assemble(stations, &t.problems); err != nil {
		return nil, nil, err
	}
	f.lineage = f.deriveLineage(previous)
	return f, t.ignoredColumns, nil
}

var (
	wordPattern = regexp.MustCompile(`[\pL\pM\pN\pS]+`)
	// doubtfulTowerPattern matches an answer, a placeholder or a spreadsheet's error.
	doubtfulTowerPattern = regexp.MustCompile(`(?i)^(yes|y|true|x|n|na|0|tb[acd]|unknown|\?+|#(n/a|\S+[!?]))$`)
)

// checkBackupTowers accepts a doubtful name only if that is some station's primary tower.
func checkBackupTowers(stations []Station, problems *problemList) {
	isPrimary := map[string]bool{}
	for index := range stations {
		isPrimary[stations[index].Tower.Name] = true
	}
	for index := range stations {
		if name := stations[index].Backup.Tower.Name; !isPrimary[name] && doubtfulTowerPattern.MatchString(name) {
			problems.addCell(index, columnBackupTower, "backup_tower %q may not be a tower's name; leave it empty for no backup link, or give a longer name", name)
		}
	}
}

// checkTowerSpellings applies only to Build, so that the fleet file of an earlier release still loads.
func checkTowerSpellings(stations []Station, problems *problemList) {
	spellings := map[string]string{}
	check := func(index, column int, name string) {
		key := strings.Join(wordPattern.FindAllString(strings.ToLower(norm.NFKC.String(name)), -1), " ")
		if first, isKnown := spellings[key]; !isKnown {
			spellings[key] = name
		} else if first != name {
			problems.addCell(index, column, "%s %q differs from %q only in letter case or punctuation; use one spelling, or give two towers distinct names", columnNames[column], name, first)
		}
	}
	for index := range stations {
		check(index, columnTower, stations[index].Tower.Name)
		check(index, columnBackupTower, stations[index].Backup.Tower.Name)
	}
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
