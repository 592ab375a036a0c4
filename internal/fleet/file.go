package fleet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// FileVersion is the version of the fleet file that this package reads and writes.
const FileVersion = 1

const (
	fileMagic = "gonogo-fleet"
	// preambleFormat is the first line. The station count exposes a truncated copy.
	preambleFormat = fileMagic + ",version=%d,stations=%d,next_id=%d"
	maxFileBytes   = 64 << 20
)

// Load reads the fleet file at path.
func Load(path string) (*Fleet, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("fleet file: %w", err)
	}
	defer file.Close()
	f, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("fleet file %s: %w", path, err)
	}
	return f, nil
}

// Parse reads a fleet file. Its errors name the line and the cause.
func Parse(input io.Reader) (*Fleet, error) {
	reader := csv.NewReader(&sizeLimitedReader{input: input})
	reader.ReuseRecord, reader.FieldsPerRecord = true, -1
	stationCount, nextID, err := readPreamble(reader)
	if err != nil {
		return nil, err
	}
	stations, lines := make([]Station, 0, stationCount), make(lineNumbers, 0, stationCount)
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		if len(stations) == stationCount {
			return nil, fmt.Errorf("line %d: more than the %d stations that line 1 declares; add stations with gonogo fleet build", line, stationCount)
		}
		station, err := parseRecord(record, nextID)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		stations, lines = append(stations, station), append(lines, line)
	}
	if len(stations) < stationCount {
		return nil, fmt.Errorf("truncated: has %d of the %d stations that line 1 declares", len(stations), stationCount)
	}
	f, err := assemble(stations, lines.locate)
	if err != nil {
		return nil, err
	}
	f.nextID = nextID
	return f, nil
}

// readPreamble consumes the first line and the header.
func readPreamble(reader *csv.Reader) (stationCount int, nextID StationID, err error) {
	record, err := reader.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, 0, err
	}
	var version int
	scanned, err := fmt.Sscanf(strings.TrimPrefix(strings.Join(record, ","), "\ufeff"), preambleFormat, &version, &stationCount, &nextID)
	switch {
	case scanned == 0:
		return 0, 0, fmt.Errorf("line 1: does not start with %q; convert a station list with gonogo fleet build", fileMagic+",version=")
	case version != FileVersion:
		return 0, 0, fmt.Errorf("line 1: unknown version %d; this program reads version %d", version, FileVersion)
	case err != nil || stationCount < 1 || stationCount > MaxStations || nextID > MaxStationID+1:
		return 0, 0, fmt.Errorf("line 1: expected stations=N (1 to %d) and next_id=N (at most %d) after the version", MaxStations, MaxStationID+1)
	}
	if record, err = reader.Read(); err != nil || !slices.Equal(record, columnNames[:]) {
		return 0, 0, fmt.Errorf("line 2: expected the header %s", strings.Join(columnNames[:], ","))
	}
	return stationCount, nextID, nil
}

func parseRecord(record []string, nextID StationID) (Station, error) {
	if len(record) != columnCount {
		return Station{}, fmt.Errorf("has %d cells, expected %d", len(record), columnCount)
	}
	id, err := strconv.ParseUint(record[columnID], 10, 32)
	if err != nil || StationID(id) >= nextID {
		return Station{}, fmt.Errorf("id %.80q is not an integer below next_id=%d", record[columnID], nextID)
	}
	if record[columnRelayOnly] == "" {
		return Station{}, errors.New("truncated: relay_only is empty")
	}
	station, err := parseRow((*row)(record), &columnNames)
	station.ID = StationID(id)
	return station, err
}

// Write writes f in the format that Parse reads.
func Write(output io.Writer, f *Fleet) error {
	if _, err := fmt.Fprintf(output, preambleFormat+"\n", FileVersion, len(f.stations), f.nextID); err != nil {
		return err
	}
	writer := csv.NewWriter(output)
	if err := writer.Write(columnNames[:]); err != nil {
		return err
	}
	for index := range f.stations {
		cells := formatRow(&f.stations[index])
		if err := writer.Write(cells[:]); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

// Save replaces the fleet file at path atomically and durably. The file holds no secret, and has mode 0644.
func Save(path string, f *Fleet) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write fleet file %s: %w", path, err)
	}
	if err = errors.Join(Write(file, f), file.Chmod(0o644), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write fleet file %s: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return syncDirectory(filepath.Dir(path))
}

// lineNumbers maps the index of a station to its line in a file.
type lineNumbers []int

func (l lineNumbers) locate(index int) string { return fmt.Sprintf("line %d", l[index]) }

// sizeLimitedReader fails after maxFileBytes, where io.LimitReader would truncate silently.
type sizeLimitedReader struct {
	input     io.Reader
	byteCount int
}

func (r *sizeLimitedReader) Read(buffer []byte) (int, error) {
	length, err := r.input.Read(buffer)
	if r.byteCount += length; r.byteCount > maxFileBytes {
		return 0, fmt.Errorf("the file is larger than the limit of %d MiB", maxFileBytes>>20)
	}
	return length, err
}
