package link

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// clockSampleLifetime bounds the drift of a sample, and how long a peer's past error lingers.
	clockSampleLifetime = 30 * time.Second
	offsetCacheTime     = 200 * time.Millisecond
	// minClockQuorum peers are needed before a station tells others that its own clock is off.
	minClockQuorum = 3
)

// getEpoch returns the Unix time at monotonic time zero. Clocks are compared by epoch, so a step of
// the local clock shows at once, without a new sample.
func getEpoch(now clock.Now) time.Duration { return time.Duration(now.Wall.UnixNano()) - now.Mono }

// peerClock is a peer's wall clock, as an epoch of the local monotonic clock.
type peerClock struct {
	isValid   bool
	sampledAt time.Duration
	epoch     time.Duration
	// offset is how far the peer finds its own clock to be from its peers'.
	offset time.Duration
}

func newPeerClock(now clock.Now, sample wire.ClockSample, roundTrip time.Duration) peerClock {
	return peerClock{
		isValid: true, sampledAt: now.Mono,
		epoch:  time.Duration(sample.UnixMillis)*time.Millisecond + roundTrip/2 - now.Mono,
		offset: time.Duration(sample.OffsetMillis) * time.Millisecond,
	}
}

// offsetEstimate caches the peers' epochs, sorted.
type offsetEstimate struct {
	validUntil     time.Duration
	raw, corrected []time.Duration
}

func (t *Transport) refreshOffset(now clock.Now) *offsetEstimate {
	e := &t.offset
	if now.Mono < e.validUntil {
		return e
	}
	e.validUntil, e.raw, e.corrected = now.Mono+offsetCacheTime, e.raw[:0], e.corrected[:0]
	for _, l := range t.links {
		if c := &l.peerClock; c.isValid && now.Mono-c.sampledAt < clockSampleLifetime {
			e.raw, e.corrected = append(e.raw, c.epoch), append(e.corrected, c.epoch-c.offset)
		}
	}
	slices.Sort(e.raw)
	slices.Sort(e.corrected)
	return e
}

// getMedianOffset returns the local clock minus the median of sorted epochs. Where the median is an
// interval, it takes the point nearest to the local clock.
func getMedianOffset(now clock.Now, epochs []time.Duration) time.Duration {
	own := getEpoch(now)
	return own - min(max(own, epochs[(len(epochs)-1)/2]), epochs[len(epochs)/2])
}

// GetClockOffset returns the local clock minus the peers' clocks, or zero with no sample. Each
// peer's own offset is taken out first: a station whose only peer is a relay with a wrong clock
// must not conclude that its own clock is wrong.
func (t *Transport) GetClockOffset(now clock.Now) time.Duration {
	if epochs := t.refreshOffset(now).corrected; len(epochs) > 0 {
		return getMedianOffset(now, epochs)
	}
	return 0
}

// sampleClock derives its offset from raw clocks only, so that no estimate feeds back into itself.
func (t *Transport) sampleClock(now clock.Now) wire.ClockSample {
	sample := wire.ClockSample{UnixMillis: now.Wall.UnixMilli()}
	if epochs := t.refreshOffset(now).raw; len(epochs) >= minClockQuorum {
		sample.OffsetMillis = getMedianOffset(now, epochs).Milliseconds()
	}
	return sample
}
