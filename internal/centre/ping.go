package centre

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// Times from the start of a pingRound.
const (
	// preferenceTimeout is how long only the preferred member can become the initiator.
	preferenceTimeout = failoverInterval
	// unreachableTimeout allows 7 transmissions before a silent member is named as unreachable.
	unreachableTimeout = 7 * retransmitInterval
	// pingTimeout allows 11 transmissions, and leaves feed.CallLifetime of the 10 s that the API gives a call.
	pingTimeout = 3500 * time.Millisecond
)

// pingRound pings every member of a request, to choose its initiator and to find the unreachable ones.
// A member that is down is then never asked to open, which would leave the operator in doubt.
type pingRound struct {
	stations  *fleet.Fleet
	startedAt time.Time
	// members is in order of preference.
	members []fleet.StationID
	// replies is nil once the call has ended.
	replies replyQueue
	answers map[fleet.StationID]*feed.Reply
	// slots is nil unless the round is that of admitCall.
	slots *callSlots
}

// admitCall is startPingRound for new work. It returns decision.CodeBusy, and sends nothing, if the members' links have no room.
func (c *caller) admitCall(ctx context.Context, stations *fleet.Fleet, call *feed.Call) (*pingRound, error) {
	members, slots, err := c.slots.acquireSlots(stations, c.rankInitiators(call), call)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, slots.releaseAll)
	return c.pingMembers(ctx, stations, call, members, slots), nil
}

// startPingRound pings the members of a plan or open call until ctx ends, and asks them for the decision of its key.
func (c *caller) startPingRound(ctx context.Context, stations *fleet.Fleet, call *feed.Call) *pingRound {
	return c.pingMembers(ctx, stations, call, c.rankInitiators(call), nil)
}

func (c *caller) pingMembers(ctx context.Context, stations *fleet.Fleet, call *feed.Call, members []fleet.StationID, slots *callSlots) *pingRound {
	ping := feed.Call{Operation: feed.OperationPing}
	if call.Request.IdempotencyKey != "" && call.Request.KeyUse != decision.KeyUseFirst {
		ping.KeyTags = listKeyTags(&call.Request)
	}
	priority := rpc.PriorityNormal
	if call.Operation.IsWrite() {
		priority = rpc.PriorityUrgent
	}
	round := c.sendPing(ctx, stations, members, ping, priority)
	if round.slots = slots; ping.KeyTags != nil {
		// The preferred member may have been down when the key opened its decision. If only the other half holds that,
		// their votes end the new decision as a duplicate.
		round.collectAnswers(preferenceTimeout, func() bool {
			holder := round.findKeyHolder()
			return holder == 0 && 2*len(round.answers) >= len(round.members) || holder != 0 && round.answers[holder].KeyOwner.Initiator() == holder
		})
	}
	return round
}

func (c *caller) sendPing(ctx context.Context, stations *fleet.Fleet, members []fleet.StationID, ping feed.Call, priority rpc.Priority) *pingRound {
	return &pingRound{
		stations: stations, startedAt: time.Now(), members: members, answers: map[fleet.StationID]*feed.Reply{},
		replies: c.startCall(ctx, ping, rpc.Call{Peers: members, Timeout: pingTimeout, Priority: priority}),
	}
}

// rankInitiators orders the members by ID, so that simultaneous repeats at two centres meet at one member.
// For a retry, those that know the previous attempt come first.
func (c *caller) rankInitiators(call *feed.Call) []fleet.StationID {
	previous := call.Request.RetryOf
	if previous.IsZero() {
		return call.Members
	}
	summary, _ := c.db.FindSummary(previous) // Without it, only the previous initiator comes first.
	ranked := slices.DeleteFunc(c.listPeers(previous, summary), func(peer fleet.StationID) bool { return !slices.Contains(call.Members, peer) })
	for _, member := range call.Members {
		if !slices.Contains(ranked, member) {
			ranked = append(ranked, member)
		}
	}
	return ranked
}

// collectAnswers returns once isEnough, the call has ended, or timeout has passed since the start.
func (r *pingRound) collectAnswers(timeout time.Duration, isEnough func() bool) {
	expiry := time.After(time.Until(r.startedAt.Add(timeout)))
	for isExpired := false; len(r.replies) > 0 || !isExpired && !isEnough() && r.replies != nil; {
		select {
		case reply, isOpen := <-r.replies:
			if !isOpen {
				r.replies = nil
			} else if reply.IsAvailable || reply.Refusal != nil {
				r.answers[reply.from] = reply.Reply
				r.slots.releasePing(reply)
			}
		case <-expiry:
			isExpired = true
		}
	}
}

func (r *pingRound) hasAnswered(member fleet.StationID) bool { return r.answers[member] != nil }

func (r *pingRound) isAvailable(member fleet.StationID) bool {
	return r.hasAnswered(member) && r.answers[member].IsAvailable
}

// findKeyHolder returns a member that holds a decision of the key, or zero. It prefers an initiator, which has the whole request.
func (r *pingRound) findKeyHolder() (holder fleet.StationID) {
	for _, member := range slices.Backward(r.members) {
		switch {
		case !r.isAvailable(member) || r.answers[member].KeyOwner.IsZero():
		case r.answers[member].KeyOwner.Initiator() == member:
			return member
		default:
			holder = member
		}
	}
	return holder
}

// waitForInitiator returns the holder of the key's decision, or else the first member that can take the call.
func (r *pingRound) waitForInitiator() (*fleet.Station, error) {
	if holder := r.findKeyHolder(); holder != 0 {
		return r.stations.FindByID(holder), nil
	}
	r.collectAnswers(preferenceTimeout, func() bool { return r.hasAnswered(r.members[0]) })
	r.collectAnswers(pingTimeout, func() bool { return slices.ContainsFunc(r.members, r.isAvailable) })
	if index := slices.IndexFunc(r.members, r.isAvailable); index >= 0 {
		return r.stations.FindByID(cmp.Or(r.findKeyHolder(), r.members[index])), nil
	}
	var names []string
	for _, member := range r.members {
		if r.hasAnswered(member) {
			return nil, attributeRefusal(r.answers[member].Refusal, r.stations.FindByID(member))
		}
		names = append(names, r.stations.FindByID(member).Name)
	}
	return nil, decision.NewError(decision.CodeUnavailable, "", "no member answered within %v; unreachable: %s", pingTimeout, fleet.JoinNames(names, ' '))
}

// addUnreachable returns the members in reported and those that have not answered in time, in order of ID.
func (r *pingRound) addUnreachable(reported []fleet.StationID) []fleet.StationID {
	r.slots.releaseCall() // The wait for a dead member must not keep other requests out.
	isAccounted := func(member fleet.StationID) bool { return r.hasAnswered(member) || slices.Contains(reported, member) }
	listSilent := func() []fleet.StationID { return slices.DeleteFunc(slices.Clone(r.members), isAccounted) }
	r.collectAnswers(unreachableTimeout, func() bool { return len(listSilent()) == 0 })
	return slices.Sorted(slices.Values(append(listSilent(), reported...)))
}
