package dissemination

import (
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A draining relay serves each decision until another relay does, or the decision has ended, so its exit stalls no level.
// It asks for a handover by requesting the members that it serves. A helper invites such a member only once that has answered
// it, so the helper's coverage proves a working link.

// DrainStage is the progress of a node's drain. It only increases.
type DrainStage uint8

// Drain stages.
const (
	NotDraining DrainStage = iota
	// DrainHandingOver serves new decisions too, and waits for those that precede the drain.
	DrainHandingOver
	// DrainClosing waits for the decisions whose levels it has carried, and carries those of no other. So a steady load cannot prolong it.
	DrainClosing
)

// AdvanceDrain enters stage, and reports whether the node must stay in it for any decision. Call it until that is false.
func (n *Node) AdvanceDrain(now clock.Now, stage DrainStage) (isNeeded bool) {
	if stage == NotDraining {
		return false
	}
	isStarting := n.drainStage == NotDraining
	if isStarting && n.self.IsCell() {
		n.drainKnownAt = now.Mono + drainAnnouncementTime
	}
	if stage > n.drainStage {
		n.drainStage = stage
		n.updateRelays(now)
	}
	isNeeded = now.Mono < n.drainKnownAt
	for _, r := range n.relays {
		r.precedesDrain = r.precedesDrain || isStarting || now.Mono < n.drainKnownAt
		if r.hasDependents(now) {
			// The other relays need time to hear of a helper, and the members to receive the last value.
			r.neededUntil = now.Mono + silenceAttempts*r.pacer.getAttemptTimeout()
		}
		isNeeded = isNeeded || now.Mono < r.neededUntil && (r.precedesDrain || stage == DrainClosing && !r.isClosed())
	}
	return isNeeded
}

// SetResigned tells the other relays to take this one's members over, or to give them back. It goes on serving them in any case.
func (n *Node) SetResigned(now clock.Now, hasResigned bool) {
	if n.hasResigned != hasResigned {
		n.hasResigned = hasResigned
		n.updateRelays(now)
	}
}

func (n *Node) updateRelays(now clock.Now) {
	for _, id := range slices.SortedFunc(maps.Keys(n.relays), decision.CompareIDs) {
		if r := n.relays[id]; r.phase != phaseUnknown {
			r.update(now)
		}
	}
}

// isClosed reports whether the levels of the decision must not come to depend on this relay, which is about to exit.
func (r *relay) isClosed() bool {
	return r.node.drainStage == DrainClosing && r.state == protocol.State{}
}

// isWithdrawn reports whether the other relays must not rely on this one.
func (r *relay) isWithdrawn() bool {
	return r.isClosed() || r.node.hasResigned && r.node.drainStage == NotDraining
}

// getLeavingMembers returns the members that this relay serves and asks to hand over.
func (r *relay) getLeavingMembers() protocol.MemberSet {
	if r.node.drainStage == NotDraining {
		return 0
	}
	return r.getCover()
}

// getRetainedMembers returns the members that the peer serves and has not asked to hand over.
func (e *peerEdge) getRetainedMembers() protocol.MemberSet {
	if !e.isHeard || !e.isUsable() {
		return 0
	}
	return e.received.Served &^ e.leaving
}

// hasDependents reports whether the exit of this relay would delay the decision.
func (r *relay) hasDependents(now clock.Now) bool {
	if r.phase == phaseUnknown || r.phase == phaseVetoed || r.isEnded {
		return false
	}
	if r.phase < phaseAllGo && !r.areLevelsAtHub() && (r.getAwaited() == 0 || now.Mono >= r.getCloseAt()) {
		return false
	}
	// The loss of a forwarding relay causes a failover, for which there is time only well before commit_at.
	areLevelsDue := r.phase < phaseAllGo && now.Mono+fieldTakeoverTime > r.pacer.commitAt
	return r.getDependents() != 0 || areLevelsDue && slices.ContainsFunc(r.peers, func(e *peerEdge) bool { return e.isUsable() && e.sent.Forwarded != 0 })
}

// getDependents returns the members that this relay reaches, and that no relay which could replace it retains. A field station
// may be too slow for levels that were planned for a wired relay.
func (r *relay) getDependents() protocol.MemberSet {
	dependents := r.members.reachable
	for _, e := range r.peers {
		if e.getRelay().IsCell() || !r.node.self.IsCell() {
			dependents &^= e.getRetainedMembers()
		}
	}
	return dependents
}

// requestHandover asks one more helper after each attempt for the members that only draining relays serve.
func (f *failover) requestHandover(now clock.Now) {
	r := f.relay
	leaving := r.getLeavingMembers()
	if leaving == 0 {
		return
	}
	for _, e := range r.peers {
		// A relay that also serves a member must not release it in favour of this one.
		e.requested |= leaving & e.received.Served
	}
	pending := r.getDependents()
	if pending == 0 {
		return
	}
	r.needsReview, f.handoverAt = true, min(f.handoverAt, now.Mono)
	attempt := int((now.Mono - f.handoverAt) / (silenceAttempts * r.pacer.getAttemptTimeout()))
	for _, owner := range r.peers {
		if members := pending & owner.getAssigned(); members != 0 {
			requestMembers(f.listSuccessors(owner), attempt+1, members)
		}
	}
}

// listSuccessors returns the relays that this one may hand the members of owner to, in order.
func (f *failover) listSuccessors(owner *peerEdge) (successors []*peerEdge) {
	r := f.relay
	if !r.node.self.IsCell() {
		return f.listHelpers(owner, true)
	}
	for _, node := range r.node.host.ListCellNodes(r.offer.Spec.ListMembers(owner.getAssigned())[0]) {
		if node.GetProcess() != r.node.self.GetProcess() {
			successors = append(successors, r.ensurePeer(node))
		}
	}
	return successors
}

// acceptHandover takes over the members that draining relays have asked this one for, as they answer.
func (f *failover) acceptHandover(now clock.Now) {
	r := f.relay
	var offered, retained protocol.MemberSet
	for _, e := range r.peers {
		if e.isUsable() {
			offered, retained = offered|e.leaving, retained|e.getRetainedMembers()
		}
	}
	if offered &^= retained | r.members.served; offered != 0 && r.node.drainStage == NotDraining && !r.isWithdrawn() {
		r.needsReview = true
		f.takeOver(now, r.members.probeMembers(now, offered))
	}
}
