package centre

import (
	"context"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// GetByKey returns the reported decision of an idempotency key of the centres. Unlike a repeat, it never opens one.
func (c *Centre) GetByKey(ctx context.Context, key string) (decision.View, error) {
	// Only the first tag is independent of the rest of the request.
	id, err := c.findReportedKeyOwner(listKeyTags(&decision.Request{IdempotencyKey: key}, nil)[:1])
	switch {
	case err != nil:
		return decision.View{}, err
	case id.IsZero():
		return decision.View{}, decision.NewError(decision.CodeNotFound, "idempotency_key", "no station has reported a decision with this key, but one may exist")
	default:
		return c.Get(ctx, id)
	}
}
