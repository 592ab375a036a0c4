package network

import (
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// ProbePeer tests the direct path to a peer whose control messages go unanswered. Datagrams ask for no
// acknowledgement, so nothing else finds a lost session, or a cut that the relays can bypass.
func (n *Network) ProbePeer(now clock.Now, peer fleet.StationID) {
	if n.config.Fleet.FindByID(peer) != nil {
		n.transport.EnsureLink(peer).Probe(now)
	}
}
