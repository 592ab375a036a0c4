package scheduler

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// burstTest tells a bottleneck from a delay that the station's traffic does not cause. Both give self-clocked levels the
// same round trips. But a short burst at the nominal rate queues behind a bottleneck, so its last frames take longer
// than its first, and a path that has the nominal capacity carries it unchanged.
type burstTest struct {
	state burstState
	// towerFraction is the station's part of a tower that all its relays fill.
	towerFraction float64
	// rate is the station's traffic in bytes per second when it requested the burst, and delay the excess to be tested.
	rate  float64
	delay time.Duration
	// sentBytes counts all that the station sends during the burst.
	sentBytes float64
	// nextAt is the earliest time of the next burst.
	nextAt time.Duration
	// clearedAt is when the last burst found no bottleneck, or zero. It showed that a delay of up to clearedDelay was no queue.
	clearedAt, clearedDelay time.Duration
}

type burstState uint8

const (
	burstIdle burstState = iota
	burstRequested
	burstSending
	// burstSent waits for the acknowledgements.
	burstSent
)

// request starts a test, unless one is in progress or the last one still holds.
func (b *burstTest) request(now, delay time.Duration, usedShare, bytesPerSecond float64) {
	if b.state == burstIdle && b.canTest(usedShare) && now >= b.nextAt && delay > b.getClearedDelay(now) {
		b.state, b.rate, b.delay, b.sentBytes = burstRequested, bytesPerSecond, delay, 0
	}
}

func (b *burstTest) canTest(usedShare float64) bool { return usedShare < maxBurstShare*b.towerFraction }

// defersDecrease reports whether the last burst has cleared delay, or makes it likely that the next one will.
func (b *burstTest) defersDecrease(now, delay time.Duration, usedShare float64) bool {
	return delay <= b.getClearedDelay(now) || b.wasCleared(now, clearedMemory) && b.canTest(usedShare)
}

func (b *burstTest) wasCleared(now, lifetime time.Duration) bool {
	return b.clearedAt > 0 && now-b.clearedAt < lifetime
}

func (b *burstTest) getClearedDelay(now time.Duration) time.Duration {
	if !b.wasCleared(now, clearedLifetime) {
		return 0
	}
	return b.clearedDelay
}

// TakeBurstRequest returns how many frames the station must add to its traffic as fast as the budget allows, or zero. The
// caller then calls EndBurst after the last, and RecordBurst.
func (s *Scheduler) TakeBurstRequest() (frameCount int) {
	b := &s.estimator.burst
	if b.state != burstRequested {
		return 0
	}
	b.state = burstSending
	return max(int(burstQueue.Seconds()/b.towerFraction*b.rate/FrameBytes), minBurstFrames)
}

// EndBurst ends the sending at the nominal rate.
func (s *Scheduler) EndBurst() { s.estimator.burst.state = burstSent }

// BurstResult is what the acknowledgements have shown of a burst. The zero value means that none came.
type BurstResult struct {
	// Duration is the time that the sending took, and Rise how much longer the last round trips were than the first.
	Duration, Rise time.Duration
	// ArrivalRatio is the share of its frames that arrived. A full queue drops them without a rise.
	ArrivalRatio float64
}

// RecordBurst ends a burst. If that has met no bottleneck, the nominal capacity exists.
func (s *Scheduler) RecordBurst(now time.Duration, result BurstResult) {
	e, b := &s.estimator, &s.estimator.burst
	b.state = burstIdle
	// A bottleneck that carries no more than the earlier traffic would have queued the rest for this long.
	queueTime := clock.Scale(getSendTime(b.sentBytes, b.rate)-result.Duration, b.towerFraction)
	if result.Duration == 0 || queueTime < burstQueue/2 {
		b.nextAt, b.clearedAt = now+burstRetryTime, 0
		return
	}
	if result.Rise.Abs() > max(clock.Scale(queueTime, minBurstRiseRatio), e.tolerance) || overflowRatio*result.ArrivalRatio < e.usualArrivalRatio {
		b.nextAt, b.clearedAt = now+congestionMemory, 0
		return
	}
	b.clearedAt, b.clearedDelay = now, clock.Scale(b.delay, clearedDelayRatio)
	e.share, e.undoShare, e.baseline = 1, 0, min(b.delay, e.previousDelay)
}
