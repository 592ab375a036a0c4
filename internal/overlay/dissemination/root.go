package dissemination

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// The channels between all pairs of a long route cost more than its members do. With Pace.HasRoot the
// other relays, the leaves, use only the channel of their offer. On it the initiator's relay, the root,
// forwards the reports of all the rest, which adds a hop to each level.
//
// The root is also the first helper, so most faults involve no other leaf. A leaf contacts another only if
// the root requests that one's members, and all of them only while it cannot hear the root.

// findRoot returns the edge to the root, which may be this relay, or nil if the route has none.
func (r *relay) findRoot() *peerEdge {
	if !r.offer.Pace.HasRoot {
		return nil
	}
	return r.peers[r.offer.FindRelayIndex(r.id.Initiator())]
}

func (r *relay) isRoot() bool { return r.root != nil && r.root.isSelf() }

// reviewRoot works out which peers this relay leaves to the root.
func (r *relay) reviewRoot(now clock.Now) {
	if r.root == nil || r.root.isSelf() {
		return
	}
	isRootUsable := r.root.isHeard && r.root.isUsable()
	for _, e := range r.peers {
		wasBehindRoot := e.isBehindRoot
		e.isBehindRoot = isRootUsable && e != r.root && !e.isSelf() && r.root.received.Requested&e.getAssigned() == 0
		if wasBehindRoot && !e.isBehindRoot {
			// The peer may still hear the root, and then opens no channel by itself.
			e.mustOpen, e.isSilent, e.silentAt = e.getAssigned() != 0, false, now.Mono+silenceAttempts*r.pacer.getAttemptTimeout()
		}
	}
}

// getRootCoverage returns what the root declares to a leaf: every member but those that the leaf serves or
// is asked for. Who serves them does not matter to a leaf that is asked for none, so that causes no message.
func (e *peerEdge) getRootCoverage() wire.Coverage {
	r := e.relay
	served, requested := r.getCover(), e.getRequested()
	leafMembers := e.received.Served & e.getAssigned()
	coverage := wire.Coverage{Served: served, Forwarded: r.all &^ served &^ leafMembers &^ requested, Requested: requested}
	if requested|e.sent.Requested == 0 && getScope(coverage) == getScope(e.sent) {
		return e.sent
	}
	return coverage
}
