package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// Channel holds one value in each direction of a link. Only the newest value is delivered.
// Its methods do nothing on a nil or closed channel.
type Channel struct {
	// The fields that each frame reads are adjacent, since cache misses dominate a relay's time.
	item item
	// handle is zero until the opening message has been sent.
	handle wire.Handle
	out    outbound

	in inbound
	// isReply means that the peer opened the channel, and isOpen that its opening message has arrived.
	isReply, isOpen bool
	// isFinal means that the channel closes when its value is acknowledged.
	isFinal, isClosed bool
	link              *Link
	// Owner is for the layer above, which finds it again in events.
	Owner any
}

func newChannel(l *Link, handle wire.Handle, isReply bool) *Channel {
	c := &Channel{link: l, handle: handle, isReply: isReply, isOpen: !isReply, out: outbound{slot: wire.NoSlot}}
	c.in.channel, c.item.channel = c, c
	return c
}

// Open starts a channel with a reliable message, which is retained and never modified. It returns
// nil if the link is nil or its queue is full.
func (l *Link) Open(now clock.Now, opening []byte, demand scheduler.Demand) *Channel {
	if l == nil || l.pacer.isRemoved {
		return nil
	}
	c := newChannel(l, 0, false)
	if l.isLoopback() {
		l.openLoopback(c, opening)
	} else if !l.outbox.enqueueMessage(now.Mono, message{body: opening, demand: demand, channel: c}) {
		return nil
	}
	l.openCount++
	return c
}

// Link returns the channel's link.
func (c *Channel) Link() *Link { return c.link }

// IsOpen is false for a nil or closed channel.
func (c *Channel) IsOpen() bool { return c != nil && !c.isClosed }

// IsNewerThan reports whether c is open, and was opened after other by the same side of the same link.
func (c *Channel) IsNewerThan(other *Channel) bool { return c.IsOpen() && c.handle > other.handle }

// GetReceived returns the peer's newest value.
func (c *Channel) GetReceived() wire.Value { return c.in.value }

// GetSent returns the value that was last set.
func (c *Channel) GetSent() wire.Value {
	if c == nil {
		return wire.Value{}
	}
	return c.out.value
}

// Set replaces the channel's value. A KindLevel value must have no field but Level and FirstCutoff.
func (c *Channel) Set(now clock.Now, value wire.Value, demand scheduler.Demand) {
	if !c.IsOpen() || c.isFinal || c.out.value == value {
		return
	}
	l := c.link
	if l.isLoopback() {
		c.out.value = value
		if other := l.channels[newChannelKey(c.handle, !c.isReply)]; other != nil {
			other.in.value = value
			l.transport.emit(Event{Kind: EventValue, Link: l, Channel: other})
		}
		return
	}
	l.outbox.writer.setValue(&c.out, value, !c.item.isPending)
	c.item.restart(demand)
	l.outbox.addItem(now.Mono, &c.item)
}

// Withdraw stops sending the channel's value, which the peer no longer needs, and frees its slot.
// To the peer that equals a later value whose frames are all lost.
func (c *Channel) Withdraw() {
	if c.IsOpen() && !c.isFinal {
		c.item.isPending = false
		c.link.outbox.writer.freeSlot(&c.out)
	}
}

// Finish closes the channel once the peer has its value, or at expiresAt.
func (c *Channel) Finish(expiresAt time.Duration) {
	if !c.IsOpen() {
		return
	}
	c.isFinal, c.Owner, c.item.expiresAt = true, nil, expiresAt
	if !c.item.isPending {
		c.Close()
	}
}

// Close abandons the channel without telling the peer. An unsent opening message is dropped.
func (c *Channel) Close() {
	if !c.IsOpen() {
		return
	}
	l := c.link
	c.isClosed, c.Owner, c.item.isPending = true, nil, false
	if c.isOpen {
		l.openCount--
	}
	l.outbox.writer.freeSlot(&c.out)
	l.reader.unbind(&c.in)
	delete(l.channels, newChannelKey(c.handle, c.isReply))
}

// channelKey tells the two ends' handles apart. It is an integer, for the map's fast path.
type channelKey uint64

func newChannelKey(handle wire.Handle, isReply bool) channelKey {
	if isReply {
		return channelKey(handle<<1 | 1)
	}
	return channelKey(handle << 1)
}

// openLoopback gives c its other end, for the roles of one station.
func (l *Link) openLoopback(c *Channel, opening []byte) {
	l.outbox.lastSequence++
	c.handle = wire.Handle(l.outbox.lastSequence)
	other := newChannel(l, c.handle, true)
	other.isOpen = true
	l.openCount++
	l.channels[newChannelKey(c.handle, false)], l.channels[newChannelKey(c.handle, true)] = c, other
	l.transport.emit(Event{Kind: EventOpened, Link: l, Channel: other, Message: opening})
}

func (c *Channel) announceValue() {
	if c.isOpen && !c.isFinal {
		c.link.transport.emit(Event{Kind: EventValue, Link: c.link, Channel: c})
	}
}
