package daemon

import (
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/store"
)

// checkHistory implements api.Config.CheckHistory.
func (d *driver) checkHistory(from, before decision.ID) error {
	if err := d.store.CheckSpan(store.Span{From: from, Before: before}); err != nil {
		return decision.NewError(decision.CodeUnavailable, "", "%v", err)
	}
	return nil
}
