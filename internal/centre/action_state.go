package centre

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// MemberActionState is one member's answer to FetchActionStates.
type MemberActionState struct {
	Member fleet.StationID
	*feed.ActionState
}

// FetchActionStates returns, in the order of members, the states of the action with the normalized text. It fails unless the members
// that answer include one of each quorum, and so one that has saved any successful cancellation. It waits for the other members
// only until the first one has answered and some member is out of position.
func (c *Centre) FetchActionStates(ctx context.Context, members []fleet.StationID, text string) (states []MemberActionState, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	round := c.caller.sendPing(ctx, c.GetFleet(), members, feed.Call{Operation: feed.OperationPing, Action: text}, rpc.PriorityUrgent)
	isOutOfPosition := func(member fleet.StationID) bool {
		return round.hasAnswered(member) && round.answers[member].ActionState != nil && !round.answers[member].ActionState.IsInPosition
	}
	hasEnoughAnswers := func() bool {
		return !action.IsQuorum(decision.FirstGroup{Members: members}, func(member fleet.StationID) bool { return !round.isAvailable(member) })
	}
	round.collectAnswers(pingTimeout, func() bool {
		return round.hasAnswered(members[0]) && hasEnoughAnswers() && slices.ContainsFunc(members, isOutOfPosition)
	})
	for _, member := range members {
		if answer := round.answers[member]; answer != nil && answer.ActionState != nil {
			states = append(states, MemberActionState{member, answer.ActionState})
		}
	}
	if len(states) == 0 || !hasEnoughAnswers() {
		return nil, fmt.Errorf("too few members answer: %d of %d, of which %d have a controller with the action", len(round.answers), len(members), len(states))
	}
	return states, nil
}

// FetchDecision stores the present state of a decision at one of peers, and returns the view. Unlike Get, it fails if none answers.
func (c *Centre) FetchDecision(ctx context.Context, id decision.ID, peers []fleet.StationID) (decision.View, error) {
	_, callErr := c.caller.callStations(ctx, pingTimeout, feed.Call{Operation: feed.OperationGet, Decision: id}, peers...)
	view, err := c.GetStored(id)
	if err = cmp.Or(callErr, err); err == nil && view.Spec.Rounds == 0 {
		err = errors.New("the centre has not stored the reply")
	}
	if err != nil {
		return decision.View{}, fmt.Errorf("cannot read decision %s at a member: %w", id, err)
	}
	return view, nil
}

// GetConfirmTimeout returns the centre's confirm_timeout.
func (c *Centre) GetConfirmTimeout() time.Duration { return c.config.Settings.ConfirmTimeout }
