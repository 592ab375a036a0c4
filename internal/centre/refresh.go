package centre

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// refreshInterval is the least time between questions about one decision, however many clients follow it.
	refreshInterval = 800 * time.Millisecond
	// refreshTimeout lets a question reach a second member.
	refreshTimeout = 1500 * time.Millisecond
	// maxRefreshes bounds the decisions that are followed at once. Others still change by reports.
	maxRefreshes = 4096
	// specTimeout is how long the initiator's report may take before another member is asked for the spec.
	specTimeout = feed.HeartbeatInterval + 5*time.Second
	// maxSpecFetches are made in each specFetchInterval.
	maxSpecFetches    = 64
	specFetchInterval = 2 * time.Second
)

// refresh is the last question to a member about a decision, and the parts of the answer that are not stored.
type refresh struct {
	askedAt   time.Time
	progress  feed.Progress
	isUnknown bool
}

// beginRefresh reports whether it is time to ask about the decision again.
func (c *Centre) beginRefresh(id decision.ID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.refreshes[id]
	switch {
	case last == nil && len(c.refreshes) < maxRefreshes:
		c.refreshes[id] = &refresh{askedAt: time.Now()}
	case last != nil && time.Since(last.askedAt) >= refreshInterval:
		last.askedAt = time.Now()
	default:
		return false
	}
	return true
}

func (c *Centre) expireRefreshes(context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.refreshes, func(_ decision.ID, last *refresh) bool { return time.Since(last.askedAt) > 2*refreshTimeout })
	return nil
}

// refreshDecision asks a member, which is faster than its next report.
func (c *Centre) refreshDecision(ctx context.Context, id decision.ID, summary *database.Summary) {
	if !c.beginRefresh(id) {
		return
	}
	peers := c.listPeers(id, summary)
	reply, err := c.callStations(ctx, refreshTimeout, feed.Call{Operation: feed.OperationGet, Decision: id}, peers...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if last := c.refreshes[id]; last != nil {
		if last.isUnknown = len(peers) == 0 || decision.GetErrorCode(err) == decision.CodeNotFound; reply != nil {
			last.progress = reply.Progress
		}
	}
}

// requestReports asks the members whose state isMissing to send their queued entries now. It does not wait for them.
func (c *Centre) requestReports(summary *database.Summary, isMissing func(decision.MemberState) bool) {
	var members []fleet.StationID
	for index, state := range summary.States {
		if isMissing(state) {
			members = append(members, summary.Stations[index])
		}
	}
	if len(members) == 0 || !c.beginRefresh(summary.ID) {
		return
	}
	body := (&feed.Call{Operation: feed.OperationGet, Decision: summary.ID}).Encode()
	c.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
		for _, member := range members {
			endpoint.Notify(now, member, rpc.KindCentreCall, body, rpc.PriorityNormal)
		}
	})
}

// fetchLackingSpecs asks members for the specs that initiators have not reported, as when one has lost its disk.
func (c *Centre) fetchLackingSpecs(ctx context.Context) {
	span := database.Span{IsDescending: true, Limit: maxSpecFetches}
	c.repeatTask(ctx, specFetchInterval, "list the decisions with no spec", func(ctx context.Context) error {
		summaries, err := c.db.ListSpecLacking(span)
		span.AdvanceCyclically(summaries)
		var fetches sync.WaitGroup
		for _, summary := range summaries {
			initiator := summary.ID.Initiator()
			cannotReport := c.GetFleet().FindByID(initiator) == nil || c.contacts.isSilent(initiator)
			if cannotReport || c.config.ReadClock().Sub(summary.ChangedAt).Abs() > specTimeout {
				fetches.Go(func() { c.refreshDecision(ctx, summary.ID, summary) })
			}
		}
		fetches.Wait()
		return err
	})
}
