package transport

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// stationPacing is what the pacers of a station share.
type stationPacing struct {
	scheduler *scheduler.Scheduler
	// homeRelay belongs to the link to the relay of the station's cell, or is nil.
	homeRelay *pacer
	// redundancies is indexed by pacer.wiredEndCount.
	redundancies [3]scheduler.Redundancy
	getPeerLoss  func(peer fleet.StationID) scheduler.Loss
	probeSpacing time.Duration
}

// pacer decides when a link may send.
type pacer struct {
	station *stationPacing
	paths   *pathSet
	flow    scheduler.Flow
	// isRemoved means that the peer has left the fleet, so the link is never due again.
	isRemoved bool
	// wiredEndCount is the number of the link's ends that are wired relays.
	wiredEndCount int
	redundancy    *scheduler.Redundancy
	// lastSentAt is when the last frame was sent, and minGap the time that the slower end needs for it.
	lastSentAt, minGap time.Duration
	// spacing is the time between frames that the link's values last asked for, and probeSpacing that of its Role.
	spacing, probeSpacing time.Duration
	// load is what the peer reported at loadAt.
	load   wire.Load
	loadAt time.Duration
}

// SetHomeRelay names the link to the relay of the station's own cell, or nil.
func (t *Transport) SetHomeRelay(l *Link) {
	if t.pacing.homeRelay = nil; l != nil {
		t.pacing.homeRelay = &l.pacer
	}
}

// SetProbeSpacing sets Role.ProbeSpacing for the links that have none.
func (t *Transport) SetProbeSpacing(spacing time.Duration) { t.pacing.probeSpacing = spacing }

// SetLoss sets the loss between two field stations, for which the links send copies.
func (t *Transport) SetLoss(loss scheduler.Loss) {
	for wiredEndCount := range t.pacing.redundancies {
		t.pacing.redundancies[wiredEndCount] = newRedundancy(loss, wiredEndCount)
	}
	t.scheduler.SetLoss(loss.Probability)
}

// SetPeerLoss sets the loss of each link, now and when it is created. A zero Loss stands for that of SetLoss.
func (t *Transport) SetPeerLoss(getLoss func(peer fleet.StationID) scheduler.Loss) {
	t.pacing.getPeerLoss = getLoss
	for _, l := range t.links {
		l.pacer.setStations(t.self, l.peer)
	}
}

// newRedundancy takes the loss between two field stations, of which a wired relay's link causes none.
func newRedundancy(loss scheduler.Loss, wiredEndCount int) scheduler.Redundancy {
	switch wiredEndCount {
	case 1:
		loss.Probability = 1 - math.Sqrt(1-loss.Probability)
	case 2:
		loss = scheduler.Loss{}
	}
	return scheduler.NewRedundancy(loss)
}

func (p *pacer) setStations(self, peer *fleet.Station) {
	// A frame between two nodes behind the towers waits for no tower's budget.
	p.flow.IsUnpaced, p.wiredEndCount = self.RelayOnly && (peer.RelayOnly || peer.IsCentre), 0
	for _, end := range [...]*fleet.Station{self, peer} {
		if end.RelayOnly {
			p.wiredEndCount++
		}
	}
	p.redundancy = &p.station.redundancies[p.wiredEndCount]
	if getLoss := p.station.getPeerLoss; getLoss != nil {
		if loss := getLoss(peer.ID); loss.Probability > 0 {
			p.redundancy = new(newRedundancy(loss, p.wiredEndCount))
		}
	}
}

// getIntervalScale follows the fuller of the link's two ends.
func (p *pacer) getIntervalScale(now time.Duration) float64 {
	return max(p.getOwnIntervalScale(now), p.getPeerIntervalScale(now))
}

// getOwnIntervalScale is that of this end. A link that bypasses the station's relay still crosses its tower,
// which only the relay measures.
func (p *pacer) getOwnIntervalScale(now time.Duration) float64 {
	intervalScale := p.station.scheduler.GetIntervalScale()
	if relay := p.station.homeRelay; relay != nil && relay != p {
		return max(intervalScale, relay.getPeerIntervalScale(now))
	}
	return intervalScale
}

// getPeerIntervalScale returns zero if the peer's last report is outdated.
func (p *pacer) getPeerIntervalScale(now time.Duration) float64 {
	if now-p.loadAt >= advertPeriod+2*p.paths.active.roundTrip+fullAckPeriod*min(p.spacing, maxProbeInterval) {
		return 0
	}
	return p.load.IntervalScale
}

// limitIntervalScale returns the interval scale that applies to demand. The spare capacity of a wired relay shortens a
// reserved interval only as far as a level gains from it.
func (p *pacer) limitIntervalScale(intervalScale float64, demand *scheduler.Demand) float64 {
	if p.flow.IsUnpaced {
		return 0
	}
	intervalScale = max(intervalScale, p.station.scheduler.GetHostScale(demand.Interval))
	if intervalScale >= 1 || p.wiredEndCount == 0 {
		return intervalScale
	}
	if floor := p.paths.active.roundTrip / scheduler.SpareFramesPerRoundTrip; float64(floor) > intervalScale*float64(demand.Interval) {
		return float64(floor) / float64(max(demand.Interval, floor))
	}
	return intervalScale
}

// getFirstSpacing returns the time from the last frame to the first copy of a value.
func (p *pacer) getFirstSpacing(now time.Duration, demand *scheduler.Demand) time.Duration {
	return p.redundancy.GetSpacing(demand, 0, p.limitIntervalScale(p.getIntervalScale(now), demand))
}

// getProbeSpacing keeps probes and handshakes within the rate of the link's values. Congestion causes
// timeouts too, and must not be answered with more traffic.
func (p *pacer) getProbeSpacing() time.Duration {
	if p.wiredEndCount == 2 {
		return wiredProbeSpacing
	}
	return max(cmp.Or(p.probeSpacing, p.station.probeSpacing), min(p.spacing, maxProbeInterval))
}

// getSearchSpacing returns the least time between path probes and copies to a silent peer. Neither has a reservation, and in an
// outage most links of a cell need them at once.
func (p *pacer) getSearchSpacing() time.Duration {
	return searchSpacingRatio * cmp.Or(p.probeSpacing, p.station.probeSpacing)
}

// getSlot returns the earliest time of the next frame at the given spacing.
func (p *pacer) getSlot(spacing time.Duration) time.Duration {
	return p.lastSentAt + max(spacing, p.minGap)
}

// expedite makes the link due for the first copy of a value.
func (p *pacer) expedite(now time.Duration, demand *scheduler.Demand) {
	spacing := p.getFirstSpacing(now, demand)
	p.wakeBy(max(now, demand.DueAt, p.getSlot(spacing+demand.Linger)), spacing)
}

// wakeBy moves the link's transmit opportunity earlier. An early one is harmless: transmit recomputes the time.
func (p *pacer) wakeBy(at, spacing time.Duration) {
	if !p.isRemoved {
		p.station.scheduler.Expedite(&p.flow, at, spacing)
	}
}
