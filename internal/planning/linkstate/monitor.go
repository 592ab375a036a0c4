// Package linkstate measures the links, and tells the stations that plan with them.
//
// A relay measures its own cell. What is usual for a class of link is pooled with other relays, without
// outliers. Whatever differs from that is an anomaly of one station or cell, which affects only the plans
// that use it, and ends with the first sample that does not show it.
package linkstate

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// Config is everything that a Monitor starts from.
type Config struct {
	Transport *transport.Transport
	Scheduler *scheduler.Scheduler
	Timers    *clock.Timers
	Random    *rand.Rand
	// AddLoad fills in the load of a relay's advert.
	AddLoad func(now time.Duration, advert *wire.Advert)
	// GetStalledShare returns the share of time in which the process has lately had work due and no processor. It is nil except for a cell node.
	GetStalledShare func(now time.Duration) float64
}

// Monitor is what one station knows of its links' and its neighbours' conditions. It combines the results of its parts into adverts.
type Monitor struct {
	*view
	delays    delayMeter
	paths     pathTable
	backups   backupLinks
	ranking   ranking
	publisher publisher
	slowdown  slowdown
	// takeover applies while isActingSecondary.
	takeover     takeover
	poolingError time.Duration
	ownLoss      lossExcess

	startedAt time.Duration
	// Until inheritsLossUntil, a relay that has replaced another keeps that one's loss for want of samples.
	inheritsLossUntil time.Duration
	// inheritedClasses is that relay's classes. Each stands until the pool has enough samples of its own.
	inheritedClasses []wire.ClassDelay
	// routeRate is that of the relay's new decisions.
	routeRate clock.Rate
	timer     clock.Timer
}

// New returns a monitor that starts with the first call of SetFleet.
func New(now clock.Now, config Config) *Monitor {
	v := &view{config: config, peers: map[fleet.StationID]*peer{}}
	s := &Monitor{
		view: v, delays: delayMeter{view: v}, backups: backupLinks{view: v}, ranking: ranking{view: v}, publisher: publisher{view: v},
		startedAt: now.Mono, routeRate: clock.Rate{Window: routeRateWindow},
	}
	s.paths, s.timer.Fire = pathTable{view: v, delays: &s.delays}, s.update
	return s
}

// GetConditions returns what plans rest on. The result stays current, and must not be modified.
func (s *Monitor) GetConditions() *prediction.Conditions { return &s.conditions }

// TakePlacement returns the placement that should replace that of SetFleet, or nil.
func (s *Monitor) TakePlacement() (next *placement.Placement) {
	next, s.ranking.nextPlacement = s.ranking.nextPlacement, nil
	return next
}

// RecordRoundTrip implements transport.Host.
func (s *Monitor) RecordRoundTrip(now clock.Now, l *transport.Link, sample transport.RoundTrip) (hasQueued bool) {
	return s.delays.recordRoundTrip(now, l, sample)
}

// RecordRoute takes in that the station relays a decision with route.
func (s *Monitor) RecordRoute(now time.Duration, route wire.Route) {
	s.routeRate.Add(now, 1)
	s.endQuietPeriod()
	for _, assignment := range route {
		if cell := s.conditions.Placement.FindAreaCell(assignment.Relay); cell != nil {
			s.ensurePeer(cell.Relay.ID).usedUntil = now + advertLifetime
		}
	}
}

// HasRelayStoppedAdvertising reports whether the station's relay answers its keepalives without an advert, as it does once
// its own fleet file names another relay.
func (s *Monitor) HasRelayStoppedAdvertising() bool {
	if s.home == nil || s.cell != nil {
		return false
	}
	l := s.config.Transport.EnsureLink(s.home.Relay.ID)
	return l.HasAckedSince(s.ensurePeer(s.home.Relay.ID).heardAt + max(l.GetRole().Keepalive, l.GetRole().IdleKeepalive))
}

// IsRelaySaturated reports whether a recent advert lists the relay of member in wire.Advert.SaturatedRelays.
func (s *Monitor) IsRelaySaturated(now time.Duration, member *fleet.Station) bool {
	isRecent := s.cell != nil || s.home != nil && now-s.ensurePeer(s.home.Relay.ID).heardAt < queueingLifetime
	return isRecent && slices.Contains(s.conditions.SaturatedRelays, s.conditions.ChooseRelay(member).ID)
}

// HandleReachability takes in that the peer of l has been lost or has returned.
func (s *Monitor) HandleReachability(now clock.Now, l *transport.Link) {
	if s.ranking.recordReachability(l); s.cell == nil {
		s.config.Timers.Set(&s.timer, now.Mono)
	}
	s.endQuietPeriod()
}

func (s *Monitor) endQuietPeriod() {
	if s.cell != nil {
		s.config.Timers.Expedite(&s.timer, s.updatedAt+monitorPeriod)
	}
}

// ReceiveAdvert reports whether the advert was valid.
func (s *Monitor) ReceiveAdvert(now clock.Now, l *transport.Link, encoded []byte) (isValid bool) {
	var advert wire.Advert
	if advert.Decode(encoded) != nil {
		return false
	}
	s.ranking.recordService(now, l, &advert)
	if s.cell != nil && !slices.Equal(advert.DetachedStations, s.ensurePeer(l.Peer().ID).advert.DetachedStations) {
		s.endQuietPeriod()
	}
	if s.cell != nil && !slices.Equal(advert.DownLinks, s.ensurePeer(l.Peer().ID).advert.DownLinks) {
		s.config.Timers.Set(&s.timer, now.Mono) // As in HandleUplinks.
	}
	// A relay that has restarted knows less than it last said.
	if p := s.ensurePeer(l.Peer().ID); advert.IsMeasured || !p.advert.IsMeasured || len(advert.Classes) == 0 {
		p.advert, p.heardAt, p.isSuperseded = advert, now.Mono, p.isSuperseded && !advert.IsMeasured
	}
	if cell := s.findSecondaryRelayCell(l.Peer().ID); cell != nil && cell != s.home && s.home != nil {
		// The secondary relay has lost its relay, which an idle link would show late or never.
		if relay := s.config.Transport.EnsureLink(cell.Relay.ID); relay.IsReachable() {
			relay.Probe(now)
		}
	}
	// A secondary cell node hears every member, and nothing in their adverts concerns it.
	if s.cell == nil && (!s.self.RelayOnly || l.Peer().RelayOnly) {
		s.update(now)
	}
	return true
}

// update renews the conditions: a relay's at regular intervals, and a member's on news of its relay.
func (s *Monitor) update(now clock.Now) {
	s.updatedAt, s.impairment = now.Mono, s.ranking.measureImpairment(now)
	switch {
	case s.cell != nil:
		s.updateRelay(now)
		s.ranking.reviewLostRelays(now)
	case s.home != nil:
		s.config.Scheduler.SetShareLimit(1)
		s.updateMember(now)
	}
}

func (s *Monitor) updateMember(now clock.Now) {
	if s.findSecondaryRelayCell(s.self.ID) != nil {
		s.updateTakeover(now)
	}
	s.publisher.publishMemberAdvert()
	advert := s.ensurePeer(s.home.Relay.ID).advert
	var secondaryRelayAnomalies []wire.Anomaly
	switch secondaryRelay := s.findSecondaryRelayReport(s.home); {
	case secondaryRelay != nil:
		advert = secondaryRelay.advert
		advert.Anomalies, secondaryRelayAnomalies = nil, advert.Anomalies
	case !advert.IsMeasured && s.conditions.IsMeasured:
		// A new fleet file has changed the relay.
		advert = s.conditions.Advert
		advert.Anomalies = nil
	case len(advert.Classes) == 0:
		advert.Loss = s.config.Transport.MeasureLoss(now.Mono).Probability
	}
	anomalies, isWatching := s.reviewRelay(now, s.home, advert.Anomalies)
	advert.Anomalies = append(slices.Clip(anomalies), secondaryRelayAnomalies...)
	s.setConditions(advert)
	if s.home.IsWired() && !s.self.RelayOnly {
		s.updateWiredRoles(now)
	}
	s.updateDetachedPeers(now)
	if s.ranking.reviewLostRelays(now) || isWatching || len(s.publisher.detached) > 0 {
		s.config.Timers.Set(&s.timer, now.Mono+monitorPeriod)
	}
}

func (s *Monitor) updateRelay(now clock.Now) {
	loss := s.config.Transport.MeasureLoss(now.Mono)
	own := wire.Advert{Sync: s.sync.mean, Loss: loss.Probability, Fade: loss.Fade, Classes: s.delays.measureClasses(), Slowdown: s.slowdown.getRatio(now.Mono)}
	if s.self.RelayOnly {
		own.Loss = loss.Probability * (2 - loss.Probability) // A frame to a member crosses only one of two lossy links.
	}
	if now.Mono < s.inheritsLossUntil && loss.SampleCount < ownLossSamples {
		own.Loss, own.Fade = s.conditions.Loss, s.conditions.Fade
	}
	own.LostRelays, own.IsIdle = s.conditions.Placement.ListLostRelays(), s.isIdle(now.Mono)
	own.WasHostBusy, own.Impairment = s.delays.hostDelay.wasBusy(now.Mono), s.impairment
	own.IsMeasured = s.conditions.IsMeasured || s.hasMeasured(now.Mono, own.Classes)
	own.IntervalScale = s.conditions.IntervalScale + capacityGain*(s.config.Scheduler.GetIntervalScale()-s.conditions.IntervalScale)
	s.config.AddLoad(now.Mono, &own)
	s.config.Scheduler.SetIdle(own.Sharing == 0 && own.PeerCount == 0)
	pooled := s.poolAdverts(now.Mono, &own, loss.SampleCount)
	if pooled.IsMeasured && !s.conditions.IsMeasured {
		// The first measured advert replaces one that may have had anomalies, so it needs its own.
		s.setConditions(pooled)
	}
	period := firstMonitorPeriod
	if s.conditions.IsMeasured {
		s.delays.updateReorderExcess(now.Mono)
		if hasReturned := s.backups.limitMovedTraffic(now); hasReturned {
			s.delays.lostCapacity = 0
		}
		own.DownLinks, own.ReservedShare = s.backups.listOwnDownLinks(now.Mono), s.backups.getReservedShare()
		pooled.DownLinks = s.backups.appendPeerDownLinks(now.Mono, own.DownLinks)
		own.Anomalies = s.listOwnAnomalies()
		var ownPaths []wire.Anomaly
		pooled.Anomalies, ownPaths = s.appendPeerAnomalies(now, slices.Clone(own.Anomalies), &pooled)
		s.markQuietCells(now.Mono, &pooled, own.IsQueueing)
		own.Anomalies = s.limitAnomalies(append(own.Anomalies, listReportedPaths(ownPaths)...))
		s.updateMemberRoles(now)
		// A plan for so little loss hardly differs from one for none, and the probes would be a fifth of a quiet day's traffic.
		isProbing := s.delays.probeIdleLinks(now, loss.MayHaveEnded && (!own.IsIdle || own.Loss >= maxIdleLoss))
		if period = monitorPeriod; s.self.RelayOnly && own.Sharing == 0 && own.PeerCount == 0 && !isProbing && !s.delays.isCongested() {
			period = quietMonitorPeriod
		}
	}
	s.setConditions(pooled)
	s.publisher.publish(now, &s.publisher.forMembers, &pooled)
	s.publisher.publish(now, &s.publisher.forPeers, &own)
	s.config.Timers.Set(&s.timer, now.Mono+period)
}

func (s *Monitor) setConditions(advert wire.Advert) {
	hasLoss := func(anomaly wire.Anomaly) bool { return anomaly.Loss > 0 }
	hadLossAnomaly := slices.ContainsFunc(s.conditions.Anomalies, hasLoss)
	s.conditions.Advert = advert
	if hadLossAnomaly || slices.ContainsFunc(advert.Anomalies, hasLoss) {
		s.config.Transport.SetPeerLoss(func(peer fleet.StationID) scheduler.Loss {
			anomaly := s.conditions.GetAnomaly(peer)
			return scheduler.Loss{Probability: anomaly.Loss, Fade: anomaly.Fade}
		})
	}
	s.config.Transport.SetLoss(s.conditions.GetLoss())
}
