package transport

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// uplinkState is what the station knows of one of its own links, over all peers.
type uplinkState struct {
	// heardAt is the time of the last frame that was no path probe, and busyUntil when the copies so far conform to the link's rate.
	heardAt, busyUntil time.Duration
}

// queueOnPaths sends the datagram that has just been appended to the arena on each path that needs it, and returns those paths.
func (t *Transport) queueOnPaths(now time.Duration, l *Link, arena []byte, needsAck bool) (wireBytes int, used wire.PathSet) {
	if arena == nil {
		return 0, 0
	}
	s, payload := &l.paths, t.takePayload(arena)
	wireBytes = len(payload) + HeaderBytes
	isPeerSilent := l.isSilent() && l.GetSilence(now) > probeLifetime
	send := func(uplink fleet.UplinkID, address netip.AddrPort) {
		datagram := Datagram{Peer: l.peer.ID, Address: address, Source: t.getSource(uplink, s.source.current), Payload: payload, IsPeerSilent: isPeerSilent}
		t.queueDatagram(now, datagram, l.isInCell(), t.sharesCapacity(uplink, s.active))
	}
	if s.needsReplyCopy() && s.newest.path == unknownPath {
		send(s.newest.uplink, s.newest.from)
	}
	for _, p := range [...]*Path{s.active, t.chooseCopyPath(now, l, wireBytes)} {
		if p == nil {
			continue
		}
		send(p.id.GetLocal(), p.chooseAddress(t.random, l.liveness.isSuspected))
		used, p.sentAt = used.With(p.id), now
		if needsAck {
			p.expectConfirmation(now)
		}
	}
	l.pacer.minGap = max(l.pacer.minGap, s.active.getSendTime(wireBytes))
	return wireBytes, used
}

// sharesCapacity reports whether a local link is that of the active path, which the scheduler paces, or on the same tower.
func (t *Transport) sharesCapacity(uplink fleet.UplinkID, active *Path) bool {
	tower := t.self.GetUplink(uplink).Tower.Name
	return uplink == active.id.GetLocal() || tower != "" && tower == t.self.GetUplink(active.id.GetLocal()).Tower.Name
}

// chooseCopyPath returns the one further path of a datagram, or nil, and reserves its room there. A copy on each path would triple
// the load of the towers that are left in an outage. So the paths that may help take turns, as far as their rates allow.
func (t *Transport) chooseCopyPath(now time.Duration, l *Link, wireBytes int) (chosen *Path) {
	s := &l.paths
	for _, p := range s.all {
		if p != s.active && p.address.IsValid() && max(p.busyUntil, t.uplinks[p.id.GetLocal()].busyUntil) <= now+maxCopyBacklog &&
			(s.needsReplyCopy() && p.id == s.newest.path || t.mayBypassFault(now, l, p)) && (chosen == nil || p.getTurnAt(now) < chosen.getTurnAt(now)) {
			chosen = p
		}
	}
	if chosen != nil {
		if l.isSilent() {
			*l.getSearchedAt() = now
		}
		chosen.busyUntil = max(chosen.busyUntil, now) + chosen.getSendTime(wireBytes)
		uplink := &t.uplinks[chosen.id.GetLocal()]
		uplink.busyUntil = max(uplink.busyUntil, now) + clock.FromSeconds(float64(wireBytes)/scheduler.GetPacedRate(chosen.local.Rate))
	}
	return chosen
}

// mayBypassFault reports whether p may avoid a fault of the link's active path. The station's other links show whether that is at
// this end. If they are heard on the active local link, the other one gets copies only after a further timeout. If they are heard only
// on the other one, it gets them without any timeout.
func (t *Transport) mayBypassFault(now time.Duration, l *Link, p *Path) bool {
	active, isOverdue := l.paths.active, now+earlySend >= l.liveness.overdueAt && now-l.liveness.silentSince >= minCopySilence
	isOverdue = isOverdue || l.paths.missedCount > 0
	if loss := l.pacer.redundancy; loss.Fade == 0 && loss.Probability >= rareLoss {
		// Independent loss explains a few unanswered frames, and a repeat on the same path does as well as a copy.
		isOverdue = isOverdue && max(active.unconfirmedCount, l.liveness.unansweredCount, l.paths.missedCount) > countUnlikelyLosses(loss.Probability)
	}
	isOverdue = isOverdue && (!l.isSilent() || now+earlySend >= *l.getSearchedAt()+l.pacer.getSearchSpacing())
	heardAt := t.uplinks[active.id.GetLocal()].heardAt
	switch {
	case p.id.GetLocal() == active.id.GetLocal():
		return isOverdue
	case t.uplinks[p.id.GetLocal()].heardAt-heardAt > active.getSilenceLimit():
		return isOverdue || !l.paths.needsReplyCopy()
	default:
		return isOverdue && (heardAt <= l.liveness.heardAt || now-heardAt > active.roundTrip/2 || now > l.liveness.overdueAt+active.getTimeout())
	}
}

// countMissedFrames returns the number of frames that a peer which asks for an acknowledgement should have had by now.
// A frame with only an acknowledgement has no timeout, so nothing else shows that the active path delivers one way only.
func (l *Link) countMissedFrames(now time.Duration) (count int) {
	next := l.transport.sessions.GetNextCounter(l.peer.ID)
	for counter := max(l.ackedEnd, next-min(next, sentFrameCount)); counter < next; counter++ {
		if frame := l.getSentFrame(counter); !frame.isPathProbe && now-frame.sentAt > l.paths.active.getSilenceLimit()+l.paths.active.getReorderTime() {
			count++
		}
	}
	return count
}

func (l *Link) isSilent() bool { return l.liveness.isSuspected || !l.HasSession() }

// getSearchedAt returns when the search spacing last began. The links without a role share one, as if they were one link of a cell.
func (l *Link) getSearchedAt() *time.Duration {
	if l.role.HasAdvert || l.role.KeepsBackupOpen {
		return &l.paths.searchedAt
	}
	return &l.transport.searchedAt
}

// updatePaths follows each sign of the peer's life, and each unanswered path probe.
func (l *Link) updatePaths(now time.Duration) {
	if !l.paths.hasBackup() {
		return
	}
	l.paths.testedBy = cmp.Or(l.paths.testedBy, now+outageTime+firstTestRoundTrips*max(l.paths.getFailoverTime(), l.pacer.getSearchSpacing()))
	redundancy := l.pacer.redundancy
	downTime := min(max(minPathDownTime, pathDownFades*redundancy.Fade), outageTime)
	previous, wasInOutage := l.paths.active, l.paths.isPrimaryInOutage
	l.paths.updateActive(now, downTime, countUnlikelyLosses(redundancy.Probability))
	if l.paths.active != previous {
		l.transport.emit(Event{Kind: EventUplinks, Link: l})
	}
	if l.paths.isPrimaryInOutage != wasInOutage {
		l.fateCounter, l.hasFate = l.transport.sessions.GetNextCounter(l.peer.ID), false // The frames of an outage have no fate.
	}
	if _, _, dueAt := l.findPathProbe(now); dueAt != clock.Never {
		l.pacer.wakeBy(max(dueAt, now), maxProbeInterval)
	}
}

// findPathProbe returns nothing while the peer is silent, since the copies of its frames then test every path.
func (l *Link) findPathProbe(now time.Duration) (p *Path, kind wire.PathProbeKind, dueAt time.Duration) {
	if !l.paths.hasBackup() || !l.HasSession() || now >= l.liveness.overdueAt {
		return nil, wire.NoPathProbe, clock.Never
	}
	p, kind, dueAt = l.paths.findNextProbe(now, l.ackedSentAt, l.role.KeepsBackupOpen, l.openCount > 0)
	return p, kind, max(dueAt, *l.getSearchedAt()+l.pacer.getSearchSpacing())
}

// sendPathProbe sends a frame with a fresh counter on p alone.
func (l *Link) sendPathProbe(now time.Duration, p *Path, kind wire.PathProbeKind) {
	t := l.transport
	counter, frame := t.sessions.GetNextCounter(l.peer.ID), &t.sending
	frame.Reset()
	frame.Paths = wire.Paths{ProbeKind: kind, ProbePath: p.id}
	l.outbox.fillParities(frame, counter)
	t.plaintext = frame.Append(t.plaintext[:0])
	if p.sentAt = now; kind == wire.PathRequest {
		p.requestedAt, p.needsRequest = now, false
		p.expectConfirmation(now)
	}
	if arena := t.sessions.Encrypt(l.peer.ID, t.arena, t.plaintext); arena != nil {
		datagram := Datagram{
			Peer: l.peer.ID, Address: p.chooseAddress(t.random, p.isDown && kind == wire.PathRequest && p.heardAt < p.unconfirmedSince),
			Source: t.getSource(p.id.GetLocal(), l.paths.source.selected), Payload: t.takePayload(arena),
		}
		t.queueDatagram(now, datagram, l.isInCell(), t.sharesCapacity(p.id.GetLocal(), l.paths.active))
		*l.getSentFrame(counter) = sentFrame{sentAt: now, isPathProbe: true}
	}
}

// UplinkStatus is the state of one of a station's links.
type UplinkStatus uint8

// States of a link.
const (
	// UplinkUnknown is that of a link which does not exist, or which no reachable peer has tested.
	UplinkUnknown UplinkStatus = iota
	UplinkUp
	// UplinkDown means that the station communicates, but not through this link.
	UplinkDown
)

// String returns "unknown", "up" or "down".
func (s UplinkStatus) String() string { return [...]string{"unknown", "up", "down"}[s] }

// UplinkStatuses is indexed by fleet.UplinkID.
type UplinkStatuses [fleet.UplinkCount]UplinkStatus

func (l *Link) testsUplinks() bool {
	return l.role.KeepsBackupOpen && l.HasSession() && !l.liveness.isSuspected
}

// GetUplinkStatuses returns the states of the links of a station with a backup link: this one, or a peer. A link that has
// failed after failedAfter still counts as up.
func (t *Transport) GetUplinkStatuses(station *fleet.Station, failedAfter time.Duration) (statuses UplinkStatuses) {
	switch l := t.byPeer[station.ID]; {
	case !station.HasBackup():
	case station.ID == t.self.ID:
		for _, l := range t.links {
			if l.testsUplinks() {
				local, _ := l.paths.getUplinkStatuses(failedAfter)
				for id, status := range local {
					if status == UplinkUp || statuses[id] == UplinkUnknown {
						statuses[id] = status
					}
				}
			}
		}
	case l != nil && l.testsUplinks():
		_, statuses = l.paths.getUplinkStatuses(failedAfter)
	}
	return statuses
}

// AnnounceBackupAddress tells the peers that keep a path to the backup link open of its new address. They may need it first.
func (t *Transport) AnnounceBackupAddress(now clock.Now) {
	for _, l := range t.links {
		if l.role.KeepsBackupOpen && l.HasSession() {
			for _, p := range l.paths.all {
				p.needsRequest = p.id.GetLocal() == fleet.Backup
			}
			l.pacer.wakeBy(now.Mono, maxProbeInterval)
		}
	}
}

// TryAddress makes a link whose peer does not answer send to address, until an authenticated datagram or a new fleet replaces that.
func (l *Link) TryAddress(address netip.AddrPort) {
	if !l.pacer.isRemoved && (l.liveness.isSuspected || !l.HasSession()) {
		l.paths.all[0].address = address
	}
}

// GetUplinks returns the link at each end that carries the frames. Both are the primary ones for a nil link.
func (l *Link) GetUplinks() (local, remote fleet.UplinkID) {
	if l == nil {
		return fleet.Primary, fleet.Primary
	}
	return l.paths.active.id.GetLocal(), l.paths.active.id.GetRemote()
}
