package actionsync

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

const (
	// OwnDiskTimeout is how long a round waits for the node's own disk before it goes on without it. It is far above a healthy sync.
	OwnDiskTimeout = 250 * time.Millisecond
	// pollInterval is the time between the requests for the status of an attempt that may still change. It exceeds a
	// round trip between two radio links.
	pollInterval = 500 * time.Millisecond
	// messageOverheadBytes is about what the layers below add to a body.
	messageOverheadBytes = 40
	// SpreadTime is how long a change is resent to a silent node. It outlasts every decision.
	SpreadTime = decision.MaxDeadline
	// maxBackgroundRounds bounds memory, and the traffic to a member that is down. The oldest is evicted.
	maxBackgroundRounds = 256
)

// Question is the input of a round.
type Question struct {
	// Change is merged into the node's state, and sent with it.
	Change action.State
	// Named must be asked although the state may not name them. Optional are asked like the centres, and never count.
	Named, Optional []fleet.StationID
	Priority        rpc.Priority
	// MaxTimeout, unless zero, replaces action.RoundTimeout for as long as a silent node is replying to other rounds.
	MaxTimeout time.Duration
}

// Round is an action.Round in progress. Its user judges it after each Table.Advance with progress, and ends it with
// Table.EndRound or Table.ContinueRound.
type Round struct {
	*action.Round
	action    *Action
	priority  rpc.Priority
	startedAt time.Duration
	// maxTimeout is at least action.RoundTimeout.
	maxTimeout time.Duration
	// endAt is clock.Never while a caller waits.
	endAt, pollAt time.Duration
	// required, unless nil, is what the receivers forward until a quorum has saved it.
	required *action.State
	peers    map[fleet.StationID]*peerState
	// isIntact has each node that has replied.
	isIntact map[fleet.StationID]bool
	calls    []rpc.CallID
	timer    clock.Timer
}

type peerState struct {
	// call is the outstanding request, or zero. sent is the state in the last one, and nil if that got no reply.
	call rpc.CallID
	sent *action.State
}

// GetElapsed returns the argument for the Judge methods.
func (r *Round) GetElapsed(now clock.Now) time.Duration { return now.Mono - r.startedAt }

// GetExtendedElapsed is Round.GetElapsed for a question with a MaxTimeout. It stays below action.RoundTimeout while a request
// of round only waits behind those of other rounds.
func (t *Table) GetExtendedElapsed(now clock.Now, round *Round) time.Duration {
	elapsed := round.GetElapsed(now)
	if elapsed >= action.RoundTimeout && elapsed < round.maxTimeout && slices.ContainsFunc(round.ListTargets(false), func(peer fleet.StationID) bool {
		repliedAt, hasReplied := t.repliedAt[peer]
		return hasReplied && now.Mono-repliedAt < action.RoundTimeout/2
	}) {
		return action.RoundTimeout - 1
	}
	return elapsed
}

// StartRound sends a summary of the saved state of a, with the question's change, to the nodes that the rules name.
func (t *Table) StartRound(now clock.Now, a *Action, question Question) *Round {
	initial, optional := a.saved.BuildRequest(question.Change), slices.Clone(question.Optional)
	for _, centre := range t.fleet.ListCentres() {
		if centre.CanOperate || centre.ID == t.self {
			optional = append(optional, centre.ID)
		}
	}
	round := &Round{
		Round: action.NewRound(initial, question.Named, optional), action: t.hold(a.id), priority: question.Priority, maxTimeout: max(question.MaxTimeout, action.RoundTimeout),
		startedAt: now.Mono, endAt: clock.Never, pollAt: now.Mono + pollInterval, peers: map[fleet.StationID]*peerState{}, isIntact: map[fleet.StationID]bool{},
	}
	round.timer.Fire = func(clock.Now) { t.touched = append(t.touched, a) }
	a.rounds = append(a.rounds, round)
	t.mergeMessage(now, a, question.Change)
	t.RequestReview(a) // An attempt may have become overdue.
	return round
}

// EndRound stops the requests of round, which may be nil.
func (t *Table) EndRound(round *Round) {
	if round == nil || !slices.Contains(round.action.rounds, round) {
		return
	}
	for _, id := range round.calls {
		t.endpoint.Cancel(id)
	}
	isRound := func(other *Round) bool { return other == round }
	round.action.rounds, t.background = slices.DeleteFunc(round.action.rounds, isRound), slices.DeleteFunc(t.background, isRound)
	t.timers.Set(&round.timer, clock.Never)
	t.Release(round.action)
}

// ContinueRound runs round without its caller, until every node has its state or duration has passed. While no quorum has
// saved required, which may be nil, each receiver does the same.
func (t *Table) ContinueRound(now clock.Now, round *Round, duration time.Duration, required *action.State) {
	if len(t.background) == maxBackgroundRounds {
		t.EndRound(t.background[0])
	}
	round.endAt, round.required = now.Mono+duration, required
	t.background, t.touched = append(t.background, round), append(t.touched, round.action)
}

// Spread runs a round that no caller waits for. It replaces the action's other such rounds, and lasts as long as they would have.
func (t *Table) Spread(now clock.Now, a *Action, question Question, duration time.Duration) {
	spread := t.StartRound(now, a, question)
	for _, round := range slices.Clone(a.rounds) {
		if round.endAt != clock.Never && round.required == nil {
			duration = max(duration, round.endAt-now.Mono)
			t.EndRound(round)
		}
	}
	t.ContinueRound(now, spread, duration, nil)
}

// ResumeRound saves and sends a change that a Judge method has made to the round's state.
func (t *Table) ResumeRound(round *Round) {
	t.Merge(round.action, round.State)
	t.touched = append(t.touched, round.action)
}

// HasReply reports whether node has replied.
func (r *Round) HasReply(node fleet.StationID) bool {
	_, hasReply := r.isIntact[node]
	return hasReply
}

// HasIntactReply reports whether node has replied from a disk with no known loss.
func (r *Round) HasIntactReply(node fleet.StationID) bool { return r.isIntact[node] }

// HasOutstandingRequests reports whether some request has no reply yet.
func (r *Round) HasOutstandingRequests() bool { return len(r.calls) > 0 }

func (r *Round) addReply(from fleet.StationID, reply action.Reply) {
	r.AddReply(from, reply)
	r.isIntact[from] = reply.LostBefore.IsZero()
}

func (t *Table) handleRoundEvent(now clock.Now, round *Round, event *rpc.Event) {
	t.touched = append(t.touched, round.action)
	if event.Type == rpc.EventDone {
		round.calls = slices.DeleteFunc(round.calls, func(id rpc.CallID) bool { return id == event.Call })
		for _, silent := range event.Silent {
			*round.peers[silent] = peerState{}
		}
		return
	}
	peer := round.peers[event.Peer]
	peer.call, t.repliedAt[event.Peer] = 0, now.Mono
	var reply replyBody
	if event.Status == rpc.StatusOK && codec.DecodePrefix(event.Body, reply.code) == nil {
		if reply.isEqual {
			reply.State = *peer.sent
		}
		round.addReply(event.Peer, reply.Reply)
		t.mergeMessage(now, round.action, reply.State)
	}
}

// advanceRound takes the node's own reply, and asks each node that has yet to get the current state.
func (t *Table) advanceRound(now clock.Now, round *Round, loss decision.DiskLoss) {
	a, elapsed := round.action, round.GetElapsed(now)
	if a.isSettled() {
		round.addReply(t.self, a.buildReply(&round.State, loss))
	} else if len(round.peers) == 0 && elapsed < OwnDiskTimeout {
		// The first requests then carry this member's no.
		t.timers.Set(&round.timer, round.startedAt+OwnDiskTimeout)
		return
	}
	isPoll := round.endAt == clock.Never && now.Mono >= round.pollAt
	if isPoll {
		round.pollAt = now.Mono + pollInterval
	}
	t.sendRequests(now, round, t.selectPeers(round, isPoll))
	switch {
	case round.endAt == clock.Never:
		t.timers.Set(&round.timer, round.pollAt)
	case now.Mono >= round.endAt || len(round.calls) == 0 && a.isSettled():
		t.EndRound(round)
	default:
		t.timers.Set(&round.timer, round.endAt)
	}
}

func (t *Table) selectPeers(round *Round, isPoll bool) (peers []fleet.StationID) {
	// A further reason for an attempt's end is no cause to ask every node again.
	material := round.State
	material.Attempts = slices.Clone(material.Attempts)
	for index := range material.Attempts {
		material.Attempts[index].Endings = 0
	}
	for _, id := range round.ListTargets(isPoll) {
		peer := round.peers[id]
		switch {
		case id == t.self || t.fleet.FindByID(id) == nil:
			// A removed station stays silent, since it may have been the only holder of a retry.
		case peer == nil || peer.call == 0 && (isPoll || peer.sent == nil || !peer.sent.Covers(material)):
			peers = append(peers, id)
		}
	}
	return peers
}

// sendRequests uses the round's priority until its longest timeout, and then that of background work.
func (t *Table) sendRequests(now clock.Now, round *Round, peers []fleet.StationID) {
	call := rpc.Call{Kind: rpc.KindActionState, Peers: peers, Priority: round.priority, Timeout: round.maxTimeout - round.GetElapsed(now), Owner: round}
	body := requestBody{id: round.action.id, state: round.State}
	if call.Timeout <= 0 {
		call.Priority, call.Timeout = rpc.PriorityBulk, round.endAt-now.Mono
		if body.needsForwarding = round.required != nil && !round.IsComplete(*round.required); body.needsForwarding {
			call.Peers = append(call.Peers, round.listIdlePeers(peers)...)
			round.required = nil
		}
	}
	if len(call.Peers) == 0 || call.Timeout <= 0 || call.Priority == rpc.PriorityBulk && round.endAt == clock.Never {
		return
	}
	call.Body = codec.Encode(body.code)
	// On a narrow link a retransmission must not queue behind the first copies, which a relay may carry twice.
	sendTime := clock.FromSeconds(float64(len(call.Peers)*(len(call.Body)+messageOverheadBytes)) / scheduler.GetUsableRate(t.fleet.FindByID(t.self).Link.Rate))
	if 2*sendTime > pollInterval {
		call.RetryInterval = min(2*sendTime, action.RoundTimeout/2)
		round.pollAt = max(round.pollAt, now.Mono+call.RetryInterval)
	}
	// After an error the peers count as silent, and the next poll tries again.
	if id, err := t.endpoint.Start(now, call); err == nil {
		round.calls = append(round.calls, id)
		for _, peer := range call.Peers {
			round.peers[peer] = &peerState{call: id, sent: &body.state}
		}
	}
}

// listIdlePeers returns the nodes outside excluded that have replied and have no outstanding request, in increasing order.
func (r *Round) listIdlePeers(excluded []fleet.StationID) (idle []fleet.StationID) {
	for id, peer := range r.peers {
		if peer.call == 0 && !slices.Contains(excluded, id) {
			idle = append(idle, id)
		}
	}
	slices.Sort(idle)
	return idle
}
