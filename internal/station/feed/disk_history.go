package feed

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// DiskHistory says what a station's disk lacks. A centre keeps it, and so knows what no later disk of the station can show.
type DiskHistory struct {
	// LostBefore is the time of the disk's first boot or last loss. It tells a station's disks apart.
	LostBefore time.Time
	// PrunedUntil, unless zero, is the creation time up to which retention may have deleted records. In a report it is zero
	// unless the centre may lack some of those.
	PrunedUntil time.Time
}

// CodeFields is part of the wire format, and of the centre's database.
func (h *DiskHistory) CodeFields(c *codec.Coder) {
	c.Time(&h.LostBefore)
	c.Time(&h.PrunedUntil)
}

// pollDisk declares a loss if a centre has heard from a later disk, as when the data directory was not mounted for one start.
// The present disk then lacks what the station did meanwhile, although its own files are intact.
func (s *Station) pollDisk(now clock.Now) {
	if s.lostBeforeAtCentre.After(s.latestLostBefore) {
		s.host.DeclareDiskLost(now)
	}
	s.disk, s.lostBeforeAtCentre = s.host.GetDiskHistory(now), time.Time{}
	s.disk.LostBefore = decision.TruncateTime(s.disk.LostBefore)
	if s.disk.LostBefore.After(s.latestLostBefore) {
		s.latestLostBefore = s.disk.LostBefore
	}
}

// resumeDisk takes an acknowledgement with MustResume.
func (s *sender) resumeDisk(now clock.Now, acknowledgement *Acknowledgement) {
	station := s.station
	if s.deliveredDisk = (DiskHistory{}); station.disk.PrunedUntil.After(acknowledgement.ReportedAt) {
		s.prunedUntil = station.disk.PrunedUntil
	}
	if acknowledgement.LostBefore.After(station.latestLostBefore) {
		station.lostBeforeAtCentre = acknowledgement.LostBefore
		station.timers.Set(&station.healthTimer, now.Mono)
	}
}

// getUndeliveredDisk returns nil if the centre has the station's DiskHistory.
func (s *sender) getUndeliveredDisk() *DiskHistory {
	if current := (DiskHistory{s.station.disk.LostBefore, s.prunedUntil}); current != s.deliveredDisk {
		return &current
	}
	return nil
}
