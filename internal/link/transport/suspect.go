package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// GetUnansweredTime returns for how long the peer has left frames unacknowledged, or zero.
func (l *Link) GetUnansweredTime(now time.Duration) time.Duration { return max(now-l.silentSince, 0) }

// Suspect takes in a third node's report that the peer has failed, unless the peer has just been heard. The link probes
// the peer, whose first acknowledgement ends the suspicion.
func (l *Link) Suspect(now clock.Now) {
	if !l.isSuspected && l.GetSilence(now.Mono) >= minSuspicionTime {
		l.isSuspected = true
		l.transport.emit(Event{Kind: EventReachability, Link: l})
		l.Announce(now)
	}
}
