package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// ListActionAttempts returns the attempts of the decision's action that this station holds, as Get shows them.
func (e *Engine) ListActionAttempts(now clock.Now, id decision.ID) ([]decision.View, error) {
	view, err := e.Get(now, id)
	if err != nil {
		return nil, err
	}
	records, err := e.reconciler.ListActionRecords(view.Spec.ListTags(), []decision.ID{id, view.Spec.RetryOf})
	if err != nil {
		return nil, err
	}
	var views []decision.View
	for _, record := range records {
		// The list has expired records too.
		if view, err = e.Get(now, record.Spec.ID); err == nil {
			views = append(views, view)
		} else if decision.GetErrorCode(err) != decision.CodeNotFound {
			return nil, err
		}
	}
	return views, nil
}
