package network

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// survey is what a station knows of its links' and its neighbours' conditions. A relay measures its
// own links, pools the result with other relays', and tells its members.
type survey struct {
	// conditions is what plans rest on: the relay's pooled advert.
	conditions wire.Advert
	heard      map[fleet.StationID]*heardAdvert
	// forMembers and forPeers are this station's adverts. version changes when they must not wait.
	forMembers, forPeers []byte
	version              uint32
	announcedLoad        float64
	announcedLoss        scheduler.Loss

	// quietJitters is, for each class, about the most that a crossing adds to its nominal delay while
	// nothing is wrong. conditionsAt is when it was last updated, or zero.
	quietJitters [wire.MaxClasses]time.Duration
	conditionsAt time.Duration

	sync          time.Duration
	syncCount     int
	measuredPeers []*fleet.Station
	startedAt     time.Duration
	// lossSeenAt is when a loss was last among the newest maxSinceLoss frames.
	lossSeenAt time.Duration
	timer      clock.Timer
}

type heardAdvert struct {
	wire.Advert
	heardAt time.Duration
}

func (n *Network) startSurvey(now clock.Now) {
	s := &n.survey
	s.heard, s.startedAt, s.timer.Fire = map[fleet.StationID]*heardAdvert{}, now.Mono, n.runSurvey
	n.timers.Set(&s.timer, now.Mono)
}

// IsMeasured reports whether plans can rest on measurements, or waiting for them has timed out.
func (n *Network) IsMeasured(now time.Duration) bool {
	if n.home == nil || n.survey.conditions.IsMeasured || now-n.survey.startedAt >= n.getMeasurementTimeout()+announceTimeout {
		return true
	}
	return !n.isAreaRelay() && !n.transport.FindLink(n.home.Relay.ID).IsReachable()
}

// RecordSync takes in how long a sync of the station's disk took.
func (n *Network) RecordSync(elapsed time.Duration) {
	s := &n.survey
	// A stall is a fault, and says little about the next sync.
	previous := s.sync
	if s.syncCount > 0 {
		elapsed = min(elapsed, getStallTime(s.sync))
	}
	// Only a later sync can show that the first ones stalled.
	if s.syncCount < startupSyncCount {
		s.sync = min(s.sync, getStallTime(elapsed))
	}
	// The first write may create files, so the second replaces it.
	s.syncCount = min(s.syncCount+1, syncMemory)
	s.sync = max(s.sync+(elapsed-s.sync)/time.Duration(max(s.syncCount-1, 1)), time.Millisecond/2)
	if n.cell == nil {
		s.forPeers = (&wire.Advert{Sync: s.sync}).Append(s.forPeers[:0])
		if s.sync > 2*previous+time.Millisecond {
			s.version++
		}
	}
}

// getStallTime returns the time above which a sync counts as a stall, on a disk with the given usual time.
func getStallTime(usual time.Duration) time.Duration { return 4*usual + time.Millisecond }

func (n *Network) measureLink(now clock.Now, l *transport.Link) {
	switch {
	case l.GetRole().IsInCell:
		l.Measure(now, max(memberProbeCount, 2*enoughDelaySamples/max(len(n.cell.Members)-1, 1)))
	case slices.Contains(n.survey.measuredPeers, l.Peer()) && len(n.cell.Members) < enoughDelaySamples/peerProbeCount:
		l.Measure(now, max(memberProbeCount, 2*enoughDelaySamples/(len(n.cell.Members)-1+len(n.survey.measuredPeers))))
	case slices.Contains(n.survey.measuredPeers, l.Peer()) || l.Peer().RelayOnly && n.isAreaRelay():
		l.Measure(now, peerProbeCount)
	}
}

func (n *Network) receiveAdvert(now clock.Now, l *transport.Link, encoded []byte) (isValid bool) {
	s, peer := &n.survey, l.Peer().ID
	if s.heard[peer] == nil {
		s.heard[peer] = &heardAdvert{}
	}
	advert := s.heard[peer]
	if err := advert.Decode(encoded); err != nil {
		delete(s.heard, peer)
		return false
	}
	advert.heardAt = now.Mono
	if n.home != nil && peer == n.home.Relay.ID && len(advert.Classes) > 0 && (advert.IsMeasured || !s.conditions.IsMeasured) {
		n.setConditions(now.Mono, advert.Advert)
	}
	return true
}

func (n *Network) setConditions(now time.Duration, conditions wire.Advert) {
	s := &n.survey
	// A jitter follows a fall at once, and a rise only if that lasts.
	riseShare := min(float64(now-s.conditionsAt)/float64(quietJitterMemory), 1)
	if !s.conditions.IsMeasured {
		riseShare = 1
	}
	for class, delay := range conditions.Classes {
		jitter, quiet := delay.Mean+clock.Scale(delay.Deviation, answerDeviations), &s.quietJitters[class]
		*quiet = min(jitter, *quiet+clock.Scale(jitter-*quiet, riseShare))
	}
	s.conditions, s.conditionsAt = conditions, now
	n.transport.SetLoss(scheduler.Loss{Probability: conditions.Loss, Fade: conditions.Fade})
}

func (n *Network) runSurvey(now clock.Now) {
	s := &n.survey
	if n.cell == nil {
		// The station may become a relay with a new fleet file.
		n.timers.Set(&s.timer, now.Mono+keepaliveInterval)
		return
	}
	report := n.transport.MeasureLoss(now.Mono)
	if report.SinceLoss < maxSinceLoss {
		s.lossSeenAt = now.Mono
	}
	own := wire.Advert{
		Sync: s.sync, Loss: report.Probability, Fade: report.Fade, Classes: n.measureClasses(),
		IsLossy: report.QuietLostCount >= max(minQuietLosses, minQuietLoss*report.QuietCount) && s.hasRecentLoss(now.Mono, report),
	}
	own.IsMeasured = s.conditions.IsMeasured || n.hasMeasured(now.Mono, own.Classes)
	n.addLoad(now.Mono, &own)
	pooled := n.poolAdverts(now.Mono, own, report)
	s.lowerAnnouncedLoss(&pooled)
	if pooled.IsMeasured != s.conditions.IsMeasured || pooled.IsLossy != s.conditions.IsLossy || s.hasLossRisen(&pooled) {
		s.version, s.announcedLoss = s.version+1, scheduler.Loss{Probability: pooled.Loss, Fade: pooled.Fade}
		for _, l := range n.transport.ListLinks() {
			if l.GetRole().IsInCell && l.HasSession() && pooled.IsMeasured {
				l.Announce(now)
			}
		}
	}
	if load := pooled.MessageShare + pooled.DirectShare; load > s.announcedLoad+loadStep || load < s.announcedLoad/2-loadStep || pooled.IsQueueing != s.conditions.IsQueueing {
		s.version, s.announcedLoad = s.version+1, load
	}
	s.forMembers, s.forPeers = pooled.Append(s.forMembers[:0]), own.Append(s.forPeers[:0])
	n.setConditions(now.Mono, pooled)
	n.ledger.SetLossy(now.Mono, pooled.IsLossy)
	n.ledger.RecordStretch(now.Mono, n.scheduler.GetStretch())
	if pooled.IsMeasured {
		n.timers.Set(&s.timer, now.Mono+surveyPeriod)
	} else {
		n.timers.Set(&s.timer, now.Mono+firstSurveyPeriod)
	}
}

// lowerAnnouncedLoss follows a fall, which keepalives pass on, so that the next rise counts from the lower value.
func (s *survey) lowerAnnouncedLoss(pooled *wire.Advert) {
	announced := &s.announcedLoss
	announced.Probability, announced.Fade = min(announced.Probability, pooled.Loss*lossStep), min(announced.Fade, clock.Scale(pooled.Fade, lossStep))
}

// hasLossRisen reports whether members that plan with the last announced loss would be too optimistic.
// An idle member would otherwise hear of it only with its next keepalive.
func (s *survey) hasLossRisen(pooled *wire.Advert) bool {
	announced := &s.announcedLoss
	return pooled.IsLossy && (pooled.Loss > announced.Probability*lossStep+minQuietLoss || pooled.Fade > clock.Scale(announced.Fade, lossStep))
}

// hasRecentLoss reports whether the links may still be lossy. Fades come in time and not in frames, so a
// busy relay sends thousands of frames between two. They count as over after the mean time from one to the next.
func (s *survey) hasRecentLoss(now time.Duration, report transport.LossReport) bool {
	return now-s.lossSeenAt <= clock.Scale(report.Fade, 1/max(report.Probability, minQuietLoss))
}

// hasMeasured reports whether the first measurement is complete, or has enough samples and takes too long.
func (n *Network) hasMeasured(now time.Duration, classes []wire.ClassDelay) bool {
	sampleCount, elapsed := 0, now-n.survey.startedAt
	for _, class := range classes {
		sampleCount += class.SampleCount
	}
	isComplete := sampleCount > 0
	for _, l := range n.transport.ListLinks() {
		isMeasured := l.GetRole().IsInCell || slices.Contains(n.survey.measuredPeers, l.Peer())
		isComplete = isComplete && (!isMeasured || l.HasSession() && !l.IsMeasuring())
	}
	timeout := n.getMeasurementTimeout()
	return isComplete || elapsed >= timeout || elapsed >= timeout/2 && sampleCount >= enoughDelaySamples
}

// getMeasurementTimeout leaves the stations of a slow cell the time to take their turns.
func (n *Network) getMeasurementTimeout() time.Duration {
	if n.home == nil {
		return measurementTimeout
	}
	roundTrip := 2 * n.home.Relay.Link.GetHopTime(n.home.Relay.Link, 0)
	return measurementTimeout + startWindowCount*getStartWindow(getCellRole(n.home)) + measurementRoundTrips*roundTrip
}

// moments is a weighted sum of means and variances.
type moments struct{ mean, variance, weight float64 }

func (m *moments) add(mean, variance, weight float64) {
	m.mean, m.variance, m.weight = m.mean+weight*mean, m.variance+weight*variance, m.weight+weight
}

func (m moments) getMeans() (mean, variance float64) {
	if m.weight == 0 {
		return 0, 0
	}
	return m.mean / m.weight, m.variance / m.weight
}

// measureClasses splits the measured round trips into one crossing of each class of link.
func (n *Network) measureClasses() []wire.ClassDelay {
	var roundTrips [wire.MaxClasses]struct {
		moments
		nominal float64
	}
	classes := make([]wire.ClassDelay, n.placement.CountClasses())
	ownClass := n.placement.GetClass(n.config.Self)
	classes[ownClass].Sync = n.survey.sync
	for _, l := range n.transport.ListLinks() {
		class := n.placement.GetClass(l.Peer())
		if delay := l.GetDelay(); delay.SampleCount > 1 && !l.Peer().IsCentre {
			roundTrips[class].add(delay.Mean, delay.Variance, float64(delay.SampleCount-1))
			roundTrips[class].nominal = l.Peer().Link.Delay.Seconds()
		}
		if advert := n.survey.heard[l.Peer().ID]; advert != nil && l.GetRole().IsInCell {
			classes[class].Sync = max(classes[class].Sync, advert.Sync)
		}
	}
	// A round trip crosses each end's link twice. Without a peer of its own class, the relay takes its
	// part in proportion to the nominal delays.
	var own moments
	if ownDelay := n.config.Self.Link.Delay.Seconds(); roundTrips[ownClass].weight > 0 {
		mean, variance := roundTrips[ownClass].getMeans()
		own.add(mean/4, variance/4, roundTrips[ownClass].weight)
	} else {
		for _, roundTrip := range roundTrips {
			mean, variance := roundTrip.getMeans()
			share := (ownDelay + 1e-6) / (ownDelay + roundTrip.nominal + 2e-6)
			own.add(share*mean/2, share*variance/2, roundTrip.weight)
		}
	}
	ownMean, ownVariance := own.getMeans()
	for class := range classes {
		mean, variance := roundTrips[class].getMeans()
		mean, variance, weight := mean/2-ownMean, variance/2-ownVariance, roundTrips[class].weight
		if class == ownClass {
			mean, variance, weight = ownMean, ownVariance, own.weight
		}
		classes[class].Mean, classes[class].Deviation = clock.FromSeconds(max(mean, 0)), clock.FromSeconds(math.Sqrt(max(variance, 0)))
		classes[class].SampleCount = int(weight)
	}
	return classes
}

// poolAdverts combines the relay's measurements with those of the relays that it hears.
func (n *Network) poolAdverts(now time.Duration, own wire.Advert, report transport.LossReport) wire.Advert {
	var delays, syncs [wire.MaxClasses]moments
	var loss, fade, lossy moments
	add := func(advert *wire.Advert, weight float64) {
		for class, delay := range advert.Classes {
			delays[class].add(delay.Mean.Seconds(), delay.Deviation.Seconds()*delay.Deviation.Seconds(), float64(delay.SampleCount))
			if delay.Sync > 0 {
				syncs[class].add(delay.Sync.Seconds(), 0, 1)
			}
		}
		loss.add(advert.Loss, 0, weight)
		if advert.Fade > 0 {
			fade.add(advert.Fade.Seconds(), 0, weight)
		}
		if advert.IsLossy {
			lossy.add(0, 0, weight)
		}
	}
	// The neighbours' loss matters only while the relay has few samples of its own.
	sampleRatio := report.SampleCount / ownLossSamples
	if own.Fade > 0 {
		sampleRatio = 0 // All its frames share the few fades of its own link, so their number says little.
	}
	add(&own, 1+sampleRatio*sampleRatio*float64(len(n.survey.heard)))
	for _, l := range n.transport.ListLinks() {
		if advert := n.survey.heard[l.Peer().ID]; advert != nil && advert.IsMeasured && now-advert.heardAt < advertLifetime && len(advert.Classes) == len(own.Classes) {
			add(&advert.Advert, 1)
			own.IsQueueing = own.IsQueueing || advert.IsQueueing && now-advert.heardAt < 2*loadLifetime
		}
	}
	pooled := own
	pooled.Classes, pooled.Fade = slices.Clone(own.Classes), 0
	pooled.IsLossy = own.IsLossy || lossy.weight > loss.weight/2 && n.survey.hasRecentLoss(now, report)
	// On a slow relay a loss cannot be told from an overflow of its own queues, so it waives no guarantee.
	pooled.IsLossy = pooled.IsLossy && getCellRate(n.cell) >= transport.MinLossyRate
	if pooled.Loss, _ = loss.getMeans(); fade.weight > loss.weight/3 {
		seconds, _ := fade.getMeans()
		pooled.Fade = clock.FromSeconds(seconds)
	}
	for class := range pooled.Classes {
		mean, variance := delays[class].getMeans()
		sync, _ := syncs[class].getMeans()
		pooled.Classes[class] = wire.ClassDelay{
			Mean: clock.FromSeconds(mean), Deviation: clock.FromSeconds(math.Sqrt(variance)),
			Sync: max(clock.FromSeconds(sync), own.Classes[class].Sync), SampleCount: int(delays[class].weight),
		}
	}
	return pooled
}

func (h *host) GetSyncTime(l *transport.Link) time.Duration {
	const margin = 3 // A write may wait for the one before it, and syncs vary.
	if l == nil {
		return 0
	}
	if class := h.placement.GetClass(l.Peer()); class < len(h.survey.conditions.Classes) {
		return margin * h.survey.conditions.Classes[class].Sync
	}
	return 0
}
