package prediction

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const testDelay = 0.03

// makeGroup spreads memberCount like members over relayCount relays.
func makeGroup(relayCount, memberCount int, crossing Crossing, interval float64) *Group {
	g := &Group{}
	for range relayCount {
		g.Relays = append(g.Relays, Relay{Crossing: crossing, Interval: interval, PeerInterval: interval})
	}
	for index := range memberCount {
		g.Members = append(g.Members, Member{Crossing: crossing, Relay: index % relayCount})
	}
	return g
}

func TestLevelTakesTwoHopsThroughOneRelayAndThreeThroughSeveral(t *testing.T) {
	for relayCount, hopCount := range map[int]float64{1: 2, 2: 3, 5: 3} {
		sample := makeGroup(relayCount, 10, Crossing{Delay: testDelay}, 1e-9).Sample(scheduler.Loss{})
		require.InDelta(t, hopCount*2*testDelay, sample.Mean, 1e-6, "the mean")
		require.InDelta(t, 0, sample.Deviation+sample.Waiting, 1e-6, "the deviation and the waiting")
	}
}

func TestOneMemberWaitsHalfAnIntervalAndOneMoreForEachLostFrame(t *testing.T) {
	const interval = 0.05
	for _, loss := range []float64{0, 0.2, 0.5} {
		sample := makeGroup(1, 1, Crossing{Delay: testDelay}, interval).Sample(scheduler.Loss{Probability: loss})
		// Each of two hops has a geometric number of lost frames. Only the relay's has a uniform wait too, since the other is a reply.
		waiting, deviation := interval*(0.5+2*loss/(1-loss)), interval*math.Sqrt(1.0/12+2*loss/(1-loss)/(1-loss))
		require.InDelta(t, 4*testDelay+waiting, sample.Mean, 4*sample.Error, "the mean")
		require.InDelta(t, waiting, sample.Waiting, 4*sample.Error, "the waiting")
		require.InDelta(t, deviation, sample.Deviation, 0.25*deviation, "the deviation")
	}
}

func TestWiredRelaysAddNoLoss(t *testing.T) {
	const interval, loss = 0.05, 0.36
	buildGroup := func(isMemberWired bool) *Group {
		g := makeGroup(2, 1, Crossing{Delay: testDelay, IsWired: true}, interval)
		g.Members[0].IsWired = isMemberWired
		return g
	}
	lossFreeMean := buildGroup(true).Sample(scheduler.Loss{}).Mean
	for _, fade := range []time.Duration{0, 300 * time.Millisecond} {
		require.InDelta(t, lossFreeMean, buildGroup(true).Sample(scheduler.Loss{Probability: loss, Fade: fade}).Mean, 0.005, "the mean without a radio link")
	}
	// One radio link loses 0.2 of the frames in each direction.
	g := buildGroup(false)
	g.Relays = g.Relays[:1]
	sample := g.Sample(scheduler.Loss{Probability: loss})
	require.InDelta(t, interval*(0.5+2*0.2/0.8), sample.Waiting, 4*sample.Error, "the waiting with one radio link")
}

func TestLossFreeLevelTakesAtLeastTheLongestFrameSpacing(t *testing.T) {
	const interval, slack = 0.08, 0.11
	g := makeGroup(1, 2, Crossing{Delay: 0.001}, interval)
	g.Members[0].Slack = slack
	require.InDelta(t, interval+slack+0.0005, g.SampleLossFree().Mean, 0.0005, "the mean")
}

func TestLevelWaitsForTheSlowestMember(t *testing.T) {
	const interval, memberCount = 0.05, 20
	// The maximum of n uniform waits has a mean of n/(n+1).
	const expected = interval * memberCount / (memberCount + 1)
	sample := makeGroup(1, memberCount, Crossing{Delay: testDelay}, interval).Sample(scheduler.Loss{})
	require.InDelta(t, 4*testDelay+expected, sample.Mean, 4*sample.Error, "the mean")
}

func TestLossAndFadesOnlySlowLevels(t *testing.T) {
	g, previous := makeGroup(3, 20, Crossing{Delay: testDelay, Deviation: 0.005, Sync: 0.005}, 0.02), 0.0
	for _, loss := range []scheduler.Loss{{}, {Probability: 0.1}, {Probability: 0.3}, {Probability: 0.3, Fade: 200 * time.Millisecond}, {Probability: 0.3, Fade: time.Second}} {
		sample := g.Sample(loss)
		require.Equal(t, sample, g.Sample(loss), "a second sample")
		if !(sample.Mean > previous) {
			t.Fatalf("%+v: the mean is %g, after %g", loss, sample.Mean, previous)
		}
		previous = sample.Mean
	}
	for _, loss := range []scheduler.Loss{{Probability: 1}, {Probability: 1, Fade: time.Second}} {
		if mean := g.Sample(loss).Mean; !(mean > 1) || math.IsInf(mean, 0) {
			t.Errorf("%+v: the mean is %g", loss, mean)
		}
	}
}

func TestScaleIntervalsAgreesWithASampleAtTheScaledInterval(t *testing.T) {
	crossing, loss := Crossing{Delay: testDelay, Deviation: 0.005}, scheduler.Loss{Probability: 0.2}
	for _, factor := range []float64{0.5, 2} {
		expected := makeGroup(2, 10, crossing, 0.04*factor).Sample(loss).Mean
		require.InDelta(t, expected, makeGroup(2, 10, crossing, 0.04).Sample(loss).ScaleIntervals(factor).Mean, 0.1*expected, "the scaled mean")
	}
}

func TestBoundIsAboveTheSampleWithoutLoss(t *testing.T) {
	link := fleet.Link{Rate: 256_000, Delay: 30 * time.Millisecond}
	for _, class := range []wire.ClassDelay{{}, {SampleCount: 255, Sync: time.Millisecond}, {SampleCount: 5, Mean: 20 * time.Millisecond, Deviation: 12 * time.Millisecond, Sync: 80 * time.Millisecond}} {
		for _, size := range [][2]int{{1, 2}, {1, 64}, {4, 8}, {16, 64}} {
			t.Run(fmt.Sprint(class, size), func(t *testing.T) {
				c, relayCount := NewCrossing(link, class), size[0]
				tail := NewTail(size[1], 10_000)
				bound := tail.BoundRoundTrip(c, c)
				if relayCount > 1 {
					bound += tail.BoundHop(c, c)
				}
				if mean := makeGroup(relayCount, size[1], c, 1e-9).Sample(scheduler.Loss{}).Mean; mean > bound || bound > 3*mean {
					t.Errorf("the bound is %g for a sample of %g", bound, mean)
				}
				if NewTail(size[1], 10).BoundRoundTrip(c, c) <= tail.BoundRoundTrip(c, c) {
					t.Error("the bound for few rounds is not above that for many")
				}
			})
		}
	}
}

func TestPredictedGoIsTheShareOfThresholdsThatIsReached(t *testing.T) {
	predictGo := func(level LevelTime, seconds float64) float64 {
		return level.PredictGo(100, Cutoffs{Slack: math.Inf(1), Last: seconds})
	}
	level := LevelTime{Mean: 0.2, Deviation: 0.05}
	for seconds, expected := range map[float64]float64{-1: 0, 0: 0, 5: 0.25, 10: 0.5, 40: 1} {
		require.InDelta(t, expected, predictGo(level, seconds), 0.01, "the GO probability")
	}
	for seconds := 1.0; seconds < 40; seconds++ {
		if earlier, later := predictGo(level, seconds), predictGo(level, seconds+1); later < earlier-1e-9 {
			t.Fatalf("the GO probability falls from %g to %g after %g s", earlier, later, seconds)
		}
	}
	if predictGo(LevelTime{Mean: 0.2, Deviation: 0.2, Error: 0.02}, 21) >= predictGo(level, 21) {
		t.Error("more variation did not lower the GO probability")
	}
}

func TestSlackKeepsAFastMemberWithinTheSlowestRoundTrip(t *testing.T) {
	require.Zero(t, GetSlack(0.1, 0.2, 10, 0), "the slack of a slower member")
	lossFree, lossy := GetSlack(0.3, 0.1, 10, 0), GetSlack(0.3, 0.1, 10, 0.2)
	if 0.1+2*lossFree > 0.3+1e-9 || lossy <= 0 || lossy >= lossFree {
		t.Errorf("the slack is %g without loss and %g with it", lossFree, lossy)
	}
}

func TestFewSamplesThatAgreeDoNotShortenTheBound(t *testing.T) {
	link, tail := fleet.Link{Delay: 300 * time.Millisecond, Rate: 1_000_000}, NewTail(20, 20)
	getBound := func(sampleCount int) float64 {
		crossing := NewCrossing(link, wire.ClassDelay{Mean: 200 * time.Millisecond, Deviation: 20 * time.Millisecond, SampleCount: sampleCount})
		return tail.BoundHop(crossing, crossing)
	}
	require.InDelta(t, getBound(0), getBound(2), 1e-9, "the bound after 2 samples")
	require.InDelta(t, 1.1, getBound(200), 0.05, "the bound after 200 samples")
}
