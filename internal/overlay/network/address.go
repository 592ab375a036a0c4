package network

import (
	"net/netip"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// TryAddress is transport.Link.TryAddress for the links to peer and to its cell nodes.
func (n *Network) TryAddress(peer fleet.StationID, address netip.AddrPort) {
	n.transport.EnsureLink(peer)
	for _, l := range n.transport.ListLinks() {
		if l.Peer().ID.GetProcess() == peer {
			l.TryAddress(address)
		}
	}
}
