package rpc

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// call is a Call in progress. Its Peers have no duplicate, and exchanges has one element for each whose turn has come.
type call struct {
	Call
	id                         CallID
	exchanges                  []*exchange
	statuses                   map[fleet.StationID]Status
	timeoutTimer, staggerTimer clock.Timer
}

// exchange is a call's request to one peer. It is in a lane, or its timer runs, or it has ended.
type exchange struct {
	call *call
	peer fleet.StationID
	// ids has the request IDs that a reply may name, oldest first. It is empty before the first transmission.
	ids         []requestID
	firstSentAt time.Duration
	sentCount   int
	timer       clock.Timer
	lane        *lane
	element     *list.Element
}

// needsProbe applies to the next transmission. At 20% loss a third of the requests need a second one, so only an urgent one probes then.
func (x *exchange) needsProbe() bool {
	return x.call.NeedsProbe || x.sentCount > 1 || x.sentCount == 1 && (x.call.Priority == PriorityUrgent || x.call.Priority >= PriorityCritical)
}

type transmission struct {
	exchange *exchange
	sentAt   time.Duration
}

// Start begins a call. Unless it is cancelled, it ends with one EventDone.
func (e *Endpoint) Start(now clock.Now, parameters Call) (CallID, error) {
	switch {
	case len(parameters.Body) > MaxBodyBytes:
		return 0, ErrBodyTooLong
	case e.exchangeCounts[parameters.Priority]+len(parameters.Peers) > maxExchanges:
		return 0, ErrQueueFull
	}
	e.lastCallID++
	c := &call{Call: parameters, id: e.lastCallID, statuses: map[fleet.StationID]Status{}}
	c.Peers, e.calls[c.id] = nil, c
	c.timeoutTimer.Fire = func(clock.Now) { e.finishCall(c) }
	c.staggerTimer.Fire = func(now clock.Now) { e.startNextExchange(now, c) }
	e.timers.Set(&c.timeoutTimer, now.Mono+min(c.Timeout, clock.Never-now.Mono))
	for _, peer := range parameters.Peers {
		if !slices.Contains(c.Peers, peer) {
			c.Peers = append(c.Peers, peer)
			e.exchangeCounts[c.Priority]++
		}
	}
	e.advanceCall(now, c)
	return c.id, nil
}

// SetBody replaces the body in the later transmissions of a call that is in progress. A reply may answer
// any of its bodies. body must not exceed MaxBodyBytes.
func (e *Endpoint) SetBody(id CallID, body []byte) {
	if c := e.calls[id]; c != nil {
		c.Body = body
	}
}

// IsQueued reports whether a request of a call waits for the budget or a window.
func (e *Endpoint) IsQueued(id CallID) bool {
	c := e.calls[id]
	return c != nil && slices.ContainsFunc(c.exchanges, func(x *exchange) bool { return x.lane != nil })
}

// Expedite makes the next retransmissions of a call due by the time at, for a caller that has evidence of their loss.
func (e *Endpoint) Expedite(id CallID, at time.Duration) {
	if c := e.calls[id]; c != nil {
		for _, x := range c.exchanges {
			if e.timers.GetTime(&x.timer) != clock.Never {
				e.timers.Expedite(&x.timer, at)
			}
		}
	}
}

// Cancel ends a call, and removes its pending events. A request that was sent may still arrive. id may be zero, or of a call that has ended.
func (e *Endpoint) Cancel(id CallID) {
	if c := e.calls[id]; c != nil {
		e.removeCall(c)
	}
	if id != 0 {
		pending := slices.DeleteFunc(e.events[e.eventIndex:], func(event Event) bool { return event.Call == id })
		e.events = e.events[:e.eventIndex+len(pending)]
	}
}

// advanceCall ends c if every peer has replied, and otherwise asks the peers whose turn has come.
func (e *Endpoint) advanceCall(now clock.Now, c *call) {
	if len(c.statuses) == len(c.Peers) {
		e.finishCall(c)
		return
	}
	for len(c.exchanges) < len(c.Peers) && (c.Stagger == 0 || len(c.statuses) == len(c.exchanges) || e.timers.GetTime(&c.staggerTimer) == clock.Never) {
		e.startNextExchange(now, c)
	}
}

func (e *Endpoint) startNextExchange(now clock.Now, c *call) {
	if len(c.exchanges) == len(c.Peers) {
		return
	}
	x := &exchange{call: c, peer: c.Peers[len(c.exchanges)]}
	x.timer.Fire = func(now clock.Now) { e.queueExchange(now, x) }
	if c.exchanges = append(c.exchanges, x); c.Stagger > 0 {
		e.timers.Set(&c.staggerTimer, now.Mono+c.Stagger)
	}
	e.queueExchange(now, x)
}

// buildRequest returns the next transmission of x, and changes nothing.
func (e *Endpoint) buildRequest(x *exchange) *message {
	c := x.call
	m := &message{messageType: typeRequest, kind: c.Kind, id: (e.lastRequestID + 1) & idMask, body: c.Body}
	if c.IsAtMostOnce {
		m.messageType = typeRequestOnce
	}
	if len(x.ids) > 0 && (c.IsAtMostOnce || !c.IsTimed) {
		m.id = x.ids[0]
	}
	return m
}

// recordTransmission takes the ID of buildRequest's result, and schedules the retransmission.
func (e *Endpoint) recordTransmission(now clock.Now, x *exchange, id requestID) {
	if x.sentCount++; x.sentCount == 1 {
		x.firstSentAt = now.Mono
	}
	if len(x.ids) == 0 || id != x.ids[0] {
		if len(x.ids) == maxTimedTransmissions {
			delete(e.transmissions, x.ids[0])
			x.ids = slices.Delete(x.ids, 0, 1)
		}
		x.ids, e.transmissions[id], e.lastRequestID = append(x.ids, id), transmission{x, now.Mono}, id
	}
	var delay time.Duration
	switch c, elapsed := x.call, now.Mono-x.firstSentAt; c.Priority {
	case PriorityUrgent, PriorityCritical, PriorityPaced:
		delay = e.drawRetryDelay(elapsed, cmp.Or(c.RetryInterval, urgentRetryInterval), 8)
	case PriorityNormal:
		delay = e.drawRetryDelay(elapsed, cmp.Or(c.RetryInterval, retryInterval), 4)
	default:
		delay = cmp.Or(c.RetryInterval, retryInterval) // The lane backs off.
	}
	e.timers.Set(&x.timer, now.Mono+delay+time.Duration(max(len(x.call.Body)-batchBytes, 0))*retryDelayPerByte)
}

func (e *Endpoint) receiveReply(now clock.Now, packet *Packet, m *message) {
	peer := packet.Peer
	sent, found := e.transmissions[m.id]
	if !found || sent.exchange.peer != peer || sent.exchange.call.IsDirect && !packet.IsDirect {
		return
	}
	c := sent.exchange.call
	e.endExchange(sent.exchange)
	c.statuses[peer] = m.messageType.getStatus()
	e.events = append(e.events, Event{
		Type: EventReply, Kind: c.Kind, Peer: peer, Body: m.body, Call: c.id, Owner: c.Owner, Status: c.statuses[peer], SentAt: sent.sentAt,
		Backoff: max(e.backoffUntil[peer]-now.Mono, 0),
	})
	if c.EndsAtFirstOK && c.statuses[peer] == StatusOK {
		e.finishCall(c)
	} else {
		e.advanceCall(now, c)
	}
}

func (e *Endpoint) endExchange(x *exchange) {
	for _, id := range x.ids {
		delete(e.transmissions, id)
	}
	e.timers.Set(&x.timer, clock.Never)
	e.dequeueExchange(x)
}

func (e *Endpoint) finishCall(c *call) {
	event := Event{Type: EventDone, Kind: c.Kind, Call: c.id, Owner: c.Owner}
	for _, x := range c.exchanges {
		if _, hasReplied := c.statuses[x.peer]; !hasReplied {
			event.Silent = append(event.Silent, x.peer)
		}
	}
	e.removeCall(c)
	e.events = append(e.events, event)
}

func (e *Endpoint) removeCall(c *call) {
	for _, x := range c.exchanges {
		e.endExchange(x)
	}
	e.timers.Set(&c.timeoutTimer, clock.Never)
	e.timers.Set(&c.staggerTimer, clock.Never)
	e.exchangeCounts[c.Priority] -= len(c.Peers)
	delete(e.calls, c.id)
}
