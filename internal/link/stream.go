package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// Owner is told what happens to the link under its stream.
type Owner interface {
	// NotePeerChanged is called when Link.IsReachable or Link.CanRelay changes, and, with
	// restarted set, when the peer has lost its state. Streams then bind again by themselves.
	NotePeerChanged(now clock.Now, restarted bool)
}

// Sink receives the values of an inbound stream, possibly repeated and out of order.
type Sink interface {
	Deliver(now clock.Now, update wire.Update)
}

// Inbound identifies a stream that a peer opened.
type Inbound struct {
	Link   *Link
	handle wire.Handle
	// generation tells this handle from the same number in the peer's next process.
	generation uint32
}

// Close stops delivery and frees the handle's entry.
func (in Inbound) Close() {
	if in.Link.generation == in.generation {
		delete(in.Link.inbound, in.handle)
	}
}

// IsNewerThan reports whether the peer opened this stream after other, on the same link.
func (in Inbound) IsNewerThan(other Inbound) bool {
	return in.generation == other.generation && in.handle > other.handle
}

// Stream delivers its newest value to a peer, until the peer acknowledges that value.
type Stream struct {
	link   *Link
	owner  Owner
	handle wire.Handle
	update wire.Update
	// interval is the time between frames that this stream asks for.
	interval time.Duration

	// Bit i of a mask is set if frame lastCounter-i carried the binding, or the current value.
	bindingFrames, updateFrames uint64
	lastCounter                 uint64
	lastSentAt                  time.Duration
	// copyCount counts transmissions since the last change, or since a large binding timed out.
	copyCount int
	// isOverdue means that the copies went unacknowledged for a timeout.
	isOverdue bool

	isBound, isQueued, isFinal, isClosed bool
	binding                              []byte
}

// Open starts a stream. binding is an encoded wire.Binding; it is retained and never modified.
func (l *Link) Open(now clock.Now, binding []byte, interval time.Duration, owner Owner) *Stream {
	l.lastHandle++
	s := &Stream{link: l, owner: owner, handle: l.lastHandle, binding: binding, interval: interval}
	l.streams = append(l.streams, s)
	l.openCount++
	s.enqueue(now)
	return s
}

// Set replaces the stream's value. It does nothing on a nil, finished or closed stream.
func (s *Stream) Set(now clock.Now, update wire.Update, interval time.Duration) {
	if s == nil || s.isFinal || s.isClosed || s.update == update {
		return
	}
	s.update, s.updateFrames, s.interval = update, 0, interval
	if !s.hasLargeBinding() {
		s.copyCount, s.isOverdue = 0, false
	}
	s.enqueue(now)
}

// Finish sets the last value. The stream closes itself when that is acknowledged.
func (s *Stream) Finish(now clock.Now, update wire.Update, interval time.Duration) {
	if s == nil {
		return
	}
	s.Set(now, update, interval)
	s.isFinal = true
	if !s.isQueued {
		s.Close()
	}
}

// Retract is Finish for a value that matters only to a peer that has used the stream. It saves
// sending an offer in order to take it back.
func (s *Stream) Retract(now clock.Now, update wire.Update) {
	if s.IsBound() {
		s.Finish(now, update, s.interval)
	} else {
		s.Close()
	}
}

// IsBound reports whether the peer has acknowledged the binding. Its host may still have ignored it.
func (s *Stream) IsBound() bool { return s != nil && s.isBound }

// Close abandons the stream. It does nothing on a nil or closed stream.
func (s *Stream) Close() {
	if s != nil && !s.isClosed {
		// The link's lists drop closed streams on their next pass.
		s.isClosed, s.owner, s.binding = true, nil, nil
		s.link.openCount--
	}
}

// largeBindingBytes separates offers, which are too costly to repeat in every frame, from bindings
// that only name a decision.
const largeBindingBytes = 24

func (s *Stream) hasLargeBinding() bool { return !s.isBound && len(s.binding) > largeBindingBytes }

func (s *Stream) enqueue(now clock.Now) {
	l := s.link
	if !s.isQueued {
		s.isQueued = true
		index, _ := slices.BinarySearchFunc(l.queued, s.handle, func(other *Stream, handle wire.Handle) int {
			return cmp.Compare(other.handle, handle)
		})
		l.queued = slices.Insert(l.queued, index, s)
	}
	if l != l.transport.loopback {
		l.wakeBy(max(now.Mono, l.getSlot(s.interval)))
	}
}

func (s *Stream) recordSent(now clock.Now, counter uint64) {
	shift := counter - s.lastCounter
	s.bindingFrames <<= shift
	if !s.isBound {
		s.bindingFrames |= 1
	}
	s.updateFrames = s.updateFrames<<shift | 1
	s.lastCounter, s.lastSentAt = counter, now.Mono
	s.copyCount++
}

// applyAck reports whether the peer has the binding and the current value. Bit i of arrived is set
// if frame largest-i arrived. Until the binding is acknowledged every copy of a value travels with
// it, so a value that arrived was also understood.
func (s *Stream) applyAck(largest, arrived uint64) bool {
	if largest >= s.lastCounter {
		arrived >>= largest - s.lastCounter
	} else {
		arrived <<= s.lastCounter - largest
	}
	if !s.isBound && arrived&s.bindingFrames != 0 {
		s.isBound, s.copyCount, s.isOverdue = true, 0, false
	}
	return arrived&s.updateFrames != 0
}

// deliverLocal is the loopback link's transmit and receive.
func (l *Link) deliverLocal(now clock.Now) {
	for len(l.queued) > 0 {
		s := l.queued[0]
		l.queued = slices.Delete(l.queued, 0, 1)
		s.isQueued = false
		if !s.isBound && !s.isClosed {
			s.isBound = true
			l.bind(now, s.handle, s.binding)
		}
		if sink := l.inbound[s.handle]; sink != nil && !s.isClosed && s.update.Kind != wire.UpdateNone {
			sink.Deliver(now, s.update)
		}
		if s.isFinal && !s.isQueued {
			s.Close()
		}
	}
	l.dropClosedStreams()
}

// dropClosedStreams compacts the lists of streams in amortized constant time.
func (l *Link) dropClosedStreams() {
	if len(l.streams) > 2*l.openCount {
		isClosed := func(s *Stream) bool { return s.isClosed }
		// Acknowledgements also compact queued, but a dead peer sends none.
		l.streams, l.queued = slices.DeleteFunc(l.streams, isClosed), slices.DeleteFunc(l.queued, isClosed)
	}
}
