package transport

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

func requireLoss(t *testing.T, actual, expected scheduler.Loss) {
	t.Helper()
	require.InDelta(t, expected.Probability, actual.Probability, 0.3*expected.Probability, "the loss")
	require.InDelta(t, expected.Fade.Seconds(), actual.Fade.Seconds(), 0.35*expected.Fade.Seconds(), "the fade")
}

func TestEstimatorIsNotBiasedByRepeatsInFades(t *testing.T) {
	const fateCount = 16_384
	for _, loss := range testLosses {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			var estimator lossEstimator
			var process lossProcess
			require.Equal(t, scheduler.Loss{Probability: coldLoss}, estimator.estimate(), "the cold estimate")
			for now := time.Duration(0); estimator.count < fateCount; {
				wasLost, spacing := process.isFading, 100*time.Millisecond
				if wasLost {
					spacing /= 5
				}
				now += spacing
				estimator.addFate(spacing, wasLost, process.isLost(random, loss, now))
			}
			requireLoss(t, estimator.estimate(), loss)
		})
	}
}

func TestLinkMeasuresLossAndFades(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, loss := range testLosses {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			// The jitter reorders frames, which must not count as loss.
			p := newPair(t, 1, cellularLink, conditions{loss: loss, jitter: 60 * time.Millisecond})
			opened, accepted := p.openChannel()
			p.exchangeLevels(opened, accepted, 50*time.Millisecond, 10*time.Minute)
			requireLoss(t, p.ends[0].MeasureLoss(p.now.Mono).Loss, loss)
		})
	}
}

func TestOutageIsNotLoss(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Millisecond, 200 * time.Millisecond} {
		for _, isCut := range [][2]bool{{true, false}, {false, true}, {true, true}} {
			p := newPair(t, 1, fleet.Link{Rate: 1_000_000, Delay: delay}, conditions{})
			opened, accepted := p.openChannel()
			for duration := 2 * outageTime; duration < 4*outageTime; duration += 130 * time.Millisecond {
				p.exchangeLevels(opened, accepted, 50*time.Millisecond, 5*time.Second)
				p.ends[0].isCut, p.ends[1].isCut = isCut[0], isCut[1]
				p.exchangeLevels(opened, accepted, 50*time.Millisecond, duration)
				// The first acknowledgement after the outage is lost.
				p.ends[0].isCut, p.ends[1].isCut = false, true
				p.exchangeLevels(opened, accepted, 50*time.Millisecond, 4*delay+maxProbeInterval)
				p.ends[1].isCut = false
			}
			require.Equal(t, scheduler.Loss{}, p.ends[0].MeasureLoss(p.now.Mono).Loss, fmt.Sprint("the loss after cuts ", isCut, " at a delay of ", delay))
		}
	}
}

func TestEndOfAnOutageThatAnotherLinkHasSeenIsNotLoss(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, accepted := p.openChannel()
	p.exchangeLevels(opened, accepted, 50*time.Millisecond, 5*time.Second)
	p.advance(time.Second)
	e := p.ends[0]
	e.isCut, p.ends[1].isCut = true, true
	e.silentSince = p.now.Mono // Another link waits for an acknowledgement.
	p.advance(outageTime)
	p.exchangeLevels(opened, accepted, 50*time.Millisecond, outageTime/3)
	e.isCut, p.ends[1].isCut = false, false
	p.exchangeLevels(opened, accepted, 50*time.Millisecond, 5*time.Second)
	require.Equal(t, scheduler.Loss{}, e.MeasureLoss(p.now.Mono).Loss, "the loss")
}

func TestEstimateForgetsOldLoss(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, accepted := p.openChannel()
	for _, probability := range []float64{0.3, 0, 0.1} {
		p.loss.Probability = probability
		var report LossReport
		for range 5 * maxLossHalfLife / time.Second {
			p.exchangeLevels(opened, accepted, 50*time.Millisecond, time.Second)
			report = p.ends[0].MeasureLoss(p.now.Mono)
		}
		require.InDelta(t, probability, report.Probability, 0.03, "the loss")
	}
}

func TestLossIsZeroSoonAfterItEndsAndNeverWhileItLasts(t *testing.T) {
	const period = 250 * time.Millisecond
	for loss, timeout := range map[scheduler.Loss]time.Duration{{Probability: 0.2}: 8 * time.Second, {Probability: 0.2, Fade: 150 * time.Millisecond}: 40 * time.Second} {
		p := newPair(t, 1, cellularLink, conditions{loss: loss})
		opened, accepted := p.openChannel()
		// getLeastLoss returns the least estimate during duration.
		getLeastLoss := func(duration time.Duration) float64 {
			least := 1.0
			for range duration / period {
				p.exchangeLevels(opened, accepted, 50*time.Millisecond, period)
				least = min(least, p.ends[0].MeasureLoss(p.now.Mono).Probability)
			}
			return least
		}
		getLeastLoss(10 * time.Second)
		require.False(t, getLeastLoss(5*time.Minute) == 0, fmt.Sprint("whether the estimate was zero during ", loss))
		p.loss = scheduler.Loss{}
		require.Zero(t, getLeastLoss(timeout), fmt.Sprint("the estimate ", timeout, " after ", loss))
	}
}

func TestLossInAFullQueueIsNotCounted(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	opened, accepted := p.openChannel()
	p.exchangeLevels(opened, accepted, 50*time.Millisecond, 10*time.Second)
	p.loss.Probability, p.ends[0].hasQueued = 0.3, true
	p.exchangeLevels(opened, accepted, 50*time.Millisecond, 10*time.Second)
	require.Equal(t, scheduler.Loss{}, p.ends[0].MeasureLoss(p.now.Mono).Loss, "the loss")
}
