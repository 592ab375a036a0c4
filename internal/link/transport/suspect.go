package transport

import "github.com/pelham-grid/gonogo/internal/base/clock"

// Suspect takes in a third node's report that the peer has failed, unless the peer has just been heard. The link probes
// the peer, whose first acknowledgement ends the suspicion.
func (l *Link) Suspect(now clock.Now) {
	if !l.isSuspected && l.GetSilence(now.Mono) >= minSuspicionTime {
		l.isSuspected = true
		l.transport.emit(Event{Kind: EventReachability, Link: l})
		l.Announce(now)
	}
}
