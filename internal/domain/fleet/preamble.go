package fleet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

// FileVersion is the newest version of the fleet file.
//
// Version 3 is extensible. A reader finds the attributes of line 1 and the columns by name, and skips those that
// it does not know. An absent column that is not in requiredColumnsByVersion has its default.
const FileVersion = 3

const fileMagic = "gonogo-fleet"

var (
	version1Columns = []int{columnID, columnName, columnAddress, columnPublicKey, columnTower, columnTowerRate,
		columnX, columnY, columnLinkClass, columnLinkRate, columnLinkDelay, columnRelayOnly}
	version2Columns = slices.Concat(version1Columns, []int{columnMetered, columnCentre})
	version3Columns = slices.Concat(version1Columns, []int{columnMetered,
		columnBackupAddress, columnBackupTower, columnBackupTowerRate, columnBackupLinkRate, columnBackupLinkDelay, columnCentre})
	// requiredColumnsByVersion lists the readable versions.
	requiredColumnsByVersion = map[uint64][]int{1: version1Columns, 2: version2Columns, FileVersion: version2Columns}
)

// selectFormat returns the columns that Write writes, and the lowest version whose readers can use them, so that a key can be
// revoked during an upgrade. Readers of version 2 skip the attributes after next_id, but need exactly version2Columns.
func (f *Fleet) selectFormat() (version int, columns []int) {
	if f.HasBackups() {
		return FileVersion, version3Columns
	}
	return 2, version2Columns
}

// preamble is what the first two lines of a fleet file declare.
type preamble struct {
	lineage
	version uint64
	// stationCount exposes a truncated copy.
	stationCount int
	header       []string
	// columns has the index into a row for each cell of header, or -1 for an unknown column.
	columns []int
}

func writeAttributes(output io.Writer, f *Fleet) error {
	version, _ := f.selectFormat()
	line := fmt.Appendf(nil, "%s,version=%d,stations=%d,next_id=%d,serial=%d", fileMagic, version, len(f.stations), f.nextID, f.serial)
	for _, removed := range f.removed {
		line = fmt.Appendf(line, ",removed=%d:%016x", removed.id, removed.keyFingerprint)
	}
	for _, replaced := range f.rekeyed {
		line = fmt.Appendf(line, ",rekeyed=%d:%016x", replaced.id, replaced.keyFingerprint)
	}
	for _, list := range f.signerLists {
		line = append(line, signersAttribute+list...)
	}
	_, err := output.Write(append(line, '\n'))
	return err
}

// readPreamble consumes the first line and the header.
func readPreamble(reader *csv.Reader) (p preamble, err error) {
	record, err := reader.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return p, err
	}
	if len(record) == 0 || strings.TrimPrefix(record[0], "\ufeff") != fileMagic {
		return p, fmt.Errorf("line 1: does not start with %q; convert a station list with gonogo fleet build", fileMagic+",version=")
	}
	if err := p.parseAttributes(record[1:]); err != nil {
		return p, fmt.Errorf("line 1: %w", err)
	}
	if record, err = reader.Read(); err == nil || errors.Is(err, io.EOF) {
		err = p.parseHeader(record)
	}
	if err != nil {
		return p, fmt.Errorf("line 2: %w", err)
	}
	return p, nil
}

// attributes has the values of each NAME=VALUE cell of line 1.
type attributes map[string][]string

func (a attributes) parseNumber(name string, minimum, maximum uint64) (uint64, error) {
	number, err := strconv.ParseUint(strings.Join(a[name], ","), 10, 64)
	if err != nil || number < minimum || number > maximum {
		return 0, fmt.Errorf("expected %s=N once, with N from %d to %d", name, minimum, maximum)
	}
	return number, nil
}

func (p *preamble) parseAttributes(cells []string) (err error) {
	values := attributes{}
	for _, cell := range cells {
		name, value, _ := strings.Cut(cell, "=")
		values[name] = append(values[name], value)
	}
	if p.version, err = values.parseNumber("version", 1, math.MaxUint32); err != nil {
		return err
	} else if requiredColumnsByVersion[p.version] == nil {
		return fmt.Errorf("unknown version %d; this program reads versions 1 to %d", p.version, FileVersion)
	}
	if p.version < 3 && values["serial"] == nil {
		values["serial"] = []string{"0"}
	}
	stationCount, countErr := values.parseNumber("stations", 1, MaxStations)
	nextID, idErr := values.parseNumber("next_id", 1, uint64(MaxStationID)+1)
	serial, serialErr := values.parseNumber("serial", 0, math.MaxInt64)
	p.stationCount, p.nextID, p.serial = int(stationCount), StationID(nextID), Serial(serial)
	return cmp.Or(countErr, idErr, serialErr, p.parseFormerKeys(values, "removed", &p.removed), p.parseFormerKeys(values, "rekeyed", &p.rekeyed))
}

// parseFormerKeys appends the values of the attribute name to entries.
func (p *preamble) parseFormerKeys(values attributes, name string, entries *[]removedStation) error {
	for _, value := range values[name] {
		idText, fingerprintText, _ := strings.Cut(value, ":")
		id, idErr := strconv.ParseUint(idText, 10, 32)
		fingerprint, fingerprintErr := strconv.ParseUint(fingerprintText, 16, 64)
		if idErr != nil || fingerprintErr != nil || id == 0 || StationID(id) >= p.nextID {
			return fmt.Errorf("%s=%.80q is not an ID below next_id=%d, a colon and a hexadecimal fingerprint", name, value, p.nextID)
		}
		*entries = append(*entries, removedStation{StationID(id), keyFingerprint(fingerprint)})
	}
	return nil
}

func (p *preamble) parseHeader(cells []string) error {
	p.header = slices.Clone(cells)
	for _, name := range cells {
		column := slices.Index(columnNames[:], name)
		if column >= 0 && slices.Contains(p.columns, column) {
			return fmt.Errorf("the header has two %s columns", name)
		}
		p.columns = append(p.columns, column)
	}
	for _, column := range requiredColumnsByVersion[p.version] {
		if !slices.Contains(p.columns, column) {
			return fmt.Errorf("the header has no %s column", columnNames[column])
		}
	}
	return nil
}

// arrangeRecord checks that record is complete, and returns its known cells and its ID.
func (p *preamble) arrangeRecord(record []string) (cells row, id StationID, err error) {
	if len(record) != len(p.header) {
		return cells, 0, fmt.Errorf("has %d cells, expected %d", len(record), len(p.header))
	}
	if last := len(record) - 1; record[last] == "" {
		return cells, 0, fmt.Errorf("truncated: %.80s is empty", p.header[last])
	}
	for index, column := range p.columns {
		if column >= 0 {
			cells[column] = record[index]
		}
	}
	number, err := strconv.ParseUint(cells[columnID], 10, 32)
	if err != nil || StationID(number) >= p.nextID {
		return cells, 0, fmt.Errorf("id %.80q is not an integer below next_id=%d", cells[columnID], p.nextID)
	}
	return cells, StationID(number), nil
}
