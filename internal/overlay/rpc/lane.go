package rpc

import (
	"container/list"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// laneKey is what the messages of one packet have in common.
type laneKey struct {
	peer     fleet.StationID
	priority Priority
	isDirect bool
	// hasRequests separates requests from replies and notifications, which never wait for a window.
	hasRequests bool
}

// isWindowed reports whether the lane waits for a reply, or backs off, after each packet.
func (k laneKey) isWindowed() bool { return k.hasRequests && k.priority == PriorityBulk }

func getBulkLaneKey(peer fleet.StationID) laneKey {
	return laneKey{peer: peer, priority: PriorityBulk, hasRequests: true}
}

func (c *call) getLaneKey(peer fleet.StationID) laneKey {
	return laneKey{peer: peer, priority: c.Priority, isDirect: c.IsDirect, hasRequests: true}
}

// lane is the queue of one laneKey. It exists while it has a message or its window is closed.
type lane struct {
	laneKey
	// messages has the replies and notifications, oldest first, and exchanges the *exchange values that are due.
	messages  []queuedMessage
	exchanges list.List
	// turn is the lane's element of Endpoint.readyLanes, or nil.
	turn *list.Element
	// windowTimer runs while the window is closed.
	windowTimer clock.Timer
	// unansweredCount packets have left a windowed lane since silentSince.
	unansweredCount int
	silentSince     time.Duration
}

type queuedMessage struct {
	*message
	expiresAt  time.Duration
	needsProbe bool
}

// getQueuedBytes includes the bookkeeping, so that empty bodies are bounded too.
func (m *message) getQueuedBytes() int { return len(m.body) + 64 }

func (e *Endpoint) ensureLane(now clock.Now, key laneKey) *lane {
	l := e.lanes[key]
	if l == nil {
		l = &lane{laneKey: key}
		e.lanes[key] = l
		l.windowTimer.Fire = func(clock.Now) { e.updateLane(l) }
		if key.isWindowed() {
			e.timers.Set(&l.windowTimer, now.Mono+e.drawJitter(batchingDelay))
		}
	}
	return l
}

// updateLane must follow each change of a lane's queues or window.
func (e *Endpoint) updateLane(l *lane) {
	isOpen, isEmpty := e.timers.GetTime(&l.windowTimer) == clock.Never, len(l.messages)+l.exchanges.Len() == 0
	switch isReady := isOpen && !isEmpty; {
	case isReady && l.turn == nil:
		l.turn = e.readyLanes[l.priority].PushBack(l)
	case !isReady && l.turn != nil:
		e.readyLanes[l.priority].Remove(l.turn)
		l.turn = nil
	}
	if isOpen && isEmpty {
		delete(e.lanes, l.laneKey)
	}
}

func (e *Endpoint) sendMessage(now clock.Now, key laneKey, m *message, needsProbe bool) {
	switch {
	case len(m.body) > MaxBodyBytes:
	case key.peer == e.self:
		e.receiveMessage(now, &Packet{Peer: e.self, Priority: key.priority, IsDirect: key.isDirect}, m)
	case e.queuedBytes[key.priority]+m.getQueuedBytes() <= maxQueuedBytes:
		l := e.ensureLane(now, key)
		for index := range l.messages {
			// The copies of a request may arrive faster than the budget lets their replies leave.
			if queued := &l.messages[index]; m.messageType.isReply() && queued.messageType.isReply() && queued.id == m.id {
				queued.expiresAt = now.Mono + messageLifetime // The caller still waits, and a new copy would be last in the queue.
				return
			}
		}
		l.messages = append(l.messages, queuedMessage{m, now.Mono + messageLifetime, needsProbe})
		e.queuedBytes[key.priority] += m.getQueuedBytes()
		e.updateLane(l)
	}
}

func (e *Endpoint) queueExchange(now clock.Now, x *exchange) {
	key := x.call.getLaneKey(x.peer)
	if x.peer == e.self {
		request := e.buildRequest(x)
		e.recordTransmission(now, x, request.id)
		e.sendMessage(now, key, request, false)
		return
	}
	x.lane = e.ensureLane(now, key)
	x.element = x.lane.exchanges.PushBack(x)
	e.updateLane(x.lane)
}

func (e *Endpoint) dequeueExchange(x *exchange) {
	if l := x.lane; l != nil {
		l.exchanges.Remove(x.element)
		x.lane, x.element = nil, nil
		e.updateLane(l)
	}
}

// MeasureQueue returns the number and the body bytes of the requests and replies of priority that wait for TakePacket.
func (e *Endpoint) MeasureQueue(priority Priority) (messageCount, byteCount int) {
	for element := e.readyLanes[priority].Front(); element != nil; element = element.Next() {
		l := element.Value.(*lane)
		messageCount += len(l.messages) + l.exchanges.Len()
		for _, m := range l.messages {
			byteCount += len(m.body)
		}
		for x := l.exchanges.Front(); x != nil; x = x.Next() {
			byteCount += len(x.Value.(*exchange).call.Body)
		}
	}
	return messageCount, byteCount
}

// HasPacket reports whether a message of priority waits for TakePacket.
func (e *Endpoint) HasPacket(priority Priority) bool { return e.readyLanes[priority].Len() > 0 }

// TakePacket returns the next packet of priority, which the caller must send at once. The peers take turns.
func (e *Endpoint) TakePacket(now clock.Now, priority Priority) (packet Packet, found bool) {
	for ready := &e.readyLanes[priority]; !found && ready.Len() > 0; {
		l := ready.Front().Value.(*lane)
		ready.MoveToBack(l.turn)
		packet, found = e.buildPacket(now, l)
		e.updateLane(l)
	}
	return packet, found
}

// buildPacket returns false if l had only expired messages.
func (e *Endpoint) buildPacket(now clock.Now, l *lane) (packet Packet, found bool) {
	packet = Packet{Peer: l.peer, Priority: l.priority, IsDirect: l.isDirect, HasRequests: l.hasRequests}
	var writer packetWriter
	for ; len(l.messages) > 0; l.messages = l.messages[1:] {
		next := &l.messages[0]
		if now.Mono < next.expiresAt {
			if !writer.addMessage(next.message, 0) {
				break
			}
			packet.NeedsProbe = packet.NeedsProbe || next.needsProbe
		}
		e.queuedBytes[l.priority] -= next.getQueuedBytes()
	}
	for l.exchanges.Len() > 0 && (writer.messageCount == 0 || l.unansweredCount < probeAfterCount) {
		x := l.exchanges.Front().Value.(*exchange)
		request := e.buildRequest(x)
		if !writer.addMessage(request, x.call.ReplyBytes) {
			break
		}
		packet.NeedsProbe = packet.NeedsProbe || x.needsProbe()
		l.exchanges.Remove(x.element)
		x.lane, x.element, packet.exchanges = nil, nil, append(packet.exchanges, x)
		e.recordTransmission(now, x, request.id)
	}
	if writer.messageCount == 0 {
		return Packet{}, false
	}
	if l.isWindowed() {
		e.closeWindow(now, l)
	}
	writer.finishPacket(&packet)
	return packet, true
}

// DelayRequests holds the requests that would follow packet, to the same peer and with the same priority, until the time at.
func (e *Endpoint) DelayRequests(now clock.Now, packet *Packet, at time.Duration) {
	l := e.ensureLane(now, laneKey{peer: packet.Peer, priority: packet.Priority, isDirect: packet.IsDirect, hasRequests: true})
	if openAt := e.timers.GetTime(&l.windowTimer); openAt == clock.Never || openAt < at {
		e.timers.Set(&l.windowTimer, at)
	}
	e.updateLane(l)
}

// DelayRetransmissions repeats no request of packet, which TakePacket has just returned, before the time at.
func (e *Endpoint) DelayRetransmissions(packet *Packet, at time.Duration) {
	for _, x := range packet.exchanges {
		if !x.call.IgnoresRoundTrip && x.call.Priority != PriorityCritical && e.timers.GetTime(&x.timer) < at {
			e.timers.Set(&x.timer, at)
		}
	}
}

func (e *Endpoint) closeWindow(now clock.Now, l *lane) {
	if l.unansweredCount == 0 {
		l.silentSince = now.Mono
	}
	l.unansweredCount++
	e.timers.Set(&l.windowTimer, now.Mono+e.drawRetryDelay(now.Mono-l.silentSince, retryInterval, 2))
}

// openWindow follows a reply with the next packet.
func (e *Endpoint) openWindow(now clock.Now, key laneKey) {
	if l := e.lanes[key]; l != nil && l.isWindowed() {
		l.unansweredCount = 0
		if l.turn == nil {
			e.timers.Expedite(&l.windowTimer, now.Mono+e.drawJitter(batchingDelay))
		}
	}
}

// IsResponsive is false for a peer that has left several packets of bulk requests in a row unanswered.
func (e *Endpoint) IsResponsive(peer fleet.StationID) bool {
	l := e.lanes[getBulkLaneKey(peer)]
	return l == nil || l.unansweredCount <= probeAfterCount
}

// ResetBackoff takes any sign that peer is reachable, and repeats a bulk request soon if it was silent.
func (e *Endpoint) ResetBackoff(now clock.Now, peer fleet.StationID) {
	key := getBulkLaneKey(peer)
	for _, key.isDirect = range [...]bool{false, true} {
		if l := e.lanes[key]; l != nil && l.unansweredCount > probeAfterCount {
			// The next packet is still a probe, because the path may work in one direction only.
			if l.unansweredCount, l.silentSince = probeAfterCount, now.Mono; l.turn == nil {
				e.timers.Expedite(&l.windowTimer, now.Mono+retryInterval/2+e.drawJitter(retryInterval))
			}
		}
	}
}
