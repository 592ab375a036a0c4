package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A peer that resumes reads a frame that has waited in its socket, and acknowledges it in every frame until a newer one arrives.
func TestOneFrameThatWaitedAtAPausedPeerIsOneLongRoundTrip(t *testing.T) {
	const pause = 3 * time.Second
	p := newPair(t, 1, cellularLink, conditions{})
	sender, peer := p.ends[0], p.ends[1]
	sender.link.Measure(p.now, 32)
	p.advance(time.Minute)

	sender.link.Announce(p.now)
	p.advanceUntil("the frame is sent", time.Second, func() bool { return p.inFlight.GetNextTime() < p.now.Mono+time.Second })
	_, frame := p.inFlight.Pop()
	p.inFlight.Push(p.now.Mono+pause, frame)
	sender.isCut = true
	p.advance(pause)
	for range 8 {
		peer.link.needsFullAck = true
		peer.link.Announce(p.now)
		p.advance(100 * time.Millisecond)
	}
	require.True(t, sender.link.IsReachable(), "reachable")
	require.Less(t, sender.link.GetTimeout(), time.Second, "timeout")
}

func TestFrameToASilentMemberHasAClockSample(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	sender := p.ends[0]
	sender.link.Measure(p.now, 32)
	p.advance(time.Minute)
	sender.link.Measure(p.now, 8)
	p.advanceUntil("the probes are sent", 2*time.Second, func() bool { return !sender.link.IsMeasuring() })
	p.advance(200 * time.Millisecond)

	p.ends[1].isCut = true
	sender.link.Announce(p.now)
	p.advance(clockSilence + 100*time.Millisecond)
	counter := sender.countFrames()
	p.advanceUntil("the frame is sent", time.Second, func() bool { return sender.countFrames() > counter })
	require.Less(t, p.now.Mono, time.Minute+clockPeriod, "time of the frame")
	require.True(t, sender.link.getSentFrame(counter).hasClock, "hasClock")
}
