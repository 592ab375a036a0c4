package scada

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// searchPeriod is how far back the latest decision of an action is sought. It covers any that is in progress.
	searchPeriod = 2 * decision.MaxDeadline
	// searchBatchSize is that of the API's listings.
	searchBatchSize = 256
	// repeatPeriod after an action has switched or was cancelled, its command is taken for a repeat. It exceeds a master's usual timeout and reconnection.
	repeatPeriod = 30 * time.Second
	// followInterval is that of the reads of a decision in progress.
	followInterval = 250 * time.Millisecond
	// groupInterval is that of the checks for a change of an action's group.
	groupInterval = 5 * time.Second
	// callerPrefix starts the opened_by of each decision that a master has opened.
	callerPrefix = "scada:"
)

// actionPoint is one Action while the server runs.
type actionPoint struct {
	Action
	server *Server
	// turn is held by the one command that looks for the latest decision and opens the next.
	turn chan struct{}
	// observed has the newest decision of an event that may be the action's, until followState takes it.
	observed chan decision.ID
	// group is nil while the catalogue has none.
	group atomic.Pointer[group]

	mutex sync.Mutex
	// endedID is the newest decision whose end the state point has shown.
	endedID decision.ID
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

// isAttempt excludes the decisions that leave their idempotency key to another one.
func isAttempt(view *decision.View) bool {
	return !view.Spec.Test && view.Reason != decision.ReasonRefused && view.Reason != decision.ReasonDuplicate
}

// findLatest returns the action's newest decision in searchPeriod, or nil. isSuperseded means that the group has had GO for another action since.
func (p *actionPoint) findLatest(members *group) (latest *decision.View, isSuperseded bool, err error) {
	text, since := catalogue.NormalizeAction(p.Action.Action), p.server.readClock().Add(-searchPeriod)
	for from := (decision.ID{}); ; {
		views, err := p.server.centre.ListWithHint(centre.Hint{Members: members.ids[:1]}, from, searchBatchSize, true)
		for index := range views {
			switch view := &views[index]; {
			case view.Spec.ID.CreatedAt().Before(since):
				return nil, false, nil
			case !isAttempt(view) || !slices.Equal(view.Spec.Members, members.ids):
			case catalogue.NormalizeAction(view.Spec.Action) == text:
				return view, isSuperseded, nil
			default:
				isSuperseded = isSuperseded || view.Status == decision.StatusGo
			}
		}
		if err != nil || len(views) < searchBatchSize {
			return nil, false, err
		}
		from = views[len(views)-1].Spec.ID
	}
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
	latest, isSuperseded, err := p.findLatest(members)
	if err != nil {
		return plan, err
	}
	now := p.server.readClock()
	predecessor := now.Truncate(decision.MaxDeadline).UTC().Format(time.RFC3339)
	if latest != nil {
		// The reports lag behind the members.
		current, err := p.server.centre.Get(ctx, latest.Spec.ID)
		if err != nil {
			return plan, err
		}
		switch state := classifyView(&current, now); {
		case state.isInProgress() && strings.HasPrefix(current.OpenedBy, callerPrefix):
			return commandPlan{joined: &current}, nil
		case state.isInProgress():
			return plan, fmt.Errorf("decision %s, which no master has opened, is in progress", current.Spec.ID)
		case state == StateFailed || state == StateUnknown:
			return plan, fmt.Errorf("decision %s has to be resolved first", current.Spec.ID)
		case state == StateSwitched && !isSuperseded && now.Sub(current.ExecuteAt()) < repeatPeriod:
			return plan, fmt.Errorf("decision %s has switched in the last %v, so this may be a repeat", current.Spec.ID, repeatPeriod)
		case state == StateNoGo && current.CancelledBy != "" && now.Sub(current.ChangedAt) < repeatPeriod:
			return plan, fmt.Errorf("decision %s was cancelled in the last %v, and this may be a repeat", current.Spec.ID, repeatPeriod)
		}
		predecessor = current.Spec.ID.String()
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
		return operation{}, errors.New("the command has waited too long to be opened")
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

// observeView takes a decision with the action's text. It never blocks.
func (p *actionPoint) observeView(view *decision.View) {
	if members := p.group.Load(); members == nil || view.Spec.Test || !slices.Equal(view.Spec.Members, members.ids) {
		return
	}
	for id := view.Spec.ID; ; {
		select {
		case p.observed <- id:
			return
		case waiting := <-p.observed:
			id = slices.MaxFunc([]decision.ID{id, waiting}, decision.CompareIDs)
		}
	}
}

// followState keeps the state point current until ctx ends. It searches the history only when the group changes, and otherwise follows events.
func (p *actionPoint) followState(ctx context.Context) {
	var latest decision.ID
	for needsSearch, needsRead := true, true; ; {
		members, err := p.findGroup()
		if previous := p.group.Swap(members); members == nil || previous == nil || !slices.Equal(previous.ids, members.ids) {
			needsSearch = true
		}
		if err == nil && needsSearch {
			latest, err = p.searchLatest(ctx, members)
			needsSearch, needsRead = err != nil, true
		}
		state := StateNone
		if err == nil && needsRead && !latest.IsZero() {
			var view decision.View
			view, err = p.server.centre.Get(ctx, latest)
			if state = classifyView(&view, p.server.readClock()); err == nil && !isAttempt(&view) {
				needsSearch = true
				continue
			}
		}
		if needsRead || err != nil {
			p.publishState(latest, state, err == nil)
		}
		needsRead = err != nil || state.isInProgress()
		interval := groupInterval
		if state.isInProgress() {
			interval = followInterval
		}
		select {
		case id := <-p.observed:
			latest, needsRead = slices.MaxFunc([]decision.ID{id, latest}, decision.CompareIDs), true
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// publishState has two callers, so it ignores a reading that the end of the same or a newer decision has overtaken.
func (p *actionPoint) publishState(id decision.ID, state State, isValid bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	order := decision.CompareIDs(id, p.endedID)
	if p.State == 0 || isValid && (order < 0 || order == 0 && state.isInProgress()) {
		return
	}
	if isValid && !state.isInProgress() {
		p.endedID = id
	}
	p.server.setValue(asdu.IOA(p.State), pointValue{isValid: isValid, number: int16(state)})
}

// searchLatest waits for the searches of other actions, so that a start with thousands of them takes one processor.
func (p *actionPoint) searchLatest(ctx context.Context, members *group) (decision.ID, error) {
	if err := p.server.searches.Acquire(ctx, 1); err != nil {
		return decision.ID{}, err
	}
	defer p.server.searches.Release(1)
	latest, _, err := p.findLatest(members)
	if latest == nil {
		return decision.ID{}, err
	}
	return latest.Spec.ID, nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
