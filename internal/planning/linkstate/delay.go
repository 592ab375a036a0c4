package linkstate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// moments describes samples, in seconds. weight is their number.
type moments struct{ mean, variance, weight float64 }

func (m *moments) addSample(seconds float64) {
	m.weight = min(m.weight+1, delayMemory)
	difference := seconds - m.mean
	m.mean += difference / m.weight
	if m.weight > 1 {
		m.variance += (difference*(seconds-m.mean) - m.variance) / (m.weight - 1)
	}
}

// poolMoments returns the weighted mean of parts, which it reorders, without those far above their median.
func poolMoments(parts []moments) (pooled moments) {
	if len(parts) == 0 {
		return pooled
	}
	middle := (len(parts) - 1) / 2
	slices.SortFunc(parts, func(a, b moments) int { return cmp.Compare(a.variance, b.variance) })
	spread := outlierDeviations*math.Sqrt(parts[middle].variance) + minQueueDelay.Seconds()
	slices.SortFunc(parts, func(a, b moments) int { return cmp.Compare(a.mean, b.mean) })
	for _, part := range parts {
		if part.mean <= parts[middle].mean+spread {
			pooled = moments{pooled.mean + part.weight*part.mean, pooled.variance + part.weight*part.variance, pooled.weight + part.weight}
		}
	}
	return moments{pooled.mean / pooled.weight, pooled.variance / pooled.weight, pooled.weight}
}

// linkDelay is the part of a link's round trips that its nominal delays and rates do not explain.
type linkDelay struct {
	// usual leaves out consecutive outliers, which are a fault. A single one is jitter.
	usual moments
	// The last outlierCount samples were outliers, on average by excess seconds above the mean of the class, and the first by firstExcess.
	outlierCount        int
	excess, firstExcess float64
	// firstOutlierAt and lastOutlierAt are their times.
	firstOutlierAt, lastOutlierAt time.Duration
	// usualAt is the time of the last sample that was no outlier.
	usualAt time.Duration
	// comparedAt is when a round trip to another station of the peer's cell was last fast at the time of an outlier.
	comparedAt time.Duration
	// ownExcess is the part of the outliers that lasted while another link of the cell had no queue.
	ownExcess float64
	history   delayHistory
	swing     delaySwing
	// A round trip with referenceExcess ended at referenceAt. Later ones show whether that delay is sustained.
	referenceAt     time.Duration
	referenceExcess float64
	// recentExcesses holds the excess of the newest round trips, disturbed or not.
	recentExcesses [recentSampleCount]float64
	// quietSlowCount is the number of further round trips for which recentExcesses holds one of a slow link at a quiet relay.
	quietSlowCount int
	// probeCount is the number of probes that a relay has yet to send while the link is idle.
	probeCount int
}

// isSlow reports whether the outliers have outlasted a queue that the schedulers would have drained, and the frames
// that an outage has held.
func (d *linkDelay) isSlow() bool {
	return d.outlierCount > 0 && d.lastOutlierAt-d.firstOutlierAt >= max(minSlowTime, clock.FromSeconds(d.firstExcess))
}

// isSlowerThan reports whether the current outliers have coincided with a far shorter round trip of other. Samples from
// different times could be the peak and the trough of a delay that both links have.
func (d *linkDelay) isSlowerThan(other *linkDelay) bool {
	if (other.usualAt-d.lastOutlierAt).Abs() <= clock.FromSeconds(d.excess)+monitorPeriod && other.recentExcesses[0] < d.excess/4 {
		d.comparedAt = d.lastOutlierAt
	}
	return d.comparedAt >= d.firstOutlierAt
}

// getRecentExcess returns the constant delay that covers the newest round trips of a link that was slow among them, or zero.
// It stands for the history of a busy link, which has no undisturbed samples.
func (d *linkDelay) getRecentExcess() float64 {
	if d.quietSlowCount == 0 {
		return 0
	}
	highest := slices.Max(d.recentExcesses[:])
	return highest + (highest-slices.Min(d.recentExcesses[:]))/2
}

// isUnusual reports whether the link may be an anomaly, which only a full history measures well.
func (d *linkDelay) isUnusual(class moments) bool {
	return class.weight > 0 && (d.history.getJitterExcess(class) > 0 || d.history.base > class.mean+math.Sqrt(class.variance)+minSlowSync.Seconds())
}

// updateOwnExcess takes a new sample's excess. A queue at the cell's bottleneck would have delayed every link.
func (d *linkDelay) updateOwnExcess(excess float64, queueFreeAt time.Duration) {
	if d.isSlow() && queueFreeAt > max(d.firstOutlierAt, d.lastOutlierAt-minSlowTime) {
		d.ownExcess = d.excess
	}
	d.ownExcess = max(min(d.ownExcess, excess), 0)
}

// addOutlier follows a fall of the excess at once, since a draining queue is soon gone.
func (d *linkDelay) addOutlier(now time.Duration, excess float64) {
	if d.outlierCount == 0 {
		d.firstOutlierAt, d.firstExcess, d.excess = now, excess, excess
	}
	d.outlierCount, d.lastOutlierAt, d.excess = d.outlierCount+1, now, min((d.excess+excess)/2, excess)
}

// delayMeter turns round trips into the delays of classes and of single links. It alone adds samples to peer.delay.
type delayMeter struct {
	*view
	hostDelay hostDelayEstimator
	// lostCapacity is the mean share of its nominal capacity that the relay lacks.
	lostCapacity float64
	// sharedReorderExcess is the excess that reordering explains on two links of the cell, which may be the tower's or the relay's.
	sharedReorderExcess float64
	// queueFreeAt is when the last round trip to a member that met no queue began.
	queueFreeAt time.Duration
	// probeUntil is until when a relay probes its members at its fastest.
	probeUntil time.Duration
}

// forgetSamples follows a resignation, since the delays that caused it would count against the links.
func (m *delayMeter) forgetSamples() {
	*m = delayMeter{view: m.view}
	for _, p := range m.peers {
		p.delay = linkDelay{}
	}
	m.config.Scheduler.ResetCapacityShare()
}

// isCongested reports whether the relay's cell lacks capacity. Its delays are then queues, and say nothing of any link.
func (m *delayMeter) isCongested() bool { return m.lostCapacity > loadStep }

// getClassMoments returns what a round trip to peer usually adds to its nominal time. Its weight is zero if that is unknown.
func (m *delayMeter) getClassMoments(peer *fleet.Station) moments {
	c := &m.conditions
	ownClass, peerClass := c.Placement.GetClass(m.self), c.Placement.GetClass(peer)
	if !c.IsMeasured || max(ownClass, peerClass) >= len(c.Classes) {
		return moments{}
	}
	a, b := c.Classes[ownClass], c.Classes[peerClass]
	deviation := math.Hypot(a.Deviation.Seconds(), b.Deviation.Seconds())
	return moments{2 * (a.Mean + b.Mean).Seconds(), 2 * deviation * deviation, float64(min(a.SampleCount, b.SampleCount))}
}

// getTolerance returns how much longer than usual a round trip to peer may be without a standing queue.
func (m *delayMeter) getTolerance(peer *fleet.Station) time.Duration {
	slowest := fleet.Link{Rate: min(m.self.Link.Rate, peer.Link.Rate, cmp.Or(m.self.Tower.Rate, peer.Link.Rate))}
	if m.self.RelayOnly && peer.Tower.Rate > 0 {
		slowest.Rate = min(slowest.Rate, peer.Tower.Rate)
	}
	return minQueueDelay + slowest.GetSendTime(queueFrameCount*scheduler.FrameBytes)
}

// recordRoundTrip reports whether the round trip has met a queue.
func (m *delayMeter) recordRoundTrip(now clock.Now, l *transport.Link, sample transport.RoundTrip) (hasQueued bool) {
	delay, class, tolerance := &m.ensurePeer(l.Peer().ID).delay, m.getClassMoments(l.Peer()), m.getTolerance(l.Peer())
	m.recordHostDelay(now.Mono, sample.HostDelay)
	seconds, deviation := (sample.Elapsed - sample.Nominal - sample.HostDelay + m.hostDelay.getUsualPart()).Seconds(), math.Sqrt(class.variance)
	if class.weight < minFirstSamples {
		deviation = max(deviation, sample.Nominal.Seconds()) // A few samples can lie close together by chance.
	}
	excess, limit := seconds-class.mean, tolerance.Seconds()+outlierDeviations*deviation
	if m.conditions.IsMeasured && excess > limit+minSlowTime.Seconds() && !delay.isSlow() {
		// Frames that an outage has held arrive like this. Only their persistence shows a slow link.
		delay.addOutlier(now.Mono, excess)
		m.reactToOutlier(now, l, delay.outlierCount)
		if l.GetRole().IsInCell {
			m.config.Scheduler.RecordDelay(sample.Elapsed, clock.FromSeconds(excess), tolerance)
		}
		return true
	}
	baseExcess := delay.history.getBaseExcess(class, tolerance.Seconds())
	delay.reviewHistory(seconds, tolerance.Seconds(), math.Sqrt(class.variance), sample.IsUndisturbed && !m.isCongested())
	if count := len(delay.history.samples); l.GetRole().IsInCell && (count < minHistorySamples || count < historyLength && delay.isUnusual(class)) {
		delay.probeCount = max(delay.probeCount, 1)
	}
	if !m.conditions.IsMeasured {
		excess, baseExcess = 0, 0
	} else if l.GetRole().IsInCell {
		if excess < tolerance.Seconds()/2 {
			m.queueFreeAt = now.Mono - sample.Elapsed
		}
		delay.updateOwnExcess(excess, m.queueFreeAt)
		baseExcess = max(baseExcess, delay.ownExcess, delay.history.getJitterExcess(class), m.sharedReorderExcess, delay.swing.getExcess(now.Mono, class.mean))
		// Only an area relay has enough samples of one bottleneck to notice its recovery at once. The others follow it.
		m.config.Scheduler.RecordDelay(sample.Elapsed, clock.FromSeconds(excess-baseExcess-deviation/2)-m.hostDelay.getUsualPart(), tolerance)
	}
	copy(delay.recentExcesses[1:], delay.recentExcesses[:])
	delay.recentExcesses[0] = excess
	if !m.isCongested() && sample.IsQuiet {
		if isNew := delay.updateSwing(now.Mono, sample.Elapsed, class, deviation, tolerance.Seconds()); isNew && l.GetRole().IsInCell {
			m.probeUntil = now.Mono + probingTime // Keepalives are too rare to show its fall.
		}
	} else if m.isCongested() && delay.swing.lifetime == 0 {
		delay.swing = delaySwing{} // That peak was the start of the queue.
	}
	if delay.quietSlowCount > 0 {
		// The probes show when the delay ends.
		delay.quietSlowCount, delay.probeCount = delay.quietSlowCount-1, max(delay.probeCount, 1)
	}
	if excess > limit {
		delay.addOutlier(now.Mono, excess)
		if sample.IsQuiet && l.GetRole().IsInCell && delay.isSlow() && m.config.Scheduler.HasGuarantee() && !m.isCongested() {
			delay.quietSlowCount = recentSampleCount
		}
		m.reactToOutlier(now, l, delay.outlierCount)
		return excess-max(baseExcess, delay.history.getJitterExcess(class)) > tolerance.Seconds()+deviation
	}
	if m.conditions.IsMeasured && delay.usual.mean > seconds+limit {
		delay.usual = moments{} // The link was slow before its class was known.
	}
	if sample.IsUndisturbed && !m.isCongested() {
		if delay.outlierCount == 1 {
			delay.usual.addSample(class.mean + outlierDeviations*deviation)
		}
		delay.usual.addSample(seconds)
	}
	delay.outlierCount, delay.usualAt = 0, now.Mono
	return excess > tolerance.Seconds()+deviation
}

// reactToOutlier has a relay confirm a member's first outlier at once, and then check the whole cell.
func (m *delayMeter) reactToOutlier(now clock.Now, l *transport.Link, outlierCount int) {
	switch {
	case !l.GetRole().IsInCell:
	case outlierCount == 1:
		l.Announce(now)
	case outlierCount == 2:
		m.probeUntil = now.Mono + probingTime
	}
}

// getExcess returns the seconds by which a round trip to peer is known to be longer than usual for its class.
func (m *delayMeter) getExcess(peer *fleet.Station) float64 {
	delay, class := &m.ensurePeer(peer.ID).delay, m.getClassMoments(peer)
	excess := delay.usual.mean - class.mean
	switch jitterExcess := max(delay.history.getJitterExcess(class), delay.getRecentExcess(), delay.swing.getExcess(m.updatedAt, class.mean)); {
	case delay.isSlow():
		return max(delay.excess, jitterExcess)
	case jitterExcess > 0:
		return max(excess, jitterExcess)
	case delay.usual.weight > 1 && excess > outlierDeviations*math.Sqrt(max(class.variance, delay.usual.variance)/delay.usual.weight)+minSlowSync.Seconds():
		return max(excess, delay.history.getMedianExcess(class))
	default:
		return delay.history.getMedianExcess(class)
	}
}

// measureClasses splits the relay's round trips into one crossing of each class of link.
func (m *delayMeter) measureClasses() []wire.ClassDelay {
	p := m.conditions.Placement
	var links, remoteLinks [wire.MaxClasses][]moments
	var nominals [wire.MaxClasses]float64
	for _, l := range m.config.Transport.ListLinks() {
		if usual := m.ensurePeer(l.Peer().ID).delay.usual; usual.weight > 1 && !l.Peer().IsCentre && l.Peer().ID.GetProcess() != m.self.ID.GetProcess() {
			class := p.GetClass(l.Peer())
			usual.weight--
			nominals[class] = l.Peer().Link.Delay.Seconds()
			if m.home != nil && p.FindAreaCell(l.Peer().ID) != nil && !m.conditions.HaveSameTower(m.self, l.Peer()) {
				remoteLinks[class] = append(remoteLinks[class], usual)
			} else {
				links[class] = append(links[class], usual)
			}
		}
	}
	roundTrips := make([]moments, p.CountClasses())
	for class := range roundTrips {
		roundTrips[class] = poolMoments(appendRemoteLinks(links[class], remoteLinks[class]))
	}
	own, classes := m.getOwnCrossing(roundTrips, nominals[:]), make([]wire.ClassDelay, len(roundTrips))
	for class, roundTrip := range roundTrips {
		// A few samples can overstate the own variance by enough to hide all of another class'm.
		ownVariance := own.variance
		if own.weight < delayMemory {
			ownVariance *= max(1-2*math.Sqrt(2/own.weight), 0)
		}
		crossing := moments{roundTrip.mean/2 - own.mean, roundTrip.variance/2 - ownVariance, roundTrip.weight}
		if class == p.GetClass(m.self) {
			crossing = own
		}
		classes[class] = crossing.toClassDelay(m.measureSync(class))
	}
	return classes
}

// getOwnCrossing returns the relay's part of the round trips, each of which crosses both links twice.
// Without a peer of its own class, the relay takes its part in proportion to the nominal delays.
func (m *delayMeter) getOwnCrossing(roundTrips []moments, nominals []float64) moments {
	if same := roundTrips[m.conditions.Placement.GetClass(m.self)]; same.weight > 0 {
		return moments{same.mean / 4, same.variance / 4, same.weight}
	}
	var parts []moments
	for class, roundTrip := range roundTrips {
		if nominal := m.self.Link.Delay.Seconds(); roundTrip.weight > 0 {
			share := (nominal + 1e-6) / (nominal + nominals[class] + 2e-6)
			parts = append(parts, moments{share * roundTrip.mean / 2, share * roundTrip.variance / 2, roundTrip.weight})
		}
	}
	return poolMoments(parts)
}

func (m moments) toClassDelay(sync time.Duration) wire.ClassDelay {
	return wire.ClassDelay{Mean: clock.FromSeconds(max(m.mean, 0)), Deviation: clock.FromSeconds(math.Sqrt(max(m.variance, 0))), Sync: sync, SampleCount: int(m.weight)}
}
