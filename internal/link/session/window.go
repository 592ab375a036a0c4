package session

// windowBits is how far a datagram may be reordered: 10 s at 100 datagrams a second. All streams of a session share the
// window, so between busy wired relays it covers less time, and a datagram that is delayed for longer counts as lost.
const windowBits = 1024

// replayWindow remembers which of the windowBits counters below next were received.
type replayWindow struct {
	// next is one above the highest counter received.
	next uint64
	bits [windowBits / 64]uint64
}

func (w *replayWindow) locateBit(counter uint64) (word *uint64, mask uint64) {
	return &w.bits[counter%windowBits/64], 1 << (counter % 64)
}

func (w *replayWindow) isFresh(counter uint64) bool {
	word, mask := w.locateBit(counter)
	return counter >= w.next || w.next-counter <= windowBits && *word&mask == 0
}

// add records a counter for which isFresh is true.
func (w *replayWindow) add(counter uint64) {
	for skipped := w.next; skipped < min(counter, w.next+windowBits); skipped++ {
		word, mask := w.locateBit(skipped)
		*word &^= mask
	}
	word, mask := w.locateBit(counter)
	*word |= mask
	w.next = max(w.next, counter+1)
}
