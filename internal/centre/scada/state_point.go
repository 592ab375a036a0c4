package scada

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const (
	// groupInterval is that of the checks for a change of an action's group.
	groupInterval = 5 * time.Second
	// clockMargin covers an initiator whose clock is behind the centre's.
	clockMargin = time.Second
)

// statePoint shows the State of one action. It searches the history only when the group changes, and otherwise follows events.
type statePoint struct {
	action *actionPoint
	// group is nil while the catalogue has none.
	group atomic.Pointer[group]
	// observed has the decision.ID of each event since the last update as a key, and wake a signal after each.
	observed sync.Map
	wake     chan struct{}

	// mutex is held for a whole update, so that an older reading cannot follow a newer one.
	mutex sync.Mutex
	// followed has the relevant decisions of searchedGroup, which is nil after an error.
	followed      history
	searchedGroup *group
	// unansweredAt is the start of the last command whose decision was not found, or zero.
	unansweredAt time.Time
}

// recordUnansweredCommand makes the point invalid until it has a decision that may be that command's, or a later one.
func (p *statePoint) recordUnansweredCommand(startedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unansweredAt = startedAt
}

// observeView takes a decision with the action's text. It never blocks.
func (p *statePoint) observeView(view *decision.View) {
	if members := p.group.Load(); members != nil && !view.Spec.Test && slices.Equal(view.Spec.Members, members.ids) {
		p.observeDecision(view.Spec.ID)
	}
}

func (p *statePoint) observeDecision(id decision.ID) {
	p.observed.Store(id, true)
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// followState keeps the point current until ctx ends.
func (p *statePoint) followState(ctx context.Context) {
	for {
		interval := groupInterval
		if p.updateState(ctx).isInProgress() {
			interval = followInterval
		}
		select {
		case <-p.wake:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

// updateState returns StateNone if the history cannot be read.
func (p *statePoint) updateState(ctx context.Context) State {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.updateHistory(ctx)
	if err != nil {
		p.followed, p.searchedGroup = nil, nil
	}
	server := p.action.server
	state := p.followed.findState(server.readClock())
	isCurrent := p.unansweredAt.IsZero() || len(p.followed) > 0 && p.unansweredAt.Sub(p.followed[0].Spec.ID.CreatedAt()) < clockMargin
	server.setValue(asdu.IOA(p.action.State), pointValue{isValid: err == nil && isCurrent, number: int16(state)})
	return state
}

// updateHistory requires mutex.
func (p *statePoint) updateHistory(ctx context.Context) error {
	server := p.action.server
	members, err := p.action.findGroup()
	if p.group.Store(members); err != nil {
		return err
	}
	if p.searchedGroup == nil || !slices.Equal(p.searchedGroup.ids, members.ids) {
		// One search at a time, so that a start with thousands of actions takes one processor.
		if err := server.searches.Acquire(ctx, 1); err != nil {
			return err
		}
		p.followed, _, err = p.action.searchHistory(members)
		server.searches.Release(1)
		if p.searchedGroup = members; err != nil {
			return err
		}
	}
	for _, view := range p.followed {
		if classifyView(&view, server.readClock()).isInProgress() {
			p.observed.Store(view.Spec.ID, true)
		}
	}
	for key := range p.observed.Range {
		p.observed.Delete(key)
		view, err := server.centre.Get(ctx, key.(decision.ID))
		if err != nil {
			return err
		}
		p.followed = append(slices.DeleteFunc(p.followed, func(other decision.View) bool { return other.Spec.ID == view.Spec.ID }), view)
	}
	slices.SortFunc(p.followed, func(a, b decision.View) int { return decision.CompareIDs(b.Spec.ID, a.Spec.ID) })
	p.followed = p.followed.keepRelevant(server.readClock())
	return nil
}
