package transport

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// unknownPath is the ID of the path to an address that no path probe has explained.
const unknownPath = wire.PathCount

// pathSet is the paths of one link. Each frame goes on the active path. The same ciphertext also goes on one other path
// if the peer's newest frame came that way, or while an acknowledgement is overdue. The receiver's replay window drops the duplicates.
type pathSet struct {
	// all is in order of ID, so the primary path is first.
	all []*Path
	// active is the primary path, unless that is down and another is not.
	active *Path
	// isPrimaryInOutage means that another path is active, and that the primary one has been down for longer than a fade.
	isPrimaryInOutage bool
	// newest is the origin of the peer's newest frame, which arrived at newestAt.
	newest   arrival
	newestAt time.Duration
	source   sourceSelector
	// missedCount is Link.countMissedFrames as of the newest frame, or zero if that asked for no acknowledgement.
	missedCount int
	// testedBy is when each path has had the time for its first confirmation, or zero before the peer's next frame.
	testedBy time.Duration
	// searchedAt is that of Link.getSearchedAt.
	searchedAt time.Duration

	// heard holds the paths of the frames that have arrived since the last acknowledgement, as the peer sees them. It
	// keeps the previous set while isHeardReported.
	heard           wire.PathSet
	isHeardReported bool
	// Bit i of backupOnly is set if the peer's frame largest-i has arrived, but not on the primary path.
	backupOnly uint64
}

// arrival is how a datagram reached the station.
type arrival struct {
	uplink fleet.UplinkID
	from   netip.AddrPort
	// path is unknownPath if the peer has a backup link and from belongs to none of its links.
	path wire.PathID
}

// setStations keeps the state of the paths that remain.
func (s *pathSet) setStations(self, peer *fleet.Station) {
	var all []*Path
	for id := range wire.PathCount {
		if id.GetLocal() == fleet.Backup && !self.HasBackup() || id.GetRemote() == fleet.Backup && !peer.HasBackup() || id != 0 && self == peer {
			continue
		}
		p := s.findPath(id)
		if p == nil {
			p = newPath(id, self, peer)
		}
		p.setStations(self, peer)
		all = append(all, p)
	}
	if len(all) != len(s.all) || !slices.Contains(all, s.active) {
		*s = pathSet{active: all[0], source: s.source, heard: wire.PrimaryPathSet}
	}
	s.all = all
}

func (s *pathSet) hasBackup() bool { return len(s.all) > 1 }

func (s *pathSet) findPath(id wire.PathID) *Path {
	for _, p := range s.all {
		if p.id == id {
			return p
		}
	}
	return nil
}

// identifyArrival finds the path of a datagram that has no path number.
func (s *pathSet) identifyArrival(uplink fleet.UplinkID, from netip.AddrPort) arrival {
	if !s.hasBackup() {
		return arrival{uplink, from, 0}
	}
	if s.findPath(wire.NewPathID(uplink, fleet.Backup)) == nil {
		return arrival{uplink, from, wire.NewPathID(uplink, fleet.Primary)}
	}
	// A host whose primary interface is down may route that link's datagrams through the backup one, so the backup address comes first.
	for _, p := range slices.Backward(s.all) {
		if p.id.GetLocal() == uplink && (from == p.address || from == p.declaredAddress) {
			return arrival{uplink, from, p.id}
		}
	}
	return arrival{uplink, from, unknownPath}
}

// recordNewest takes a frame that is distance above the previous highest counter, before recordCopy does.
func (s *pathSet) recordNewest(now time.Duration, a arrival, distance uint64, isProbe bool) {
	s.backupOnly <<= distance
	if isProbe {
		return
	}
	s.newest, s.newestAt = a, now
	// With one link at the peer no path number is needed.
	if p := s.findPath(a.path); p != nil && s.findPath(wire.NewPathID(a.uplink, fleet.Backup)) == nil {
		p.address = a.from
	}
}

// recordCopy takes each copy of the frame that is age below the highest counter. A replayed datagram passes for a copy, and can
// only delay a change of path: it sets no address, and confirms no frame of this station.
func (s *pathSet) recordCopy(now time.Duration, a arrival, age uint64, isFirstCopy bool) {
	if !s.hasBackup() {
		return
	}
	if s.isHeardReported {
		s.heard, s.isHeardReported = 0, false
	}
	if p := s.findPath(a.path); p != nil {
		p.heardAt, s.heard = now, s.heard.With(p.id.Reverse())
	}
	if a.path == 0 {
		s.backupOnly &^= 1 << age
	} else if isFirstCopy {
		s.backupOnly |= 1 << age
	}
}

// recordProbe takes a fresh frame with a path number. Only such a frame sets the address of a peer with two links: of any
// other, the copy that would teach the second address is dropped as a duplicate.
func (s *pathSet) recordProbe(now time.Duration, a arrival, section *wire.Paths) (p *Path) {
	p = s.findPath(section.ProbePath.Reverse())
	if p == nil || p.id.GetLocal() != a.uplink {
		return nil
	}
	// A host may route the datagrams of one link through the other's interface. They prove nothing then.
	if other := s.findPath(a.path); other != nil && other != p && (p.id.GetRemote() == fleet.Primary || a.from == other.declaredAddress) {
		return nil
	}
	p.address, p.heardAt = a.from, now
	if section.ProbeKind == wire.PathAnswer {
		if p.unconfirmedCount == 1 && p.unconfirmedSince == p.requestedAt && p != s.active {
			p.addSample(now-p.requestedAt, 0)
		}
		p.confirm(now, p == s.active)
	}
	return p
}

// takeReport returns the paths' part of an acknowledgement.
func (s *pathSet) takeReport(isFullAck bool) (section wire.Paths) {
	section.HeardChange, s.isHeardReported = s.heard^wire.PrimaryPathSet, true
	if isFullAck {
		section.BackupOnly = s.backupOnly & (1<<(wire.FullAckWidth+1) - 1)
	}
	return section
}

// recordReport takes the paths' part of an acknowledgement of a new frame.
func (s *pathSet) recordReport(now time.Duration, section *wire.Paths) {
	for _, p := range s.all {
		if (section.HeardChange ^ wire.PrimaryPathSet).Has(p.id) {
			p.confirm(now, p == s.active)
		}
	}
}

// isActiveRoundTrip reports whether a frame that was sent on sentOn, and its acknowledgement, both took the active path.
func (s *pathSet) isActiveRoundTrip(sentOn wire.PathSet, ack arrival, section *wire.Paths) bool {
	active := wire.PathSet(0).With(s.active.id)
	return !s.hasBackup() || ack.path == s.active.id && (sentOn == active || sentOn.Has(s.active.id) && section.HeardChange^wire.PrimaryPathSet == active)
}

// isActiveRepresentative reports whether the delay of the active path may count for the class of the peer's primary link.
// That of another path does only for want of any other sample.
func (s *pathSet) isActiveRepresentative() bool {
	return s.active == s.all[0] || s.all[0].undisturbedCount == 0
}

// hasUsedOtherPath reports whether a datagram has arrived on another path than that of a since the given time.
func (s *pathSet) hasUsedOtherPath(a arrival, since time.Duration) bool {
	return slices.ContainsFunc(s.all, func(p *Path) bool { return p.id != a.path && p.heardAt >= since })
}

// needsReplyCopy reports whether the peer's newest frame came another way than the active path, which has been silent.
// Otherwise a backup link that is faster than the primary one would attract all traffic.
func (s *pathSet) needsReplyCopy() bool {
	return s.hasBackup() && s.newest.from.IsValid() && s.newest.path != s.active.id && s.newestAt-s.active.heardAt > s.active.getSilenceLimit()
}

// updateActive marks the paths as down that have stayed unconfirmed for downTime and for over minCount frames, while the peer
// answers on another.
func (s *pathSet) updateActive(now, downTime time.Duration, minCount int) {
	for _, p := range s.all {
		p.isDown = p.isDown || p.unconfirmedCount > minCount && now-p.unconfirmedSince > downTime+2*p.getTimeout()
	}
	if !s.all[0].isDown {
		s.active = s.all[0]
	} else if s.active.isDown {
		for _, p := range s.all {
			// A path that is down may still deliver this station's frames, and one that is up may not have been used since.
			if p.deliveredAt > s.active.deliveredAt && (s.active.isDown || !p.isDown) || p.deliveredAt == s.active.deliveredAt && s.active.isDown && !p.isDown {
				s.active = p
			}
		}
	}
	// A path between two backup links gives way to one that needs only one of them.
	for _, p := range s.all {
		if s.active.id == wire.PathCount-1 && !p.isDown && min(p.confirmedAt, p.heardAt) > s.all[0].unconfirmedSince+downTime {
			s.active = p
		}
	}
	s.isPrimaryInOutage = s.active != s.all[0] && now-s.all[0].unconfirmedSince > outageTime
}

// findNextProbe returns the path probe that is due first, or clock.Never. ackedSentAt is the send time of the newest acknowledged
// frame, keepsBackupOpen is that of the link's role, and isBusy means that the link has an open channel.
func (s *pathSet) findNextProbe(now, ackedSentAt time.Duration, keepsBackupOpen, isBusy bool) (next *Path, kind wire.PathProbeKind, dueAt time.Duration) {
	dueAt = clock.Never
	offer := func(p *Path, offeredKind wire.PathProbeKind, at time.Duration) {
		if at < dueAt {
			next, kind, dueAt = p, offeredKind, at
		}
	}
	// An acknowledgement that does not confirm a path, or an unanswered request, puts it in doubt. Silence on all paths does not.
	isInDoubt := func(p *Path) bool {
		return p.unconfirmedSince != clock.Never && max(ackedSentAt, p.requestedAt) >= p.unconfirmedSince
	}
	isSearching := isInDoubt(s.active)
	for _, p := range s.all {
		switch {
		case !p.address.IsValid():
		case p.needsRequest:
			offer(p, wire.PathRequest, now)
		case isInDoubt(p):
			if isBusy && (p.id == 0 || isSearching) {
				offer(p, wire.PathRequest, p.getRetryAt(now, busyPathProbeSpacing))
			} else if keepsBackupOpen || isSearching && !p.isDown {
				offer(p, wire.PathRequest, p.getRetryAt(now, backupKeepalive))
			}
		case !keepsBackupOpen || p == s.active || p.id == 0:
		case p.isDown && (p.id.GetLocal() == fleet.Backup || p.heardAt > distantPast):
			offer(p, wire.PathRequest, p.requestedAt+minPathProbeSpacing)
		case !p.isDown && s.all[0].isDown && min(p.confirmedAt, p.heardAt) < s.all[0].unconfirmedSince:
			// It shows which end of the primary path has failed.
			offer(p, wire.PathRequest, p.requestedAt+minPathProbeSpacing)
		case p.id.GetLocal() == fleet.Primary && !p.isDown:
			offer(p, wire.PathRequest, max(p.heardAt, p.confirmedAt)+backupSilence)
		case p.id.GetLocal() == fleet.Primary:
		case p.sentAt+backupKeepalive+minPathProbeSpacing >= p.requestedAt+backupProofInterval:
			// Its time does not follow sentAt, which the answers to the peer's probes advance.
			offer(p, wire.PathRequest, p.requestedAt+backupProofInterval)
		default:
			offer(p, wire.PathKeepalive, p.sentAt+backupKeepalive)
		}
	}
	return next, kind, dueAt
}

// getFailoverTime returns the time in which the peer answers on the slowest path that may bypass a fault of the active one.
func (s *pathSet) getFailoverTime() (failoverTime time.Duration) {
	for _, p := range s.all {
		if p != s.active && p.address.IsValid() && !p.hasFailed() {
			failoverTime = max(failoverTime, p.roundTrip+2*p.deviation)
		}
	}
	return failoverTime
}

// getUplinkStatuses returns the state of the links at each end. A path that has failed after failedAfter still counts as up,
// or as unknown if it has never been confirmed.
func (s *pathSet) getUplinkStatuses(failedAfter time.Duration) (local, remote UplinkStatuses) {
	local, remote = UplinkStatuses{UplinkDown, UplinkDown}, UplinkStatuses{UplinkDown, UplinkDown}
	for _, p := range s.all {
		isWorking := !p.isDown || p.unconfirmedSince != clock.Never && p.unconfirmedSince > failedAfter
		isTested := p.confirmedAt > distantPast || !p.isDown && p.heardAt > distantPast && p.unconfirmedSince == clock.Never
		for _, status := range [...]*UplinkStatus{&local[p.id.GetLocal()], &remote[p.id.GetRemote()]} {
			if isWorking && isTested {
				*status = UplinkUp
			} else if *status == UplinkDown && !isTested && (isWorking || p.id != 0 && (s.testedBy == 0 || s.testedBy > failedAfter)) {
				*status = UplinkUnknown
			}
		}
	}
	return local, remote
}
