package linkstate

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeakCountsOnlyWhileItMayReturn(t *testing.T) {
	const peak, usualLimit = 0.4, 0.03
	pulse := func(start, end, seconds float64) float64 {
		if seconds >= start && seconds < end {
			return 1
		}
		return 0
	}
	for name, test := range map[string]struct {
		getShare func(seconds float64) float64
		// The peak counts at coveredAt, unless that is zero, and no longer at forgottenAt.
		coveredAt, forgottenAt float64
	}{
		"one fault":            {func(s float64) float64 { return pulse(1, 20, s) }, 0, 21},
		"two faults far apart": {func(s float64) float64 { return pulse(1, 20, s) + pulse(80, 100, s) }, 0, 101},
		"the first slow swing": {func(s float64) float64 { return pulse(0, 40, s) * (1 - math.Cos(s*math.Pi/20)) / 2 }, 53, 90},
		"steps that recur":     {func(s float64) float64 { return pulse(0, 30, s) * pulse(0, 6, math.Mod(s, 12)) }, 36, 50},
		"stalls that recur":    {func(s float64) float64 { return pulse(0, 32, s) * pulse(0, 0.5, math.Mod(s, 15)) }, 0, 31},
		"peaks that grow between troughs": {func(s float64) float64 {
			return pulse(0, 24, s) * pulse(0, 2, math.Mod(s, 4)) * math.Exp2(math.Floor(s/4)-5)
		}, 0, 32},
		"rises that end at once": {func(s float64) float64 { return pulse(0, 24, s) * math.Mod(s, 12) / 12 }, 33, 60},
	} {
		var swing delaySwing
		for seconds := 0.25; seconds <= test.forgottenAt; seconds += 0.25 {
			now := time.Duration(seconds * float64(time.Second))
			delay := peak * test.getShare(seconds)
			swing.addSample(now, delay, min(delay, peak*test.getShare(seconds-0.5)), 0, usualLimit)
			switch seconds {
			case test.coveredAt:
				require.InDelta(t, peak, swing.getExcess(now, 0), peak/20, name)
			case test.forgottenAt:
				require.Zero(t, swing.getExcess(now, 0), name)
			}
		}
	}
}
