package centre

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// ActionEngine is the part of the node's engine.Engine that runs the rounds about an action, as at a station. The centre
// supplies the spec and its reports.
type ActionEngine interface {
	Cancel(now clock.Now, subject engine.Subject, note, caller string) *engine.Call
	ReadAction(now clock.Now, subject engine.Subject) *engine.Call
	ConfirmRefusal(now clock.Now, request decision.Request, previous *decision.Spec, refusal error) *engine.Call
}

const (
	// searchTimeout, after failoverInterval for the initiator, leaves action.RoundTimeout of the 10 s that the API gives a call.
	searchTimeout = 3500 * time.Millisecond
	// maxSearchedStations are asked in the first 3 s of a search.
	maxSearchedStations = 2000
	searchInterval      = 1500 * time.Microsecond
)

// LoadActionState returns what the reports say about an action. The engine starts its rounds from that, and replies with it.
func (c *Centre) LoadActionState(id decision.ActionID) (state action.State, err error) {
	summaries, err := c.db.ListTagged(decision.Tag(id))
	for _, summary := range summaries {
		state.Merge(summary.InferActionState())
	}
	return state, err
}

// FindSpec returns the reported spec of a decision, or nil. A station asks for it if no member that holds it answers.
func (c *Centre) FindSpec(id decision.ID) (*decision.Spec, error) {
	summary, err := c.db.FindSummary(id)
	if summary == nil || summary.Spec == nil {
		return nil, err
	}
	// A report has neither time, and a valid spec needs both.
	spec := *summary.Spec
	spec.SettleAt, spec.CloseAt = spec.Deadline, spec.Deadline
	return &spec, nil
}

// ReadAction asks the members, because their reports can lag.
func (c *Centre) ReadAction(ctx context.Context, id decision.ID) (decision.ActionStatus, error) {
	view, err := c.Get(ctx, id)
	if err != nil || view.Spec.Rounds == 0 {
		return decision.ActionStatus{MaySwitch: true, Attempt: id}, err
	}
	call, err := c.RunActionCall(ctx, func(now clock.Now, e ActionEngine) *engine.Call {
		return e.ReadAction(now, engine.Subject{ID: id, Spec: &view.Spec})
	})
	if err != nil {
		return decision.ActionStatus{}, err
	}
	return call.Action, nil
}

// Cancel cancels the action of a decision. It needs nothing from the centre's own disk.
func (c *Centre) Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, decision.CancelResult, error) {
	operator, err := c.describeOperator(caller)
	if err = errors.Join(err, checkLength("note", note, decision.MaxNoteBytes)); err != nil {
		return decision.View{}, decision.CancelResult{}, err
	}
	spec, err := c.findSpec(ctx, id)
	if err != nil {
		return decision.View{}, decision.CancelResult{}, err
	}
	call, err := c.RunActionCall(ctx, func(now clock.Now, e ActionEngine) *engine.Call {
		return e.Cancel(now, engine.Subject{ID: id, Spec: spec}, note, operator)
	})
	if err != nil {
		return decision.View{}, decision.CancelResult{}, err
	}
	return c.fetchCancelledView(ctx, spec, &call.Cancellation), call.Cancellation, nil
}

// fetchCancelledView asks the members that have confirmed a cancellation, whose reports may still be queued.
func (c *Centre) fetchCancelledView(ctx context.Context, spec *decision.Spec, result *decision.CancelResult) decision.View {
	reply, err := c.caller.exchangeCall(ctx, feed.Call{Operation: feed.OperationGet, Decision: spec.ID}, rpc.Call{
		Peers: result.ConfirmedBy, Timeout: failoverInterval, Priority: rpc.PriorityUrgent,
	})
	if err == nil {
		_ = c.caller.saveReply(ctx, failoverInterval, reply) // The members' disks hold the cancellation.
	} else {
		reply.Reply = &feed.Reply{Entry: &feed.Entry{ID: spec.ID, Spec: spec}}
	}
	// A faulty disk may lack the reply, or the whole summary.
	summary, _ := c.db.FindSummary(spec.ID)
	return cmp.Or(summary, &database.Summary{ID: spec.ID}).BuildViewWithEntry(c.config.ReadClock(), reply.from, reply.Entry)
}

// findSpec asks the stations if the centre cannot read a report of the decision: first its initiator, and then the fleet from there outwards.
func (c *Centre) findSpec(ctx context.Context, id decision.ID) (*decision.Spec, error) {
	summary, _ := c.db.FindSummary(id)
	if summary != nil && summary.Spec != nil {
		return summary.Spec, nil
	}
	stations, call := c.GetFleet(), feed.Call{Operation: feed.OperationGet, Decision: id}
	peers := c.caller.listPeers(id, summary)
	reply, err := c.caller.exchangeCall(ctx, call, rpc.Call{Peers: peers, Timeout: failoverInterval, Priority: rpc.PriorityUrgent})
	// The initiator saves a decision before it proposes it.
	if len(peers) == 0 || decision.GetErrorCode(err) == decision.CodeNotFound {
		return nil, newNotFoundError(id)
	}
	if err != nil {
		peers = append(peers, placement.ListNearestMembers(stations, stations.FindByID(peers[0]), maxSearchedStations)...)
		reply, err = c.caller.exchangeCall(ctx, call, rpc.Call{Peers: peers, Timeout: searchTimeout, Stagger: searchInterval, Priority: rpc.PriorityUrgent})
	}
	if err != nil || reply.Entry == nil || reply.Entry.Spec == nil {
		return nil, decision.NewError(decision.CodeTimeout, "", "no station has reported decision %s, and none of its members answers; nothing was cancelled", id)
	}
	return reply.Entry.Spec, nil
}
