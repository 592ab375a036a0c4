package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// syncEstimator is the mean time of the station's disk syncs, without stalls.
type syncEstimator struct {
	mean     time.Duration
	count    int
	isFaulty bool
	// lowestMean is the lowest mean since the first syncs.
	lowestMean time.Duration
	// The last fastCount syncs were far below the mean, and took at most fastMax.
	fastCount int
	fastMax   time.Duration
}

// getStallTime returns the time above which a sync counts as a stall, on a disk with the given usual time.
func getStallTime(usual time.Duration) time.Duration { return 4*usual + time.Millisecond }

func (e *syncEstimator) addSample(elapsed time.Duration) {
	if isSlowSync(e.mean, elapsed) {
		e.fastCount, e.fastMax = e.fastCount+1, max(e.fastMax, elapsed)
	} else {
		e.fastCount, e.fastMax = 0, 0
	}
	if e.fastCount == fastSyncCount {
		e.mean, e.fastCount, e.fastMax = e.fastMax, 0, 0
	}
	// A stall is a fault, and says little about the next sync.
	if e.count > 0 {
		elapsed = min(elapsed, getStallTime(e.mean))
	}
	// Only a later sync can show that the first ones stalled.
	if e.count < startupSyncCount {
		e.mean = min(e.mean, getStallTime(elapsed))
	}
	// The first write may create files, so the second replaces it.
	e.count = min(e.count+1, syncMemory)
	e.mean = max(e.mean+(elapsed-e.mean)/time.Duration(max(e.count-1, 1)), time.Millisecond/2)
	if e.count <= startupSyncCount || e.mean < e.lowestMean {
		e.lowestMean = e.mean
	}
}

// GetSyncProbeDelay returns how long after a sync the estimate needs another, if it does.
func (s *Monitor) GetSyncProbeDelay() (delay time.Duration, isNeeded bool) {
	if s.sync.fastCount > 0 {
		return fastSyncProbeDelay, true
	}
	return slowSyncProbeDelay, isSlowSync(s.sync.mean, min(s.sync.lowestMean, maxUsualSync))
}

// RecordSync takes in how long a sync of the station's disk took.
func (s *Monitor) RecordSync(elapsed time.Duration) {
	previous := s.sync.mean
	s.sync.addSample(elapsed)
	if s.cell == nil {
		s.publisher.publishMemberAdvert()
		if s.sync.mean > 2*previous+time.Millisecond || isSlowSync(previous, s.sync.mean) {
			s.publisher.forPeers.version++
		}
	}
}

// SetDiskFault takes in whether the station's disk is stalled or failing.
func (s *Monitor) SetDiskFault(isFaulty bool) {
	if s.sync.isFaulty == isFaulty {
		return
	}
	s.sync.isFaulty = isFaulty
	if s.cell == nil {
		s.publisher.publishMemberAdvert()
		s.publisher.forPeers.version++
	}
}

// hasDiskFault reports whether a member of the relay's cell can save nothing now.
func (v *view) hasDiskFault(member *fleet.Station) bool {
	if member.ID == v.self.ID {
		return v.sync.isFaulty
	}
	return v.ensurePeer(member.ID).advert.HasDiskFault
}

// getSync returns the mean sync time of a member of the relay's cell, or zero if that is unknown.
func (v *view) getSync(member *fleet.Station) time.Duration {
	if member.ID == v.self.ID {
		return v.sync.mean
	}
	return v.ensurePeer(member.ID).advert.Sync
}

func isSlowSync(sync, usual time.Duration) bool { return sync > slowSyncRatio*usual+minSlowSync }

// measureSync returns the longest sync time of the cell's members of a class, without the slow disks.
func (v *view) measureSync(class int) time.Duration {
	var syncs []time.Duration
	for index := 0; v.cell != nil && index < len(v.cell.Members); index++ {
		if member := v.cell.Members[index]; v.getSync(member) > 0 && v.conditions.Placement.GetClass(member) == class {
			syncs = append(syncs, v.getSync(member))
		}
	}
	if len(syncs) == 0 {
		return 0
	}
	median := findMedian(syncs)
	return slices.Max(slices.DeleteFunc(syncs, func(sync time.Duration) bool { return isSlowSync(sync, median) }))
}

// GetSyncTime returns how long the peer of a link, which may be nil, usually needs to save a level.
func (s *Monitor) GetSyncTime(l *transport.Link) time.Duration {
	const margin = 3 // A write may wait for the one before it, and syncs vary.
	if l == nil {
		return 0
	}
	if class := s.conditions.Placement.GetClass(l.Peer()); class < len(s.conditions.Classes) {
		return margin * s.conditions.Classes[class].Sync
	}
	return 0
}
