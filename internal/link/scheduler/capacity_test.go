package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	nominalRate    fleet.BitRate = 1_000_000
	usualRoundTrip               = 100 * time.Millisecond
	delayTolerance               = 25 * time.Millisecond
)

// delaySample is an acknowledgement on its way to a sender.
type delaySample struct {
	sender *Scheduler
	excess time.Duration
	isLost bool
}

// bottleneck is a FIFO queue that greedy senders share. Each takes it to have nominalRate.
type bottleneck struct {
	// capacityShare of nominalRate exists, and addedDelay does not depend on the load.
	capacityShare float64
	addedDelay    time.Duration
	// jitter is added to every second round trip.
	jitter     time.Duration
	isJittered bool
	// queueLimit is zero for an unbounded queue.
	queueLimit time.Duration

	senders        []*Scheduler
	samples        clock.Queue[delaySample]
	now, busyUntil time.Duration
	// sentBytes is indexed like senders. It and maxQueue cover the last call of run.
	sentBytes []float64
	maxQueue  time.Duration
}

func (b *bottleneck) addSender() {
	const flowCount = 40
	s, index := New(Capacity{Link: nominalRate}), len(b.senders)
	s.SetLoss(0)
	b.senders, b.sentBytes = append(b.senders, s), append(b.sentBytes, 0)
	// At MinIntervalScale the flows use 80% of the nominal capacity.
	interval := getSendTime(flowCount*FrameBytes, 0.8*MinIntervalScale*GetUsableRate(nominalRate))
	for flowIndex := range time.Duration(flowCount) {
		flow := &Flow{}
		flow.Send = func(now clock.Now) {
			s.RecordSent(now.Mono, FrameBytes, false)
			b.sentBytes[index] += FrameBytes
			isLost := b.queueLimit > 0 && b.busyUntil-now.Mono > b.queueLimit
			if !isLost {
				b.busyUntil = max(b.busyUntil, now.Mono) + getSendTime(FrameBytes, b.capacityShare*nominalRate.BytesPerSecond())
			}
			b.maxQueue = max(b.maxQueue, b.busyUntil-now.Mono)
			b.samples.Push(b.busyUntil+b.addedDelay+usualRoundTrip, delaySample{s, b.busyUntil - now.Mono + b.addedDelay, isLost})
			spacing := clock.Scale(interval, s.GetIntervalScale())
			s.Schedule(flow, now.Mono+spacing, spacing)
		}
		s.Schedule(flow, b.now+interval*flowIndex/flowCount, interval)
	}
}

// run advances the time, and returns the share of the bottleneck that each sender has used.
func (b *bottleneck) run(duration time.Duration) (shares []float64) {
	clear(b.sentBytes)
	b.maxQueue = 0
	for end := b.now + duration; b.now < end; b.now += time.Millisecond {
		for b.samples.GetNextTime() <= b.now {
			_, sample := b.samples.Pop()
			sample.sender.RecordFate(b.now-usualRoundTrip-sample.excess, sample.isLost)
			if !sample.isLost {
				if b.isJittered = !b.isJittered; b.isJittered {
					sample.excess += b.jitter
				}
				sample.sender.RecordDelay(usualRoundTrip+sample.excess, sample.excess, delayTolerance)
			}
		}
		for _, s := range b.senders {
			s.Run(clock.Now{Mono: b.now})
		}
	}
	for _, bytes := range b.sentBytes {
		shares = append(shares, bytes/duration.Seconds()/(b.capacityShare*nominalRate.BytesPerSecond()))
	}
	return shares
}

func (b *bottleneck) requireShortQueue(t *testing.T) {
	t.Helper()
	if b.maxQueue > 2*usualRoundTrip {
		t.Errorf("the queue reached %v at a capacity share of %g, expected at most two round trips", b.maxQueue, b.capacityShare)
	}
}

func TestSendRateConvergesToASlowBottleneckAndRecovers(t *testing.T) {
	for _, capacityShare := range []float64{0.5, 0.25, 0.1} {
		b := &bottleneck{capacityShare: 1}
		b.addSender()
		b.run(5 * time.Second)
		usualShare := b.run(5 * time.Second)[0]
		b.capacityShare = capacityShare
		b.run(30 * time.Second)
		require.InDelta(t, 0.92, b.run(time.Minute)[0], 0.08, fmt.Sprint("the used share of a bottleneck of ", capacityShare))
		b.requireShortQueue(t)
		b.capacityShare = 1
		b.run(capacityRecoveryTime + 2*time.Second)
		require.EqualValues(t, 1, b.senders[0].GetCapacityShare(), "the estimate after the recovery")
		require.InDelta(t, usualShare, b.run(time.Second)[0], 0.01, "the used share after the recovery")
	}
}

func TestFullQueueIsNotTakenForAFixedDelay(t *testing.T) {
	b := &bottleneck{capacityShare: 0.1, queueLimit: 400 * time.Millisecond}
	b.addSender()
	b.run(10 * time.Second)
	require.InDelta(t, 0.92, b.run(time.Minute)[0], 0.08, "the used share of the bottleneck")
	b.requireShortQueue(t)
}

func TestLateSenderGetsAFairShareOfTheBottleneck(t *testing.T) {
	for _, capacityShare := range []float64{0.5, 0.25} {
		b := &bottleneck{capacityShare: capacityShare}
		for range 2 {
			b.addSender()
			b.run(30 * time.Second)
		}
		for _, share := range b.run(2 * time.Minute) {
			require.InDelta(t, 0.47, share, 0.06, fmt.Sprint("a sender's share of a bottleneck of ", capacityShare))
		}
		b.requireShortQueue(t)
	}
}

func TestFixedDelayBecomesTheBaselineUntilItEnds(t *testing.T) {
	b := &bottleneck{capacityShare: 1}
	b.addSender()
	b.run(5 * time.Second)
	usualShare := b.run(5 * time.Second)[0]
	b.addedDelay = 300 * time.Millisecond
	b.run(5 * time.Second)
	require.InDelta(t, usualShare, b.run(5 * time.Second)[0], 0.01, "the used share with a fixed delay")
	b.addedDelay = 0
	b.run(time.Second)
	require.InDelta(t, 0, b.senders[0].estimator.baseline.Seconds(), delayTolerance.Seconds(), "the baseline after the delay")
}

func TestGuaranteeKeepsTheCapacityUntilAQueueOverflowsOrGrows(t *testing.T) {
	for name, test := range map[string]struct {
		bottleneck
		isDecreased bool
	}{
		"jitter without loss": {bottleneck{capacityShare: 1, addedDelay: 300 * time.Millisecond, jitter: 100 * time.Millisecond}, false},
		"a short queue":       {bottleneck{capacityShare: 0.1, queueLimit: 100 * time.Millisecond}, true},
		"an unbounded queue":  {bottleneck{capacityShare: 0.1}, true},
	} {
		b, lowestShare := &test.bottleneck, 1.0
		b.addSender()
		b.senders[0].SetFloor(MinIntervalScale)
		for range 300 {
			b.run(minControlPeriod)
			lowestShare = min(lowestShare, b.senders[0].GetCapacityShare())
		}
		require.Equal(t, test.isDecreased, lowestShare < 1, "a decrease with "+name)
	}
}
