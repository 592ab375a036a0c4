package rpc

import "time"

// Sizes, in bytes.
const (
	// MaxBodyBytes leaves room for the headers in the transport's largest message.
	MaxBodyBytes = 16000
	// batchBytes keeps a packet in one datagram on every path. Only a packet with a single message exceeds it.
	batchBytes = 400
)

// Limits of memory.
const (
	// maxExchanges of each priority cover a centre that asks every station of a large fleet at once.
	maxExchanges = 1 << 15
	// maxQueuedBytes of replies and notifications of each priority are messageLifetime of a centre's acknowledgements in a storm.
	maxQueuedBytes = 1 << 20
	// maxCachedReplies covers 400 calls a second for ReplyRetention.
	maxCachedReplies = 1 << 14
	// maxTimedTransmissions of a request with Call.IsTimed can still be answered.
	maxTimedTransmissions = 16
)

// Times.
const (
	// ReplyRetention is how long after its arrival a request with Call.IsAtMostOnce is recognized.
	ReplyRetention = 40 * time.Second
	// messageLifetime is the longest wait of a reply or notification for the budget. By then the request has been repeated.
	messageLifetime = 3 * time.Second
	// urgentRetryInterval exceeds the round trip to a station on a radio link.
	urgentRetryInterval = 300 * time.Millisecond
	// retryInterval exceeds the round trip between two radio links through their relays.
	retryInterval = 500 * time.Millisecond
	// retryDelayPerByte of a body beyond batchBytes lets a link of 64 kbit/s finish one transmission before the next, on each of four hops.
	retryDelayPerByte = 500 * time.Microsecond
	// maxRetryInterval bounds the time until a peer that has returned is asked again.
	maxRetryInterval = 30 * time.Second
	// batchingDelay is the upper limit of the random delay that gathers bulk requests into one packet.
	batchingDelay = 60 * time.Millisecond
	// A peer that leaves probeAfterCount bulk packets in a row unanswered gets one request in each further packet.
	probeAfterCount = 2
)
