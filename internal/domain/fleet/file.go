package fleet

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelham-grid/gonogo/internal/base/durable"
)

// MaxFileBytes limits a fleet file and a station list.
const MaxFileBytes = 64 << 20

// Load reads the fleet file at path.
func Load(path string) (*Fleet, error) { return Reload(path, nil) }

// Reload is Load, but returns known, which may be nil, if that was loaded from a file with the same content.
func Reload(path string, known *Fleet) (*Fleet, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(content)
	if known != nil && known.fileDigest == digest {
		return known, nil
	}
	f, err := parseContent(content)
	if err != nil {
		return nil, fmt.Errorf("fleet file %s: %w", path, err)
	}
	f.fileDigest = digest
	return f, nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("fleet file: %w", err)
	}
	defer file.Close()
	var content bytes.Buffer
	if info, err := file.Stat(); err == nil {
		content.Grow(int(min(info.Size(), MaxFileBytes)) + bytes.MinRead)
	}
	if _, err := content.ReadFrom(&sizeLimitedReader{input: file}); err != nil {
		return nil, fmt.Errorf("fleet file %s: %w", path, err)
	}
	return content.Bytes(), nil
}

// Parse reads a fleet file. Its errors name the line and the cause.
// It does not verify a signature.
func Parse(input io.Reader) (*Fleet, error) {
	content, err := io.ReadAll(&sizeLimitedReader{input: input})
	if err != nil {
		return nil, err
	}
	return parseContent(content)
}

func parseContent(content []byte) (*Fleet, error) {
	if signed := SplitSignature(content); signed != nil {
		return signed.Parse()
	}
	return parseBody(content)
}

func parseBody(body []byte) (*Fleet, error) {
	reader := csv.NewReader(bytes.NewReader(body))
	reader.ReuseRecord, reader.FieldsPerRecord = true, -1
	declared, err := readPreamble(reader)
	if err != nil {
		return nil, err
	}
	declared.signerLists = findSignerLists(body)
	if _, err := parseSignerLists(declared.signerLists); err != nil {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	stationCount := declared.stationCount
	stations, problems := make([]Station, 0, stationCount), &problemList{lines: make([]int, 0, stationCount)}
	labels := map[string]string{}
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
		cells, id, err := declared.arrangeRecord(record)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		problems.lines = append(problems.lines, line)
		station := rowParser{&cells, &columnNames, len(stations), problems}.parseStation()
		station.ID = id
		station.detachStrings(labels)
		stations = append(stations, station)
	}
	if len(stations) < stationCount {
		return nil, fmt.Errorf("truncated: has %d of the %d stations that line 1 declares", len(stations), stationCount)
	}
	f, err := assemble(stations, problems)
	if err != nil {
		return nil, err
	}
	f.lineage = declared.lineage
	return f, nil
}

// detachStrings copies the strings of s, each of which would keep its whole CSV row in memory. labels has the copies that stations share.
func (s *Station) detachStrings(labels map[string]string) {
	s.Name = strings.Clone(s.Name)
	for _, label := range []*string{&s.Tower.Name, &s.Link.Class, &s.Backup.Tower.Name, &s.Backup.Link.Class} {
		shared, isKnown := labels[*label]
		if !isKnown {
			shared = strings.Clone(*label)
			labels[shared] = shared
		}
		*label = shared
	}
}

// Write writes f in the format that Parse reads. A signed fleet keeps its text, with the columns and attributes that Parse has skipped.
func Write(output io.Writer, f *Fleet) error {
	if f.signed != nil {
		_, err := output.Write(f.signed.Encode())
		return err
	}
	if err := writeAttributes(output, f); err != nil {
		return err
	}
	return writeStations(output, f)
}

func writeStations(output io.Writer, f *Fleet) error {
	writer := csv.NewWriter(output)
	_, columns := f.selectFormat()
	record := make([]string, len(columns))
	writeRow := func(cells row) error {
		for index, column := range columns {
			record[index] = cells[column]
		}
		return writer.Write(record)
	}
	if err := writeRow(columnNames); err != nil {
		return err
	}
	for index := range f.stations {
		if err := writeRow(formatRow(&f.stations[index])); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

// Save replaces the fleet file at path atomically and durably. The file holds no secret, and has mode 0644.
func Save(path string, f *Fleet) error {
	return saveFile(path, f, func(content []byte) []byte { return content })
}

// saveFile writes what transform makes of the text of f.
func saveFile(path string, f *Fleet, transform func(content []byte) []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	} else if _, linkErr := os.Readlink(path); linkErr == nil {
		// The target may be only unmounted, and holds the stations' IDs.
		return fmt.Errorf("write fleet file %s: it is a symbolic link with no target: %w", path, err)
	}
	var content bytes.Buffer
	err := Write(&content, f)
	if err == nil {
		err = durable.ReplaceFile(path, transform(content.Bytes()), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write fleet file %s: %w", path, err)
	}
	return nil
}

// sizeLimitedReader fails after MaxFileBytes, where io.LimitReader would truncate silently.
type sizeLimitedReader struct {
	input     io.Reader
	byteCount int
}

func (r *sizeLimitedReader) Read(buffer []byte) (int, error) {
	length, err := r.input.Read(buffer)
	if r.byteCount += length; r.byteCount > MaxFileBytes {
		return 0, fmt.Errorf("the file is larger than the limit of %d MiB", MaxFileBytes>>20)
	}
	return length, err
}
