package network

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// A relay compares ten levels a second with the model, which takes about 1 ms each time. In a cell with few decisions those are
// mostly of one, so a prediction stays in use for predictionLifetime, or until the loss or the frame rate changes by maxPredictionDrift.
const predictionLifetime, maxPredictionDrift = time.Second, 0.1

// predictionCache holds the level times that the model has given since one time.
type predictionCache struct {
	levelTimes          map[decision.ID]prediction.LevelTime
	expiresAt           time.Duration
	loss, intervalScale float64
}

func (n *Network) predictLevelTime(now time.Duration, offer *wire.Offer) prediction.LevelTime {
	c, conditions := &n.predictions, n.linkState.GetConditions()
	if now >= c.expiresAt || math.Abs(conditions.Loss-c.loss) > maxPredictionDrift*c.loss || math.Abs(conditions.IntervalScale-c.intervalScale) > maxPredictionDrift*c.intervalScale {
		*c = predictionCache{map[decision.ID]prediction.LevelTime{}, now + predictionLifetime, conditions.Loss, conditions.IntervalScale}
	}
	levelTime, found := c.levelTimes[offer.Spec.ID]
	if !found {
		levelTime = n.planner.PredictLevelTime(offer, conditions)
		c.levelTimes[offer.Spec.ID] = levelTime
	}
	return levelTime
}

func (h *host) RecordLevelTime(now clock.Now, offer *wire.Offer, last, mean time.Duration, isCatchingUp bool) {
	h.linkState.RecordLevelTime(now.Mono, last, mean, func() prediction.LevelTime {
		levelTime := (*Network)(h).predictLevelTime(now.Mono, offer)
		// Plans count on the gain from shorter intervals, which a relay with many late decisions cannot give.
		if isCatchingUp && levelTime.Mean > 0 {
			return levelTime.ScaleIntervals(wire.CatchUpIntervalRatio)
		}
		return levelTime
	})
}
