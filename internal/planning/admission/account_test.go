package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// simulateFrameRate returns the frames per second of a link on which the levels of each stream come at random
// times. A frame carries every waiting level, and leaves once the interval of any of them has passed.
func simulateFrameRate(random *rand.Rand, streams []stream) float64 {
	const frameCount = 20_000
	var elapsed float64
	gaps := make([]float64, len(streams))
	for range frameCount {
		for index, s := range streams {
			gaps[index] = max(random.ExpFloat64()/s.levelRate, 1/s.maxRate)
		}
		elapsed += slices.Min(gaps)
	}
	return frameCount / elapsed
}

func TestFrameRateBoundIsCloseAboveASimulatedLink(t *testing.T) {
	const samplingError = 0.02
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		streams  []stream
		maxRatio float64
	}{
		"rare levels":               {[]stream{{maxRate: 100, levelRate: 2}}, 1.05},
		"a level in each interval":  {slices.Repeat([]stream{{maxRate: 16, levelRate: 4}}, 4), 1.05},
		"a saturated link":          {slices.Repeat([]stream{{maxRate: 16.1, levelRate: 4}}, 100), 1.07},
		"one fast among slow ones":  {append(slices.Repeat([]stream{{maxRate: 10, levelRate: 3}}, 100), stream{maxRate: 200, levelRate: 4}), 1.25},
		"three different intervals": {[]stream{{maxRate: 10, levelRate: 8}, {maxRate: 40, levelRate: 5}, {maxRate: 20, levelRate: 12}}, 1.4},
	} {
		var set streamSet
		for _, s := range c.streams {
			set = set.add(s)
		}
		if bound, simulated := set.boundFrameRate(1), simulateFrameRate(random, c.streams); !(bound > simulated*(1-samplingError) && bound < simulated*c.maxRatio) {
			t.Errorf("%s: the bound is %g frames per second, and the simulated rate %g", name, bound, simulated)
		}
		for _, s := range c.streams {
			set = set.add(stream{s.maxRate, -s.levelRate})
		}
		if len(set) > 0 {
			t.Errorf("%s: %v remains after every stream is removed", name, set)
		}
	}
}
