package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// IsMeasured reports whether plans can rest on measurements, or waiting for them has timed out.
func (s *Monitor) IsMeasured(now time.Duration) bool {
	if s.home == nil || s.conditions.IsMeasured || now-s.startedAt >= s.getMeasurementTimeout()+announceTimeout {
		return true
	}
	return s.cell == nil && !s.config.Transport.FindLink(s.home.Relay.ID).IsReachable()
}

// MeasureLink starts the first measurement of a link that has just connected, if the relay needs one.
func (s *Monitor) MeasureLink(now clock.Now, l *transport.Link) {
	switch isMeasuredPeer := slices.Contains(s.measuredPeers, l.Peer()); {
	case s.cell == nil && !isMeasuredPeer:
	case now.Mono < s.inheritsLossUntil: // All members connect at once, and their probes would crowd out the decisions.
	case l.GetRole().IsInCell:
		l.Measure(now, max(memberProbeCount, 2*minFirstSamples/max(len(s.cell.Members)-1, 1)))
	case isMeasuredPeer && s.cell != nil && s.isCellSmall():
		l.Measure(now, max(memberProbeCount, 2*minFirstSamples/(len(s.cell.Members)-1+len(s.measuredPeers))))
	case isMeasuredPeer:
		l.Measure(now, peerProbeCount)
	}
}

// isCellSmall reports whether the relay has too few members to measure, and so relies on its links to other relays.
func (s *Monitor) isCellSmall() bool { return len(s.cell.Members) < minFirstSamples/peerProbeCount }

// hasMeasured reports whether the first measurement is complete, or has minFirstSamples and takes too long.
func (s *Monitor) hasMeasured(now time.Duration, classes []wire.ClassDelay) bool {
	sampleCount, elapsed := 0, now-s.startedAt
	for _, class := range classes {
		sampleCount += class.SampleCount
	}
	isComplete := sampleCount > 0
	for _, l := range s.config.Transport.ListLinks() {
		isMeasured := l.GetRole().IsInCell || slices.Contains(s.measuredPeers, l.Peer())
		isComplete = isComplete && (!isMeasured || l.HasSession() && !l.IsMeasuring())
	}
	timeout := s.getMeasurementTimeout()
	return isComplete || elapsed >= timeout || elapsed >= timeout/2 && sampleCount >= minFirstSamples
}

// getMeasurementTimeout leaves the stations of a slow cell the time to contact their relay one by one.
func (s *Monitor) getMeasurementTimeout() time.Duration {
	if s.home == nil {
		return measurementTimeout
	}
	roundTrip := 2 * s.home.Relay.Link.GetHopTime(s.home.Relay.Link, 0)
	if s.home.IsWired() {
		roundTrip = 2 * s.home.Relay.Link.GetHopTime(s.home.Members[0].Link, 0)
	}
	return measurementTimeout + startWindowCount*getStartWindow(getCellRole(s.home)) + measurementRoundTrips*roundTrip
}
