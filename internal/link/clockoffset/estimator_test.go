package clockoffset

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	_ "github.com/pelham-grid/gonogo/internal/testbed/fixedseed"
)

const tolerance = 20 * time.Millisecond

func readClock(mono, offset time.Duration) clock.Now {
	return clock.Now{Mono: mono, Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(mono + offset)}
}

// samplePeers returns an estimator that has sampled one peer for each offset, at time zero.
func samplePeers(offsets ...time.Duration) *Estimator {
	var e Estimator
	for index, offset := range offsets {
		e.AddSample(readClock(0, 0), fleet.StationID(index+1), new(Estimator).MakeSample(readClock(0, offset)), 0)
	}
	return &e
}

// The station's only peer is a relay with any clock. The relay's other peers have exact clocks.
func TestDelayNeverAddsToOffset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxDelay, readAt = 5 * time.Second, time.Minute
		drawDuration := func(label string, low, high time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(low), int64(high)).Draw(t, label))
		}
		addSample := func(e *Estimator, peer int, sample Sample, readAt time.Duration) (roundTrip time.Duration) {
			outbound, inbound := drawDuration("outbound", 0, maxDelay), drawDuration("inbound", 0, maxDelay)
			e.AddSample(readClock(readAt+inbound, 0), fleet.StationID(peer), sample, outbound+inbound)
			return outbound + inbound
		}
		var relay, station Estimator
		var widestRoundTrip time.Duration
		for peer := range rapid.IntRange(quorumSize, 7).Draw(t, "peer count") {
			widestRoundTrip = max(widestRoundTrip, addSample(&relay, peer+1, Sample{UnixMillis: readClock(readAt, 0).Wall.UnixMilli()}, readAt))
		}
		sample := relay.MakeSample(readClock(readAt+maxDelay, drawDuration("relay offset", -time.Hour, time.Hour)))
		roundTrip := addSample(&station, 1, sample, readAt+maxDelay)

		actual := drawDuration("station offset", -time.Minute, time.Minute)
		offset := station.GetOffset(readClock(readAt+2*maxDelay, actual))
		if !offset.HasQuorum || offset.Proven < min(actual, 0) || offset.Proven > max(actual, 0) {
			t.Fatalf("offset %+v, expected a quorum and an offset from 0 to %v", offset, actual)
		}
		if limit := widestRoundTrip + roundTrip + tolerance; (actual - offset.Proven).Abs() > limit {
			t.Fatalf("offset %v, expected within %v of %v", offset.Proven, limit, actual)
		}
	})
}

func TestOneWrongPeerIsNoQuorum(t *testing.T) {
	if offset := samplePeers(2 * time.Second).GetOffset(readClock(0, 0)); offset.Proven > -time.Second || offset.HasQuorum {
		t.Errorf("against one peer: offset %+v, expected about -2s without a quorum", offset)
	}
	if offset := samplePeers(2*time.Second, 0).GetOffset(readClock(0, 0)); offset.Proven != 0 {
		t.Errorf("with a second peer that agrees: offset %v, expected 0", offset.Proven)
	}
}

func TestStepShowsLongAfterLastSample(t *testing.T) {
	const idleTime, step = time.Hour, 5 * time.Second
	e := samplePeers(0, 0, 0)
	maxDrift := idleTime / driftDivisor
	if offset := e.GetOffset(readClock(idleTime, step)); !offset.HasQuorum || offset.IsFresh || offset.Proven < step-maxDrift-tolerance {
		t.Errorf("offset %+v after a step of %v, expected an old quorum that shows it", offset, step)
	}
	if offset := e.GetOffset(readClock(idleTime, maxDrift)); offset.Proven != 0 {
		t.Errorf("offset %v after a drift of %v, expected 0", offset.Proven, maxDrift)
	}
}

func TestFreshQuorumReplacesOldSamples(t *testing.T) {
	const step = time.Hour
	e, now := samplePeers(0, 0, 0), readClock(time.Minute, step)
	sample := Sample{UnixMillis: now.Wall.UnixMilli(), MinOffsetMillis: -1, MaxOffsetMillis: 1}
	e.AddSample(now, 9, sample, 0)
	if offset := e.GetOffset(now); offset.Proven != 0 {
		t.Errorf("offset %v after every clock stepped, expected 0", offset.Proven)
	}
	if offset := e.GetOffset(readClock(time.Minute, 0)); offset.Proven > -step+tolerance {
		t.Errorf("offset %v of a clock that did not step, expected about %v", offset.Proven, -step)
	}
}

// Whatever the clusters, a relay's members measure against one reference, so two of them that are
// far apart never both pass.
func TestTwoClustersNeverBothPass(t *testing.T) {
	const gap = 5 * time.Second
	rapid.Check(t, func(t *rapid.T) {
		offsets := rapid.SliceOfN(rapid.SampledFrom([]time.Duration{0, gap}), quorumSize+1, 9).Draw(t, "offsets")
		var member Estimator
		member.AddSample(readClock(0, 0), 1, samplePeers(offsets[1:]...).MakeSample(readClock(0, offsets[0])), 0)
		if early, late := member.GetOffset(readClock(0, 0)), member.GetOffset(readClock(0, gap)); late.Proven-early.Proven < gap-tolerance {
			t.Fatalf("the clusters have offsets %v and %v, expected them %v apart", early.Proven, late.Proven, gap)
		}
	})
}

func TestReferenceDistanceShowsAreaWithOtherTime(t *testing.T) {
	const gap, otherRelay = 5 * time.Second, 9
	for areaOffset, expected := range map[time.Duration]time.Duration{0: 0, gap: gap} {
		// The other relay's own clock is wrong in both cases, and does not count.
		e := samplePeers(0, 0)
		e.AddSample(readClock(0, 0), otherRelay, samplePeers(areaOffset, areaOffset).MakeSample(readClock(0, gap)), 0)
		if _, distance := e.GetDistances(readClock(0, 0), otherRelay); (distance - expected).Abs() > tolerance {
			t.Errorf("area offset %v: distance %v, expected %v", areaOffset, distance, expected)
		}
	}
}

func TestClockIsDisputedUnlessItsOpponentsAreOutvoted(t *testing.T) {
	const limit = 400 * time.Millisecond
	for _, gap := range []time.Duration{2 * time.Second, -2 * time.Second} {
		type peer struct {
			offset               time.Duration
			hasQuorum, isDelayed bool
		}
		agreeing, opposing := peer{}, peer{offset: gap}
		agreeingRelay, opposingRelay := peer{hasQuorum: true}, peer{offset: gap, hasQuorum: true}
		delayedRelay := peer{offset: gap, hasQuorum: true, isDelayed: true}
		for name, c := range map[string]struct {
			peers      []peer
			isDisputed bool
		}{
			"a clock against a quorum":       {[]peer{agreeing, opposingRelay}, true},
			"two clocks against a quorum":    {[]peer{agreeing, agreeing, opposingRelay}, true},
			"a quorum against a quorum":      {[]peer{agreeingRelay, opposingRelay}, true},
			"delayed samples against one":    {[]peer{delayedRelay, delayedRelay, opposingRelay}, true},
			"a clock against a clock":        {[]peer{agreeing, opposing}, false},
			"a quorum against a clock":       {[]peer{agreeingRelay, opposing}, false},
			"three clocks against a quorum":  {[]peer{agreeing, agreeing, agreeing, opposingRelay}, false},
			"a slow path with no opposition": {[]peer{delayedRelay}, false},
		} {
			var e Estimator
			for index, p := range c.peers {
				sample, roundTrip := Sample{UnixMillis: readClock(0, p.offset).Wall.UnixMilli()}, time.Duration(0)
				if p.hasQuorum {
					sample.MinOffsetMillis, sample.MaxOffsetMillis = -1, 1
				}
				if p.isDelayed {
					sample.UnixMillis, roundTrip = sample.UnixMillis-3000, 6*time.Second
				}
				e.AddSample(readClock(0, 0), fleet.StationID(index+1), sample, roundTrip)
			}
			if isDisputed := e.IsDisputed(readClock(0, 0), limit); isDisputed != c.isDisputed {
				t.Errorf("%s, gap %v: disputed %t, expected %t", name, gap, isDisputed, c.isDisputed)
			}
		}
	}
}

// A paused station reads its peer's answer late, which makes a slow clock look right.
func TestDelayedSampleHidesNoStep(t *testing.T) {
	const pauseTime, step = 3 * time.Second, -2 * time.Second
	for _, idleTime := range []time.Duration{time.Second, 20 * time.Second, 10 * time.Minute} {
		var e Estimator
		addSample := func(madeAt, outbound, inbound time.Duration) (proven time.Duration) {
			now := readClock(madeAt+inbound, step)
			e.AddSample(now, 1, Sample{UnixMillis: readClock(madeAt, 0).Wall.UnixMilli()}, outbound+inbound)
			return e.GetOffset(now).Proven
		}
		addSample(0, 60*time.Millisecond, 50*time.Millisecond)
		if proven := addSample(idleTime, 40*time.Millisecond, pauseTime); proven > step*9/10 {
			t.Errorf("idle for %v: offset %v after a delayed sample, expected about %v", idleTime, proven, step)
		}
		if proven := addSample(idleTime+maxHoldTime, 40*time.Millisecond, pauseTime); proven != 0 {
			t.Errorf("idle for %v: offset %v on a path that stays slow, expected 0", idleTime, proven)
		}
	}
}
