package linkstate

import (
	"math/rand/v2"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// slowdown compares the levels that a relay sees with what the model gives them under the same conditions.
// It closes the loop around whatever the model and the other measurements leave out.
type slowdown struct {
	// steady is precise but lags. recentLow and recentHigh bound it: they are the means of the newest samples,
	// less and plus the model's deviation of one level, so only a change of the conditions moves them past it.
	steady, recentLow, recentHigh ratioMean
	// random selects the sampled levels. The first level after each slowdownInterval would be a biased sample, since one
	// frame completes many levels.
	random    rand.PCG
	levelRate clock.Rate
}

// RecordLevelTime takes the time of one level, and the mean of its decision's last levels.
// predict runs the model, and is called about once in slowdownInterval.
func (s *Monitor) RecordLevelTime(now, last, mean time.Duration, predict func() prediction.LevelTime) {
	d := &s.slowdown
	d.levelRate.Window = recentSlowdownWindow
	d.levelRate.Add(now, 1)
	if rand.New(&d.random).Float64()*d.levelRate.Get(now)*slowdownInterval.Seconds() > 1 {
		return
	}
	if predicted := predict(); predicted.Mean > 0 {
		ratio, deviation := last.Seconds()/predicted.Mean, predicted.Deviation/predicted.Mean
		d.steady.addSample(now, slowdownWindow, mean.Seconds()/predicted.Mean)
		// In fades the newest samples share one stall, so their mean varies as much as a single level.
		if s.conditions.Fade == 0 {
			d.recentLow.addSample(now, recentSlowdownWindow, ratio-deviation)
			d.recentHigh.addSample(now, recentSlowdownWindow, ratio+deviation)
		}
	}
}

// getRatio returns wire.Advert.Slowdown.
func (d *slowdown) getRatio(now time.Duration) float64 {
	steady := d.steady.getMean(now, 1)
	return min(max(steady, d.recentLow.getMean(now, steady)), d.recentHigh.getMean(now, steady))
}

// ratioMean is an exponentially weighted mean.
type ratioMean struct{ sum, count clock.Rate }

func (m *ratioMean) addSample(now, window time.Duration, ratio float64) {
	m.sum.Window, m.count.Window = window, window
	m.sum.Add(now, ratio)
	m.count.Add(now, 1)
}

// getMean includes slowdownPrior samples a second that have the value prior.
func (m *ratioMean) getMean(now time.Duration, prior float64) float64 {
	if m.count.Window == 0 {
		return prior
	}
	return (m.sum.Get(now) + slowdownPrior*prior) / (m.count.Get(now) + slowdownPrior)
}
