package dissemination

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A member that has lost its wired relays contacts its field relay, which is on the same tower and so answers only if that is not
// dark. The member's relay requests it from there once the secondary relay has had its attempt. The field relay then acts as a
// further secondary one. It is in no route until then, so it costs other decisions nothing.

// isFieldRelay reports whether station is a field relay of a member that has a wired one.
func (n *Node) isFieldRelay(offer *wire.Offer, station fleet.StationID) bool {
	return !station.IsCell() && slices.ContainsFunc(offer.Spec.Members, func(member fleet.StationID) bool { return slices.Contains(n.host.ListFieldRelays(member), station) })
}

// ensurePeer adds station to the route if it is the field relay of a member, or a cell node: a decision can outlast the fleet file
// from which its route follows. It returns nil for any other that the route lacks.
func (r *relay) ensurePeer(station fleet.StationID) *peerEdge {
	if index := r.route.FindRelay(station); index >= 0 {
		return r.peers[index]
	}
	if !station.IsCell() && !r.node.isFieldRelay(r.offer, station) {
		return nil
	}
	e := &peerEdge{relay: r, index: len(r.peers)}
	r.route, r.peers = append(slices.Clip(r.route), wire.Assignment{Relay: station}), append(r.peers, e)
	e.reset()
	return e
}

// requestFromFieldRelays asks the first reachable field relay of each of orphans. One that has only just returned is
// ahead of the other stations of a tower that was dark.
func (f *failover) requestFromFieldRelays(now clock.Now, orphans protocol.MemberSet) {
	r := f.relay
	for index := range orphans.Indexes() {
		for _, station := range r.node.host.ListFieldRelays(r.offer.Spec.Members[index]) {
			if l := r.node.transport.EnsureLink(station); l.IsReachable() {
				if l.Probe(now); isResponsive(now, l) && l.IsSteady(now.Mono) {
					r.ensurePeer(station).requested |= protocol.OnlyMember(index)
				}
				break
			}
		}
	}
}
