package history

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/goccy/go-json"
)

// MaxLineBytes leaves room for the header of about 500,000 stations.
const MaxLineBytes = 64 << 20

// ReadFile calls Read on the file at path. The extensions .gz and .zst select decompression.
func ReadFile(path string, newPart func() Sink) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	input, err := newDecompressor(path, file)
	if err != nil {
		return fmt.Errorf("%s: decompress: %w", path, err)
	}
	defer input.Close()
	if err := Read(input, newPart); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read validates the entries of input and appends them to a Sink, which it gets from newPart at
// each header. Input that stops abruptly, even within a line, is not an error: that part just has
// no KindEnd entry.
func Read(input io.Reader, newPart func() Sink) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, bufferBytes), MaxLineBytes)
	isUnterminated := false
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		advance, token, err := bufio.ScanLines(data, atEOF)
		isUnterminated = advance > 0 && data[advance-1] != '\n'
		return advance, token, err
	})
	parser := parser{newPart: newPart}
	lineNumber := 0
	for scanner.Scan() {
		lineNumber++
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\uFEFF")))
		if len(text) == 0 || isUnterminated && parser.isOpen && !json.Valid(text) {
			continue
		}
		if err := parser.parseLine(text); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d is longer than the limit of %d bytes", lineNumber+1, MaxLineBytes)
	case errors.Is(err, io.ErrUnexpectedEOF) && parser.isOpen:
		return nil
	case err != nil:
		return fmt.Errorf("after line %d: %w", lineNumber, err)
	case parser.sink == nil:
		return errors.New("the history is empty")
	}
	return nil
}

// parser holds the state of the current part.
type parser struct {
	newPart      func() Sink
	sink         Sink
	isOpen       bool
	stationCount int
	entryCount   int64
	// line and entry are reused, to save two allocations for each line.
	line  line
	entry Entry
}

func (p *parser) parseLine(text []byte) error {
	p.line = line{}
	err := json.Unmarshal(text, &p.line)
	// The version comes first, since another version's other fields may not decode.
	if p.line.Kind == KindHeader && (p.line.Version < 1 || p.line.Version > Version) {
		return fmt.Errorf("history version is %d, and this program reads versions 1 to %d", p.line.Version, Version)
	}
	if err != nil {
		return fmt.Errorf("not a history entry: %w", err)
	}
	if p.entry, err = p.line.toEntry(); err != nil {
		return err
	}
	if err := p.entry.Validate(p.stationCount); err != nil {
		return err
	}
	switch {
	case p.entry.Kind == KindHeader:
		p.entry.Header.IsFormat1, p.entry.Header.IsFormat2 = p.line.Version == 1, p.line.Version == 2
		p.sink, p.isOpen, p.stationCount, p.entryCount = p.newPart(), true, len(p.entry.Header.Stations), 0
	case !p.isOpen:
		return fmt.Errorf("%s entry follows the end entry", p.entry.Kind)
	case p.entry.Kind == KindEnd:
		if p.line.EntryCount != p.entryCount {
			return fmt.Errorf("the part has %d entries, and its end entry says %d", p.entryCount, p.line.EntryCount)
		}
		p.isOpen = false
	}
	p.entryCount++
	p.sink.Append(&p.entry)
	return nil
}
