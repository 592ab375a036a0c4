package transport

import (
	"slices"
	"sort"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

type message struct {
	body   []byte
	demand scheduler.Demand
	// channel is the channel that the message opens, or nil.
	channel *Channel
	// expiresAt, unless zero, is when the message is dropped if it has not started.
	expiresAt  time.Duration
	isDatagram bool
	// sentBytes of body have been cut into fragments.
	sentBytes int
}

func (m *message) isOpening() bool { return m.channel != nil }

// outbox holds all that the peer has yet to acknowledge. A fragment gets its sequence number when it is
// first sent, so a message that is dropped before then leaves no gap.
type outbox struct {
	pacer  *pacer
	items  []*item
	writer parityWriter
	// hasLeftOverItem means that the last frame had no room for the first copy of an item.
	hasLeftOverItem bool
	// isAckOverdue means that an item has timed out, so the next frame asks for an acknowledgement.
	isAckOverdue bool
	// queue holds the messages that are not yet cut into fragments, in order of DueAt.
	queue                      []message
	queuedBytes, inFlightBytes int
	lastSequence               uint64
	// hasPromoted means that an opening has overtaken the other messages since the last of them left.
	hasPromoted bool
}

// SendMessage delivers body, which is retained and never modified, at most once. It gives up if it
// cannot start by expiresAt.
func (l *Link) SendMessage(now clock.Now, body []byte, demand scheduler.Demand, expiresAt time.Duration) {
	l.outbox.enqueueMessage(now.Mono, message{body: body, demand: demand, expiresAt: expiresAt})
}

// SendDatagram is SendMessage without acknowledgement or repeats, if body fits one frame.
func (l *Link) SendDatagram(now clock.Now, body []byte, demand scheduler.Demand, expiresAt time.Duration) {
	l.outbox.enqueueMessage(now.Mono, message{body: body, demand: demand, expiresAt: expiresAt, isDatagram: len(body) <= MaxDatagramMessageBytes})
}

// GetQueuedBytes returns the length of the messages that the peer has yet to acknowledge.
func (l *Link) GetQueuedBytes() int { return l.outbox.queuedBytes + l.outbox.inFlightBytes }

func (o *outbox) enqueueMessage(now time.Duration, m message) (ok bool) {
	if o.queuedBytes+len(m.body) > maxQueuedMessageBytes {
		o.queue = slices.DeleteFunc(o.queue, func(queued message) bool { return o.dropIfObsolete(now, &queued) })
	}
	if o.pacer.isRemoved || len(m.body) > MaxMessageBytes || o.queuedBytes+len(m.body) > maxQueuedMessageBytes {
		return false
	}
	m.demand.DueAt = max(m.demand.DueAt, now)
	if len(o.queue) > 0 && o.queue[0].sentBytes > 0 {
		// A message may start just before its DueAt, and its fragments must stay consecutive.
		m.demand.DueAt = max(m.demand.DueAt, o.queue[0].demand.DueAt)
	}
	index := sort.Search(len(o.queue), func(index int) bool { return o.queue[index].demand.DueAt > m.demand.DueAt })
	o.queue, o.queuedBytes = slices.Insert(o.queue, index, m), o.queuedBytes+len(m.body)
	o.pacer.expedite(now, &m.demand)
	return true
}

func (m *message) isObsolete(now time.Duration) bool {
	return m.sentBytes == 0 && (m.channel != nil && m.channel.isClosed || m.expiresAt != 0 && m.expiresAt <= now)
}

func (o *outbox) dropIfObsolete(now time.Duration, m *message) (isDropped bool) {
	isDropped = m.isObsolete(now)
	if isDropped {
		o.queuedBytes -= len(m.body)
	}
	return isDropped
}

func (o *outbox) removeFirst() {
	o.hasPromoted = o.hasPromoted && o.queue[0].isOpening()
	o.queue[0] = message{}
	o.queue = o.queue[1:]
}

// peekMessage returns the message that goes next, or nil.
func (o *outbox) peekMessage(now time.Duration) *message {
	for len(o.queue) > 0 && o.dropIfObsolete(now, &o.queue[0]) {
		o.removeFirst()
	}
	if len(o.queue) == 0 {
		return nil
	}
	return &o.queue[0]
}

// chooseMessage is peekMessage for a sender. Without a guarantee the messages keep their order.
func (o *outbox) chooseMessage(now time.Duration) *message {
	if o.peekMessage(now) != nil && o.pacer.station.scheduler.HasGuarantee() {
		o.promoteOpening(now)
	}
	return o.peekMessage(now)
}

// promoteOpening moves the first opening that is due ahead of the other messages. Admission has planned its time, and
// knows nothing of their backlog. The two kinds then alternate, so that a surge of openings holds up no cancellation either.
func (o *outbox) promoteOpening(now time.Duration) {
	if first := &o.queue[0]; first.isOpening() || first.sentBytes > 0 || o.hasPromoted {
		return
	}
	for index := 1; index < len(o.queue) && o.queue[index].demand.DueAt <= now; index++ {
		if opening := o.queue[index]; opening.isOpening() && !opening.isObsolete(now) {
			opening.demand.DueAt = o.queue[0].demand.DueAt
			copy(o.queue[1:], o.queue[:index])
			o.queue[0], o.hasPromoted = opening, true
			return
		}
	}
}

// isLeftOver reports whether m was already due when the last frame was sent.
func (o *outbox) isLeftOver(m *message) bool { return m != nil && m.demand.DueAt <= o.pacer.lastSentAt }

// isWindowOpen reports whether a further fragment may be sent before an acknowledgement comes.
func (o *outbox) isWindowOpen() bool {
	if o.inFlightBytes == 0 {
		return true
	}
	for _, it := range o.items {
		if it.isPending && it.fragment != nil {
			windowBytes := max(o.pacer.paths.active.getSlowerRate().BytesPerSecond()*o.pacer.paths.active.getTimeout().Seconds(), maxPacketBytes)
			return o.lastSequence-it.fragment.Sequence < messageWindow-maxPacketBytes && float64(o.inFlightBytes) < windowBytes
		}
	}
	return true
}

// cutFragment takes up to maxBytes from the first message.
func (o *outbox) cutFragment(m *message, maxBytes int) *item {
	end := min(m.sentBytes+maxBytes, len(m.body))
	o.lastSequence++
	fragment := &wire.Fragment{
		Sequence: o.lastSequence, IsFirst: m.sentBytes == 0, IsLast: end == len(m.body), IsOpening: m.isOpening(), Body: m.body[m.sentBytes:end],
	}
	if c := m.channel; c != nil && fragment.IsFirst {
		c.handle = wire.Handle(fragment.Sequence)
		c.link.channels[newChannelKey(c.handle, false)] = c
	}
	it := &item{fragment: fragment, isListed: true}
	if it.restart(m.demand); !m.isOpening() {
		it.neededUntil = m.expiresAt
	}
	if !o.pacer.flow.IsUnpaced && !o.pacer.station.scheduler.RecordMessage(len(fragment.Body)) {
		it.demand.Assurance = 0
	}
	o.items = append(o.items, it)
	m.sentBytes, o.queuedBytes, o.inFlightBytes = end, o.queuedBytes-len(fragment.Body), o.inFlightBytes+len(fragment.Body)
	if fragment.IsLast {
		o.removeFirst()
	}
	return it
}

// inbox joins fragments into messages, in any order and each once.
type inbox struct {
	// Every fragment up to the sequence number contiguous belongs to a delivered message.
	contiguous uint64
	// later holds the fragments above contiguous. A nil value marks a delivered one.
	later map[uint64]*wire.Fragment
}

// isDelivered reports whether the message that holds the fragment sequence has been delivered.
func (in *inbox) isDelivered(sequence uint64) bool {
	fragment, found := in.later[sequence]
	return sequence <= in.contiguous || found && fragment == nil
}

func (in *inbox) isInWindow(sequence uint64) bool {
	return sequence-in.contiguous <= messageWindow+MaxMessageBytes/minFragmentBytes
}

// addFragment returns the message that fragment completes, if any, and its first sequence number.
// The result may alias fragment.Body.
func (in *inbox) addFragment(fragment *wire.Fragment) (body []byte, first uint64, isComplete bool) {
	sequence := fragment.Sequence
	if _, found := in.later[sequence]; found || sequence <= in.contiguous || !in.isInWindow(sequence) {
		return nil, 0, false
	}
	if fragment.IsFirst && fragment.IsLast {
		in.markDelivered(sequence, sequence)
		return fragment.Body, sequence, true
	}
	stored := *fragment
	stored.Body = slices.Clone(fragment.Body)
	in.store(sequence, &stored)
	first, last := sequence, sequence
	for in.later[first] != nil && !in.later[first].IsFirst {
		first--
	}
	for in.later[last] != nil && !in.later[last].IsLast {
		last++
	}
	if in.later[first] == nil || in.later[last] == nil {
		return nil, 0, false
	}
	for index := first; index <= last; index++ {
		body = append(body, in.later[index].Body...)
	}
	in.markDelivered(first, last)
	return body, first, true
}

func (in *inbox) store(sequence uint64, fragment *wire.Fragment) {
	if in.later == nil {
		in.later = map[uint64]*wire.Fragment{}
	}
	in.later[sequence] = fragment
}

func (in *inbox) markDelivered(first, last uint64) {
	if first == last && first == in.contiguous+1 {
		in.contiguous++
	} else {
		for sequence := first; sequence <= last; sequence++ {
			in.store(sequence, nil)
		}
	}
	for len(in.later) > 0 && in.isDelivered(in.contiguous+1) {
		in.contiguous++
		delete(in.later, in.contiguous)
	}
}
