package cellhost

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// output holds copies of datagrams, and keeps its memory when it is cleared.
type output struct {
	datagrams []transport.Datagram
	arena     []byte
}

// add takes the payload that has just been appended to the arena. A nil arena adds nothing.
func (o *output) add(datagram transport.Datagram, arena []byte) {
	if arena != nil {
		datagram.Payload = arena[len(o.arena):len(arena):len(arena)]
		o.arena, o.datagrams = arena, append(o.datagrams, datagram)
	}
}

// take returns the datagrams, which are valid until the next add.
func (o *output) take() []transport.Datagram {
	datagrams := o.datagrams
	o.datagrams, o.arena = o.datagrams[:0], o.arena[:0]
	return datagrams
}

// bundle is the next datagram for another wired relay.
type bundle struct {
	mux.Bundle
	// datagram has the addresses of the newest entry.
	datagram transport.Datagram
	timer    clock.Timer
}

// route requires h.mutex. It takes the result of a node's Transmit.
func (h *Host) route(now time.Duration, sender *mux.Endpoint, datagrams []transport.Datagram, out *output) {
	for index := range datagrams {
		datagram := &datagrams[index]
		switch entry, found := sender.FindEntry(datagram.Peer, datagram.Payload); {
		case !found:
			h.emit(out, *datagram, append(out.arena, datagram.Payload...))
		case entry.IsLocal():
			delivery := h.sessions.DeliverLocally(&entry, datagram.Address)
			h.counters.FramesInMemory++
			h.post(&delivery, 0)
		default:
			h.addToBundle(now, &entry, datagram, out)
		}
	}
}

func (h *Host) emit(out *output, datagram transport.Datagram, arena []byte) {
	if arena != nil {
		h.counters.DatagramsSent++
		h.counters.BytesSent += uint64(len(arena) - len(out.arena) + transport.HeaderBytes)
	}
	out.add(datagram, arena)
}

func (h *Host) addToBundle(now time.Duration, entry *mux.Entry, datagram *transport.Datagram, out *output) {
	process := datagram.Peer.GetProcess()
	b := h.bundles[process]
	if b == nil {
		b = &bundle{}
		b.timer.Fire = func(clock.Now) { h.dueBundles = append(h.dueBundles, b) }
		h.bundles[process] = b
	}
	if !b.Add(entry) {
		h.flushBundle(b, out)
		b.Add(entry)
	}
	h.counters.FramesBundled++
	b.datagram = transport.Datagram{Peer: process, Address: datagram.Address, Source: datagram.Source, IsPeerSilent: datagram.IsPeerSilent}
	h.bundleTimers.Expedite(&b.timer, now+bundleDelay)
}

func (h *Host) flushBundle(b *bundle, out *output) {
	h.bundleTimers.Set(&b.timer, clock.Never)
	h.emit(out, b.datagram, h.sessions.Flush(&b.Bundle, out.arena))
}

// flushDueBundles requires h.mutex.
func (h *Host) flushDueBundles(now clock.Now, out *output) {
	h.bundleTimers.FireDue(now)
	for _, b := range h.dueBundles {
		h.flushBundle(b, out)
	}
	h.dueBundles = h.dueBundles[:0]
}
