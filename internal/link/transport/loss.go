package transport

import (
	"math"
	"math/bits"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// spacingBucketCount buckets cover the time since a link's previous frame, in octaves from 2 ms.
const spacingBucketCount = 11

// lossEstimator fits a two-state Markov chain to the fates of a station's frames. It counts each
// fate given the previous frame's fate and spacing. Those conditional rates hold whenever frames are
// sent, so repeating more during a fade does not bias them.
type lossEstimator struct {
	// cells is indexed by spacing, and by whether the previous frame was lost.
	cells     [spacingBucketCount][2]lossCounter
	count     float64
	decayedAt time.Duration
	// last is the estimate as of lostAt, when a loss was last counted. arrivedCount frames have arrived since.
	last         scheduler.Loss
	lostAt       time.Duration
	arrivedCount int
	hasNewLoss   bool
	longFades    longFadeEstimator
}

type lossCounter struct{ count, lostCount, spacingSum float64 }

func (c *lossCounter) add(spacing time.Duration, isLost bool) {
	c.count, c.spacingSum = c.count+1, c.spacingSum+spacing.Seconds()
	if isLost {
		c.lostCount++
	}
}

func (c *lossCounter) scale(factor float64) {
	c.count, c.lostCount, c.spacingSum = c.count*factor, c.lostCount*factor, c.spacingSum*factor
}

func (e *lossEstimator) addFate(spacing time.Duration, wasLost, isLost bool) {
	cells := &e.cells[min(bits.Len64(uint64(spacing.Milliseconds()/2)), spacingBucketCount-1)]
	if wasLost {
		cells[1].add(spacing, isLost)
	} else {
		cells[0].add(spacing, isLost)
	}
	e.count++
	e.arrivedCount++
	if isLost {
		e.arrivedCount, e.hasNewLoss = 0, true
	}
}

func (e *lossEstimator) decay(now time.Duration) {
	// Old frames give way to new ones, but an idle station keeps enough for an estimate.
	minKeptCount := min(max(keptLossCount/e.last.Probability, minKeptFrames), maxKeptFrames)
	aging := math.Exp2(-float64(now-e.decayedAt) / float64(min(max(minLossHalfLife, halfLifeFades*e.last.Fade), maxLossHalfLife)))
	factor := min(max(aging, minKeptCount/max(e.count, 1)), 1)
	for bucket := range e.cells {
		e.cells[bucket][0].scale(factor)
		e.cells[bucket][1].scale(factor)
	}
	e.count, e.decayedAt = e.count*factor, now
}

// fitLoss returns the most likely loss for a correlation time in seconds, and its log-likelihood.
func (e *lossEstimator) fitLoss(correlationTime float64) (loss, likelihood float64) {
	var correlations [spacingBucketCount][2]float64
	var lostCount, weight float64
	for bucket := range e.cells {
		for previous, cell := range &e.cells[bucket] {
			if cell.count > 0 && correlationTime > 0 {
				correlations[bucket][previous] = math.Exp(-cell.spacingSum / cell.count / correlationTime)
			}
			lostCount += cell.lostCount - float64(previous)*cell.count*correlations[bucket][previous]
			weight += cell.count * (1 - correlations[bucket][previous])
		}
	}
	loss = min(max(lostCount/weight, 0), 1)
	for bucket := range e.cells {
		for previous, cell := range &e.cells[bucket] {
			correlation := correlations[bucket][previous]
			if cell.count > 0 {
				// The limits keep one stray fate from ruling a fit out.
				probability := min(max(loss+(float64(previous)-loss)*correlation, 1e-3), 1-1e-2)
				likelihood += cell.lostCount*math.Log(probability) + (cell.count-cell.lostCount)*math.Log1p(-probability)
			}
		}
	}
	return loss, likelihood
}

// estimate returns the loss and fade length that explain the fates best.
func (e *lossEstimator) estimate() scheduler.Loss {
	if e.count < minLossSamples {
		return scheduler.Loss{Probability: coldLoss}
	}
	independentLoss, independentLikelihood := e.fitLoss(0)
	if independentLoss*e.count < minLostCount {
		return scheduler.Loss{}
	}
	best, bestLikelihood := scheduler.Loss{Probability: independentLoss}, independentLikelihood+minFadeEvidence
	const shortestFade, fadeStep = 0.016, 1.2
	for correlationTime := shortestFade; independentLoss > 0 && correlationTime < outageTime.Seconds()/2; correlationTime *= fadeStep {
		if loss, likelihood := e.fitLoss(correlationTime); likelihood > bestLikelihood && loss < 1 {
			fade := correlationTime / math.Sqrt(1-loss)
			best, bestLikelihood = scheduler.Loss{Probability: loss, Fade: clock.FromSeconds(fade)}, likelihood
		}
	}
	return best
}

// countMissingLosses returns the losses that the last estimate expects among the frames that have arrived since. Fades come
// in time and not in frames, on each of linkCount links.
func (e *lossEstimator) countMissingLosses(now time.Duration, linkCount int) float64 {
	expectedCount := float64(e.arrivedCount) * e.last.Probability
	if e.last.Fade > 0 {
		expectedCount = min(expectedCount, float64(linkCount)*e.last.Probability/2*float64(now-e.lostAt)/float64(e.last.Fade))
	}
	return expectedCount
}

// LossReport is what a station has measured of the loss on all its links.
type LossReport struct {
	scheduler.Loss
	SampleCount float64
	// MayHaveEnded means that more frames have arrived in a row than is usual at Loss.
	MayHaveEnded bool
}

// MeasureLoss fits the frames' fates so far. It takes some microseconds.
func (t *Transport) MeasureLoss(now time.Duration) LossReport {
	e := &t.loss
	e.decay(now)
	loss, longFades := e.estimate(), t.measureLongFades(now)
	if t.hasLongFades {
		loss = combineLosses(loss, longFades)
	}
	linkCount := 0
	for _, l := range t.links {
		if l.role.MeasuresLoss {
			linkCount++
		}
	}
	switch {
	case e.hasNewLoss:
		e.last, e.lostAt, e.hasNewLoss = loss, now, false
	case e.countMissingLosses(now, linkCount) > lossEndAssurance:
		*e = lossEstimator{count: float64(e.arrivedCount), decayedAt: now}
		e.cells[0][0].count, loss = e.count, scheduler.Loss{}
	}
	return LossReport{Loss: loss, SampleCount: e.count, MayHaveEnded: e.countMissingLosses(now, linkCount) > lossDoubtAssurance}
}

// recordFates takes the frames of a full acknowledgement whose fate is certain: those sent before
// lostBefore, or acknowledged. Bit i of arrived is set if frame largest-i arrived. If the acknowledgement
// hasQueued, a loss may be an overflow, which more copies would only make worse.
func (l *Link) recordFates(largest, arrived uint64, next uint64, lostBefore time.Duration, hasQueued bool) {
	// Frames below the bitmap are known only if it shows that a loss burst reaches back to them.
	oldest := max(l.fateCounter, next-min(next, sentFrameCount-1))
	if largest-min(oldest, largest) > 32 && arrived>>25 != 0 {
		oldest = largest - 32
	}
	l.hasFate = l.hasFate && oldest == l.fateCounter
	for l.fateCounter = max(oldest, l.fateCounter); l.fateCounter <= largest; l.fateCounter++ {
		frame, isLost := l.getSentFrame(l.fateCounter), arrived>>(largest-l.fateCounter)&1 == 0
		if frame.isPathProbe {
			continue
		}
		if isLost && frame.sentAt >= lostBefore {
			return
		}
		// A link may have started to send only near the end of an outage of the whole station.
		isInOutage := frame.sentAt < l.transport.outageEndAt
		if l.hasFate && !isInOutage {
			if l.role.MeasuresLoss && !hasQueued {
				l.transport.loss.addFate(frame.sentAt-l.getSentFrame(l.fateCounter-1).sentAt, l.wasLost, isLost)
			}
			if l.role.IsInCell {
				l.transport.scheduler.RecordFate(frame.sentAt, isLost)
			}
			l.fates.add(0, isLost)
			if l.fates.count > lossMemory {
				l.fates.scale(0.5)
			}
		}
		l.hasFate, l.wasLost = !isInOutage, isLost
	}
}
