package survey

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// slowdown compares the levels that a relay sees with what the model gives them under the same conditions.
// It closes the loop around whatever the model and the other measurements leave out.
type slowdown struct {
	observed, predicted clock.Rate
	nextSampleAt        time.Duration
}

// RecordLevelTime takes the mean of a decision's last levels. predict runs the model, and is seldom called.
func (s *Survey) RecordLevelTime(now, observed time.Duration, predict func() time.Duration) {
	d := &s.slowdown
	if now < d.nextSampleAt {
		return
	}
	d.nextSampleAt, d.observed.Window, d.predicted.Window = now+slowdownInterval, slowdownWindow, slowdownWindow
	if predicted := predict(); predicted > 0 {
		d.observed.Add(now, float64(observed)/float64(predicted))
		d.predicted.Add(now, 1)
	}
}

// getRatio returns wire.Advert.Slowdown.
func (d *slowdown) getRatio(now time.Duration) float64 {
	if d.predicted.Window == 0 {
		return 1
	}
	return (d.observed.Get(now) + slowdownPrior) / (d.predicted.Get(now) + slowdownPrior)
}
