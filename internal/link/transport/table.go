package transport

import (
	"math/bits"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// Most values raise a level by one, and cost one bit: an entry binds the channel to a slot, and each
// later change of the slot's parity means +1. A wrong decoding is impossible, because:
//
//   - A parity changes only when the binding and the previous change are acknowledged, and every
//     frame repeats it until then. The receiver reads parities from its newest frame only, so it sees
//     each change exactly once, and for the channel that the sender meant.
//   - Any other change is an entry with an absolute level. Entries apply in the order of their
//     frames' counters, and a repeated entry does not undo the changes that followed it.
//   - A level below the channel's highest gets no slot, so it cannot be taken for such a repeat.
//
// table_test.go checks this exhaustively.

// parityWriter is the sender's side of a link's slots.
type parityWriter struct {
	parities, used [wire.MaxSlots / 64]uint64
}

// allocateSlot returns the lowest free slot, which keeps the range of parities in a frame short.
func (w *parityWriter) allocateSlot() int {
	for index, word := range w.used {
		if bit := bits.TrailingZeros64(^word); bit < 64 {
			w.used[index] |= 1 << bit
			return index*64 + bit
		}
	}
	return wire.NoSlot
}

func (w *parityWriter) freeSlot(c *outbound) {
	if c.slot != wire.NoSlot {
		w.used[c.slot/64] &^= 1 << (c.slot % 64)
		c.slot = wire.NoSlot
	}
}

// outbound is the sender's side of one direction of a channel.
type outbound struct {
	slot int
	// isFlip means that value travels as a change of the slot's parity.
	isFlip       bool
	highestLevel protocol.Level
	value        wire.Value
}

// raiseLevel returns the value that a change of parity means after value.
func raiseLevel(value wire.Value) wire.Value {
	return wire.Value{Kind: wire.KindLevel, Level: value.Level + 1}.WithFirstCutoff(value.FirstCutoff)
}

// setValue replaces c's value. isAcked says whether the peer has acknowledged the previous one.
func (w *parityWriter) setValue(c *outbound, value wire.Value, isAcked bool) {
	needsSlot := value.Kind == wire.KindLevel && value.Level >= c.highestLevel
	c.isFlip = needsSlot && isAcked && c.slot != wire.NoSlot && value == raiseLevel(c.value)
	c.value = value
	if needsSlot {
		c.highestLevel = value.Level
	}
	switch {
	case c.isFlip:
		w.parities[c.slot/64] ^= 1 << (c.slot % 64)
	case !needsSlot:
		w.freeSlot(c)
	case c.slot == wire.NoSlot:
		c.slot = w.allocateSlot()
	}
}

func (w *parityWriter) buildEntry(c *outbound, handle wire.Handle, isReply bool) wire.Entry {
	return wire.Entry{
		Handle: handle, IsReply: isReply, Value: c.value, Slot: c.slot,
		Parity: c.slot != wire.NoSlot && w.parities[c.slot/64]>>(c.slot%64)&1 != 0,
	}
}

// inbound is the receiver's side of one direction of a channel.
type inbound struct {
	// entry is the newest entry applied, and entryEnd is one above the counter of its frame.
	entry    wire.Entry
	entryEnd uint64
	value    wire.Value
	channel  *Channel
}

type slotBinding struct {
	owner *inbound
	// entryEnd is one above the counter of the frame that bound the slot.
	entryEnd uint64
}

// parityReader is the receiver's side of a link's slots.
type parityReader struct {
	parities [wire.MaxSlots / 64]uint64
	slots    []slotBinding
}

func (r *parityReader) isBound(c *inbound) bool {
	return c.entryEnd > 0 && c.entry.Slot != wire.NoSlot && r.slots[c.entry.Slot].owner == c
}

func (r *parityReader) unbind(c *inbound) {
	if r.isBound(c) {
		r.slots[c.entry.Slot].owner = nil
	}
}

// applyEntry takes an entry of the frame with the given counter, and reports whether c has a new
// value. c is nil for a closed channel, whose entry must still displace the slot's previous owner.
func (r *parityReader) applyEntry(c *inbound, entry *wire.Entry, counter uint64) (isNew bool) {
	if c != nil {
		if counter < c.entryEnd {
			return false
		}
		isRepeat := c.entryEnd > 0 && *entry == c.entry
		if !isRepeat {
			r.unbind(c)
			isNew = c.value != entry.Value && (entry.Value.Kind != wire.KindVeto || c.value.Kind != wire.KindVeto)
			c.value, c.entry = entry.Value, *entry
		}
		c.entryEnd = counter + 1
		if isRepeat && r.isBound(c) {
			r.slots[entry.Slot].entryEnd = c.entryEnd
			return false
		}
	}
	if slot := entry.Slot; slot != wire.NoSlot {
		for len(r.slots) <= slot {
			r.slots = append(r.slots, slotBinding{})
		}
		if counter >= r.slots[slot].entryEnd {
			r.slots[slot] = slotBinding{owner: c, entryEnd: counter + 1}
			r.parities[slot/64] &^= 1 << (slot % 64)
			if entry.Parity {
				r.parities[slot/64] |= 1 << (slot % 64)
			}
		}
	}
	return isNew
}

// applyParities takes the parities of the newest frame, after its entries, and appends the channels
// whose level has risen to changed.
func (r *parityReader) applyParities(parities *wire.Parities, changed []*inbound) []*inbound {
	for slot, end := parities.First, min(parities.First+parities.Count, len(r.slots)); slot < end; {
		index, width := slot/64, min(64-slot%64, end-slot)
		flips := (r.parities[index] ^ parities.Words[index]) & ((1<<width - 1) << (slot % 64))
		r.parities[index] ^= flips
		for ; flips != 0; flips &= flips - 1 {
			if c := r.slots[index*64+bits.TrailingZeros64(flips)].owner; c != nil {
				c.value = raiseLevel(c.value)
				changed = append(changed, c)
			}
		}
		slot += width
	}
	return changed
}
