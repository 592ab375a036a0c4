package link

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/wire"
)

func readOffsetClock(mono, offset time.Duration) clock.Now {
	return clock.Now{Mono: mono, Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(mono + offset)}
}

// addOffsetSample gives t a new peer, whose sample is read between the two directions of a round trip.
func addOffsetSample(t *Transport, sample wire.ClockSample, readAt, outbound, inbound time.Duration) {
	l := &Link{}
	l.peerClock.addSample(readOffsetClock(readAt+inbound, 0), sample, outbound+inbound)
	t.links = append(t.links, l)
}

// The station's only peer is a relay with any clock. The relay's other peers have exact clocks.
func TestDelayNeverAddsToClockOffset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxDelay, readAt = 5 * time.Second, time.Minute
		drawDuration := func(label string, low, high time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(low), int64(high)).Draw(t, label))
		}
		var relay, station Transport
		var widestRoundTrip time.Duration
		for range rapid.IntRange(minClockQuorum, 7).Draw(t, "peer count") {
			outbound, inbound := drawDuration("outbound", 0, maxDelay), drawDuration("inbound", 0, maxDelay)
			addOffsetSample(&relay, wire.ClockSample{UnixMillis: readOffsetClock(readAt, 0).Wall.UnixMilli()}, readAt, outbound, inbound)
			widestRoundTrip = max(widestRoundTrip, outbound+inbound)
		}
		sample := relay.sampleClock(readOffsetClock(readAt+maxDelay, drawDuration("relay offset", -time.Hour, time.Hour)))
		outbound, inbound := drawDuration("outbound", 0, maxDelay), drawDuration("inbound", 0, maxDelay)
		addOffsetSample(&station, sample, readAt+maxDelay, outbound, inbound)

		actual := drawDuration("station offset", -time.Minute, time.Minute)
		proven, hasQuorum := station.GetClockOffset(readOffsetClock(readAt+2*maxDelay, actual))
		if !hasQuorum || proven < min(actual, 0) || proven > max(actual, 0) {
			t.Fatalf("offset %v with quorum %t, expected a quorum and an offset from 0 to %v", proven, hasQuorum, actual)
		}
		if limit := widestRoundTrip + outbound + inbound + 4*clockSlack; (actual - proven).Abs() > limit {
			t.Fatalf("offset %v, expected within %v of %v", proven, limit, actual)
		}
	})
}

func TestOneWrongPeerIsNoQuorum(t *testing.T) {
	var station Transport
	addOffsetSample(&station, wire.ClockSample{UnixMillis: readOffsetClock(0, 2*time.Second).Wall.UnixMilli()}, 0, 0, 0)
	if offset, hasQuorum := station.GetClockOffset(readOffsetClock(0, 0)); offset > -time.Second || hasQuorum {
		t.Errorf("against one peer: offset %v with quorum %t, expected about -2s without", offset, hasQuorum)
	}
	addOffsetSample(&station, wire.ClockSample{UnixMillis: readOffsetClock(0, 0).Wall.UnixMilli()}, 0, 0, 0)
	if offset, _ := station.GetClockOffset(readOffsetClock(time.Second, 0)); offset != 0 {
		t.Errorf("with a second peer that agrees: offset %v, expected 0", offset)
	}
}
