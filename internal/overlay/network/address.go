package network

import (
	"net/netip"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// TryAddress is transport.Link.TryAddress for the link to peer.
func (n *Network) TryAddress(peer fleet.StationID, address netip.AddrPort) {
	n.transport.EnsureLink(peer).TryAddress(address)
}
