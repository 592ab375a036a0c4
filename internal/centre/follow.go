package centre

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func newNotFoundError(id decision.ID) error {
	return decision.NewError(decision.CodeNotFound, "id", "no station has reported decision %s, and its initiator does not know it", id)
}

func lacksOutcome(state decision.MemberState) bool { return !state.Status.IsSaved() }

func lacksLevel(state decision.MemberState) bool { return !state.HasLevel || lacksOutcome(state) }

// Get returns a decision. While that is in progress it asks a member first.
func (c *Centre) Get(ctx context.Context, id decision.ID) (decision.View, error) {
	return c.getView(ctx, id, 0)
}

// GetRecent is Get for a caller that polls. It accepts a member's answer from the last refreshInterval.
func (c *Centre) GetRecent(ctx context.Context, id decision.ID) (decision.View, error) {
	return c.getView(ctx, id, refreshInterval)
}

// GetStored is Get from the reports and replies that have arrived. The view of a decision without any has only the ID and the status.
func (c *Centre) GetStored(id decision.ID) (decision.View, error) {
	summary, err := c.writer.findSummary(id)
	return cmp.Or(summary, &database.Summary{ID: id}).BuildView(c.config.ReadClock()), err
}

func (c *Centre) getView(ctx context.Context, id decision.ID, maxAge time.Duration) (decision.View, error) {
	summary, err := c.writer.findSummary(id)
	if err != nil {
		return decision.View{}, err
	}
	if summary == nil && c.db.IsExpired(c.config.ReadClock(), id.CreatedAt()) {
		return decision.View{Spec: decision.Spec{ID: id}, Status: decision.StatusExpired}, nil
	}
	if summary != nil {
		now := c.config.ReadClock()
		view := summary.BuildView(now)
		isAwaitingResults := view.Confirmation == decision.ConfirmationPending && now.After(view.ExecuteAt().Add(-view.Spec.GetMaxSkew()))
		if view.Status == decision.StatusNoGo {
			// GO implies every vote. After a NO-GO only a member's own entry has it.
			c.refresher.requestReports(summary, lacksOutcome)
		}
		if view.Status.IsSaved() && !isAwaitingResults {
			return view, nil
		}
	}
	if fault := c.db.GetFault(); fault != nil {
		return decision.View{}, decision.NewRetryError(decision.CodeUnavailable, "%v; ask a member or the other centre for the current state of decision %s", fault, id)
	}
	last := c.refresher.refreshDecision(ctx, id, summary, maxAge)
	summary, err = c.writer.findSummary(id)
	switch {
	case err != nil:
		return decision.View{}, err
	case summary != nil:
		return addProgress(summary.BuildView(c.config.ReadClock()), last.progress), nil
	case last.isUnknown:
		return decision.View{}, newNotFoundError(id)
	default:
		return decision.View{Spec: decision.Spec{ID: id}, Status: database.InferUnreportedStatus(c.config.ReadClock(), id)}, nil
	}
}

func addProgress(view decision.View, progress feed.Progress) decision.View {
	if view.Status != decision.StatusPending || !progress.IsLive {
		return view
	}
	view.MissingVotes, view.Unreachable = progress.MissingVotes, progress.Unreachable
	for index, member := range view.Spec.Members {
		if state := &view.Members[index]; state.Vote == protocol.VoteNone && !slices.Contains(progress.MissingVotes, member) {
			state.Vote = protocol.VoteYes
		}
	}
	return view
}

// describeReply returns the decision that a call has changed.
func (c *Centre) describeReply(reply *feed.Reply) (decision.View, error) {
	view, err := c.writer.readView(reply.Entry.ID)
	if err != nil {
		// A *decision.Error would tell the client that the call had no effect.
		return view, errors.New("the request took effect, but its decision cannot be read: " + err.Error())
	}
	return addProgress(view, reply.Progress), nil
}

// Inspect returns what the members have reported, and asks the others to report now.
func (c *Centre) Inspect(ctx context.Context, id decision.ID) (decision.Inspection, error) {
	summary, err := c.db.FindSummary(id)
	if err == nil && (summary == nil || summary.Spec == nil) {
		if view, err := c.Get(ctx, id); err != nil || view.Spec.Rounds == 0 {
			return decision.Inspection{View: view}, err
		}
		summary, err = c.db.FindSummary(id)
	}
	if err != nil || summary == nil {
		return decision.Inspection{}, cmp.Or(err, newNotFoundError(id))
	}
	now := c.config.ReadClock()
	view := summary.BuildView(now)
	hasEndedEarly := summary.Spec.CutoffSpan != 0 && summary.Group == protocol.GroupAllNoGo
	if remaining := summary.ExecuteAt().Add(c.config.Settings.MaxClockError).Sub(now); remaining > 0 && !hasEndedEarly {
		return decision.Inspection{}, decision.NewError(decision.CodeTooEarly, "",
			"decision %s can be inspected within %v, by its deadline plus max_clock_error", id, remaining.Round(time.Millisecond))
	}
	inspection := decision.Inspection{View: view, Threshold: summary.Threshold}
	for index, state := range summary.States {
		if lacksLevel(state) {
			continue
		}
		inspection.Reports = append(inspection.Reports, decision.MemberReport{
			Station: summary.Stations[index], Group: inspection.View.Group, Execution: state.Execution,
			Result: state.Result, VotedAt: state.VotedAt, ResultAt: state.ResultAt,
			Durable: protocol.Durable{Vote: state.Vote, Level: state.Level, Outcome: protocol.Outcome(state.Status)},
		})
	}
	c.refresher.requestReports(summary, lacksLevel)
	return inspection, nil
}
