package fleet

import (
	"cmp"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
)

// Indexes into a row, in the order in which the fleet file is written. Add new ones before columnCentre: a copy that
// is truncated inside its last row is detected because that column is never empty, and no prefix of its values is valid.
const (
	columnID = iota
	columnName
	columnAddress
	columnPublicKey
	columnTower
	columnTowerRate
	columnX
	columnY
	columnLinkClass
	columnLinkRate
	columnLinkDelay
	columnRelayOnly
	columnMetered
	columnCentre
	columnCount
)

// row is one station as text. An empty optional cell means its default.
type row [columnCount]string

var columnNames = row{"id", "name", "address", "public_key", "tower", "tower_rate", "x", "y", "link_class", "link_rate", "link_delay", "relay_only", "metered", "centre"}

// Values of the centre column.
const (
	centreNone    = "false"
	centreObserve = "observe"
	centreOperate = "operate"
)

func formatRow(s *Station) row {
	cells := row{
		columnID:        strconv.FormatUint(uint64(s.ID), 10),
		columnName:      s.Name,
		columnAddress:   s.Address.String(),
		columnPublicKey: s.PublicKey.String(),
		columnLinkClass: s.Link.Class,
		columnLinkRate:  s.Link.Rate.String(),
		columnLinkDelay: s.Link.Delay.String(),
		columnRelayOnly: strconv.FormatBool(s.RelayOnly),
		columnMetered:   strconv.FormatBool(s.Link.Metered),
		columnCentre:    centreNone,
	}
	if s.CanOperate {
		cells[columnCentre] = centreOperate
	} else if s.IsCentre {
		cells[columnCentre] = centreObserve
	}
	if s.Tower.Name != "" {
		cells[columnTower], cells[columnTowerRate] = s.Tower.Name, s.Tower.Rate.String()
	}
	if s.HasLocation {
		cells[columnX], cells[columnY] = strconv.FormatFloat(s.Location.X, 'g', -1, 64), strconv.FormatFloat(s.Location.Y, 'g', -1, 64)
	}
	return cells
}

// rowParser reads the cells of the station at index, and records their defects.
type rowParser struct {
	cells *row
	// names are the column names that messages use.
	names    *row
	index    int
	problems *problemList
}

// parseStation reads all columns but the ID. A defective cell leaves its field at the default.
func (p rowParser) parseStation() Station {
	cells := p.cells
	s := Station{Name: cells[columnName], Tower: Tower{Name: cells[columnTower]}, HasLocation: cells[columnX] != ""}
	for _, column := range [...]int{columnAddress, columnPublicKey} {
		if cells[column] == "" {
			p.problems.addCell(p.index, column, "%s is empty", p.names[column])
		}
	}
	if s.HasLocation != (cells[columnY] != "") {
		p.problems.addCell(p.index, columnX, "the location has only one of its two coordinates")
	}
	parseCell(p, columnAddress, parseAddress, &s.Address)
	parseCell(p, columnPublicKey, ParsePublicKey, &s.PublicKey)
	parseCell(p, columnTowerRate, ParseBitRate, &s.Tower.Rate)
	parseCell(p, columnX, decimal.ParseFloat, &s.Location.X)
	parseCell(p, columnY, decimal.ParseFloat, &s.Location.Y)
	parseCell(p, columnRelayOnly, parseBool, &s.RelayOnly)
	centre := centreNone
	parseCell(p, columnCentre, parseCentre, &centre)
	s.IsCentre, s.CanOperate = centre != centreNone, centre == centreOperate
	s.Link = getDefaultLink(&s)
	s.Link.Class = cmp.Or(cells[columnLinkClass], s.Link.Class)
	parseCell(p, columnLinkRate, ParseBitRate, &s.Link.Rate)
	parseCell(p, columnLinkDelay, parseDelay, &s.Link.Delay)
	parseCell(p, columnMetered, parseBool, &s.Link.Metered)
	return s
}

// parseCell sets *value unless the cell is empty or defective.
func parseCell[T any](p rowParser, column int, parse func(string) (T, error), value *T) {
	if p.cells[column] == "" || p.problems.isInvalid(p.index, column) {
		return
	}
	if parsed, err := parse(p.cells[column]); err != nil {
		p.problems.addCell(p.index, column, "%s: %v", p.names[column], err)
	} else {
		*value = parsed
	}
}

func parseAddress(text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil || strings.ContainsAny(text, " \t\r\n") {
		return address, fmt.Errorf("%.80q is not an IP address and port, such as 10.0.0.1:7400 or [fd00::1]:7400", text)
	}
	return address, nil
}

func parseDelay(text string) (time.Duration, error) {
	delay, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
	if err != nil {
		return 0, fmt.Errorf("%.80q is not a duration with a unit, such as 45ms", text)
	}
	return delay, nil
}

// parseCentre refuses "yes", which does not say whether the centre may open decisions.
func parseCentre(text string) (string, error) {
	if value := strings.ToLower(text); value == centreObserve || value == centreOperate {
		return value, nil
	}
	if isCentre, err := parseBool(text); err != nil || isCentre {
		return centreNone, fmt.Errorf("%.80q is not no, %s or %s", text, centreObserve, centreOperate)
	}
	return centreNone, nil
}

func parseBool(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "y", "1":
		return true, nil
	case "false", "no", "n", "0":
		return false, nil
	}
	return false, fmt.Errorf("%.80q is not yes, no, true or false", text)
}
