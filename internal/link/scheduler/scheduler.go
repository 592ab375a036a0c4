// Package scheduler decides when a station sends which frames, and how many copies. It is the only
// owner of a send rate, and knows nothing of what the values mean.
//
// Admission reserves a frame interval for each value, such that all links fit their bottleneck. The
// scheduler multiplies every interval by one interval scale, which it lowers until the bottleneck is full.
// Spare capacity thus goes to the most urgent values first.
package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// FrameBytes is the size on the wire of a typical frame without messages, IP and UDP headers included.
const FrameBytes = 55

// MaxPacketBytes is the size that every IPv4 path must carry, so that no path's MTU is exceeded.
const MaxPacketBytes = 576

// GetUsableRate returns the bytes per second that may be sent at a nominal rate. A slow link has
// room for few frames in its queue, so less of it is usable.
func GetUsableRate(rate fleet.BitRate) float64 {
	queuedFrameCount := assumedQueue.Seconds() * rate.BytesPerSecond() / FrameBytes
	return rate.BytesPerSecond() * min(max(math.Exp(-queueExponent/queuedFrameCount), minUsableShare), maxUsableShare)
}

// GetPacedRate is GetUsableRate for a link with a single sender, whose evenly spaced frames queue only
// as far as jitter brings them together.
func GetPacedRate(rate fleet.BitRate) float64 {
	return max(GetUsableRate(rate), minPacedShare*rate.BytesPerSecond())
}

// Capacity is what one station may send and receive.
type Capacity struct {
	Link fleet.BitRate
	// TowerShare is the usable bytes per second of the tower that a relay and its members have, and
	// TowerRate those of the whole tower. Both are zero for other stations.
	TowerShare, TowerRate float64
	// IsWired means that the relay is behind the tower. A frame to or from a member then crosses it once, and one of another relay never.
	IsWired bool
}

// GetCellRate returns the bytes per second that can pass between a relay and its members.
func (c Capacity) GetCellRate() float64 {
	switch {
	case c.TowerShare == 0:
		return GetUsableRate(c.Link)
	case c.IsWired:
		return min(GetUsableRate(c.Link), c.TowerShare)
	default:
		return min(GetUsableRate(c.Link), c.TowerShare/2)
	}
}

// maxDeferral lets a narrow link send a handshake to each member of a large group in the gaps between its levels.
const maxDeferral = 4 * time.Second

// Flow is one link's position in the schedule.
type Flow struct {
	// Send is called at the link's transmit opportunity.
	Send func(now clock.Now)
	// IsUnpaced means that the link crosses no tower, so it waits for no budget.
	IsUnpaced bool
	// IsDeferrable, unless nil, reports whether the next frame has no reservation, and so waits for up to maxDeferral behind the others.
	IsDeferrable func() bool
	timer        clock.Timer
	dueAt        time.Duration
	spacing      time.Duration
	// deferral is zero, or maxDeferral if IsDeferrable held when the flow became ready.
	deferral time.Duration
	isReady  bool
}

// traffic counts the bytes of one control period.
type traffic struct {
	sent, received float64
	// These are the parts whose other end is a member of the relay's cell, which cross the tower twice.
	cellSent, cellReceived float64
	// message is the part of sent that is first copies of messages, and diagnostic that of diagnostic values.
	message, diagnostic float64
}

// Scheduler is the byte budget of one station.
type Scheduler struct {
	capacity Capacity
	// linkRate is the usable part of the link's rate.
	linkRate float64
	// towerReserve is the part of the tower share that stars use, and towerRate what the relay has lately used, in bytes per second.
	towerReserve, towerRate float64
	timers                  clock.Timers
	// ready holds the flows that are due and wait for the budget.
	ready []*Flow
	// linkBusyUntil and towerBusyUntil are when everything sent so far conforms to those rates.
	linkBusyUntil, towerBusyUntil time.Duration

	intervalScale, floor float64
	estimator            capacityEstimator
	// nextShareLimit replaces shareLimit in the next control period, which adapts the interval scale to it.
	shareLimit, nextShareLimit float64
	utilization                float64
	messageShare               float64
	deliveryShare              float64
	// copyCount is about the number of frames that a value takes under the current loss.
	copyCount           float64
	hostDelay           time.Duration
	period, periodStart time.Duration
	traffic             traffic
	// lostAt is when the newest lost frame was sent.
	lostAt time.Duration
}

// New returns an idle scheduler.
func New(capacity Capacity) *Scheduler {
	s := &Scheduler{intervalScale: MinIntervalScale, estimator: capacityEstimator{share: 1}, shareLimit: 1, nextShareLimit: 1, deliveryShare: 1, copyCount: 1}
	s.SetCapacity(capacity)
	return s
}

// SetCapacity replaces the capacity.
func (s *Scheduler) SetCapacity(capacity Capacity) {
	s.capacity, s.linkRate = capacity, GetUsableRate(capacity.Link)
	slowestRate := s.linkRate
	s.estimator.burst.towerFraction = 1
	if capacity.TowerShare > 0 {
		slowestRate, s.estimator.burst.towerFraction = min(slowestRate, capacity.TowerShare), capacity.TowerShare/capacity.TowerRate
	}
	s.period = max(minControlPeriod, getSendTime(controlPeriodFrames*FrameBytes, slowestRate))
}

// SetTowerReserve leaves bytesPerSecond of the tower share to traffic that bypasses the relay.
func (s *Scheduler) SetTowerReserve(bytesPerSecond float64) { s.towerReserve = bytesPerSecond }

func (s *Scheduler) getTowerShare() float64 {
	return max(s.capacity.TowerShare-s.towerReserve, s.capacity.TowerShare*minRelayedShare)
}

// GetTowerRate returns the bytes per second of a relay's recent traffic on its tower, in the fuller direction.
func (s *Scheduler) GetTowerRate() float64 { return s.towerRate }

// SetLoss takes in the loss between two stations, half of which comes after the bottleneck.
func (s *Scheduler) SetLoss(probability float64) {
	s.deliveryShare = math.Sqrt(1 - min(probability, 0.5))
	if s.capacity.IsWired {
		probability = 1 - math.Sqrt(1-probability) // The relay's own link loses nothing.
	}
	s.estimator.usualArrivalRatio = 1 - probability
	s.copyCount = max(TypicalAssurance/-math.Log(min(probability, 0.5)), 1)
}

func getSendTime(bytes, bytesPerSecond float64) time.Duration {
	return clock.FromSeconds(bytes / bytesPerSecond)
}

// GetIntervalScale returns the factor by which the station's links multiply their reserved intervals.
func (s *Scheduler) GetIntervalScale() float64 { return max(s.intervalScale, s.floor) }

// SetFloor sets the interval scale at which all reserved links fit their bottleneck even if they send at once.
// Feedback alone would let a queue overflow first. It is zero without a guaranteed decision.
func (s *Scheduler) SetFloor(intervalScale float64) {
	s.floor, s.estimator.hasGuarantee = intervalScale, intervalScale > 0
}

// SetHostDelay takes in the mean time for which a round trip waits for processors.
func (s *Scheduler) SetHostDelay(delay time.Duration) { s.hostDelay = delay }

// GetHostScale returns the least interval scale for a reserved interval while the hosts are busy. Each frame costs them a
// wake-up, and most cost a sync. Only the frames that loss causes are saved, so a plan that must reach GO keeps its margin.
func (s *Scheduler) GetHostScale(interval time.Duration) float64 {
	if interval == 0 || s.copyCount == 1 || s.HasGuarantee() {
		return 0
	}
	return min(spacingPerHostDelay*float64(s.hostDelay)/float64(interval), s.copyCount)
}

// HasGuarantee reports whether the station holds a guaranteed decision.
func (s *Scheduler) HasGuarantee() bool { return s.estimator.hasGuarantee }

// GetUtilization returns the recently used share of the capacity.
func (s *Scheduler) GetUtilization() float64 { return s.utilization }

// Schedule makes flow due at dueAt, or stops it for clock.Never. When several flows wait for the
// budget, the one with the earliest dueAt+spacing goes first.
func (s *Scheduler) Schedule(flow *Flow, dueAt, spacing time.Duration) {
	if flow.timer.Fire == nil {
		flow.timer.Fire = func(now clock.Now) {
			if flow.IsUnpaced {
				flow.dueAt = clock.Never
				flow.Send(now)
			} else {
				if flow.isReady, flow.deferral, s.ready = true, 0, append(s.ready, flow); flow.IsDeferrable != nil && flow.IsDeferrable() {
					flow.deferral = maxDeferral
				}
			}
		}
	}
	flow.dueAt, flow.spacing = dueAt, spacing
	if !flow.isReady {
		s.timers.Set(&flow.timer, dueAt)
	}
}

// Expedite is Schedule, unless flow is already due by dueAt.
func (s *Scheduler) Expedite(flow *Flow, dueAt, spacing time.Duration) {
	if flow.timer.Fire == nil || dueAt < flow.dueAt {
		s.Schedule(flow, dueAt, spacing)
	} else if dueAt+spacing < flow.dueAt+flow.spacing {
		flow.spacing = dueAt + spacing - flow.dueAt
	}
}

func (s *Scheduler) getBudgetAt() time.Duration {
	budgetAt := s.linkBusyUntil - linkBurst
	if s.capacity.TowerShare > 0 {
		budgetAt = max(budgetAt, s.towerBusyUntil-clock.Scale(towerBurst, s.capacity.TowerRate/s.capacity.TowerShare))
	}
	return budgetAt
}

// GetBacklog returns how long a new frame would wait behind the frames already sent.
func (s *Scheduler) GetBacklog(now time.Duration) time.Duration { return max(s.getBudgetAt()-now, 0) }

// Run calls Send of the flows that are due, while the budget lasts, and returns when to call it again.
func (s *Scheduler) Run(now clock.Now) (wakeAt time.Duration) {
	s.control(now.Mono)
	for s.timers.FireDue(now); len(s.ready) > 0; s.timers.FireDue(now) {
		if s.getBudgetAt() > now.Mono {
			// Waking halfway through the burst lets one wakeup send several frames.
			if s.capacity.IsWired {
				return min(s.getBudgetAt()+linkBurst/2, s.timers.GetNext())
			}
			return s.getBudgetAt() + linkBurst/2
		}
		first := 0
		for index, flow := range s.ready {
			if flow.dueAt-s.ready[first].dueAt+flow.deferral-s.ready[first].deferral < s.ready[first].spacing-flow.spacing {
				first = index
			}
		}
		flow := s.ready[first]
		s.ready = slices.Delete(s.ready, first, first+1)
		flow.isReady, flow.dueAt = false, clock.Never
		flow.Send(now)
	}
	return s.timers.GetNext()
}

// RecordSent charges a datagram of wireBytes. isInCell means that its receiver is one of the
// relay's own members.
func (s *Scheduler) RecordSent(now time.Duration, wireBytes int, isInCell bool) {
	bytes := float64(wireBytes)
	s.traffic.sent += bytes
	// A station that sent far less than it receives would seem to have failed, and the failovers would add traffic.
	share := min(s.GetCapacityShare()*max(s.utilization*minDecreaseFactor, 1), 1)
	if burst := &s.estimator.burst; burst.state == burstSending {
		share, burst.sentBytes = 1, burst.sentBytes+bytes
	}
	// Frames wait here, where a newer value replaces an older one, and not in the modem's queue.
	s.linkBusyUntil = max(s.linkBusyUntil, now) + getSendTime(bytes, s.capacity.Link.BytesPerSecond()*maxPacingShare*share)
	if isInCell {
		s.traffic.cellSent += bytes
	}
	if s.capacity.TowerShare > 0 {
		s.towerBusyUntil = max(s.towerBusyUntil, now) + getSendTime(s.getTowerBytes(bytes, isInCell), s.getTowerShare()*share)
	}
}

// getTowerBytes returns what a datagram of the relay causes in the fuller direction of the tower.
func (s *Scheduler) getTowerBytes(bytes float64, isInCell bool) float64 {
	switch {
	case s.capacity.IsWired && isInCell:
		return bytes
	case s.capacity.IsWired:
		return 0
	case isInCell:
		return (bytes + FrameBytes) * s.deliveryShare // With the member's answer.
	default:
		return bytes * s.deliveryShare
	}
}

// RecordMessage counts the first copy of a part of a message, and reports whether it may get further
// copies before it is known to be lost.
func (s *Scheduler) RecordMessage(bytes int) (mayCopy bool) {
	s.traffic.message += float64(bytes)
	return s.messageShare < MaxCopiedMessageShare
}

// AllowDiagnostic reports whether a frame may carry a diagnostic value now, and if so counts it.
func (s *Scheduler) AllowDiagnostic() bool {
	if s.utilization > saturatedShare && s.traffic.diagnostic > maxDiagnosticShare*s.capacity.GetCellRate()*s.GetCapacityShare()*s.period.Seconds() {
		return false
	}
	s.traffic.diagnostic += diagnosticBytes
	return true
}

// RecordReceived counts a datagram of wireBytes, like RecordSent.
func (s *Scheduler) RecordReceived(wireBytes int, isInCell bool) {
	s.traffic.received += float64(wireBytes)
	if isInCell {
		s.traffic.cellReceived += float64(wireBytes)
	}
}

// control moves the interval scale toward the value at which the fullest bottleneck is just full. Loss
// alone slows nothing: on these links it is mostly random, and slowing down would only miss deadlines.
func (s *Scheduler) control(now time.Duration) {
	elapsed := now - s.periodStart
	if elapsed < s.period {
		return
	}
	t, periodCount := s.traffic, float64(elapsed)/float64(s.period)
	s.traffic, s.periodStart = traffic{}, now
	seconds := elapsed.Seconds()
	messageRate := s.linkRate
	if s.capacity.IsWired {
		messageRate, t.sent, t.received = s.capacity.GetCellRate(), t.cellSent, t.cellReceived
	}
	s.messageShare += (t.message/(messageRate*seconds) - s.messageShare) * min(seconds/meanWindow.Seconds(), 1)
	utilization := max(t.sent/GetPacedRate(s.capacity.Link), t.received/s.deliveryShare/s.linkRate) / (s.GetCapacityShare() * seconds)
	if s.capacity.TowerShare > 0 {
		up, down := t.sent*s.deliveryShare+t.cellReceived/s.deliveryShare, t.received/s.deliveryShare+t.cellSent*s.deliveryShare
		if s.capacity.IsWired {
			up, down = t.received, t.sent
		}
		utilization = max(utilization, max(up, down)/(s.getTowerShare()*s.GetCapacityShare()*seconds))
		s.towerRate += (max(up, down)/seconds - s.towerRate) * min(seconds/meanWindow.Seconds(), 1)
	}
	s.utilization += (utilization - s.utilization) * min(periodCount/2, 1)
	previousShare := s.GetCapacityShare()
	s.estimator.update(now, s.utilization*previousShare, max(t.sent, t.received)/seconds)
	s.shareLimit = s.nextShareLimit
	change := previousShare / s.GetCapacityShare()
	s.utilization *= change
	// A full link's meter cannot read more than its rate, so only the queue shows by how much the demand exceeds that.
	utilization *= 1 + queueGain*s.estimator.getQueue(now).Seconds()/drainTime.Seconds()
	// A burst of one period is no reason to speed up by much.
	// With less capacity frames are rarer, and the peers react that much later.
	factor := math.Pow(max(utilization, minUsableShare), intervalScaleGain*s.GetCapacityShare()*periodCount)
	// Only copies and missing capacity make an interval longer than reserved. Any other overload is the offers' doing.
	limit := s.copyCount / s.GetCapacityShare()
	s.intervalScale = min(max(s.intervalScale*factor*change, MinIntervalScale, s.floor), limit)
}
