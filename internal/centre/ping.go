package centre

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// Times from the start of a pingRound.
const (
	// preferenceTimeout is how long only the preferred member can become the initiator.
	preferenceTimeout = repeatsPerPeer * repeatInterval
	// unreachableTimeout allows 7 attempts before a silent member is named as unreachable.
	unreachableTimeout = 7 * repeatInterval
	// pingTimeout allows 12 attempts, and leaves feed.CallLifetime of the 10 s that the API gives a call.
	pingTimeout = 3500 * time.Millisecond
)

// pingRound pings every member of a request, to choose its initiator and to find the unreachable ones.
// A member that is down is then never asked to open, which would leave the operator in doubt.
type pingRound struct {
	stations  *fleet.Fleet
	startedAt time.Time
	// members is in order of preference.
	members []fleet.StationID
	results chan pingResult
	// answers holds, for each member that has answered, its refusal or nil.
	answers map[fleet.StationID]error
	// attempt, unless zero, is the Reply.Attempt of holder. One that maySwitch takes precedence.
	attempt   decision.ID
	holder    fleet.StationID
	maySwitch bool
	// incomplete has the members that have answered with Reply.MayLackAttempts.
	incomplete []fleet.StationID
	// namedAttempts has the Reply.Attempt of every member.
	namedAttempts []decision.ID
	// addedMembers has the Reply.AddedMembers of every member. mayLackMembers means that one of those lists was full.
	addedMembers   []fleet.StationID
	mayLackMembers bool
	// samples has each member that has given its time.
	samples map[fleet.StationID]clockSample
}

type pingResult struct {
	member  fleet.StationID
	reply   *feed.Reply
	refusal error
	// receivedAt has the monotonic time.
	receivedAt time.Time
}

// startPingRound pings the members of a plan or open call, and asks them for the decision of its key.
func (c *Centre) startPingRound(ctx context.Context, stations *fleet.Fleet, call *feed.Call) *pingRound {
	var ping feed.Call
	if call.Request.IdempotencyKey != "" {
		ping.KeyTags = listKeyTags(&call.Request, call.Members)
	}
	round := c.startPings(ctx, stations, c.rankInitiators(call), ping)
	if ping.KeyTags != nil {
		// The preferred member may have been down when the key opened its decision.
		round.collectAnswers(preferenceTimeout, func() bool {
			// If only the other half holds it, their votes end the new decision as a duplicate.
			isDenied := round.attempt.IsZero() && 2*len(round.answers) >= len(round.members)
			return isDenied || round.maySwitch && round.holder == round.attempt.Initiator()
		})
	}
	return round
}

// startPings sends ping until each member has answered or ctx ends.
func (c *Centre) startPings(ctx context.Context, stations *fleet.Fleet, members []fleet.StationID, ping feed.Call) *pingRound {
	round := &pingRound{
		stations: stations, startedAt: time.Now(), members: members,
		results: make(chan pingResult, len(members)), answers: map[fleet.StationID]error{}, samples: map[fleet.StationID]clockSample{},
	}
	ping.Operation = feed.OperationPing
	for _, member := range round.members {
		go func() {
			reply, err := c.callStation(ctx, pingTimeout, ping, member)
			if !errors.Is(err, errNoAnswer) {
				round.results <- pingResult{member, reply, err, time.Now()}
			}
		}()
	}
	return round
}

// rankInitiators orders the members by ID, so that simultaneous repeats at two centres meet at one member.
// For a retry, those that know the previous attempt come first.
func (c *Centre) rankInitiators(call *feed.Call) []fleet.StationID {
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

// collectAnswers returns once isEnough, every member has answered, or timeout has passed since the start.
func (r *pingRound) collectAnswers(timeout time.Duration, isEnough func() bool) {
	expiry := time.After(time.Until(r.startedAt.Add(timeout)))
	for isExpired := false; len(r.results) > 0 || !isExpired && !isEnough() && len(r.answers) < len(r.members); {
		select {
		case result := <-r.results:
			r.addResult(result)
		case <-expiry:
			isExpired = true
		}
	}
}

func (r *pingRound) addResult(result pingResult) {
	r.answers[result.member] = result.refusal
	reply := result.reply
	if reply != nil && !reply.AnsweredAt.IsZero() {
		r.samples[result.member] = clockSample{reply.AnsweredAt, result.receivedAt}
	}
	if reply != nil && reply.MayLackAttempts {
		r.incomplete = append(r.incomplete, result.member)
	}
	if reply != nil {
		r.addedMembers = append(r.addedMembers, reply.AddedMembers...)
		r.mayLackMembers = r.mayLackMembers || len(reply.AddedMembers) == protocol.MaxMembers
	}
	if reply == nil || reply.Attempt.IsZero() {
		return
	}
	r.namedAttempts = append(r.namedAttempts, reply.Attempt)
	// Only the initiator can compare the whole request.
	isInitiator := reply.Attempt == r.attempt && result.member == r.attempt.Initiator()
	if r.attempt.IsZero() || reply.MaySwitch && !r.maySwitch || isInitiator {
		r.attempt, r.holder, r.maySwitch = reply.Attempt, result.member, reply.MaySwitch
	}
}

func (r *pingRound) hasAnswered(member fleet.StationID) bool {
	_, hasAnswered := r.answers[member]
	return hasAnswered
}

func (r *pingRound) isAvailable(member fleet.StationID) bool {
	return r.hasAnswered(member) && r.answers[member] == nil
}

// isIntact reports whether the answer of member counts in a quorum.
func (r *pingRound) isIntact(member fleet.StationID) bool {
	return r.isAvailable(member) && !slices.Contains(r.incomplete, member)
}

// waitForInitiator returns the holder of the key's decision, or else the first member that can take the call.
func (r *pingRound) waitForInitiator() (*fleet.Station, error) {
	if !r.attempt.IsZero() {
		return r.stations.FindByID(r.holder), nil
	}
	r.collectAnswers(preferenceTimeout, func() bool { return r.hasAnswered(r.members[0]) })
	r.collectAnswers(pingTimeout, func() bool { return slices.ContainsFunc(r.members, r.isAvailable) })
	if index := slices.IndexFunc(r.members, r.isAvailable); index >= 0 {
		return r.stations.FindByID(r.members[index]), nil
	}
	var names []string
	for _, member := range r.members {
		if r.hasAnswered(member) {
			return nil, attributeRefusal(r.answers[member], r.stations.FindByID(member))
		}
		names = append(names, r.stations.FindByID(member).Name)
	}
	return nil, decision.NewError(decision.CodeUnavailable, "", "no member answered within %v; unreachable: %s", pingTimeout, fleet.JoinNames(names, ' '))
}

// addUnreachable returns the members in reported and those that have not answered in time, in order of ID.
func (r *pingRound) addUnreachable(reported []fleet.StationID) []fleet.StationID {
	isAccounted := func(member fleet.StationID) bool { return r.hasAnswered(member) || slices.Contains(reported, member) }
	listSilent := func() []fleet.StationID { return slices.DeleteFunc(slices.Clone(r.members), isAccounted) }
	r.collectAnswers(unreachableTimeout, func() bool { return len(listSilent()) == 0 })
	return slices.Sorted(slices.Values(append(listSilent(), reported...)))
}
