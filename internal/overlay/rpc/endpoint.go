// Package rpc is the one layer for control messages between stations, relays and centres: calls to many peers with
// retransmission, backoff and a timeout; replies, which a handler may defer; and one-way notifications.
//
// An Endpoint is a deterministic state machine without I/O, and never calls back. Its user starts calls and takes
// events. The network passes in what arrives, and takes a packet of a priority whenever its budget for that allows, so
// messages wait here, where they can still be batched or cancelled, and not on a link.
package rpc

import (
	"container/list"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Endpoint is the calls and replies of one process. It is not safe for concurrent use.
type Endpoint struct {
	self   fleet.StationID
	random *rand.Rand
	timers clock.Timers
	// events has the pending ones from eventIndex on.
	events     []Event
	eventIndex int

	calls          map[CallID]*call
	lastCallID     CallID
	transmissions  map[requestID]transmission
	lastRequestID  requestID
	exchangeCounts [priorityCount]int

	lanes map[laneKey]*lane
	// readyLanes has the *lane values that can send, in the order of their turns.
	readyLanes  [priorityCount]list.List
	queuedBytes [priorityCount]int

	cache replyCache
	// probeUntil has, for a peer whose request has asked for a probe, the end of the time in which replies to it set Packet.NeedsProbe.
	probeUntil map[fleet.StationID]time.Duration
	// backoffUntil has the times of SetBackoff.
	backoffUntil map[fleet.StationID]time.Duration
}

// New returns the Endpoint of station self. random must differ between its processes.
func New(self fleet.StationID, random *rand.Rand) *Endpoint {
	return &Endpoint{
		self: self, random: random, lastRequestID: requestID(random.Uint64()) & idMask,
		calls: map[CallID]*call{}, transmissions: map[requestID]transmission{}, lanes: map[laneKey]*lane{},
		cache: replyCache{replies: map[Request]*message{}}, probeUntil: map[fleet.StationID]time.Duration{}, backoffUntil: map[fleet.StationID]time.Duration{},
	}
}

// Notify sends body once, with no reply. It drops a body that exceeds MaxBodyBytes or the queue's limit, and retains any other.
func (e *Endpoint) Notify(now clock.Now, peer fleet.StationID, kind Kind, body []byte, priority Priority) {
	e.sendMessage(now, laneKey{peer: peer, priority: priority}, &message{messageType: typeNotification, kind: kind, body: body}, false)
}

// SetBackoff takes in that peer should get no new work before the time until. It delays no message, and only shows in Event.Backoff.
func (e *Endpoint) SetBackoff(peer fleet.StationID, until time.Duration) {
	e.backoffUntil[peer] = max(e.backoffUntil[peer], until)
}

// Receive takes the payload of a packet from an authenticated peer, and does not retain it. A malformed packet has no effect.
func (e *Endpoint) Receive(now clock.Now, peer fleet.StationID, payload []byte) error {
	packet, messages, err := decodePacket(slices.Clone(payload))
	if err != nil {
		return err
	}
	packet.Peer = peer
	e.ResetBackoff(now, peer)
	for index := range messages {
		e.receiveMessage(now, &packet, &messages[index])
	}
	return nil
}

func (e *Endpoint) receiveMessage(now clock.Now, packet *Packet, m *message) {
	switch {
	case m.messageType == typeNotification:
		e.events = append(e.events, Event{Type: EventNotification, Kind: m.kind, Peer: packet.Peer, Body: m.body})
	case m.messageType.isReply():
		// The reply to a cancelled request also shows that the peer answers.
		e.openWindow(now, laneKey{peer: packet.Peer, priority: packet.Priority, isDirect: packet.IsDirect, hasRequests: true})
		e.receiveReply(now, packet, m)
	default:
		e.receiveRequest(now, packet, m)
	}
}

// Advance runs the retransmissions and timeouts that are due.
func (e *Endpoint) Advance(now clock.Now) { e.timers.FireDue(now) }

// GetWakeTime returns the monotonic time at which to call Advance.
func (e *Endpoint) GetWakeTime() time.Duration { return e.timers.GetNext() }

// HasEvent reports whether TakeEvent would return one.
func (e *Endpoint) HasEvent() bool { return e.eventIndex < len(e.events) }

// TakeEvent removes the oldest event. Any method may add events.
func (e *Endpoint) TakeEvent() (event Event, found bool) {
	if !e.HasEvent() {
		return Event{}, false
	}
	event, e.events[e.eventIndex] = e.events[e.eventIndex], Event{}
	if e.eventIndex++; !e.HasEvent() {
		e.events, e.eventIndex = e.events[:0], 0
	}
	return event, true
}

// drawRetryDelay returns the time from a transmission to the next, which grows with the time since the first. That is
// exponential backoff with a factor of 1 + 1/growthDivisor, and a jitter of the same share.
func (e *Endpoint) drawRetryDelay(elapsed, interval, growthDivisor time.Duration) time.Duration {
	delay := max(min(elapsed/growthDivisor, maxRetryInterval), interval)
	return delay + e.drawJitter(delay/growthDivisor)
}

func (e *Endpoint) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(e.random.Int64N(int64(limit) + 1))
}
