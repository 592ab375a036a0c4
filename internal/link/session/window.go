package session

// A datagram may be reordered by windowBits counters, which is 10 s at 100 datagrams a second. All streams of two wired relays
// share one window, so theirs has relayWindowBits, which is 0.5 s at 30,000 a second. A datagram that is delayed for longer counts as lost.
const windowBits, relayWindowBits = 1 << 10, 1 << 14

// replayWindow remembers which of the counters just below next were received.
type replayWindow struct {
	// next is one above the highest counter received.
	next uint64
	// bits is nil until the first counter, and its length is a power of two.
	bits []uint64
}

func (w *replayWindow) getSize() uint64 { return 64 * uint64(len(w.bits)) }

func (w *replayWindow) locateBit(counter uint64) (word *uint64, mask uint64) {
	return &w.bits[counter&(w.getSize()-1)/64], 1 << (counter % 64)
}

func (w *replayWindow) isFresh(counter uint64) bool {
	if counter >= w.next {
		return true
	}
	word, mask := w.locateBit(counter)
	return w.next-counter <= w.getSize() && *word&mask == 0
}

// add records a counter for which isFresh is true.
func (w *replayWindow) add(counter uint64) {
	for skipped := w.next; skipped < min(counter, w.next+w.getSize()); skipped++ {
		word, mask := w.locateBit(skipped)
		*word &^= mask
	}
	word, mask := w.locateBit(counter)
	*word |= mask
	w.next = max(w.next, counter+1)
}

// newWindowBits returns replayWindow.bits for the peer p.
func (m *Manager) newWindowBits(p *peerState) []uint64 {
	if f := m.GetFleet(); f.FindByID(p.id).RelayOnly && f.FindByID(m.GetSelf()).RelayOnly {
		return make([]uint64, relayWindowBits/64)
	}
	return make([]uint64, windowBits/64)
}
