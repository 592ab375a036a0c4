package database

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// storedDisk is Station.Disk. It has a key of its own, since release 0.5.0 refuses a Station with a further field.
type storedDisk struct{ feed.DiskHistory }

func (d *storedDisk) codeFields(c *codec.Coder) { d.CodeFields(c) }

func makeDiskKey(station fleet.StationID) []byte {
	return binary.BigEndian.AppendUint32([]byte{diskPrefix}, uint32(station))
}

// ObserveDisk takes feed.Report.Disk, which may be nil. What retention has deleted never returns.
func (s *Station) ObserveDisk(reported *feed.DiskHistory) {
	if reported != nil {
		s.Disk = feed.DiskHistory{LostBefore: reported.LostBefore, PrunedUntil: selectLatestTime(s.Disk.PrunedUntil, reported.PrunedUntil)}
	}
}
