package centre

import (
	"context"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// maxUnsavedChecks in each unsavedCheckInterval take about 3% of a slow link, if all go to one member.
	maxUnsavedChecks     = 32
	unsavedCheckInterval = 5 * time.Second
)

// watchUnsaved asks each member with an open unsaved alarm about that decision, while the member is ready. One that has restarted may
// have no record of it, and so nothing to report. The question makes it fetch the decision from its group, save an outcome and report that.
func (c *Centre) watchUnsaved(ctx context.Context) {
	span := database.Span{IsDescending: true, Limit: maxUnsavedChecks}
	c.repeatTask(ctx, unsavedCheckInterval, "list the unsaved alarms", func(ctx context.Context) error {
		summaries, err := c.db.ListAlarmed(alarm.Unsaved, span)
		if span.AdvanceCyclically(summaries); len(summaries) == 0 {
			return err
		}
		stations := c.db.ListStations()
		var checks sync.WaitGroup
		for _, summary := range summaries {
			for index, member := range summary.Stations {
				if summary.States[index].Status == decision.StatusUnsaved && stations[member].Health.IsReady && c.contacts.hasRecentContact(member) {
					checks.Go(func() { c.checkUnsaved(ctx, summary.ID, member) })
				}
			}
		}
		checks.Wait()
		return err
	})
}

// checkUnsaved gives the member an unknown outcome if no station has stored the decision.
func (c *Centre) checkUnsaved(ctx context.Context, id decision.ID, member fleet.StationID) {
	_, err := c.callStations(ctx, refreshTimeout, feed.Call{Operation: feed.OperationGet, Decision: id}, member)
	if decision.GetErrorCode(err) == decision.CodeNotFound {
		entry := &feed.Entry{ID: id, Own: decision.MemberState{Status: decision.StatusUnknown}}
		_ = c.updateDatabase(func(t *database.Transaction) { t.AddEntry(member, entry) }) // The next check repeats it.
	}
}
