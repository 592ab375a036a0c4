package scada

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// searchPeriod is how far back the decisions of an action are sought. It covers any that is in progress.
	searchPeriod = 2 * decision.MaxDeadline
	// repeatPeriod after an action has switched or was cancelled, its command is taken for a repeat. It exceeds a master's usual timeout and reconnection.
	repeatPeriod = 30 * time.Second
	// followInterval is that of the reads of a decision in progress.
	followInterval = 250 * time.Millisecond
	// callerPrefix starts the opened_by of each decision that a master has opened.
	callerPrefix = "scada:"
)

// actionPoint is one Action while the server runs.
type actionPoint struct {
	Action
	server *Server
	// turn is held by the one command that looks for the latest decision and opens the next.
	turn chan struct{}
	// statePoint is nil if State is 0.
	statePoint *statePoint
}

// group is in order of ID.
type group struct {
	ids   []fleet.StationID
	names []string
}

// findGroup refuses an action that no controller of the group has.
func (p *actionPoint) findGroup() (*group, error) {
	stations := p.server.centre.GetFleet()
	listed := p.server.centre.GetCatalogue().ListActions(stations, client.CatalogueRequest{Action: p.Action.Action, Limit: len(stations.Stations())})
	names := p.Members
	if names == nil {
		var err error
		if names, err = catalogue.FindGroup(p.Action.Action, listed); err != nil {
			return nil, err
		}
	}
	found := &group{}
	for _, name := range names {
		member := stations.FindByName(name)
		if member == nil {
			return nil, fmt.Errorf("the member %q is not in the fleet file", name)
		}
		found.ids = append(found.ids, member.ID)
	}
	slices.Sort(found.ids)
	for _, id := range found.ids {
		found.names = append(found.names, stations.FindByID(id).Name)
	}
	if !slices.ContainsFunc(listed.Actions, func(entry client.CatalogueEntry) bool {
		return slices.Equal(entry.Members, found.names) || entry.AnyGroup && slices.ContainsFunc(entry.Members, func(name string) bool { return slices.Contains(found.names, name) })
	}) {
		return nil, errors.New("no controller has reported the action with these members")
	}
	return found, nil
}

// commandPlan is what an execute does: it joins a decision in progress, or else sends request.
type commandPlan struct {
	joined  *decision.View
	request decision.Request
}

// planCommand returns why the command must be refused. It opens nothing.
func (p *actionPoint) planCommand(ctx context.Context, master *Master) (plan commandPlan, err error) {
	if !master.CanOperate || !p.server.centre.GetSelf().CanOperate {
		return plan, errors.New("the master or the centre may only observe")
	}
	members, err := p.findGroup()
	if err != nil {
		return plan, err
	}
	views, otherGoOpenedAt, err := p.searchHistory(members)
	if err != nil {
		return plan, err
	}
	// The reports lag behind the members.
	for index := range views {
		if index == 0 || classifyView(&views[index], p.server.readClock()) != StateNoGo {
			if views[index], err = p.server.centre.Get(ctx, views[index].Spec.ID); err != nil {
				return plan, err
			}
		}
	}
	now := p.server.readClock()
	if plan.joined, err = views.evaluateCommand(now, otherGoOpenedAt); err != nil || plan.joined != nil {
		return plan, err
	}
	predecessor := now.Truncate(decision.MaxDeadline).UTC().Format(time.RFC3339)
	if len(views) > 0 {
		predecessor = views[0].Spec.ID.String()
	}
	// Every centre and process that lacks the report of a newer decision derives that decision's key.
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %s", catalogue.NormalizeAction(p.Action.Action), members.ids, predecessor))
	plan.request = decision.Request{
		Members: members.names, Action: catalogue.NormalizeAction(p.Action.Action), MaxRisk: p.MaxRisk, Deadline: p.Deadline, VoteTime: p.VoteTime, MaxSkew: p.MaxSkew,
		Timing: decision.TimingEarliest, Priority: decision.Priority(strings.ToLower(p.Priority)),
		OpenedBy: callerPrefix + master.Name, IdempotencyKey: fmt.Sprintf("%s%x", callerPrefix, digest[:16]),
	}
	return plan, nil
}

// operation is a command that has been accepted. id is zero if its request had no answer, and key is empty if it has joined a decision.
type operation struct {
	id        decision.ID
	key       string
	startedAt time.Time
}

// startOperation opens or joins a decision. An error means that this call has opened none. With mayOpen false it only joins.
func (p *actionPoint) startOperation(ctx context.Context, master *Master, mayOpen bool) (operation, error) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return operation{}, errors.New("an earlier command of the action is still being opened")
	}
	plan, err := p.planCommand(ctx, master)
	switch {
	case err != nil:
		return operation{}, err
	case plan.joined != nil:
		return operation{id: plan.joined.Spec.ID}, nil
	case !mayOpen:
		return operation{}, errors.New("no select precedes the execute")
	}
	if ctx.Err() != nil {
		return operation{}, errors.New("the command has waited too long to be opened, or its connection has ended")
	}
	started := operation{key: plan.request.IdempotencyKey, startedAt: p.server.readClock()}
	view, isRepeat, err := p.server.centre.Open(ctx, plan.request)
	if code := decision.GetErrorCode(err); err != nil && code != "" && code != decision.CodeTimeout {
		return operation{}, err
	} else if err != nil {
		p.server.logger.Warn("a master's request may have opened a decision", "action", p.Action.Action, "error", err)
	} else if isRepeat && !classifyView(&view, started.startedAt).isInProgress() {
		// The centre lacked this decision, whose result may be old. It has it now, so the next command is judged by it.
		return operation{}, fmt.Errorf("decision %s has already ended, so this may be a repeat", view.Spec.ID)
	} else {
		started.id = view.Spec.ID
	}
	return started, nil
}

// unansweredTimeout is how long the decision of a request with no answer is sought. It covers two heartbeats of its initiator.
const unansweredTimeout = 40 * time.Second

// waitForEnd returns the state in which the decision of started ends, or StateUnknown. It never repeats the request, which could open it late.
func (p *actionPoint) waitForEnd(ctx context.Context, started operation) (decision.ID, State) {
	for id := started.id; ; {
		var view decision.View
		var err error
		if id.IsZero() {
			view, err = p.server.centre.GetByKey(ctx, started.key)
		} else {
			view, err = p.server.centre.Get(ctx, id)
		}
		now := p.server.readClock()
		isFound := err == nil && view.Spec.Rounds > 0
		switch state := classifyView(&view, now); {
		case isFound && view.Reason == decision.ReasonDuplicate && started.key != "":
			// The other centre has opened the attempt that counts.
			id = decision.ID{}
		case isFound && !state.isInProgress():
			return view.Spec.ID, state
		case isFound:
			id = view.Spec.ID
		}
		if id.IsZero() && now.Sub(started.startedAt) > unansweredTimeout || !id.IsZero() && now.Sub(id.CreatedAt()) > searchPeriod || sleep(ctx, followInterval) != nil {
			return id, StateUnknown
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
