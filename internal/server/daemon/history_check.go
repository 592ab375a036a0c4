package daemon

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// checkHistory implements api.Config.CheckHistory.
func (d *driver) checkHistory(from, before decision.ID) error {
	if err := d.store.CheckSpan(store.Span{From: from, Before: before}); err != nil {
		return decision.NewError(decision.CodeUnavailable, "", "%v", err)
	}
	return nil
}

// checkHistoryGap implements api.Config.CheckHistoryGap.
func (d *driver) checkHistoryGap(from, before decision.ID, canWait bool) error {
	return d.callEngine(func(now clock.Now) error { return d.engine.CheckHistory(now, from, before, canWait) })
}
