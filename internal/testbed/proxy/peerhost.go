package proxy

import (
	"net/netip"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// transitWindow is how long a sample stays in a transitFilter: between one and two windows.
const transitWindow = 5 * time.Second

// transitFilter is the recent minimum of receive time minus send time, each on its own host's
// clock. That is the transit time with empty queues, plus the offset between the clocks.
type transitFilter struct {
	current, previous time.Duration
	windowStart       time.Duration
}

func newTransitFilter(now time.Duration) transitFilter {
	return transitFilter{current: clock.Never, previous: clock.Never, windowStart: now}
}

func (f *transitFilter) addSample(now, transit time.Duration) {
	if now-f.windowStart > transitWindow {
		f.previous, f.current, f.windowStart = f.current, clock.Never, now
	}
	f.current = min(f.current, transit)
}

func (f *transitFilter) getMinimum() time.Duration { return min(f.current, f.previous) }

// peerHost is what this host knows of another.
type peerHost struct {
	address netip.AddrPort

	mutex        sync.Mutex
	sendSequence uint32
	isHeard      bool
	incarnation  uint32
	transit      transitFilter
	// nextSequence follows the highest sequence number received.
	nextSequence uint32
	// missingCount is the number of bundles sent to this host that have not arrived.
	missingCount int64
}

// stampHeader fills in the fields of an outgoing header that depend on the peer.
func (h *peerHost) stampHeader(header *bundleHeader) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	header.sequence, header.reverseTransit = h.sendSequence, clock.Never
	h.sendSequence++
	if h.isHeard {
		header.reverseTransit = h.transit.getMinimum()
	}
}

// acceptHeader returns the bundle's send time on the local clock. The clock offset is half the
// difference of the two directions' minimum transit times, as in NTP.
func (h *peerHost) acceptHeader(now time.Duration, header bundleHeader) (sentAt time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isHeard || header.incarnation != h.incarnation {
		h.isHeard, h.incarnation, h.nextSequence, h.transit = true, header.incarnation, header.sequence, newTransitFilter(now)
	}
	if skipped := int32(header.sequence - h.nextSequence); skipped >= 0 {
		h.missingCount += int64(skipped)
		h.nextSequence = header.sequence + 1
	} else if h.missingCount > 0 {
		h.missingCount--
	}
	h.transit.addSample(now, now-header.sentAt)
	offset := h.transit.getMinimum()
	if header.reverseTransit != clock.Never {
		// The limits discard a reverse value that was measured against this host's previous incarnation.
		offset -= min(max((offset+header.reverseTransit)/2, 0), maxOneWayTransit)
	}
	return header.sentAt + offset
}

// maxOneWayTransit is the most that the minimum transit time is believed to be.
const maxOneWayTransit = 50 * time.Millisecond

func (h *peerHost) getMissingCount() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return uint64(h.missingCount)
}
