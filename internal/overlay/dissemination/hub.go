package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// hub is one decision at one hub of a star, a flood or the wired route. It moves levels only. If it
// fails, the members fall back on their area relays.
type hub struct{ exchange }

func (n *Node) ensureHub(now clock.Now, id decision.ID) *hub {
	if n.hubs[id] == nil && len(n.relays)+len(n.hubs) < maxExchanges {
		h := &hub{exchange{node: n, id: id, isDirect: true, endAt: now.Mono + placeholderLifetime}}
		h.role, h.timer.Fire, n.hubs[id] = h, h.runTimer, h
		n.timers.Set(&h.timer, h.endAt)
	}
	return n.hubs[id]
}

func (h *hub) takeOffer(now clock.Now, _ fleet.StationID, opening *wire.Opening, _ *transport.Channel) {
	if h.phase != phaseUnknown || !h.setOffer(now, opening.Offer, opening.Offer.Hubs, 0) {
		return
	}
	h.pacer.RelayFactor = 1 // The plan's factor is for area relays.
	h.advancePhase(now, phaseLevels)
	h.attachEarlyChannels(now)
	h.update(now)
}

func (h *hub) takeValue(now clock.Now, value wire.Value, scope protocol.MemberSet) (isNew bool) {
	h.pacer.learnFirstCutoff(value.FirstCutoff)
	if value.Kind == wire.KindLevel || value.Kind == wire.KindState {
		return h.mergeLevel(now, value, scope)
	}
	return value.Kind == wire.KindAllGo && h.advancePhase(now, phaseAllGo)
}

func (h *hub) invite(now clock.Now, e *memberEdge) {
	h.verifySession(now, e.link)
	h.sendInvitation(now, e, 0)
}

// verifySession precedes the first message on l. A guaranteed star or flood has the time for a handshake, but not for a timeout.
func (h *hub) verifySession(now clock.Now, l *transport.Link) {
	if !h.pacer.IsLossy && h.pacer.Topology != wire.TopologyWired {
		l.VerifySession(now.Mono)
	}
}

func (h *hub) update(now clock.Now) {
	h.releaseLevel(now)
	connectAt := h.pacer.commitAt - directLead
	if h.served == 0 && now.Mono >= connectAt {
		h.connect(now)
	}
	value := h.getLevelValue(h.isSettling)
	if h.phase == phaseAllGo {
		value = wire.Value{Kind: wire.KindAllGo}
	}
	h.publishToMembers(now, value)
	for index := range h.peers {
		e := &h.peers[index]
		switch {
		case !e.mustOpen || e.getChannel() != nil || h.getLevelAwaited() == 0:
		case e.isUsable():
			e.open(now, wire.Opening{IsConfirmed: true}, e.sent, h.pacer.getStartDemand(1, 0))
		default:
			h.needsReview = true
			e.link.Probe(now)
		}
		h.publishToPeer(now, e, h.getLevelReport(e, h.isSettling), h.pacer.getRelaxedDemand(now.Mono))
	}
	h.finishUpdate(now, h.phase == phaseAllGo, connectAt)
}

func (h *hub) connect(now clock.Now) {
	for index := range h.peers {
		e := &h.peers[index]
		e.mustOpen = index > h.selfIndex
		if e.mustOpen {
			h.verifySession(now, e.link)
		}
		if !e.mustOpen && !e.isHeard {
			// Behind a NAT the other hub's frames arrive only after one has gone out to it.
			e.link.Probe(now)
		}
	}
	h.setSlacks()
	h.serveMembers(now, h.getAssigned())
}

// setSlacks gives fewer frames to the members that answer sooner than the hub's slowest. A guarantee
// rests on bounds, of which a mean round trip says nothing.
func (h *hub) setSlacks() {
	if !h.pacer.IsLossy {
		return
	}
	var slowest time.Duration
	for index := range h.getAssigned().Indexes() {
		slowest = max(slowest, h.ensureMemberLink(index).GetRoundTrip())
	}
	for index := range h.getAssigned().Indexes() {
		h.members[index].slack = clock.Scale(slowest-h.ensureMemberLink(index).GetRoundTrip(), hubSlackShare)
	}
}

func (h *hub) runTimer(now clock.Now) {
	if now.Mono < h.endAt {
		h.update(now)
		return
	}
	h.free(now)
	delete(h.node.hubs, h.id)
}
