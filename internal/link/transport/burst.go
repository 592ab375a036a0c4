package transport

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// burst is the probes with which a relay's scheduler tests the capacity of its cell.
type burst struct {
	// links is empty unless a burst is in progress.
	links []*Link
	// frameCount is the number of probes that are left to send.
	frameCount int
	// endAt is clock.Never until the last is sent.
	startAt, endAt, timeoutAt time.Duration
}

// burstSample is the link's part of the round trip of a frame that was sent at sentAt.
type burstSample struct{ sentAt, delay time.Duration }

// burstSamples holds what one primary path has measured of burst, which is nil unless the path takes part in one.
type burstSamples struct {
	burst       *burst
	first, last burstSample
	// isComplete means that the last probe or a later frame is acknowledged.
	isComplete bool
	// The link has sent sentCount probes from firstCounter on. Bit i of arrived is set if firstCounter+i has arrived.
	firstCounter, arrived uint64
	sentCount             int
}

// updateBurst starts the burst that the scheduler requests, or reports its result.
func (t *Transport) updateBurst(now time.Duration) {
	if len(t.burst.links) > 0 {
		t.reviewBurst(now)
	} else if frameCount := t.scheduler.TakeBurstRequest(); frameCount > 0 {
		t.startBurst(now, frameCount)
	}
}

func (t *Transport) startBurst(now time.Duration, frameCount int) {
	links := slices.DeleteFunc(slices.Clone(t.links), func(l *Link) bool { return !l.role.IsInCell || !l.HasSession() || l.liveness.isSuspected })
	if len(links) == 0 {
		t.scheduler.RecordBurst(now, scheduler.BurstResult{})
		return
	}
	slices.SortStableFunc(links, func(a, b *Link) int { return cmp.Compare(b.peer.Link.Rate, a.peer.Link.Rate) })
	links = links[:min(len(links), frameCount/minLinkBurstFrames)]
	t.burst = burst{links: links, frameCount: min(frameCount, maxLinkBurstFrames*len(links)), startAt: now, endAt: clock.Never}
	for _, l := range links {
		t.burst.timeoutAt = max(t.burst.timeoutAt, now+burstTimeout+2*l.paths.active.roundTrip)
		l.paths.all[0].burst = burstSamples{burst: &t.burst, firstCounter: t.sessions.GetNextCounter(l.peer.ID)}
		l.pacer.wakeBy(now, maxProbeInterval)
	}
}

// reviewBurst ends the burst once half of its links have acknowledged their last probe or a later frame.
func (t *Transport) reviewBurst(now time.Duration) {
	b := &t.burst
	var rises []time.Duration
	var completeCount, sentCount, arrivedCount int
	for _, l := range b.links {
		if samples := &l.paths.all[0].burst; b.frameCount == 0 && samples.isComplete {
			completeCount++
			if span := float64(min(samples.last.sentAt, b.endAt)-samples.first.sentAt) / float64(b.endAt-b.startAt+1); span >= minBurstSpan {
				rises = append(rises, clock.Scale(samples.last.delay-samples.first.delay, 1/span))
			}
			sentCount, arrivedCount = sentCount+samples.sentCount, arrivedCount+bits.OnesCount64(samples.arrived<<(64-samples.sentCount))
		}
	}
	var result scheduler.BurstResult
	if 2*completeCount >= len(b.links) && len(rises) > 0 {
		slices.Sort(rises)
		result = scheduler.BurstResult{Duration: b.endAt - b.startAt, Rise: rises[len(rises)/2], ArrivalRatio: float64(arrivedCount) / float64(max(sentCount, 1))}
	} else if now < b.timeoutAt && completeCount < len(b.links) {
		return
	}
	t.scheduler.RecordBurst(now, result)
	for _, l := range b.links {
		l.paths.all[0].burst = burstSamples{}
	}
	*b = burst{}
}

// hasBurstProbe reports whether the link's next frame is a probe of a burst.
func (l *Link) hasBurstProbe() bool {
	s := &l.paths.all[0].burst
	return s.burst != nil && s.burst.frameCount > 0 && s.sentCount < maxLinkBurstFrames && l.transport.sessions.IsEstablished(l.peer.ID)
}

func (s *burstSamples) recordProbe(now time.Duration) (isLast bool) {
	s.sentCount, s.isComplete = s.sentCount+1, false
	if s.burst.frameCount--; s.burst.frameCount == 0 {
		s.burst.endAt = now
	}
	return s.burst.frameCount == 0
}

// recordSample takes a full acknowledgement, and the round trip of its largest counter.
func (s *burstSamples) recordSample(ack *wire.Ack, sentAt time.Duration, sample RoundTrip) {
	if s.burst == nil || ack.Largest < s.firstCounter {
		return
	}
	index := ack.Largest - s.firstCounter
	s.arrived |= bits.Reverse64(uint64(ack.Earlier)<<1|1) >> (63 - min(index, 63))
	s.isComplete = index+1 >= uint64(s.sentCount)
	// A later frame may be acknowledged in place of the last probe, and still meets the same queue.
	if sentAt-s.burst.endAt > burstTail {
		return
	}
	s.last = burstSample{sentAt, sample.Elapsed - sample.Nominal - sample.HostDelay}
	s.first = cmp.Or(s.first, s.last)
}
