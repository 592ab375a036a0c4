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
}

func (r *relay) refreshLinks(now clock.Now) {
	hasChanged := false
	for _, e := range r.peers {
		if l := r.node.transport.EnsureLink(e.getRelay()); l != e.link {
			e.link, hasChanged = l, true
		}
	}
	for index := range r.members.served.Indexes() {
		if r.members.edges[index].link != r.members.ensureLink(index) {
			r.members.serveMembers(now, protocol.OnlyMember(index))
			hasChanged = true
		}
	}
	if hasChanged {
		r.update(now)
	}
}
