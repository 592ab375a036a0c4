package linkstate

import (
	"math"
	"time"
)

// A delay that still grows by riseStepRatio after minSlowRiseTime is neither the onset of a fault nor a queue, which fills sooner.
const riseStepRatio, minSlowRiseTime = 1.3, 15 * time.Second

// delaySwing remembers the peak of a delay that rises and falls, since a plan from a trough must cover the next peak. A
// fault ends at once and for good, and must then be forgotten. So a peak counts only for a multiple of the time that its
// rise or its fall took, or of the time after which it has returned before.
type delaySwing struct {
	// The peaks and lowest are in seconds above floor, the link's usual delay when the swing began. pastPeak is the
	// highest that was followed by a fall, and so is no queue that still grows.
	floor, peak, pastPeak, lowest float64
	// highAt is the time of the last sample near the peak. The later ones have fallen to lowest, from fallStartAt on.
	highAt, fallStartAt time.Duration
	// The peak last grew by riseStepRatio, to risePeak, riseTime after startedAt.
	risePeak            float64
	startedAt, riseTime time.Duration
	// sustained is the highest delay above floor that round trips have had for half of their own time.
	sustained float64
	// noise is how far above floor the usual jitter reaches.
	noise float64
	// meanChange is the mean difference of consecutive round trips, as a share of the peak.
	meanChange float64
	// lifetime is for how long after highAt the peak counts.
	lifetime time.Duration
}

// addSample takes the seconds of a round trip beyond its nominal time. Up to usualLimit above usual, they start no swing.
// sustainedSeconds is the part of them that a round trip had too that ended well before.
func (w *delaySwing) addSample(now time.Duration, seconds, sustainedSeconds, usual, usualLimit float64) {
	age := now - w.highAt
	if w.peak == 0 || age > max(w.lifetime, maxReturnTime) {
		*w = delaySwing{}
		if excess := seconds - usual; excess > usualLimit {
			*w = delaySwing{floor: usual, peak: excess, lowest: excess, highAt: now, risePeak: excess, startedAt: now, sustained: sustainedSeconds - usual}
		}
		return
	}
	excess := seconds - w.floor
	w.sustained = max(w.sustained, sustainedSeconds-w.floor)
	switch {
	case excess >= highPeakRatio*w.peak:
		if w.lowest < lowPeakRatio*w.peak {
			w.extendLifetime(returnLifetimeRatio * age)
			w.startedAt, w.riseTime = now, 0
		}
		if excess > riseStepRatio*w.risePeak {
			w.risePeak, w.riseTime = excess, now-w.startedAt
		}
		w.peak, w.lowest, w.highAt, w.fallStartAt = max(w.peak, excess), excess, now, 0
	case w.fallStartAt == 0:
		w.lowest, w.fallStartAt = excess, now
		if w.riseTime > minSlowRiseTime {
			w.extendLifetime(returnLifetimeRatio * w.riseTime)
		}
	case excess < w.lowest-minFallRatio*w.peak:
		// Only a sample on the way down shows that the fall is gradual.
		if excess > max(minFallRatio*w.peak, w.noise) && excess < lowPeakRatio*w.peak {
			w.extendLifetime(fallLifetimeRatio * (now - w.fallStartAt))
		}
		w.lowest = excess
	}
}

func (w *delaySwing) extendLifetime(lifetime time.Duration) {
	// The link's history covers jitter, and shows sooner that it has ended. A stall delays one round trip, and not each.
	if w.meanChange < maxSwingChange && w.sustained >= lowPeakRatio*w.peak {
		w.pastPeak, w.lifetime = w.peak, min(max(w.lifetime, lifetime), maxSwingLifetime)
	}
}

// addChange takes the difference of the last two round trips, in seconds. A single step weighs little.
func (w *delaySwing) addChange(change float64) {
	if w.peak > 0 {
		w.meanChange += (min(math.Abs(change)/w.peak, maxCountedChange) - w.meanChange) / changeMemory
	}
}

// getExcess returns by how much the peak exceeds classMean while it counts, and else zero.
func (w *delaySwing) getExcess(now time.Duration, classMean float64) float64 {
	if w.lifetime == 0 || now-w.highAt > w.lifetime {
		return 0
	}
	return max(w.floor+w.pastPeak-classMean, 0)
}

// updateSwing takes the link's newest round trip, which was sent by a station without a queue of its own. It reports
// whether that starts a possible swing.
func (d *linkDelay) updateSwing(now, elapsed time.Duration, class moments, deviation, tolerance float64) (hasStarted bool) {
	// A slow swing soon raises the mean and the deviation of the class, but not the difference of consecutive samples.
	usual := class.mean
	if len(d.history.samples) >= historyLength/4 {
		usual, deviation = min(usual, d.history.median), min(deviation, d.history.jitter/usualJitterDeviations)
	}
	d.swing.addChange(d.recentExcesses[0] - d.recentExcesses[1])
	hadPeak := d.swing.peak > 0
	// The frames that one stall has held arrive together.
	excess, sustained, isSeparate := d.recentExcesses[0], usual, now-elapsed/2 >= d.referenceAt
	if isSeparate {
		sustained = class.mean + min(excess, d.referenceExcess)
	}
	if isSeparate || highPeakRatio*excess > d.referenceExcess {
		d.referenceAt, d.referenceExcess = now, excess
	}
	// One slow round trip is jitter.
	d.swing.addSample(now, class.mean+min(excess, d.recentExcesses[1]), sustained, usual, tolerance+outlierDeviations*deviation)
	d.swing.noise = jitterDeviations * deviation
	return !hadPeak && d.swing.peak > 0
}
