package transport

import (
	"math"
	"math/bits"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/scheduler"
)

// spacingBucketCount buckets cover the time since a link's previous frame, in octaves from 2 ms.
const spacingBucketCount = 11

// lossEstimator fits a two-state Markov chain to the fates of a station's frames. It counts each
// fate given the previous frame's fate and spacing. Those conditional rates hold whenever frames are
// sent, so repeating more during a fade does not bias them.
type lossEstimator struct {
	// cells is indexed by spacing, and by whether the previous frame was lost.
	cells [spacingBucketCount][2]fateCell
	count float64
	// quiet counts the frames that were sent while the station's bottlenecks were far from full.
	quiet     fateCell
	decayedAt time.Duration
	// sinceLoss is the number of frames that have arrived since one was lost.
	sinceLoss int
}

type fateCell struct{ count, lostCount, spacingSum float64 }

func (c *fateCell) add(spacing time.Duration, isLost bool) {
	c.count, c.spacingSum = c.count+1, c.spacingSum+spacing.Seconds()
	if isLost {
		c.lostCount++
	}
}

func (c *fateCell) scale(factor float64) {
	c.count, c.lostCount, c.spacingSum = c.count*factor, c.lostCount*factor, c.spacingSum*factor
}

func (e *lossEstimator) addFate(spacing time.Duration, wasLost, isLost, isQuiet bool) {
	cells := &e.cells[min(bits.Len64(uint64(spacing.Milliseconds()/2)), spacingBucketCount-1)]
	if wasLost {
		cells[1].add(spacing, isLost)
	} else {
		cells[0].add(spacing, isLost)
	}
	if e.count++; isQuiet {
		e.quiet.add(spacing, isLost)
	}
	if e.sinceLoss++; isLost {
		e.sinceLoss = 0
	}
}

func (e *lossEstimator) decay(now time.Duration) {
	// Old frames give way to new ones, but an idle station keeps enough for an estimate.
	const minKeptCount = 256
	aging := math.Exp2(-float64(now-e.decayedAt) / float64(lossHalfLife))
	getFactor := func(count float64) float64 { return min(max(min(aging, lossMemory/count), minKeptCount/count), 1) }
	factor := getFactor(max(e.count, 1))
	for bucket := range e.cells {
		e.cells[bucket][0].scale(factor)
		e.cells[bucket][1].scale(factor)
	}
	e.quiet.scale(getFactor(max(e.quiet.count, 1)))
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
			if correlation := correlations[bucket][previous]; cell.count > 0 {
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
	best, bestLikelihood := scheduler.Loss{Probability: independentLoss}, independentLikelihood+minFadeEvidence
	const shortestFade, fadeStep = 0.008, 1.2
	for correlationTime := shortestFade; independentLoss > 0 && correlationTime < outageTime.Seconds()/2; correlationTime *= fadeStep {
		if loss, likelihood := e.fitLoss(correlationTime); likelihood > bestLikelihood && loss < 1 {
			fade := correlationTime / math.Sqrt(1-loss)
			best, bestLikelihood = scheduler.Loss{Probability: loss, Fade: clock.FromSeconds(fade)}, likelihood
		}
	}
	return best
}

// LossReport is what a station has measured of the loss on all its links.
type LossReport struct {
	scheduler.Loss
	SampleCount float64
	// QuietLostCount of QuietCount frames were lost although the station's queues were short.
	QuietCount, QuietLostCount float64
	// SinceLoss is the number of frames that have arrived since one was lost.
	SinceLoss int
}

// MeasureLoss fits the frames' fates so far. It takes some microseconds.
func (t *Transport) MeasureLoss(now time.Duration) LossReport {
	e := &t.loss
	e.decay(now)
	return LossReport{Loss: e.estimate(), SampleCount: e.count, QuietCount: e.quiet.count, QuietLostCount: e.quiet.lostCount, SinceLoss: e.sinceLoss}
}

// SetLoss sets the loss for which the links send copies.
func (t *Transport) SetLoss(loss scheduler.Loss) {
	t.redundancy = scheduler.NewRedundancy(loss)
	t.scheduler.SetLoss(loss.Probability)
}

// recordFates takes the frames of a full acknowledgement whose fate is certain: those sent before
// lostBefore, or acknowledged. Bit i of arrived is set if frame largest-i arrived.
func (l *Link) recordFates(largest, arrived uint64, next uint64, lostBefore time.Duration) {
	// Frames below the bitmap are known only if it shows that a loss burst reaches back to them.
	oldest := max(l.fateCounter, next-min(next, sentFrameCount-1))
	if largest-min(oldest, largest) > 32 && arrived>>25 != 0 {
		oldest = largest - 32
	}
	l.hasFate = l.hasFate && oldest == l.fateCounter
	for l.fateCounter = max(oldest, l.fateCounter); l.fateCounter <= largest; l.fateCounter++ {
		frame, isLost := l.getSentFrame(l.fateCounter), arrived>>(largest-l.fateCounter)&1 == 0
		if isLost && frame.sentAt >= lostBefore {
			return
		}
		// A link may have started to send only near the end of an outage of the whole station.
		isInOutage := frame.sentAt < l.transport.outageEndAt
		if l.hasFate && !isInOutage {
			isQuiet := frame.isQuiet && scheduler.GetUsableRate(l.peer.Link.Rate) >= MinLossyRate
			l.transport.loss.addFate(frame.sentAt-l.getSentFrame(l.fateCounter-1).sentAt, l.wasLost, isLost, isQuiet)
			l.fates.add(0, isLost)
			if l.fates.count > lossMemory/8 {
				l.fates.scale(0.5)
			}
		}
		l.hasFate, l.wasLost = !isInOutage, isLost
	}
}
