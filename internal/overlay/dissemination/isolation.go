package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// isolation tells an outage of the station's own link or tower from the failure of its peers. During
// and just after one, the state of a link says nothing of its peer, so the relay starts no failover.
type isolation struct {
	isIsolated  bool
	recoveredAt time.Duration
	// alternateAt is the earliest time at which an isolated station tries another link.
	alternateAt time.Duration
	// handshakeAt is the earliest time at which AllowHandshake permits another.
	handshakeAt time.Duration
}

// AllowHandshake reports whether the station may use l in place of a relay. The loss of a tower's wired relays makes all its
// stations do so at once, while they hear each other. Their handshakes would overflow the tower that the field relays need.
func (n *Node) AllowHandshake(now clock.Now, l *transport.Link) bool {
	i := &n.isolation
	switch {
	case l.HasSession() || l.Peer().RelayOnly || l.GetIdleTime(now.Mono) < handshakeInterval || !n.host.HasWiredTower():
		return true
	case now.Mono < i.handshakeAt:
		return false
	}
	i.handshakeAt = max(i.handshakeAt, now.Mono-(handshakeBurst-1)*handshakeInterval) + handshakeInterval
	return true
}

// AllowAlternatePeer reports whether the station may contact a further peer in place of one that is suspected.
// An isolated station does so only once in alternatePeerInterval, which finds out if it is wrong. Otherwise each
// station of a dark tower would be in a handshake with most of the fleet, and fill the tower on its return.
func (n *Node) AllowAlternatePeer(now clock.Now) bool {
	i := &n.isolation
	if i.isRecovering(now) || i.isIsolated && now.Mono < i.alternateAt {
		return false
	}
	i.alternateAt = now.Mono + alternatePeerInterval
	return true
}

// observe takes any event of a link to another station.
func (i *isolation) observe(now clock.Now, event transport.Event, links []*transport.Link) {
	switch {
	case event.Kind == transport.EventReachability && !event.Link.IsReachable():
		i.isIsolated = i.isIsolated || areLinksDown(now, links)
	case i.isIsolated:
		i.isIsolated, i.recoveredAt = false, now.Mono+recoveryTime
	}
}

func (i *isolation) isRecovering(now clock.Now) bool { return now.Mono < i.recoveredAt }

func areLinksDown(now clock.Now, links []*transport.Link) bool {
	suspectedCount := 0
	for _, l := range links {
		if isResponsive(now, l) {
			return false
		}
		if !l.IsReachable() {
			suspectedCount++
		}
	}
	return suspectedCount >= isolationLinkCount
}
