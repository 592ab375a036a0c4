package engine

import (
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
)

// CheckHistory is reconcile.Reconciler.CheckHistory.
func (e *Engine) CheckHistory(now clock.Now, from, before decision.ID, canWait bool) error {
	return e.reconciler.CheckHistory(e.correctClock(now), from, before, canWait)
}
