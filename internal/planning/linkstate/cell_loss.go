package linkstate

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// Where all cells have long fades, a few of them double the loss of any one cell for about a minute. An excess then counts only
// after fadeAnomalyFades of them.
const fadeAnomalyFades = 25

// lossExcess compares the loss of one cell with the pooled one.
type lossExcess struct {
	// usualAt is when the cell's loss last was no higher than usual.
	usualAt time.Duration
}

// reviewLoss reports whether plans must use the loss of cell in place of that of pooled.
func (e *lossExcess) reviewLoss(now time.Duration, cell, pooled *wire.Advert) bool {
	if !cell.IsMeasured || cell.Loss <= lossAnomalyRatio*pooled.Loss+minLossAnomaly || e.usualAt == 0 {
		e.usualAt = now
		return false
	}
	return cell.Fade == 0 || now-e.usualAt >= max(minFadeAnomalyTime, fadeAnomalyFades*pooled.Fade)
}
