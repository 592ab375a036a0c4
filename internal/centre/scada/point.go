package scada

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// searchPeriod is how far back the decisions of an action are sought. It covers any that is in progress.
	searchPeriod = 2 * decision.MaxDeadline
	// followInterval is that of the reads of a decision in progress.
	followInterval = 250 * time.Millisecond
	// callerPrefix starts the opened_by of each decision that a master has opened.
	callerPrefix = "scada:"
)

var errTimedOut = errors.New("the command has waited too long to be opened, or its connection has ended")

// actionPoint is one Action while the server runs.
type actionPoint struct {
	Action
	server *Server
	// text is the normalized Action.Action.
	text string
	// endedIDs has the decisions that the members last named, all of which had ended. It saves the next command a second question.
	endedIDs atomic.Pointer[[]decision.ID]
	// turn is held by the one command that looks for the latest decision and opens the next.
	turn chan struct{}
	// statePoint is nil if State is 0.
	statePoint *statePoint
}

// group is in order of ID.
type group struct {
	ids   []fleet.StationID
	names []string
	// acceptsAnyGroup means that a member's controller runs the action with other groups too.
	acceptsAnyGroup bool
}

// findMembers fails if the fleet file lacks a member.
func (p *actionPoint) findMembers() (*group, error) {
	stations, found := p.server.centre.GetFleet(), &group{}
	for _, name := range p.Members {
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
	return found, nil
}

// findGroup refuses an action that no controller of the group has.
func (p *actionPoint) findGroup() (*group, error) {
	found, err := p.findMembers()
	if err != nil {
		return nil, err
	}
	stations, isListed := p.server.centre.GetFleet(), false
	for _, entry := range p.server.centre.Stations.Catalogue.ListActions(stations, client.CatalogueRequest{Action: p.Action.Action, Limit: len(stations.Stations())}).Actions {
		if entry.AnyGroup && slices.ContainsFunc(entry.Members, func(name string) bool { return slices.Contains(found.names, name) }) {
			found.acceptsAnyGroup = true
		}
		isListed = isListed || found.acceptsAnyGroup || slices.Equal(entry.Members, found.names)
	}
	if !isListed {
		return nil, errors.New("no controller has reported the action with these members")
	}
	return found, nil
}

// commandPlan is what an execute does: it joins a decision in progress, or else sends request to the member of basis.
type commandPlan struct {
	joined  *decision.View
	request decision.Request
	basis   centre.MemberActionState
}

// planCommand returns why the command must be refused. It opens nothing.
//
// A command is new only if a member has a device out of position. That counts only if each decision which the members name had
// ended before they were asked, so the question is repeated until they name no further one.
func (p *actionPoint) planCommand(ctx context.Context, master *Master) (plan commandPlan, err error) {
	if !master.CanOperate || !p.server.centre.GetSelf().CanOperate {
		return plan, errors.New("the master or the centre may only observe")
	}
	members, err := p.findGroup()
	if err != nil {
		return plan, err
	}
	for endedIDs := *p.endedIDs.Load(); ctx.Err() == nil; {
		facts, err := p.fetchFacts(ctx, members)
		if err != nil {
			return plan, err
		}
		if plan.joined, err = facts.evaluateCommand(p.server.readClock()); err != nil || plan.joined != nil {
			return plan, err
		}
		namedIDs := facts.listNamedIDs()
		p.endedIDs.Store(&namedIDs)
		switch states := facts.states; {
		case slices.ContainsFunc(namedIDs, func(id decision.ID) bool { return facts.views.hasDecision(id) && !slices.Contains(endedIDs, id) }):
			endedIDs = namedIDs
		case !slices.ContainsFunc(states, func(state centre.MemberActionState) bool { return !state.IsInPosition }):
			return plan, fmt.Errorf("%d of %d members answer, and none has a device out of position, so this may be a repeat", len(states), len(members.ids))
		default:
			return commandPlan{request: p.buildRequest(master, members, states[0]), basis: states[0]}, p.checkCancellation(ctx, facts.views)
		}
	}
	return plan, errTimedOut
}

// buildRequest derives the key from a member's state alone, so simultaneous commands at two centres have the same one.
func (p *actionPoint) buildRequest(master *Master, members *group, basis centre.MemberActionState) decision.Request {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %d %d", p.text, members.ids, basis.Member, basis.Version))
	text := p.Action.Action
	if !basis.HasHistory {
		text = p.text // Release 0.5.0 finds the version only by the normalized text.
	}
	return decision.Request{
		Members: members.names, Action: text, MaxRisk: getValueOrZero(p.MaxRisk), Deadline: getValueOrZero(p.Deadline), VoteTime: getValueOrZero(p.VoteTime), MaxSkew: p.MaxSkew,
		Timing: decision.TimingEarliest, Priority: decision.Priority(strings.ToLower(p.Priority)),
		OpenedBy: callerPrefix + master.Name, IdempotencyKey: fmt.Sprintf("%s%x", callerPrefix, digest[:16]),
	}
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
	for {
		plan, err := p.planCommand(ctx, master)
		switch {
		case err != nil:
			return operation{}, err
		case plan.joined != nil:
			return operation{id: plan.joined.Spec.ID}, nil
		case !mayOpen:
			return operation{}, errors.New("no select precedes the execute")
		case ctx.Err() != nil:
			return operation{}, errTimedOut
		}
		started, err := p.openDecision(ctx, &plan)
		// The other centre may have used the key with another spelling of the text, and the next plan joins that decision.
		if refusal, isRefused := errors.AsType[*decision.Error](err); !isRefused || refusal.Field != feed.ActionVersionField && refusal.Attempt.IsZero() {
			return started, err
		}
	}
}

func (p *actionPoint) openDecision(ctx context.Context, plan *commandPlan) (operation, error) {
	started := operation{key: plan.request.IdempotencyKey, startedAt: p.server.readClock()}
	view, isRepeat, err := p.server.centre.OpenIfUnchanged(ctx, plan.request, &plan.basis)
	if code := decision.GetErrorCode(err); err != nil && code != "" && code != decision.CodeTimeout {
		return operation{}, err
	} else if err != nil {
		p.server.logger.Warn("a master's request may have opened a decision", "action", p.Action.Action, "error", err)
	} else if isRepeat && !classifyView(&view, started.startedAt).isInProgress() {
		return operation{}, fmt.Errorf("decision %s has already ended, so this may be a repeat", view.Spec.ID)
	} else {
		started.id = view.Spec.ID
	}
	return started, nil
}

const (
	// unansweredTimeout is how long the decision of a request with no answer is sought at most. It covers two heartbeats of its initiator.
	unansweredTimeout = 40 * time.Second
	// terminationMargin plus the default confirm_timeout is just below the documented 15 s from the deadline to the termination.
	terminationMargin = 4700 * time.Millisecond
)

// waitForEnd returns the state in which the decision of started ends, or StateUnknown once the master's timeout is near. It never
// repeats the request, which could open it late.
func (p *actionPoint) waitForEnd(ctx context.Context, started operation) (decision.ID, State) {
	confirmedAt, margin := time.Now(), p.server.centre.GetConfirmTimeout()+terminationMargin
	timeout := min(getValueOrZero(p.Deadline)+margin, unansweredTimeout)
	for id := started.id; ; {
		readCtx, cancel := context.WithDeadline(ctx, confirmedAt.Add(timeout))
		var view decision.View
		var err error
		if id.IsZero() {
			view, err = p.server.centre.GetByKey(readCtx, started.key)
		} else {
			view, err = p.server.centre.GetRecent(readCtx, id)
		}
		cancel()
		isFound := err == nil && view.Spec.Rounds > 0
		switch state := classifyView(&view, p.server.readClock()); {
		case isFound && view.Reason == decision.ReasonDuplicate && started.key != "":
			// The other centre has opened the attempt that counts.
			id = decision.ID{}
		case isFound && !state.isInProgress():
			return view.Spec.ID, state
		case isFound:
			id, timeout = view.Spec.ID, view.Spec.Deadline+margin
		}
		if remaining := timeout - time.Since(confirmedAt); remaining <= 0 || sleep(ctx, min(remaining, followInterval)) != nil {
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
