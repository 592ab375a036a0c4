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
	columnBackupAddress
	columnBackupTower
	columnBackupTowerRate
	columnBackupLinkRate
	columnBackupLinkDelay
	columnCentre
	columnCount
)

// row is one station as text. An empty optional cell means its default.
type row [columnCount]string

var columnNames = row{
	"id", "name", "address", "public_key", "tower", "tower_rate", "x", "y", "link_class", "link_rate", "link_delay", "relay_only", "metered",
	"backup_address", "backup_tower", "backup_tower_rate", "backup_link_rate", "backup_link_delay", "centre",
}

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
		columnPublicKey: s.PublicKey.String(),
		columnLinkClass: s.Link.Class,
		columnRelayOnly: strconv.FormatBool(s.RelayOnly),
		columnMetered:   strconv.FormatBool(s.Link.Metered),
		columnCentre:    centreNone,
	}
	if s.CanOperate {
		cells[columnCentre] = centreOperate
	} else if s.IsCentre {
		cells[columnCentre] = centreObserve
	}
	formatUplink(&cells, columnsByUplink[Primary], s.GetUplink(Primary))
	if s.HasBackup() {
		formatUplink(&cells, columnsByUplink[Backup], s.Backup)
	}
	if s.HasLocation {
		cells[columnX], cells[columnY] = strconv.FormatFloat(s.Location.X, 'g', -1, 64), strconv.FormatFloat(s.Location.Y, 'g', -1, 64)
	}
	return cells
}

func formatUplink(cells *row, columns uplinkColumns, uplink Uplink) {
	cells[columns.linkRate], cells[columns.linkDelay] = uplink.Link.Rate.String(), uplink.Link.Delay.String()
	if uplink.Address.IsValid() {
		cells[columns.address] = uplink.Address.String()
	}
	if uplink.Tower.Name != "" {
		cells[columns.tower], cells[columns.towerRate] = uplink.Tower.Name, uplink.Tower.Rate.String()
	}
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
	s.Backup = p.parseBackup()
	return s
}

// parseBackup returns the zero value if all backup columns are empty.
func (p rowParser) parseBackup() Uplink {
	if strings.Join(p.cells[columnBackupAddress:columnBackupLinkDelay+1], "") == "" {
		return Uplink{}
	}
	backup := Uplink{Tower: Tower{Name: p.cells[columnBackupTower]}, Link: defaultRadioLink}
	parseCell(p, columnBackupAddress, parseAddress, &backup.Address)
	parseCell(p, columnBackupTowerRate, ParseBitRate, &backup.Tower.Rate)
	parseCell(p, columnBackupLinkRate, ParseBitRate, &backup.Link.Rate)
	parseCell(p, columnBackupLinkDelay, parseDelay, &backup.Link.Delay)
	return backup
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
