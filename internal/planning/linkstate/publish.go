package linkstate

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// publication is the advert for one kind of peer. Busy links repeat it every few seconds, and idle ones
// with each keepalive.
type publication struct {
	encoded []byte
	// version changes when the next frame of each link must carry the advert, and versioned is the advert at that time. announced is the advert
	// for which idle links last sent a frame, at announcedAt.
	version              uint32
	versioned, announced wire.Advert
	announcedAt          time.Duration
}

// publisher holds the node's current adverts, and decides when a peer must get one.
type publisher struct {
	*view
	forMembers, forPeers publication
	// secondaryRelayReport is the advert of an acting secondary relay for other relays, or nil.
	secondaryRelayReport *wire.Advert
	hasReportBacklog     bool
	// detached and lostRelays are those of the advert of a member.
	detached, lostRelays []fleet.StationID
}

// GetAdvert implements transport.Host.
func (s *Monitor) GetAdvert(l *transport.Link) (advert []byte, version uint32) {
	if p := s.publisher.findPublication(l); p != nil {
		return p.encoded, p.version
	}
	return nil, 0
}

func (u *publisher) findPublication(l *transport.Link) *publication {
	switch role := l.GetRole(); {
	case u.self.RelayOnly && u.cell == nil:
		return &u.forPeers
	case role.IsInCell, u.self.RelayOnly && u.cell.SecondaryRelay == l.Peer(), role.HasAdvert && u.isActingSecondary && l.Peer().ID != u.home.Relay.ID && u.conditions.Placement.FindAreaCell(l.Peer().ID) == u.home:
		return &u.forMembers
	case role.HasAdvert:
		return &u.forPeers
	default:
		return nil
	}
}

// SetReportBacklog takes in whether a centre lacks reports of this station. Its wired relay then leaves it out of its live members.
func (s *Monitor) SetReportBacklog(now clock.Now, hasBacklog bool) {
	if hasBacklog = hasBacklog && s.home != nil && s.home.IsWired(); hasBacklog != s.publisher.hasReportBacklog && s.cell == nil {
		s.publisher.hasReportBacklog = hasBacklog
		s.publisher.publishMemberAdvert()
		if s.publisher.forPeers.version++; s.conditions.ReportsLiveness && s.home != nil {
			s.config.Transport.EnsureLink(s.home.Relay.ID).Announce(now)
		}
	}
}

// HasReportBacklog returns what member has last passed to SetReportBacklog.
func (s *Monitor) HasReportBacklog(member fleet.StationID) bool {
	return s.ensurePeer(member).advert.IsQueueing
}

func (u *publisher) publishMemberAdvert() {
	if u.secondaryRelayReport != nil {
		return
	}
	advert := wire.Advert{Sync: u.sync.mean, HasDiskFault: u.sync.isFaulty, IsQueueing: u.hasReportBacklog, Impairment: u.impairment, HasResigned: u.hasResigned}
	advert.DetachedStations, advert.LostRelays = u.detached, u.lostRelays
	if p := &u.forPeers; u.self.RelayOnly && hasLoadChanged(&advert, &p.versioned) {
		p.version, p.versioned = p.version+1, advert
	}
	u.forPeers.encoded = advert.Append(u.forPeers.encoded[:0])
}

// publish replaces a relay's advert, and tells the idle peers that would otherwise plan with a wrong one.
func (u *publisher) publish(now clock.Now, p *publication, advert *wire.Advert) {
	p.encoded = advert.Append(p.encoded[:0])
	if hasLoadChanged(advert, &p.versioned) {
		p.version, p.versioned = p.version+1, *advert
	}
	isTooSoon := p.announced.IsMeasured && now.Mono < p.announcedAt+2*getProbeInterval(u.home)
	if !slices.Equal(advert.LostRelays, p.announced.LostRelays) {
		isTooSoon = false
	}
	if !advert.IsMeasured || isTooSoon || !hasChanged(advert, &p.announced) {
		return
	}
	p.version, p.announced, p.announcedAt = p.version+1, *advert, now.Mono
	for _, l := range u.config.Transport.ListLinks() {
		if u.findPublication(l) == p && l.HasSession() && l.IsReachable() && (p == &u.forMembers || u.isUsed(now.Mono, l)) {
			l.Announce(now)
		}
	}
}

// differs reports whether two estimates are further apart than announceRatio and step allow.
func differs[T float64 | time.Duration](a, b, step T) bool {
	return float64(max(a, b)) > announceRatio*float64(min(a, b))+float64(step)
}

// hasLoadChanged reports whether two adverts differ in an estimate that a surge changes within a second.
func hasLoadChanged(a, b *wire.Advert) bool {
	return differs(a.MessageShare, b.MessageShare, loadStep) || a.IsQueueing != b.IsQueueing || a.IsDroppingControl != b.IsDroppingControl || !slices.Equal(a.SaturatedRelays, b.SaturatedRelays) ||
		!slices.Equal(a.DownLinks, b.DownLinks) ||
		differs(a.ReservedShare, b.ReservedShare, loadStep) || differs(a.Impairment, b.Impairment, loadStep) ||
		differs(a.Loss, b.Loss, lossStep) || math.Abs(a.Slowdown-b.Slowdown) > slowdownStep*b.Slowdown
}

// listUrgentAnomalies omits those of one link that have only a Delay within the step of hasChanged. One late round trip can cause
// such an anomaly, so it waits for the keepalives.
func listUrgentAnomalies(advert *wire.Advert) []wire.Anomaly {
	return slices.DeleteFunc(slices.Clone(advert.Anomalies), func(a wire.Anomaly) bool {
		return a == wire.Anomaly{Station: a.Station, Delay: a.Delay} && !differs(a.Delay, 0, minQueueDelay/2)
	})
}

func hasChanged(a, b *wire.Advert) bool {
	omittedA, omittedB := &a.OmittedPaths, &b.OmittedPaths
	return omittedA.Towers != omittedB.Towers || differs(max(omittedA.Delay, omittedA.RemoteDelay), max(omittedB.Delay, omittedB.RemoteDelay), minQueueDelay/2) ||
		a.IsMeasured != b.IsMeasured || a.ReportsLiveness != b.ReportsLiveness || a.IsIdle != b.IsIdle || a.WasHostBusy != b.WasHostBusy ||
		!slices.Equal(a.LostRelays, b.LostRelays) || differs(a.Loss, b.Loss, lossStep) || differs(a.Fade, b.Fade, minQueueDelay) ||
		!slices.Equal(a.DownLinks, b.DownLinks) || !slices.Equal(a.SaturatedRelays, b.SaturatedRelays) ||
		!slices.EqualFunc(a.Classes, b.Classes, func(a, b wire.ClassDelay) bool {
			// A plan's margin falls with the root of the number of samples.
			getPrecision := func(class wire.ClassDelay) float64 {
				return math.Sqrt(float64(min(class.SampleCount, delayMemory)))
			}
			return !differs(getPrecision(a), getPrecision(b), 1) && !differs(a.Sync, b.Sync, minSlowSync) &&
				!differs(a.Mean+a.Deviation, b.Mean+b.Deviation, minQueueDelay/2)
		}) ||
		!slices.EqualFunc(listUrgentAnomalies(a), listUrgentAnomalies(b), func(a, b wire.Anomaly) bool {
			return a.Station == b.Station && a.IsReplaced == b.IsReplaced && a.IsUnreachable == b.IsUnreachable &&
				!differs(a.Delay+a.Sync, b.Delay+b.Sync, minQueueDelay/2) && !differs(a.RemoteDelay, b.RemoteDelay, minQueueDelay/2) &&
				!differs(1-a.LostCapacity, 1-b.LostCapacity, loadStep)
		})
}
