package rpc

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// replyCache remembers the requests with IsAtMostOnce for ReplyRetention. It never evicts one earlier.
type replyCache struct {
	// replies holds nil until the handler has replied.
	replies map[Request]*message
	// arrivals is oldest first.
	arrivals []arrival
}

type arrival struct {
	request Request
	at      time.Duration
}

func (c *replyCache) deleteExpired(now clock.Now) {
	for ; len(c.arrivals) > 0 && now.Mono >= c.arrivals[0].at+ReplyRetention; c.arrivals = c.arrivals[1:] {
		delete(c.replies, c.arrivals[0].request)
	}
}

// Reply answers request with body, which is retained. A body that exceeds MaxBodyBytes or the queue's limit is
// dropped, like one that the network loses.
func (e *Endpoint) Reply(now clock.Now, request Request, body []byte) {
	e.sendReply(now, request, typeReply, body)
}

// Decline is Reply for an answer that must not end a call with EndsAtFirstOK.
func (e *Endpoint) Decline(now clock.Now, request Request, body []byte) {
	e.sendReply(now, request, typeDeclined, body)
}

// Reject tells the caller that this node does not serve request.Kind, which ends the retransmissions.
func (e *Endpoint) Reject(now clock.Now, request Request) {
	e.sendReply(now, request, typeUnsupported, nil)
}

func (e *Endpoint) sendReply(now clock.Now, request Request, replyType messageType, body []byte) {
	reply := &message{messageType: replyType, id: request.id, body: body}
	if cached, isCached := e.cache.replies[request]; isCached && cached == nil {
		e.cache.replies[request] = reply
	}
	key := request.getLaneKey()
	e.sendMessage(now, key, reply, now.Mono < e.probeUntil[key.peer])
}

func (r Request) getLaneKey() laneKey {
	return laneKey{peer: r.Peer, priority: r.Priority, isDirect: r.IsDirect}
}

func (e *Endpoint) receiveRequest(now clock.Now, packet *Packet, m *message) {
	request := Request{
		Peer: packet.Peer, Kind: m.kind, Priority: packet.Priority, IsAtMostOnce: m.messageType == typeRequestOnce, IsDirect: packet.IsDirect, id: m.id,
	}
	if packet.NeedsProbe {
		e.probeUntil[packet.Peer] = now.Mono + urgentRetryInterval
	}
	if cache := &e.cache; request.IsAtMostOnce {
		cache.deleteExpired(now)
		reply, isRepeat := cache.replies[request]
		if reply != nil {
			e.sendMessage(now, request.getLaneKey(), reply, packet.NeedsProbe)
		}
		if isRepeat || len(cache.arrivals) == maxCachedReplies {
			return
		}
		cache.replies[request], cache.arrivals = nil, append(cache.arrivals, arrival{request, now.Mono})
	}
	e.events = append(e.events, Event{Type: EventRequest, Kind: m.kind, Peer: packet.Peer, Body: m.body, Request: request})
}
