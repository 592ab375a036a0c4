package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// creationRange holds a decision's creation by another station's clock, on the own monotonic clock.
type creationRange struct{ earliest, latest time.Duration }

func (r *creationRange) shift(delay time.Duration) {
	r.earliest, r.latest = r.earliest+delay, r.latest+delay
}

func (r *creationRange) getWidth() time.Duration { return r.latest - r.earliest }

// observation is what one reply says of one decision.
type observation struct {
	peer   fleet.StationID
	member protocol.MemberSet
	sentAt time.Duration
	runTraits
	// byTimers is set if hasClock.
	byTimers, byWallClock creationRange
	// hasKeptTime means that the peer's wall clock is confirmed, and has run without a step since before the decision.
	hasKeptTime bool
}

func (o *observation) getBestRange() (observed creationRange, isByTimers bool) {
	if o.hasClock && !o.mayLackPause {
		return o.byTimers, true
	}
	return o.byWallClock, false
}

// largestLag finds the timers that one message has moved furthest.
type largestLag struct {
	timers *Timers
	lag    time.Duration
}

func (l *largestLag) add(t *Timers, lag time.Duration) {
	if lag > 0 && (l.timers == nil || cmp.Or(cmp.Compare(min(t.progress.Stage, StageLevels), min(l.timers.progress.Stage, StageLevels)), cmp.Compare(lag, l.lag)) > 0) {
		*l = largestLag{t, lag}
	}
}

// HandleEvent takes an event of rpc.KindTime.
func (m *Monitor) HandleEvent(now clock.Now, event *rpc.Event) {
	var moved largestLag
	switch body, err := decodeMessage(event.Body); {
	case event.Type == rpc.EventRequest && err == nil:
		moved = m.applyRequest(now, event.Peer, &body)
		m.calls.endpoint.Reply(now, event.Request, m.buildReply(now, event.Peer, &body).encode())
	case event.Type == rpc.EventReply && event.Status == rpc.StatusOK && err == nil:
		moved = m.applyReply(now, event, &body)
	case event.Type == rpc.EventDone:
		m.calls.finishCall(now, event)
	}
	if moved.timers != nil {
		m.spreadLag(now, moved.timers, moved.lag)
	}
}

func newMessage(now clock.Now) *message {
	return &message{wall: time.Duration(now.Wall.UnixMilli()) * time.Millisecond}
}

// describe returns the run of t alone, for the message of now.
func (t *Timers) describe(now clock.Now, header *message) run {
	if t.isRebooted {
		return run{first: getKey(t.id)}
	}
	return run{first: getKey(t.id), runTraits: runTraits{hasClock: true}, lead: now.Mono - t.getEpoch() - header.wall}
}

func (t *Timers) mayLackPause() bool {
	return !t.isActive && t.monitor.sumPossiblePauses()-t.possiblePauses > t.monitor.maxError
}

// removeLaterPauses corrects timers that no sample moves any more, by the pauses that provably followed the execution.
func (t *Timers) removeLaterPauses(now clock.Now) {
	if t.mayLackPause() && t.state == stateVerified {
		lag := max(t.monitor.clocks.SumPausesAfter(t.executedAt)-t.laterPauses, 0)
		t.removeLag(now, lag)
		t.laterPauses, t.possiblePauses = t.laterPauses+lag, t.possiblePauses+lag
	}
}

// isTimely reports whether member's result arrived inside the window, by timers that have proven right for that time.
func (t *Timers) isTimely(member protocol.MemberSet) bool {
	return t.audit.timely&member != 0 && t.lag-t.laterPauses <= t.monitor.getTolerance()
}

// buildRequest returns the request to peer, and the timers that its reply counts for: those of n, and all that peer
// shares and that are not yet verified. If some of n follow truncatedAt, it starts there, so that each gets a reply in turn.
func (m *Monitor) buildRequest(now clock.Now, peer fleet.StationID, n *need, truncatedAt key) (request *message, asked timersList) {
	request, asked = newMessage(now), slices.Clone(n.timers)
	for _, t := range m.active {
		if t.state < stateVerified && !t.isTest && t.group.getMember(peer) != 0 {
			asked.add(t)
		}
	}
	if isAnswered := func(t *Timers) bool { return getKey(t.id) <= truncatedAt }; len(n.timers) > 0 && !isAnswered(n.timers[len(n.timers)-1]) {
		asked = slices.DeleteFunc(asked, isAnswered)
	}
	if len(asked) > 0 {
		// The decisions between the asked ones keep a run from claiming more than is true of them.
		for _, t := range m.all.getRange(getKey(asked[0].id), getKey(asked[len(asked)-1].id)) {
			if member := t.group.getMember(peer); member != 0 {
				next := t.describe(now, request)
				next.isNeeded = asked.find(t.id) != nil
				next.isChallenge = next.hasClock && !t.state.isOpen() && n.timers.find(t.id) != nil && !t.isTimely(member)
				request.runs.add(next)
			}
		}
	}
	request.runs = slices.Concat(m.join.listHeldRuns(peer), slices.DeleteFunc(request.runs, func(r run) bool { return !r.isNeeded }))
	if len(request.runs) > maxRunCount {
		request.runs = request.runs[:maxRunCount]
		asked = slices.DeleteFunc(asked, func(t *Timers) bool { return t.group.getMember(peer) != 0 && request.findRun(t.id) == nil })
	}
	request.needsPauses = n.needsPauses
	return request, asked
}

// applyRequest follows the caller's timers where they are ahead. The request may have been delayed, so the caller is then asked in turn.
func (m *Monitor) applyRequest(now clock.Now, peer fleet.StationID, request *message) (moved largestLag) {
	for _, r := range request.runs {
		for _, t := range m.all.getRange(r.first, r.last) {
			latest := now.Mono - request.getAge(t.id, r.lead)
			isAffected := r.hasClock && !t.isRebooted && (r.isChallenge || !t.HasExecuted()) && t.group.getMember(peer) != 0
			if isAffected && t.createdAt > latest+m.getTolerance() {
				moved.add(t, t.followMember(now, peer, latest))
				t.advance(now)
			}
		}
	}
	return moved
}

func (m *Monitor) buildReply(now clock.Now, peer fleet.StationID, request *message) *message {
	reply := newMessage(now)
	for _, r := range request.runs {
		var runs runList
		for _, t := range m.all.getRange(r.first, r.last) {
			if member := t.group.getMember(peer); member != 0 {
				t.removeLaterPauses(now)
				next := t.describe(now, reply)
				next.mayLackPause = next.hasClock && t.mayLackPause()
				next.holdsResult = t.audit.reported&member != 0 && now.Mono <= t.getLastWindowEnd()
				runs.add(next)
			}
		}
		if reply.runs = append(reply.runs, runs...); len(reply.runs) > maxRunCount {
			reply.runs, reply.isTruncated = reply.runs[:maxRunCount], true
			break
		}
	}
	m.observeWallClock(now)
	if state, _ := m.ClassifyClock(now); state == ClockConfirmed {
		reply.steadyTime = now.Mono - m.steps.steadySince
	}
	reply.hasRecentStep = m.steps.steadySince > max(m.startedAt, now.Mono-decision.MaxDeadline)
	reply.knowsOwnDecisions, reply.newestOwn = m.origin.Disk != DiskReplaced, m.join.newestOwn
	if request.needsPauses {
		reply.pauses = m.clocks.ListPauses(now.Mono)
	}
	return reply
}

func (m *Monitor) applyReply(now clock.Now, event *rpc.Event, reply *message) (moved largestLag) {
	call, peer := event.Owner.(*peerCall), event.Peer
	if call.truncatedAt = call.requestLimit; reply.isTruncated && len(reply.runs) > 0 {
		call.truncatedAt = reply.runs[len(reply.runs)-1].last
	}
	if call.needsPauses {
		m.clocks.AdoptPauses(peer, event.SentAt, reply.pauses)
	}
	m.applyJoinReply(now, event, reply)
	steadyTime := reply.steadyTime
	if !m.towers.isRemote(peer) {
		steadyTime -= maxBootSpread // A clock that is slow since a reboot can date the decision after it.
	}
	for _, t := range call.asked {
		r, age := reply.findRun(t.id), reply.getAge(t.id, 0)
		if t.state > stateVerified || r == nil && reply.isTruncated {
			continue
		}
		o := observation{peer: peer, member: t.group.getMember(peer), sentAt: event.SentAt, byWallClock: creationRange{event.SentAt - age, now.Mono - age}}
		if r != nil && o.member != 0 {
			o.runTraits, o.byTimers = r.runTraits, creationRange{event.SentAt - age - r.lead - runTolerance, now.Mono - age - r.lead}
		}
		// A member with a run and no clock has rebooted, and may have a slow clock that dates the decision after that.
		o.hasKeptTime = steadyTime > max(age, 0) && (r == nil || r.hasClock)
		if t.isResultKnown = t.isResultKnown || o.holdsResult; t.isRebooted && t.state.isOpen() {
			t.adoptEstimate(now, &o)
		} else {
			moved.add(t, t.compare(now, &o))
		}
		t.advance(now)
	}
	return moved
}

// followMember moves the timers to those of member, and returns by how much.
func (t *Timers) followMember(now clock.Now, member fleet.StationID, createdAt time.Duration) (lag time.Duration) {
	lag = t.createdAt - createdAt
	t.removeLag(now, lag)
	t.source, t.margin, t.lostTime, t.suspectedLag = member, 0, t.monitor.clocks.GetLostTime(), 0
	t.audit.required, t.audit.compared = t.audit.required|t.group.getMember(member), t.audit.compared&^t.group.getMember(member)
	if t.suspectPause(now, 0); t.state.isOpen() {
		t.state = stateMoved
	}
	return lag
}

// compare takes a reply about timers that are no estimate, and returns how far it has moved them.
func (t *Timers) compare(now clock.Now, o *observation) (lag time.Duration) {
	m, since := t.monitor, t.since
	proof, isProof := o.byTimers, o.hasClock
	if !isProof {
		// Any other wall clock can only agree with the timers, which a pause of this machine would not let it do.
		proof, isProof = o.byWallClock, o.member != 0 && o.hasKeptTime
	}
	switch {
	case isProof && t.createdAt > proof.latest+m.getTolerance():
		// Unless the request followed the pause, the reply may have waited in the socket for part of it.
		if lag = t.followMember(now, o.peer, proof.latest); !m.isPauseKnown(o.sentAt) {
			return lag
		}
		t.since = since
	case o.sentAt < t.since && t.state != stateVerified:
		return 0
	}
	if isProof && o.peer == t.source && t.state.isOpen() {
		t.narrowRange(now, proof)
	}
	observed, isByTimers := o.getBestRange()
	isBehind := observed.earliest > t.createdAt+m.getTolerance()
	switch {
	case t.state == stateVerified:
		// A member that is behind follows the next request, and judges its own execution.
		isUnaware := o.hasClock && o.byTimers.earliest > t.createdAt+m.getTolerance() && !t.isTimely(o.member)
		if !isUnaware && o.sentAt >= t.executedAt && t.isConclusive(proof) {
			t.recordAgreement(o)
		}
	case isBehind && isByTimers && !t.isRebooted:
	case isBehind || t.createdAt-t.margin > observed.latest+m.getTolerance():
		t.limitQuestion(now, o.peer, contradictionTimeout)
	case !t.isConclusive(observed):
		t.limitQuestion(now, o.peer, slowReplyTimeout)
	default:
		t.recordAgreement(o)
	}
	return lag
}

// narrowRange takes a current reply of the member that has moved the timers. What its round trip leaves open shortens the window.
func (t *Timers) narrowRange(now clock.Now, observed creationRange) {
	if t.state != stateMoved {
		observed.earliest = max(observed.earliest, t.createdAt-t.margin-t.monitor.maxError)
	} else {
		t.state, t.holdUntil = stateDoubted, 0
	}
	t.removeLag(now, max(t.createdAt-observed.latest, 0))
	t.margin = max(t.createdAt-observed.earliest-t.monitor.maxError, 0)
}

// isConclusive accepts a slow reply if the largest lag that it allows does no harm.
func (t *Timers) isConclusive(observed creationRange) bool {
	if t.state.isOpen() {
		return observed.getWidth() <= exchangeTime || t.createdAt-observed.earliest <= exchangeTime
	}
	return t.getSlack(t.createdAt) >= 0 && (observed.getWidth() <= exchangeTime || t.getSlack(observed.earliest)+t.monitor.getTolerance() >= 0)
}

func (t *Timers) limitQuestion(now clock.Now, peer fleet.StationID, timeout time.Duration) {
	if t.state == stateQuestioned && t.group.isRemote(peer) && t.verdictAt == 0 {
		if t.timeoutAt == 0 {
			t.since = now.Mono // This ends the backoff of an outage.
		}
		t.timeoutAt = min(cmp.Or(t.timeoutAt, clock.Never), now.Mono+timeout)
	}
}

func (t *Timers) recordAgreement(o *observation) {
	a, g := &t.audit, &t.group
	if a.scope == scopeAll {
		a.agreed |= o.member
	}
	if t.state.isOpen() {
		a.required &^= o.member
	} else if o.sentAt >= t.executedAt {
		if a.compared |= o.member; o.hasClock && o.byTimers.latest <= t.createdAt+exchangeTime {
			a.covered |= g.selectTower(g.towers.self.ID) | g.selectTower(o.peer)
		}
	}
	if !t.group.isRemote(o.peer) || t.state == stateMoved {
		return
	}
	t.checkedAt, t.suspectedLag, t.timeoutAt = max(t.checkedAt, o.sentAt), 0, 0
	switch t.state {
	case stateDoubted:
		t.state = stateTrusted
	case stateQuestioned:
		t.state = stateExecuted
	case stateOverdue:
		t.state = stateUnverifiable
	}
}
