package dissemination

import (
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// RefreshLinks follows a change of the transport's fleet, so that live decisions reach the stations that it has added.
func (n *Node) RefreshLinks(now clock.Now) {
	for _, id := range slices.SortedFunc(maps.Keys(n.relays), decision.CompareIDs) {
		n.relays[id].refreshLinks(now)
	}
	for _, id := range slices.SortedFunc(maps.Keys(n.hubs), decision.CompareIDs) {
		n.hubs[id].refreshLinks(now)
	}
}

func (x *exchange) refreshLinks(now clock.Now) {
	hasChanged := false
	for index := range x.peers {
		e := &x.peers[index]
		if l := x.node.transport.EnsureLink(e.getRelay()); l != e.link {
			e.link, hasChanged = l, true
		}
	}
	for index := range x.served.Indexes() {
		if x.members[index].link != x.ensureMemberLink(index) {
			x.serveMembers(now, protocol.OnlyMember(index))
			hasChanged = true
		}
	}
	if hasChanged {
		x.role.update(now)
	}
}
