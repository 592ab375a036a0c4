package centre

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// One idempotency key can open decisions with groups that share no station. Only a centre hears of both.

// queueKeyReviews passes to reviewKeys each attempt that can belong to such an action, at its proposal and at its GO.
func (c *Centre) queueKeyReviews(events []decision.Event) {
	for index := range events {
		event, spec := &events[index], &events[index].View.Spec
		isProposed := event.Type == decision.EventProposed && spec.ID.HasKey() && spec.RetryOf.IsZero()
		hasGo := event.Type == decision.EventDecided && event.View.Status == decision.StatusGo && !spec.Test && (spec.ID.HasKey() || !spec.RetryOf.IsZero())
		if isProposed || hasGo {
			tryEnqueue(c.keyedSpecs, new(*spec))
		}
	}
}

// reviewKeys tells the members of an action if its key has opened decisions with different groups. They then vote no in each that
// has not started its levels. If it is too late for that, the centre raises an alarm.
func (c *Centre) reviewKeys(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for {
		select {
		case spec := <-c.keyedSpecs:
			attempts, _ := c.db.ListTagged(decision.Tag(spec.GetActionID())) // The disk's fault has its own alarm.
			if slices.ContainsFunc(attempts, func(other *database.Summary) bool { return hasOtherFirstGroup(spec, other.Spec) }) {
				rounds.Go(func() {
					c.markRepeatedSwitches(ctx, attempts)
					_, err := c.ReadAction(ctx, spec.ID)
					c.config.Logger.Warn("one idempotency key has opened decisions with different groups", "decision", spec.ID.String(), "error", err)
				})
			}
		case <-ctx.Done():
			return
		}
	}
}

// hasOtherFirstGroup is false if either first group is unknown.
func hasOtherFirstGroup(spec, other *decision.Spec) bool {
	group, otherGroup := spec.GetLineage().FirstGroup.Members, other.GetLineage().FirstGroup.Members
	return len(group) > 0 && len(otherGroup) > 0 && !slices.Equal(group, otherGroup)
}

// markRepeatedSwitches gives a conflicting result to the attempts of one action that switch beside one with another first group.
func (c *Centre) markRepeatedSwitches(ctx context.Context, attempts []*database.Summary) {
	switching := slices.DeleteFunc(slices.Clone(attempts), func(attempt *database.Summary) bool {
		view := attempt.BuildGroupView(c.config.ReadClock())
		return attempt.Spec.Test || view.Status != decision.StatusGo || !attempt.HasSwitched() && (view.Confirmation == decision.ConfirmationFailed || view.Resolution != nil)
	})
	for _, attempt := range switching {
		if !slices.ContainsFunc(switching, func(other *database.Summary) bool { return hasOtherFirstGroup(attempt.Spec, other.Spec) }) {
			continue
		}
		if err := c.writer.editSummary(ctx, attempt.ID, func(summary *database.Summary, _ time.Time) error {
			summary.Conflicting = protocol.AllMembers(len(summary.Stations))
			return nil
		}); err != nil {
			c.config.Logger.Error("cannot save that one idempotency key has switched twice", "decision", attempt.ID.String(), "error", err)
		}
	}
}
