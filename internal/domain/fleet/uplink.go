package fleet

import (
	"net/netip"
	"slices"
)

// UplinkID selects one of a station's links.
type UplinkID uint8

// A station has a primary link, and may have a backup link.
const (
	Primary UplinkID = iota
	Backup
	UplinkCount
)

// String returns "primary" or "backup".
func (id UplinkID) String() string { return [UplinkCount]string{"primary", "backup"}[id] }

// Uplink is one connection of a station to the network.
type Uplink struct {
	// Address is the zero value for a backup link whose address the peers learn from its keepalives.
	Address netip.AddrPort
	Tower   Tower
	Link    Link
}

// HasBackup reports whether the station has a second link.
func (s *Station) HasBackup() bool { return s.Backup != Uplink{} }

// GetUplink returns the zero value for a backup link that the station lacks.
func (s *Station) GetUplink(id UplinkID) Uplink {
	if id == Backup {
		return s.Backup
	}
	return Uplink{Address: s.Address, Tower: s.Tower, Link: s.Link}
}

// HasBackups reports whether any station has a backup link.
func (f *Fleet) HasBackups() bool {
	return slices.ContainsFunc(f.stations, func(s Station) bool { return s.HasBackup() })
}

// uplinkColumns holds the indexes into a row of one link's columns.
type uplinkColumns struct{ address, tower, towerRate, linkRate, linkDelay int }

var columnsByUplink = [UplinkCount]uplinkColumns{
	Primary: {columnAddress, columnTower, columnTowerRate, columnLinkRate, columnLinkDelay},
	Backup:  {columnBackupAddress, columnBackupTower, columnBackupTowerRate, columnBackupLinkRate, columnBackupLinkDelay},
}
