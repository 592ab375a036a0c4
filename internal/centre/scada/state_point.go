package scada

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// groupInterval is that of the checks of an action's group and of its members' reports.
	groupInterval = 5 * time.Second
	// clockMargin covers an initiator whose clock is behind the centre's.
	clockMargin = time.Second
	// latestOpening after the start of a command, no member can open its decision any more.
	latestOpening = openTimeout + feed.CallLifetime
)

// statePoint shows the State of one action. Server.searchStates gives it the history of each new group, and otherwise it follows events.
type statePoint struct {
	action *actionPoint
	// group is nil while the fleet file lacks a member.
	group atomic.Pointer[group]
	// observed has the decision.ID of each event since the last update as a key, and wake a signal after each.
	observed sync.Map
	wake     chan struct{}

	// mutex is held for a whole update, so that an older reading cannot follow a newer one.
	mutex sync.Mutex
	// followed has the relevant decisions of searchedIDs, which is nil before the first search.
	followed    history
	searchedIDs []fleet.StationID
	// unansweredAt is the start of the last command whose decision was not found, or zero.
	unansweredAt time.Time
}

// recordUnansweredCommand makes the point invalid until it has a decision that may be that command's, or a later one, or every
// member's reports show that the command has opened none.
func (p *statePoint) recordUnansweredCommand(startedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unansweredAt = startedAt
}

// observeView takes a decision with the action's text. It never blocks.
func (p *statePoint) observeView(view *decision.View) {
	if members := p.group.Load(); members != nil && !view.Spec.Test && sharesMember(view, members.ids) {
		p.observeDecision(view.Spec.ID)
	}
}

func (p *statePoint) observeDecision(id decision.ID) {
	p.observed.Store(id, true)
	p.requestUpdate()
}

func (p *statePoint) requestUpdate() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// followState keeps the point current until ctx ends.
func (p *statePoint) followState(ctx context.Context) {
	for {
		p.updateState()
		select {
		case <-p.wake:
		case <-time.After(groupInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (p *statePoint) updateState() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	server := p.action.server
	err := p.updateHistory()
	state, shown := p.followed.findState(server.readClock())
	server.setValue(asdu.IOA(p.action.State), pointValue{isValid: err == nil && p.isProven(state, shown), number: int16(state)})
}

// isProven reports whether state, which is that of shown, describes the action's latest decision. It requires mutex.
func (p *statePoint) isProven(state State, shown *decision.View) bool {
	server := p.action.server
	members, err := p.action.findGroup()
	if err != nil || !slices.Equal(p.searchedIDs, members.ids) {
		return false
	}
	if state == StateSwitched && slices.ContainsFunc(members.ids, func(member fleet.StationID) bool { return !slices.Contains(shown.Spec.Members, member) }) {
		return false // A smaller group has switched, for which no State is true.
	}
	if !p.unansweredAt.IsZero() {
		hasDecision := len(p.followed) > 0 && p.unansweredAt.Sub(p.followed[0].Spec.ID.CreatedAt()) < clockMargin
		isRuledOut := server.readClock().Sub(p.unansweredAt) > latestOpening+centre.MaxGroupLag && server.centre.CheckGroup(members.ids, len(members.ids)) == nil
		if !hasDecision && !isRuledOut {
			return false
		}
		p.unansweredAt = time.Time{}
	}
	requiredCount := 1
	if members.acceptsAnyGroup && !state.mayHaveSwitched() {
		requiredCount = len(members.ids) - protocol.MinMembers + 1 // The others can form no group.
	}
	// An incident stays until its resolution, whatever follows it.
	return state.needsResolution() || server.centre.CheckGroup(members.ids, requiredCount) == nil
}

// updateHistory reads the observed decisions, and those in progress. It asks no member, since thousands may be scheduled.
// After an error the next call repeats the rest. It requires mutex.
func (p *statePoint) updateHistory() error {
	server := p.action.server
	if p.searchedIDs == nil {
		return nil
	}
	for _, view := range p.followed {
		// The acknowledgement of a conflicting_resolution has no event.
		if classifyView(&view, server.readClock()).isInProgress() || view.IsResolutionInDoubt {
			p.observed.Store(view.Spec.ID, true)
		}
	}
	for key := range p.observed.Range {
		p.observed.Delete(key)
		view, err := server.centre.GetStored(key.(decision.ID))
		if err != nil {
			p.observed.Store(key, true)
			return err
		}
		p.followed = p.followed.replaceView(&view, p.searchedIDs, server.readClock())
	}
	return nil
}
