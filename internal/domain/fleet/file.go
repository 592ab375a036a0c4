package fleet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelham-grid/gonogo/internal/base/durable"
)

// FileVersion is the version of the fleet file that this package writes.
const FileVersion = 2

// columnCountsByVersion lists the readable versions. Each version appends columns to the one before.
var columnCountsByVersion = map[int]int{1: columnRelayOnly + 1, FileVersion: columnCount}

// preamble is what the first two lines of a fleet file declare.
type preamble struct {
	stationCount int
	nextID       StationID
	columnCount  int
}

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
	declared, err := readPreamble(reader)
	if err != nil {
		return nil, err
	}
	stationCount := declared.stationCount
	stations, problems := make([]Station, 0, stationCount), &problemList{lines: make([]int, 0, stationCount)}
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
		id, err := validateRecord(record, declared)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		var cells row
		copy(cells[:], record)
		problems.lines = append(problems.lines, line)
		station := rowParser{&cells, &columnNames, len(stations), problems}.parseStation()
		station.ID = id
		stations = append(stations, station)
	}
	if len(stations) < stationCount {
		return nil, fmt.Errorf("truncated: has %d of the %d stations that line 1 declares", len(stations), stationCount)
	}
	f, err := assemble(stations, problems)
	if err != nil {
		return nil, err
	}
	f.nextID = declared.nextID
	return f, nil
}

// readPreamble consumes the first line and the header.
func readPreamble(reader *csv.Reader) (preamble, error) {
	var p preamble
	record, err := reader.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return p, err
	}
	var version int
	scanned, err := fmt.Sscanf(strings.TrimPrefix(strings.Join(record, ","), "\ufeff"), preambleFormat, &version, &p.stationCount, &p.nextID)
	p.columnCount = columnCountsByVersion[version]
	switch {
	case scanned == 0:
		return p, fmt.Errorf("line 1: does not start with %q; convert a station list with gonogo fleet build", fileMagic+",version=")
	case p.columnCount == 0:
		return p, fmt.Errorf("line 1: unknown version %d; this program reads versions 1 to %d", version, FileVersion)
	case err != nil || p.stationCount < 1 || p.stationCount > MaxStations || p.nextID > MaxStationID+1:
		return p, fmt.Errorf("line 1: expected stations=N (1 to %d) and next_id=N (at most %d) after the version", MaxStations, MaxStationID+1)
	}
	header := columnNames[:p.columnCount]
	if record, err = reader.Read(); err != nil || !slices.Equal(record, header) {
		return p, fmt.Errorf("line 2: expected the header %s", strings.Join(header, ","))
	}
	return p, nil
}

// validateRecord checks that record is complete, and returns its ID.
func validateRecord(record []string, declared preamble) (StationID, error) {
	if len(record) != declared.columnCount {
		return 0, fmt.Errorf("has %d cells, expected %d", len(record), declared.columnCount)
	}
	id, err := strconv.ParseUint(record[columnID], 10, 32)
	if err != nil || StationID(id) >= declared.nextID {
		return 0, fmt.Errorf("id %.80q is not an integer below next_id=%d", record[columnID], declared.nextID)
	}
	if last := len(record) - 1; record[last] == "" {
		return 0, fmt.Errorf("truncated: %s is empty", columnNames[last])
	}
	return StationID(id), nil
}

// Write writes f in the format that Parse reads.
func Write(output io.Writer, f *Fleet) error {
	if _, err := fmt.Fprintf(output, preambleFormat+"\n", FileVersion, len(f.stations), f.nextID); err != nil {
		return err
	}
	return writeStations(output, f)
}

func writeStations(output io.Writer, f *Fleet) error {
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
	} else if _, linkErr := os.Readlink(path); linkErr == nil {
		// The target may be only unmounted, and holds the stations' IDs.
		return fmt.Errorf("write fleet file %s: it is a symbolic link with no target: %w", path, err)
	}
	var content bytes.Buffer
	err := Write(&content, f)
	if err == nil {
		err = durable.ReplaceFile(path, content.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write fleet file %s: %w", path, err)
	}
	return nil
}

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
