package daemon

import (
	"context"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// ListActionAttempts implements api.Backend.
func (d *driver) ListActionAttempts(ctx context.Context, id decision.ID) ([]decision.View, error) {
	return queryEngine(ctx, d, func(now clock.Now) ([]decision.View, error) { return d.engine.ListActionAttempts(now, id) })
}
