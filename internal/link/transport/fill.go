package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// filler chooses the items of one frame.
type filler struct {
	*outbox
	frame   *wire.Frame
	space   frameSpace
	now     time.Duration
	counter uint64
	// messageBytes is what further fragments may take. The last may exceed it.
	messageBytes int
	// If outbox.items has fragments, those from index nextItem on may need a copy.
	hasFragments bool
	nextItem     int
	// ackDelay is the shortest AckDelay of the items so far, or clock.Never.
	ackDelay time.Duration
}

// fillItems adds every parity that is unacknowledged, the entries and fragments that need a copy,
// and new fragments. A suspected peer gets only the parities. It returns the shortest AckDelay among them, or clock.Never.
func (o *outbox) fillItems(now time.Duration, frame *wire.Frame, counter uint64, spacing time.Duration, scratch []byte, isSuspected bool) (ackDelay time.Duration) {
	f := filler{outbox: o, frame: frame, now: now, counter: counter, ackDelay: clock.Never}
	wasFull := o.hasLeftOverItem
	o.hasLeftOverItem = false
	f.addParities(true)
	if isSuspected {
		return f.ackDelay
	}
	overhead := min(o.pacer.wiredEndCount, 1) * mux.MaxOverhead
	f.space = frameSpace{frame: frame, scratch: scratch, overhead: overhead, freeBytes: maxBodyBytes - overhead - len(frame.Advert) - frame.Parities.Count/8}
	// On a slow link a long frame would hold up the values that follow it.
	f.messageBytes = max(int(o.pacer.paths.active.getSlowerRate().BytesPerSecond()*min(spacing, maxProbeInterval).Seconds()), minFragmentBytes)
	if o.isLeftOver(o.peekMessage(now)) {
		f.messageBytes *= backlogFactor
	}
	// One fragment goes before the entries, so that neither kind can starve the other.
	isWindowOpen := o.isWindowOpen()
	hasFragment := f.repeatFragment() || isWindowOpen && f.addFragment()
	if wasFull {
		f.addEntries(true)
	}
	f.addEntries(false)
	for hasFragment {
		hasFragment = f.repeatFragment() || isWindowOpen && f.addFragment()
	}
	return f.ackDelay
}

func (f *filler) recordCopy(it *item) {
	it.carriers.add(f.counter)
	it.copyCount, it.lastSentAt, f.ackDelay = it.copyCount+1, f.now, min(f.ackDelay, it.demand.AckDelay)
}

// needsCopy is false for an item that the frame already has.
func (f *filler) needsCopy(it *item) bool {
	return it.isSendable() && !it.carriers.endsWith(f.counter) && it.needsCopy(f.pacer.redundancy)
}

// takeSpace reports whether the frame has room for an item of at most size bytes, which the caller must then add.
func (f *filler) takeSpace(it *item, size int) bool {
	if f.space.getFreeBytes(size) < size {
		f.hasLeftOverItem = f.hasLeftOverItem || it.copyCount == 0 && it.demand.DueAt <= f.now
		return false
	}
	f.space.consume(size)
	f.recordCopy(it)
	return true
}

// fillParities adds only what every frame must have, since the peer reads the parities of its newest frame alone.
func (o *outbox) fillParities(frame *wire.Frame, counter uint64) {
	(&filler{outbox: o, frame: frame, counter: counter}).addParities(false)
}

func (f *filler) addParities(countsAsCopy bool) {
	firstSlot, lastSlot := wire.MaxSlots, -1
	for _, it := range f.items {
		f.hasFragments = f.hasFragments || it.fragment != nil
		if it.isPending && it.isFlip() {
			firstSlot, lastSlot = min(firstSlot, it.channel.out.slot), max(lastSlot, it.channel.out.slot)
			if countsAsCopy && it.needsCopy(f.pacer.redundancy) {
				f.recordCopy(it)
			} else {
				it.carriers.add(f.counter)
			}
		}
	}
	if lastSlot >= 0 {
		f.frame.Parities = wire.Parities{First: firstSlot, Count: lastSlot + 1 - firstSlot, Words: f.writer.parities}
	}
}

func (f *filler) addEntries(isFirstCopyOnly bool) {
	for _, it := range f.items {
		if c := it.channel; c != nil && !it.isFlip() && f.needsCopy(it) && (it.copyCount == 0 || !isFirstCopyOnly) {
			if it.demand.IsDiagnostic && !f.pacer.station.scheduler.AllowDiagnostic() {
				continue
			}
			if entry := f.writer.buildEntry(&c.out, c.handle, c.isReply); f.takeSpace(it, entry.GetMaxBytes()) {
				f.frame.Entries = append(f.frame.Entries, entry)
			}
		}
	}
}

// repeatFragment adds the oldest fragment that needs a copy and fits, and reports whether there was one.
func (f *filler) repeatFragment() bool {
	for ; f.hasFragments && f.nextItem < len(f.items) && f.messageBytes > 0; f.nextItem++ {
		if it := f.items[f.nextItem]; it.fragment != nil && f.needsCopy(it) && f.takeSpace(it, len(it.fragment.Body)+wire.MaxFragmentOverhead) {
			f.appendFragment(*it.fragment)
			return true
		}
	}
	return false
}

// addFragment adds the next part of a message that is due, and reports whether there was one that fits.
func (f *filler) addFragment() bool {
	m := f.chooseMessage(f.now)
	if m == nil || m.demand.DueAt > f.now+earlySend || f.messageBytes <= 0 {
		return false
	}
	restBytes := len(m.body) - m.sentBytes
	roomBytes := f.space.getFreeBytes(restBytes+wire.MaxFragmentOverhead) - wire.MaxFragmentOverhead
	cutBytes := min(roomBytes, max(f.messageBytes, minFragmentBytes), maxFragmentBytes, restBytes)
	switch {
	case m.isDatagram && restBytes <= roomBytes:
		f.space.consume(restBytes + wire.MaxFragmentOverhead)
		f.appendFragment(wire.Fragment{IsFirst: true, IsLast: true, Body: m.body})
		f.queuedBytes -= restBytes
		f.removeFirst()
	case !m.isDatagram && cutBytes >= min(restBytes, minFragmentBytes):
		it := f.cutFragment(m, cutBytes)
		f.space.consume(cutBytes + wire.MaxFragmentOverhead)
		f.appendFragment(*it.fragment)
		f.recordCopy(it)
	default:
		return false
	}
	return true
}

func (f *filler) appendFragment(fragment wire.Fragment) {
	f.frame.Fragments = append(f.frame.Fragments, fragment)
	f.messageBytes -= len(fragment.Body) + wire.MaxFragmentOverhead
}
