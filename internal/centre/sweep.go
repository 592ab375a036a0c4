package centre

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// maxUnsavedChecks in each unsavedCheckInterval take about 3% of a slow link, if all go to one member.
	maxUnsavedChecks     = 32
	unsavedCheckInterval = 5 * time.Second
	// specTimeout is how long the initiator's report may take before another member is asked for the spec.
	specTimeout = feed.HeartbeatInterval + 5*time.Second
	// maxSpecFetches are made in each specFetchInterval.
	maxSpecFetches    = 64
	specFetchInterval = 2 * time.Second
)

// newSweep returns a task that passes visit the next limit summaries of an index, all at once. After the oldest it starts again with the newest.
func newSweep(limit int, list func(database.Span) ([]*database.Summary, error), visit func(context.Context, *database.Summary) error) func(context.Context) error {
	span := database.Span{IsDescending: true, Limit: limit}
	return func(ctx context.Context) error {
		summaries, err := list(span)
		span.AdvanceCyclically(summaries)
		var visits errgroup.Group
		for _, summary := range summaries {
			visits.Go(func() error { return visit(ctx, summary) })
		}
		return errors.Join(err, visits.Wait())
	}
}

// fetchLackingSpec asks members for a spec that its initiator has not reported, as when that has lost its disk.
func (c *Centre) fetchLackingSpec(ctx context.Context, summary *database.Summary) error {
	initiator := summary.ID.Initiator()
	if c.GetFleet().FindByID(initiator) == nil || c.contacts.isSilent(initiator) || c.config.ReadClock().Sub(summary.ChangedAt).Abs() > specTimeout {
		c.refresher.refreshDecision(ctx, summary.ID, summary, refreshInterval)
	}
	return nil
}

// checkUnsaved asks each ready member with an open unsaved alarm about the decision. One that has restarted may have no record of it, and so nothing
// to report. The question makes it fetch the decision from its group, save an outcome and report that. If no station has it, the outcome is unknown.
func (c *Centre) checkUnsaved(ctx context.Context, summary *database.Summary) error {
	var checks errgroup.Group
	for index, member := range summary.Stations {
		if last, _ := c.db.FindStation(member); summary.States[index].Status != decision.StatusUnsaved || !c.contacts.hasRecentContact(member) || !last.Health.IsReady {
			continue
		}
		checks.Go(func() error {
			_, err := c.caller.callStations(ctx, refreshTimeout, feed.Call{Operation: feed.OperationGet, Decision: summary.ID}, member)
			if decision.GetErrorCode(err) != decision.CodeNotFound {
				return nil
			}
			return c.writer.updateDatabase(func(t *database.Transaction) {
				t.AddEntry(member, &feed.Entry{ID: summary.ID, Own: decision.MemberState{Status: decision.StatusUnknown}})
			})
		})
	}
	return checks.Wait()
}
