package timing

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// urgency is how a call travels. A higher one replaces a lower one.
type urgency uint8

const (
	urgencyNormal urgency = iota
	// urgencyHigh has a budget of its own. If other messages delayed the call, a member would execute late by the length of a pause.
	urgencyHigh
	// urgencyDirect bypasses a silent relay. It needs a handshake, and the own link may be the one that is down, so it is sent once.
	urgencyDirect
)

// need is the sum of the reasons to call one peer.
type need struct {
	// since is the newest of their times. Only a request from then on serves all.
	since       time.Duration
	urgency     urgency
	timers      timersList
	needsPauses bool
}

type needTable map[fleet.StationID]*need

// add takes t, unless it is nil, as the reason.
func (needs needTable) add(peers []fleet.StationID, t *Timers, since time.Duration, u urgency) {
	for _, peer := range peers {
		n := needs[peer]
		if n == nil {
			n = &need{}
			needs[peer] = n
		}
		if n.since, n.urgency = max(n.since, since), max(n.urgency, u); t != nil {
			n.timers.add(t)
		}
	}
}

// peerCall is the current or last call to one peer.
type peerCall struct {
	// id is zero once the call has ended, at endedAt.
	id                 rpc.CallID
	startedAt, endedAt time.Duration
	urgency            urgency
	asked              timersList
	needsPauses        bool
	// requestLimit, unless zero, is the last key of a request that has maxRunCount runs. truncatedAt, unless zero, is the
	// last key that the peer's latest reply covers, if that limit has cut the reply or its request short.
	requestLimit, truncatedAt key
}

type callTable struct {
	endpoint *rpc.Endpoint
	byPeer   map[fleet.StationID]*peerCall
	timer    clock.Timer
	// isDirty means that the needs may have changed. At the last pass there were some if isBusy, and some waited for any peer if isIsolated.
	isDirty, isBusy, isIsolated bool
	// reconnectedAt is the pass after the last isolated one. A whole tower may return at once, so each station starts with few peers.
	reconnectedAt time.Duration
}

func (c *callTable) finishCall(now clock.Now, event *rpc.Event) {
	call := event.Owner.(*peerCall)
	call.id, call.endedAt, call.asked, c.isDirty = 0, now.Mono, nil, true
}

// scheduleCalls makes the calls match the needs.
func (m *Monitor) scheduleCalls(now clock.Now) {
	c, needs := &m.calls, needTable{}
	if c.isIsolated {
		c.reconnectedAt = now.Mono
	}
	c.isDirty, c.isIsolated = false, false
	// Decisions that have no reply at all need the links first.
	isLinkFree := !slices.ContainsFunc(m.active, func(t *Timers) bool { return t.hasNeeds() && t.getUrgency(now) == urgencyHigh })
	for _, t := range m.active {
		if t.hasNeeds() {
			t.addNeeds(now, needs, isLinkFree)
		}
	}
	wakeAt := min(m.addJoinNeeds(now, needs), m.addDatingNeeds(now, needs))
	for _, peer := range slices.Sorted(maps.Keys(c.byPeer)) {
		if call := c.byPeer[peer]; needs[peer] == nil && (call.id == 0 || call.urgency != urgencyDirect) {
			c.endpoint.Cancel(call.id)
			delete(c.byPeer, peer)
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(needs)) {
		if startAt := getStartTime(now, c.byPeer[peer], needs[peer]); now.Mono >= startAt {
			m.startCall(now, peer, needs[peer])
		} else {
			wakeAt = min(wakeAt, startAt)
		}
	}
	if c.isBusy = len(needs) > 0; c.isBusy && !c.isIsolated {
		wakeAt = min(wakeAt, now.Mono+getPollInterval(now.Mono-c.reconnectedAt))
	}
	m.queue.Set(&c.timer, wakeAt)
}

// getStartTime returns when a new call should replace call, which may be nil.
func getStartTime(now clock.Now, call *peerCall, n *need) time.Duration {
	switch {
	case call == nil:
		return now.Mono
	case call.urgency == urgencyDirect && (call.id != 0 || n.urgency == urgencyDirect && n.since <= call.startedAt):
		return clock.Never
	case n.urgency > call.urgency:
		return now.Mono
	case n.since > call.startedAt && (call.id == 0 || n.urgency != urgencyNormal):
		return now.Mono
	case n.since > call.startedAt:
		return call.startedAt + urgentTime // Its reply may be on the way. Later it is in backoff.
	case call.id != 0:
		return clock.Never
	case n.urgency == urgencyHigh:
		return call.endedAt + minPollInterval
	default:
		return call.endedAt + getPollInterval(call.endedAt-n.since)
	}
}

func (m *Monitor) startCall(now clock.Now, peer fleet.StationID, n *need) {
	c, truncatedAt := &m.calls, key(0)
	if previous := c.byPeer[peer]; previous != nil {
		c.endpoint.Cancel(previous.id)
		truncatedAt = previous.truncatedAt
	}
	request, asked := m.buildRequest(now, peer, n, truncatedAt)
	call := &peerCall{startedAt: now.Mono, endedAt: now.Mono, urgency: n.urgency, asked: asked, needsPauses: n.needsPauses, truncatedAt: truncatedAt}
	if len(request.runs) == maxRunCount {
		call.requestLimit = request.runs[maxRunCount-1].last
	}
	parameters := rpc.Call{
		Kind: rpc.KindTime, Peers: []fleet.StationID{peer}, Body: request.encode(), Timeout: clock.Never, RetryInterval: retryInterval, IsTimed: true, Owner: call,
	}
	// Only a check after an execution, with no sign of a pause, has time to wait for a slow path.
	parameters.IgnoresRoundTrip = len(n.timers) == 0 || slices.ContainsFunc(n.timers, func(t *Timers) bool { return !t.HasExecuted() || t.audit.scope == scopeAll })
	switch n.urgency {
	case urgencyHigh:
		parameters.Priority, parameters.Timeout = rpc.PriorityCritical, urgentCallTimeout
	case urgencyDirect:
		parameters.IsDirect, parameters.Timeout, parameters.RetryInterval = true, directCallTimeout, directCallTimeout
	}
	call.id, _ = c.endpoint.Start(now, parameters) // A full queue equals an inconclusive reply.
	c.byPeer[peer] = call
}

func (t *Timers) hasNeeds() bool {
	switch {
	case t.isTest:
		return false
	case t.state == stateTrusted:
		return !t.isRebooted && (t.isImprecise() || t.audit.scope == scopeAll && t.audit.agreed != t.group.others)
	default:
		return t.state.isAsking() || t.state == stateVerified && t.getPending() != 0
	}
}

func (t *Timers) getUrgency(now clock.Now) urgency {
	// A probe that is merely unanswered is common under loss, and no reason to use the critical budget.
	isFreshDoubt := (t.state == stateDoubted || t.state == stateMoved) && t.audit.scope == scopeAll && now.Mono < t.since+urgentTime
	if isFreshDoubt || t.lacksUsableTime() && now.Mono >= t.getDueAt()-urgentTime && now.Mono <= t.getDueAt()+decision.ExecuteWindow {
		return urgencyHigh
	}
	return urgencyNormal
}

// addNeeds chooses the peers that t asks. It widens the choice for as long as they do not settle its question.
func (t *Timers) addNeeds(now clock.Now, needs needTable, isLinkFree bool) {
	m := t.monitor
	elapsed := now.Mono - max(t.since, m.calls.reconnectedAt)
	if t.isRoutineCheck() {
		elapsed /= routineSlowdown
	}
	width, u := initialPeerCount*(1+bits.Len64(uint64(elapsed/widenInterval))), t.getUrgency(now)
	ask := func(peers []fleet.StationID, count int, u urgency) {
		needs.add(peers[:min(count, len(peers))], t, t.since, u)
	}
	if t.state == stateVerified {
		pending, towerCount := t.group.interleave(t.getPending())
		if t.audit.scope == scopeAll || t.audit.scope == scopeNone {
			towerCount = len(pending)
		}
		ask(pending, towerCount*width/initialPeerCount, urgencyNormal)
		return
	}
	if t.state.isOpen() && t.source != 0 && (t.state == stateMoved || t.isImprecise()) {
		ask([]fleet.StationID{t.source}, 1, u)
	}
	if t.state == stateTrusted {
		if isLinkFree && t.audit.scope == scopeAll {
			ask(t.group.listMembers(t.group.others&^t.audit.agreed), len(t.group.members), urgencyNormal)
		}
		return
	}
	remote, _ := t.group.interleave(t.group.remote)
	if t.isRelaySilent(now) {
		m.calls.isIsolated = true
		if t.state.isOpen() && now.Mono <= t.since+urgentTime {
			ask(remote, 1, urgencyDirect)
			// The direct session can then verify the execution without any contact with the own tower.
			if t.isAboutToExecute(now) {
				t.audit.scope = max(t.audit.scope, scopeIsolated)
			}
		}
		return
	}
	ask(remote, width, u)
	// In a tower that is cut off only a local member can show a pause, and an execution does not wait until the links are free.
	if t.isRebooted || elapsed >= widenInterval && (isLinkFree || t.isAboutToExecute(now)) {
		local, _ := t.group.interleave(t.group.others &^ t.group.remote &^ t.audit.agreed &^ t.audit.compared)
		ask(local, width, u)
	}
	// All other members may have rebooted too, or be down.
	if t.IsUnconfirmed() && elapsed >= minPollInterval || !t.state.isOpen() && elapsed >= 2*exchangeTime {
		local, remote := m.towers.listReferences()
		ask(local, width/initialPeerCount, u)
		ask(remote, width/initialPeerCount, u)
	}
}

// isRoutineCheck reports whether t asks after an execution with no sign of a pause, and no cut from the relay. The usual cause is
// an overload that delays the results, and the replies with them.
func (t *Timers) isRoutineCheck() bool { return t.HasExecuted() && t.audit.scope <= scopeTowers }

func (t *Timers) isAboutToExecute(now clock.Now) bool {
	return t.state.isOpen() && t.progress.Stage == StageAllGo && now.Mono >= t.getDueAt()-exchangeTime
}

// isRelaySilent reports whether no peer has acknowledged an earlier call, or the probes around the execution.
func (t *Timers) isRelaySilent(now clock.Now) bool {
	m := t.monitor
	if !t.state.isOpen() {
		return now.Mono >= t.executedAt+exchangeTime && !m.hasContactSince(t.executedAt)
	}
	isOverdue := now.Mono >= t.since+exchangeTime ||
		t.progress.Stage == StageAllGo && now.Mono >= max(t.getDueAt(), m.startedAt+exchangeTime)-lastCheckLead
	return isOverdue && !m.hasContactSince(t.since-3*exchangeTime/2)
}

// addDatingNeeds asks the relays that have reported a pause when it began, once their other peers have had time to date it.
// It returns when to call it again.
func (m *Monitor) addDatingNeeds(now clock.Now, needs needTable) time.Duration {
	askAt := m.reportedAt + exchangeTime
	switch {
	case !m.isDatingPause(now):
		return clock.Never
	case now.Mono < askAt:
		return askAt
	}
	for _, peer := range m.clocks.ListUndatedReporters() {
		needs.add([]fleet.StationID{peer}, nil, askAt, urgencyNormal)
		needs[peer].needsPauses = true
	}
	return m.reportedAt + retentionTime
}

// isDatingPause reports whether the station may have shared a pause whose date it has yet to get.
func (m *Monitor) isDatingPause(now clock.Now) bool {
	return m.reportedAt != 0 && now.Mono < m.reportedAt+retentionTime && len(m.clocks.ListUndatedReporters()) > 0
}
