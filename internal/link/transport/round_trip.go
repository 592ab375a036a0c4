package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// RoundTrip is one sample of a link.
type RoundTrip struct {
	// Nominal is what the fleet file's delays and rates explain of Elapsed.
	Elapsed, Nominal time.Duration
	// HostDelay is the part of Elapsed for which the frame and its acknowledgement waited for a processor at either end.
	HostDelay time.Duration
	// IsUndisturbed means that the frame was sent alone, by a station that was far from full. Of frames sent
	// close together the fastest is acknowledged, which would hide the jitter.
	IsUndisturbed bool
	// IsQuiet is the second of those conditions.
	IsQuiet bool
}

// sentFrame is what a link remembers of a frame until its fate is known.
type sentFrame struct {
	sentAt time.Duration
	// hostDelaySeconds is that of RecordSendDelay.
	hostDelaySeconds float32
	wireBytes        uint16
	isQuiet          bool
	hasClock         bool
	isPathProbe      bool
	paths            wire.PathSet
}

// roundTripEstimator follows the round trip of one path.
type roundTripEstimator struct {
	// roundTrip and deviation follow every sample, for timeouts.
	roundTrip, deviation          time.Duration
	sampleCount, undisturbedCount int
}

func (p *roundTripEstimator) addSample(roundTrip, nominal time.Duration) {
	const warmupSamples = 8
	// One sample from a paused peer must not inflate the timeouts for long.
	roundTrip = min(roundTrip, 4*p.roundTrip+100*time.Millisecond+nominal)
	p.sampleCount = min(p.sampleCount+1, warmupSamples)
	difference := roundTrip - p.roundTrip
	p.roundTrip += difference / time.Duration(p.sampleCount)
	p.deviation += (difference.Abs() - p.deviation) / time.Duration(max(p.sampleCount, warmupSamples/2))
}

// getAckWait returns how long an acknowledgement waits for a frame to travel in.
func (p *roundTripEstimator) getAckWait() time.Duration { return p.roundTrip / ackWaitDivisor }

// getTimeout returns the time from a frame to its acknowledgement, if that is not held back.
func (p *roundTripEstimator) getTimeout() time.Duration {
	return p.roundTrip + p.getAckWait() + p.getReorderTime() + minSpacing
}

// getReorderTime returns how much later than a frame another must be sent to rarely overtake it.
func (p *roundTripEstimator) getReorderTime() time.Duration { return 4*p.deviation + time.Millisecond }

// A round trip includes the time for which both hosts lacked a processor. Timeouts and plans must cover that time, but
// it is no sign of a queue on the link, so RoundTrip.HostDelay states it.

// SetReceiveDelay sets how long the datagram of the following calls of ReceiveOn has waited in this host.
func (t *Transport) SetReceiveDelay(delay time.Duration) { t.receiveDelay = delay }

// RecordSendDelay takes in that the datagrams of the last Transmit left this host up to delay after the time of that call.
func (t *Transport) RecordSendDelay(delay time.Duration) {
	for _, frame := range t.lastFrames {
		frame.hostDelaySeconds = float32(delay.Seconds())
	}
}
