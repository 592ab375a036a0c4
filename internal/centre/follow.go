package centre

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/protocol"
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

func newNotFoundError(id decision.ID) error {
	return decision.NewError(decision.CodeNotFound, "id", "no station has reported decision %s, and its initiator does not know it", id)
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
	reply, err := c.sendCall(ctx, refreshTimeout, feed.Call{Operation: feed.OperationGet, Decision: id}, peers, isNeverFinal)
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
	var calls []feed.Envelope
	for index, state := range summary.States {
		if isMissing(state) {
			calls = append(calls, feed.Envelope{Peer: summary.Stations[index], Payload: feed.Encode(&feed.Call{Operation: feed.OperationGet, Decision: summary.ID}), IsUrgent: true})
		}
	}
	if len(calls) > 0 && c.beginRefresh(summary.ID) {
		c.SendMessages(calls)
	}
}

func lacksOutcome(state decision.MemberState) bool { return !state.Status.IsSaved() }

func lacksLevel(state decision.MemberState) bool { return !state.HasLevel || lacksOutcome(state) }

// Get returns a decision. While that is in progress it asks a member first.
func (c *Centre) Get(ctx context.Context, id decision.ID) (decision.View, error) {
	if id.CreatedAt().Before(c.db.GetPrunedBefore()) {
		return decision.View{Spec: decision.Spec{ID: id}, Status: decision.StatusExpired}, nil
	}
	summary, err := c.db.FindSummary(id)
	if err != nil {
		return decision.View{}, err
	}
	if summary != nil {
		now := c.config.ReadClock()
		view := summary.BuildView(now)
		isAwaitingResults := view.Confirmation == decision.ConfirmationPending && now.After(view.ExecuteAt())
		if view.Status == decision.StatusNoGo {
			// GO implies every vote. After a NO-GO only a member's own entry has it.
			c.requestReports(summary, lacksOutcome)
		}
		if view.Status.IsSaved() && !isAwaitingResults {
			return view, nil
		}
	}
	c.refreshDecision(ctx, id, summary)
	summary, err = c.db.FindSummary(id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var last refresh
	if found := c.refreshes[id]; found != nil {
		last = *found
	}
	switch {
	case err != nil:
		return decision.View{}, err
	case summary != nil:
		return addProgress(summary.BuildView(c.config.ReadClock()), last.progress), nil
	case last.isUnknown:
		return decision.View{}, newNotFoundError(id)
	default:
		return decision.View{Spec: decision.Spec{ID: id}, Status: decision.StatusRecovering}, nil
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

func (c *Centre) readView(id decision.ID) (decision.View, error) {
	summary, err := c.db.FindSummary(id)
	if err != nil {
		return decision.View{}, err
	} else if summary == nil {
		return decision.View{}, decision.NewError(decision.CodeNotFound, "id", "no station has reported decision %s", id)
	}
	return summary.BuildView(c.config.ReadClock()), nil
}

// describeReply returns the decision that a call has changed.
func (c *Centre) describeReply(reply *feed.Reply) (decision.View, error) {
	view, err := c.readView(reply.Entry.ID)
	if err != nil {
		// A *decision.Error would tell the client that the call had no effect.
		return view, errors.New("the request took effect, but its decision cannot be read: " + err.Error())
	}
	return addProgress(view, reply.Progress), nil
}

// Inspect returns what the members have reported, and asks the others to report now.
func (c *Centre) Inspect(ctx context.Context, id decision.ID) (decision.Inspection, error) {
	summary, err := c.db.FindSummary(id)
	if err != nil {
		return decision.Inspection{}, err
	} else if summary == nil || summary.Spec == nil {
		view, err := c.Get(ctx, id)
		view.Spec = decision.Spec{ID: id}
		return decision.Inspection{View: view}, err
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
	c.requestReports(summary, lacksLevel)
	return inspection, nil
}

// fetchLackingSpecs asks members for the specs that initiators have not reported, as when one has lost its disk.
func (c *Centre) fetchLackingSpecs(ctx context.Context) {
	span := database.Span{IsDescending: true, Limit: maxSpecFetches}
	c.repeatTask(ctx, specFetchInterval, "list the decisions with no spec", func(ctx context.Context) error {
		summaries, err := c.db.ListSpecLacking(span)
		span.AdvanceCyclically(summaries)
		var fetches sync.WaitGroup
		for _, summary := range summaries {
			if c.config.ReadClock().Sub(summary.ChangedAt).Abs() > specTimeout {
				fetches.Go(func() { c.refreshDecision(ctx, summary.ID, summary) })
			}
		}
		fetches.Wait()
		return err
	})
}
