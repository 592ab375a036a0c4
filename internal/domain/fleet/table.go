package fleet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTitleRows is how many rows may precede the header of a station list.
const maxTitleRows = 100

// columnsByHeading is keyed by normalized heading. "id" is absent, because Build assigns IDs.
var columnsByHeading = map[string]int{
	"name": columnName, "station": columnName, "stationname": columnName,
	"address": columnAddress, "publickey": columnPublicKey,
	"tower": columnTower, "towerrate": columnTowerRate,
	"x": columnX, "longitude": columnX, "long": columnX, "lon": columnX, "lng": columnX,
	"y": columnY, "latitude": columnY, "lat": columnY,
	"linkclass": columnLinkClass, "linkrate": columnLinkRate, "linkdelay": columnLinkDelay,
	"relayonly": columnRelayOnly, "metered": columnMetered,
	"backupaddress": columnBackupAddress, "backuptower": columnBackupTower, "backuptowerrate": columnBackupTowerRate,
	"backuplinkrate": columnBackupLinkRate, "backuplinkdelay": columnBackupLinkDelay,
	"centre": columnCentre, "center": columnCentre, "controlcentre": columnCentre, "controlcenter": columnCentre,
}

var (
	headingUnitPattern = regexp.MustCompile(`[(\[]([^)\]]*)[)\]]$`)
	headingNoise       = regexp.MustCompile(`[^\pL\pN]`)
	// These words in brackets are no unit. They make the column another one than its name says.
	backupQualifierPattern = regexp.MustCompile(`(?i)[\s,;]*\bback[ -]?up( link)?\b[\s,;]*`)
	otherQualifierPattern  = regexp.MustCompile(`(?i)\b(secondary|2nd|2|stand-?by|spare|reserve|fallback|failover|alt|alternat\w+|old|previous|former)\b`)
	numberedPattern        = regexp.MustCompile(`^#\d`)
	// noLinkPattern matches what people write for an absent tower or link.
	noLinkPattern = regexp.MustCompile(`(?i)^[(\[<]?(none|no( backup| tower)?( link)?|false|null|nil|n/a|n\.a|not applicable|\p{Pd}+)\.?[)\]>]?$`)
)

// heading is one cell of a header.
type heading struct {
	text string
	// key is text without letter case, punctuation and unit.
	key string
	// unit is "ms" for "Link delay (ms)".
	unit string
	// isAmbiguous means that the words in brackets may make the column another one.
	isAmbiguous bool
}

func parseHeading(text string) heading {
	h := heading{text: strings.TrimSpace(text)}
	name := h.text
	if match := headingUnitPattern.FindStringSubmatch(name); match != nil {
		name, h.unit = strings.TrimSuffix(name, match[0]), strings.TrimSpace(match[1])
	}
	h.key = headingNoise.ReplaceAllString(strings.ToLower(name), "")
	h.isAmbiguous = otherQualifierPattern.MatchString(h.unit)
	if backupQualifierPattern.MatchString(h.unit) && !strings.HasPrefix(h.key, "backup") {
		if _, isKnown := columnsByHeading["backup"+h.key]; isKnown {
			h.key, h.unit = "backup"+h.key, backupQualifierPattern.ReplaceAllString(h.unit, "")
		} else {
			h.isAmbiguous = true
		}
	}
	return h
}

// table is a station list whose cells are arranged as in the fleet file but not yet interpreted.
type table struct {
	delimiter      rune
	headings       [columnCount]heading
	ignoredColumns []string
	// minCellCount cells of a row reach the last known column.
	minCellCount int
	rows         []row
	// shapes is indexed like rows.
	shapes   []rowShape
	problems problemList
}

// rowShape is what shows a row to be commented out or cut off.
type rowShape struct {
	firstCell string
	cellCount int
}

// readTable reads delimited text as a spreadsheet exports it.
func readTable(input io.Reader) (*table, error) {
	text, err := io.ReadAll(transform.NewReader(&sizeLimitedReader{input: input}, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("the file is binary, such as a workbook or UTF-16 without a byte-order mark; save it as CSV UTF-8")
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	for _, delimiter := range ",;\t|" {
		reader := csv.NewReader(bytes.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
		if header := findHeader(reader); header != nil {
			t := &table{delimiter: delimiter}
			err := t.readRows(reader, header)
			if bytes.HasPrefix(text, []byte(fileMagic)) {
				// A fleet file, such as a backup, always has this column.
				t.ignoredColumns = slices.DeleteFunc(t.ignoredColumns, func(name string) bool { return name == columnNames[columnID] })
			}
			return t, err
		}
	}
	return nil, fmt.Errorf("no header in the first %d rows: expected the columns name, address and public_key, separated by commas, semicolons or tabs", maxTitleRows)
}

// findHeader advances reader past the first row that names two known columns, and returns that row.
func findHeader(reader *csv.Reader) []heading {
	for range maxTitleRows {
		// A title may contain stray quotation marks, and a wrong delimiter causes parse errors too.
		record, _ := reader.Read()
		var header []heading
		knownCount := 0
		for _, cell := range record {
			h := parseHeading(cell)
			header = append(header, h)
			if _, isKnown := columnsByHeading[h.key]; isKnown {
				knownCount++
			}
		}
		if knownCount >= 2 {
			return header
		}
	}
	return nil
}

func (t *table) mapColumns(header []heading, line int) {
	for index, h := range header {
		column, isKnown := columnsByHeading[h.key]
		switch {
		case isKnown && t.headings[column].text != "":
			t.problems.addLine(line, "columns %q and %q both give %s; remove or rename one", t.headings[column].text, h.text, columnNames[column])
		case isKnown:
			if t.headings[column], t.minCellCount = h, index+1; h.isAmbiguous {
				t.problems.addLine(line, "column %q may not mean %s; name it as in the manual, or give it another name to have it ignored", h.text, columnNames[column])
			}
		case h.text != "":
			t.ignoredColumns = append(t.ignoredColumns, h.text)
		}
	}
	for _, column := range []int{columnName, columnAddress, columnPublicKey} {
		if t.headings[column].text == "" {
			t.problems.addLine(line, "the header has no %s column", columnNames[column])
		}
	}
	if x, y := t.headings[columnX].key, t.headings[columnY].key; (x == "") != (y == "") || (x == "x") != (y == "y") {
		t.problems.addLine(line, "a location needs the columns latitude and longitude, or x and y")
	}
}

// isGeographic reports whether columnX and columnY hold longitude and latitude.
func (t *table) isGeographic() bool { return len(t.headings[columnX].key) > len("x") }

// readRows fails if the header is defective. It records a defective row in t.problems and skips it.
func (t *table) readRows(reader *csv.Reader, header []heading) error {
	headerLine, _ := reader.FieldPos(0)
	t.mapColumns(header, headerLine)
	if err := t.problems.toError(); err != nil {
		return err
	}
	for len(t.rows)+len(t.problems.problems) <= MaxStations {
		record, err := reader.Read()
		if syntax, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
			t.problems.addLine(syntax.StartLine, "%v; put quotes around the value, and double each quote inside it", syntax.Err)
			continue
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		line, _ := reader.FieldPos(0)
		t.addRow(record, header, line)
	}
	return fmt.Errorf("more than the limit of %d stations", MaxStations)
}

func (t *table) addRow(record []string, header []heading, line int) {
	var cells row
	isEmpty := true
	for index, cell := range record {
		if cell = strings.TrimSpace(cell); cell == "" {
			continue
		}
		if index >= len(header) {
			t.problems.addLine(line, "has %d cells, but the header has %d; put quotes around a value that contains %q", len(record), len(header), t.delimiter)
			return
		}
		if column, isKnown := columnsByHeading[header[index].key]; isKnown {
			cells[column] = cell
		}
		isEmpty = false
	}
	isComment := strings.HasPrefix(strings.TrimSpace(record[0]), "#") && cells[columnPublicKey] == "" && (cells[columnAddress] == "" || len(record) < t.minCellCount)
	if isEmpty || isComment {
		return
	}
	t.shapes = append(t.shapes, rowShape{firstCell: strings.TrimSpace(record[0]), cellCount: len(record)})
	if strings.EqualFold(cells[columnTower], "no") { // It abbreviates north-east or north-west in several languages.
		t.problems.addLine(line, "tower %q may be a name or mean no tower; leave it empty, or give a longer name", cells[columnTower])
	}
	for _, column := range [...]int{columnTower, columnBackupAddress, columnBackupTower, columnBackupTowerRate, columnBackupLinkRate, columnBackupLinkDelay} {
		if noLinkPattern.MatchString(cells[column]) {
			cells[column] = ""
		}
	}
	t.rows, t.problems.lines = append(t.rows, cells), append(t.problems.lines, line)
}

// checkCommentedRows refuses a station's row that may have been commented out. A "#" is data in a name that previous has, and
// before a digit, unless previous has that name without it.
func (t *table) checkCommentedRows(previous *Fleet) {
	for index, shape := range t.shapes {
		rest, hasNumberSign := strings.CutPrefix(shape.firstCell, "#")
		if hasNumberSign && previous.FindByName(shape.firstCell) == nil && (!numberedPattern.MatchString(shape.firstCell) || shape.firstCell == t.rows[index][columnName] && previous.FindByName(rest) != nil) {
			t.problems.addLine(t.problems.lines[index], `starts with "#", but has a station; delete the row to remove it, or put another column first to keep it`)
		}
	}
}

// checkShortRows refuses a row that may have been cut off, unless it has a defect already. A list in which most rows leave their last cells out is typed that way.
func (t *table) checkShortRows() {
	var shortRows []int
	for index, shape := range t.shapes {
		if shape.cellCount < t.minCellCount {
			shortRows = append(shortRows, index)
		}
	}
	for _, index := range shortRows {
		if count := t.shapes[index].cellCount; 2*len(shortRows) <= len(t.rows) && !t.problems.isInvalid(index, columnAddress) && !t.problems.isInvalid(index, columnPublicKey) {
			t.problems.addLine(t.problems.lines[index], "has %d cells, but the header has %d; if the row is not cut off, end it with %d more %q", count, t.minCellCount, t.minCellCount-count, t.delimiter)
		}
	}
}
