package daemon

import (
	"context"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
)

// ListActionAttempts implements api.Backend.
func (d *driver) ListActionAttempts(ctx context.Context, id decision.ID) ([]decision.View, error) {
	return queryEngine(ctx, d, func(now clock.Now) ([]decision.View, error) { return d.engine.ListActionAttempts(now, id) })
}
