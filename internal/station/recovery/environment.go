package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// environment is what the parts of a Reconciler share: the station's records, one queue of timers, and the outstanding requests.
type environment struct {
	records  *lifecycle.Table
	origin   *lifecycle.Origin
	timers   clock.Timers
	requests map[stateRequest]rpc.CallID
	config   Config
}

func (env *environment) getNeighbors() []fleet.StationID {
	return env.config.Neighbors[:min(len(env.config.Neighbors), maxNeighbors)]
}

func (env *environment) isCentre(station fleet.StationID) bool {
	return slices.Contains(env.config.Centres, station)
}

// drawRetryDelay grows with the time already spent waiting, which is exponential backoff with a factor of 3/2.
func (env *environment) drawRetryDelay(elapsed, limit time.Duration) time.Duration {
	return env.addJitter(min(max(elapsed/2, minRetryDelay), limit))
}

// addJitter lengthens delay by up to 50%.
func (env *environment) addJitter(delay time.Duration) time.Duration {
	return delay + env.drawJitter(delay/2)
}

func (env *environment) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(env.config.Random.Int64N(int64(limit)))
}

// drawMembers returns a uniformly random subset of up to count members.
func (env *environment) drawMembers(members protocol.MemberSet, count int) (drawn protocol.MemberSet) {
	remaining := members.Count()
	for index := range members.Indexes() {
		if env.config.Random.IntN(remaining) < count-drawn.Count() {
			drawn |= protocol.OnlyMember(index)
		}
		remaining--
	}
	return drawn
}

// stateRequest is the rpc.Call.Owner of a request about one decision. A station has at most one outstanding.
type stateRequest struct {
	station fleet.StationID
	id      decision.ID
}

// sendRequest asks station until it answers, or replaces the content of the outstanding request. If the endpoint is full, the
// next round tries again.
func (env *environment) sendRequest(now clock.Now, station fleet.StationID, request item, priority rpc.Priority, timeout time.Duration, replyBytes int) {
	key, body := stateRequest{station, request.id}, encodeStateRequest(&request)
	if call, isOutstanding := env.requests[key]; isOutstanding {
		env.config.RPC.SetBody(call, body)
	} else if call, err := env.config.RPC.Start(now, rpc.Call{
		Kind: rpc.KindDecisionState, Peers: []fleet.StationID{station}, Body: body, Priority: priority, Timeout: timeout,
		RetryInterval: minRetryDelay, ReplyBytes: replyBytes, Owner: key,
	}); err == nil {
		env.requests[key] = call
	}
}

func newSpecRequest(id decision.ID) item { return item{id: id, kind: itemForgotten, needsSpec: true} }

// requestSpec is sendRequest for a station that has no state to send.
func (env *environment) requestSpec(now clock.Now, station fleet.StationID, id decision.ID, replyBytes int) {
	env.sendRequest(now, station, newSpecRequest(id), rpc.PriorityBulk, exchangeTimeout, replyBytes)
}

func (env *environment) hasRequest(station fleet.StationID, id decision.ID) bool {
	return env.requests[stateRequest{station, id}] != 0
}

// isExpectingAnswer reports whether a request about id is outstanding at a station that answers.
func (env *environment) isExpectingAnswer(station fleet.StationID, id decision.ID) bool {
	return env.hasRequest(station, id) && env.config.RPC.IsResponsive(station)
}

func (env *environment) cancelRequest(station fleet.StationID, id decision.ID) {
	if key := (stateRequest{station, id}); env.hasRequest(station, id) {
		env.config.RPC.Cancel(env.requests[key])
		delete(env.requests, key)
	}
}

// isBudgetSpent reports whether background messages wait for the station's budget.
func (env *environment) isBudgetSpent() bool { return env.config.RPC.HasPacket(rpc.PriorityBulk) }

func (env *environment) queueCentreRequests(now clock.Now, id decision.ID) {
	for _, centre := range env.config.Centres {
		env.queueCentreRequest(now, centre, id)
	}
}

func (env *environment) queueCentreRequest(now clock.Now, centre fleet.StationID, id decision.ID) {
	if len(env.requests) < maxCentreRequests || env.config.RPC.IsResponsive(centre) {
		env.requestSpec(now, centre, id, specAnswerBytes)
	}
}
