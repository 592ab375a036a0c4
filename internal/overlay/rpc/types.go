package rpc

import (
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Errors of Endpoint.Start.
var (
	ErrQueueFull   = errors.New("too many requests of this priority are outstanding")
	ErrBodyTooLong = errors.New("body exceeds MaxBodyBytes")
)

// Priority selects a message's queue, budget and backoff. A reply has the priority of its request.
type Priority uint8

const (
	// PriorityNormal is for work that a caller waits for.
	PriorityNormal Priority = iota
	// PriorityUrgent is for alarms and an operator's calls.
	PriorityUrgent
	// PriorityBulk is for background work. One packet of such requests is outstanding for each peer, and a
	// silent peer gets one request at a time.
	PriorityBulk
	// PriorityCritical is for the few messages that a decision needs in order to execute on time, or not against a cancellation.
	PriorityCritical
	// PriorityPaced is PriorityCritical with a budget that leaves room for guaranteed decisions. Only its sender can tell them apart.
	PriorityPaced
	priorityCount
)

// Priorities lists the priorities from the highest to the lowest.
var Priorities = [...]Priority{PriorityCritical, PriorityPaced, PriorityUrgent, PriorityNormal, PriorityBulk}

// CallID identifies a call at its Endpoint. It is never zero.
type CallID uint64

// Call is one request to any number of peers.
type Call struct {
	Kind Kind
	// Peers may include the local station. Duplicates count once.
	Peers []fleet.StationID
	// Body is retained until the call ends, and must not change.
	Body     []byte
	Priority Priority
	// Timeout may be clock.Never.
	Timeout time.Duration
	// EndsAtFirstOK ends the call at the first reply with StatusOK. Otherwise it lasts until every peer has replied or Timeout passes.
	EndsAtFirstOK bool
	// Stagger, unless zero, starts with the first of Peers. The next one is added after each Stagger, or as soon as
	// all earlier ones have replied.
	Stagger time.Duration
	// RetryInterval, unless zero, replaces the priority's least time between transmissions to one peer.
	RetryInterval time.Duration
	// IgnoresRoundTrip exempts the call from Endpoint.DelayRetransmissions, whose estimate a passing queue can raise. PriorityCritical implies it.
	IgnoresRoundTrip bool
	// IsAtMostOnce makes a receiving process deliver the request once within ReplyRetention, and repeat its reply.
	IsAtMostOnce bool
	// IsTimed gives each transmission its own request ID, which makes Event.SentAt exact. IsAtMostOnce overrides it.
	IsTimed bool
	// IsDirect makes the request and its reply bypass the relays. A reply that has passed one is ignored.
	IsDirect bool
	// NeedsProbe sets Packet.NeedsProbe from the first transmission on.
	NeedsProbe bool
	// ReplyBytes, unless zero, is the expected length of a long reply. The request counts as that much longer in its
	// packet and in the budget, which paces the replies.
	ReplyBytes int
	// Owner is returned in each event of the call.
	Owner any
}

// Status classifies a reply.
type Status uint8

const (
	// StatusOK is the result of Endpoint.Reply.
	StatusOK Status = iota + 1
	// StatusDeclined is the result of Endpoint.Decline.
	StatusDeclined
	// StatusUnsupported is the result of Endpoint.Reject. The reply has no body.
	StatusUnsupported
)

// Request identifies a received request. A handler may keep it and reply later. The copies of one request compare equal.
type Request struct {
	Peer         fleet.StationID
	Kind         Kind
	Priority     Priority
	IsAtMostOnce bool
	IsDirect     bool
	id           requestID
}

// EventType says which fields of an Event are set.
type EventType uint8

const (
	// EventRequest sets Peer, Body and Request. Without Request.IsAtMostOnce each copy is delivered, so the handler
	// must be idempotent, and may leave a copy unanswered.
	EventRequest EventType = iota + 1
	// EventNotification sets Peer and Body.
	EventNotification
	// EventReply sets Peer, Body, Call, Owner, Status and SentAt. A call gets at most one from each peer.
	EventReply
	// EventDone sets Call, Owner and Silent. It is the last event of a call.
	EventDone
)

// Event is the output of an Endpoint for the layers above. The receiver may keep its slices.
type Event struct {
	Type    EventType
	Kind    Kind
	Peer    fleet.StationID
	Body    []byte
	Request Request
	Call    CallID
	Owner   any
	Status  Status
	// SentAt is the monotonic time of the first transmission to Peer, or with Call.IsTimed of the answered one.
	SentAt time.Duration
	// Backoff, in a reply, is what remains of the time of Endpoint.SetBackoff.
	Backoff time.Duration
	// Silent lists the peers whose turn had come and that have not replied.
	Silent []fleet.StationID
}

// Packet is the output of an Endpoint for the network: messages of one priority for one peer.
type Packet struct {
	Peer     fleet.StationID
	Payload  []byte
	Priority Priority
	IsDirect bool
	// NeedsProbe means that the packet holds a request that has gone unanswered, or the reply to one, so the usual path may be down.
	NeedsProbe bool
	// HasRequests means that the messages are requests. Otherwise they are replies and notifications.
	HasRequests bool
	// ReplyBytes is the sum of Call.ReplyBytes.
	ReplyBytes int
	// exchanges are those of the requests.
	exchanges []*exchange
}
