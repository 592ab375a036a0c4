package centre

import (
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Filter selects decisions by the fields of their view.
type Filter = database.Filter

// Hint lets a listing use an index. The listing may also hold decisions that do not match it.
type Hint struct {
	// Members selects the decisions of any of these stations.
	Members []fleet.StationID
	Filter  Filter
}

// List is api.Backend.List.
func (c *Centre) List(_ context.Context, from decision.ID, limit int, isDescending bool) ([]decision.View, error) {
	return c.ListWithHint(Hint{}, from, limit, isDescending)
}

// ListWithHint is List, except that it may skip the decisions that do not match hint.
func (c *Centre) ListWithHint(hint Hint, from decision.ID, limit int, isDescending bool) ([]decision.View, error) {
	views, now := make([]decision.View, 0, limit), c.config.ReadClock()
	for {
		span := database.Span{From: from, IsDescending: isDescending, Limit: limit - len(views)}
		summaries, err := c.listSummaries(now, hint, span)
		for _, summary := range summaries {
			if !c.isAwaitingSpec(now, summary) {
				views = append(views, summary.BuildView(now))
			}
		}
		if err != nil || len(summaries) < span.Limit || len(views) == limit {
			return views, err
		}
		if from = summaries[len(summaries)-1].ID; !isDescending {
			from = from.GetNext()
		}
	}
}

func (c *Centre) listSummaries(now time.Time, hint Hint, span database.Span) (summaries []*database.Summary, err error) {
	if len(hint.Members) == 0 {
		return c.db.ListSelected(database.Selection{Filter: hint.Filter, Now: now}, span)
	}
	compare := func(a, b *database.Summary) int {
		if span.IsDescending {
			a, b = b, a
		}
		return decision.CompareIDs(a.ID, b.ID)
	}
	// After an error, the merged list is complete only up to the last summary that each failed listing has returned.
	var lastSummaries []*database.Summary
	for _, member := range hint.Members {
		found, memberErr := c.db.ListSelected(database.Selection{Member: member, Filter: hint.Filter, Now: now}, span)
		if memberErr != nil {
			if len(found) == 0 {
				return nil, memberErr
			}
			lastSummaries, err = append(lastSummaries, found[len(found)-1]), memberErr
		}
		summaries = append(summaries, found...)
	}
	slices.SortFunc(summaries, compare)
	summaries = slices.CompactFunc(summaries, func(a, b *database.Summary) bool { return a.ID == b.ID })
	if err != nil {
		last := slices.MinFunc(lastSummaries, compare)
		summaries = slices.DeleteFunc(summaries, func(summary *database.Summary) bool { return compare(summary, last) > 0 })
	}
	if len(summaries) >= span.Limit {
		return summaries[:span.Limit], nil
	}
	return summaries, err
}
