package relay

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// gatherTime is how long after the deadline results are gathered.
const gatherTime = decision.ExecuteWindow + 10*time.Second

// maxInbounds is one stream from each member, each relay of the route and the initiator.
const maxInbounds = protocol.MaxMembers + wire.MaxRelays + 1

// inboundStream is the newest stream that one station has opened in one role.
type inboundStream struct {
	link.Inbound
	direction wire.Direction
}

// relayed is one decision at one relay.
type relayed struct {
	relay *Relay
	id    decision.ID
	// offer is nil while other relays' streams have arrived ahead of it.
	offer *wire.Offer
	// route is the offer's route, followed by the initiator as the relay of last resort.
	route     wire.Route
	selfIndex int
	all       protocol.MemberSet
	pace      planner.Pace

	state protocol.State
	// levelAt is when state reached its level.
	levelAt time.Duration
	// result is UpdateAllGo or UpdateVeto once a member has proven one.
	result     wire.Update
	isSettling bool
	// voted is the members known to have voted YES, and results is the UpdateResults gathered so far.
	voted   protocol.MemberSet
	results wire.Update

	// served is the assigned members plus those adopted from failed relays; reachable is the part
	// of it that answers.
	served, reachable protocol.MemberSet
	// hasServed means that a standby must report even an empty cover, so that its peers stop sending to it.
	hasServed bool
	// members is indexed like the spec's members, and peers like route.
	members []memberEdge
	peers   []peerEdge
	// early holds what other relays sent before the offer.
	early    []*peerSink
	inbounds []inboundStream
	// upstream is the route index of the relay that the offer came from or, at the initiator, went to.
	upstream int

	orphanedAt, checkAt, settleAt, endAt time.Duration
	timer                                clock.Timer
}

// start takes the offer, which came from sender, and reports whether it is for this relay and current.
func (d *relayed) start(now clock.Now, offer *wire.Offer, sender fleet.StationID) bool {
	r, spec, initiator := d.relay, &offer.Spec, d.id.Initiator()
	route := offer.Route
	if route.FindRelay(initiator) < 0 {
		route = append(slices.Clip(route), wire.Assignment{Relay: initiator})
	}
	createdAt, selfIndex := r.host.ToMono(now, d.id.CreatedAt()), route.FindRelay(r.self)
	if selfIndex < 0 || route.FindRelay(sender) < 0 || createdAt+spec.Deadline < now.Mono || createdAt > now.Mono+time.Minute {
		return false
	}
	d.offer, d.route, d.selfIndex, d.all = offer, route, selfIndex, protocol.AllMembers(len(spec.Members))
	d.pace = planner.NewPace(spec, r.transport.GetFleet(), createdAt)
	d.settleAt, d.endAt = createdAt+spec.SettleAt, createdAt+spec.Deadline
	d.isSettling = now.Mono >= d.settleAt
	d.orphanedAt, d.checkAt = clock.Never, clock.Never
	d.members, d.peers = make([]memberEdge, len(spec.Members)), make([]peerEdge, len(route))
	for index := range d.peers {
		d.peers[index] = peerEdge{decision: d, index: index, cover: protocol.State{Seen: route[index].Members}}
	}
	r.activeCount++
	r.host.NoteOffer(now, offer, route[selfIndex].Members.Count(), now.Mono-createdAt)

	initiatorIndex, _ := spec.FindMember(initiator)
	distributor := route.FindAssignment(initiatorIndex)
	d.upstream = route.FindRelay(sender)
	if sender == r.self {
		d.upstream = distributor
	}
	d.openPeers(now, distributor)
	d.serveMembers(now, route[selfIndex].Members)
	for _, sink := range d.early {
		sink.attach(now, false)
	}
	d.early = nil
	d.checkCoverage(now)
	return true
}

// addInbound replaces the sender's previous stream, so that repeated failovers cannot reach maxInbounds.
func (d *relayed) addInbound(inbound link.Inbound, direction wire.Direction) bool {
	index := slices.IndexFunc(d.inbounds, func(s inboundStream) bool { return s.Link == inbound.Link && s.direction == direction })
	switch {
	case index >= 0 && !d.inbounds[index].IsNewerThan(inbound):
		d.inbounds[index].Close()
		d.inbounds[index].Inbound = inbound
	case index < 0 && len(d.inbounds) < maxInbounds:
		d.inbounds = append(d.inbounds, inboundStream{inbound, direction})
	default:
		return false
	}
	return true
}

func (d *relayed) isOver() bool { return d.result.Kind != wire.UpdateNone }

// merge takes in a true state, and passes on what follows from it.
func (d *relayed) merge(now clock.Now, other protocol.State) {
	if d.isOver() {
		return
	}
	other.Seen &= d.all
	if d.state.Level == 0 {
		defer d.mergeVotes(now, other.Seen)
	}
	merged := d.state.Merge(other)
	if merged == d.state || int(merged.Level) > d.offer.Spec.Rounds+1 {
		return
	}
	previousLevel := d.state.Level
	d.state = merged
	d.reportToPeers(now)
	if d.state.Seen == d.all {
		// A relay that was idle may have learned only since the offer that its clock is slow.
		d.settleAt = min(d.settleAt, d.relay.host.ToMono(now, d.id.CreatedAt())+d.offer.Spec.SettleAt)
	}
	if now.Mono < d.settleAt {
		d.state = d.state.Raise(d.all)
	}
	if d.state.Level != previousLevel {
		if previousLevel > 0 {
			d.relay.host.NoteLevelTime(&d.offer.Spec, now.Mono-d.levelAt)
		}
		d.levelAt = now.Mono
		d.pace.Update(now.Mono, d.state.Level)
	}
	if d.state.Level != previousLevel || d.isSettling {
		d.reportToMembers(now, d.served)
	}
}

// mergeVotes passes the known votes on, until levels or the settle period replace them.
func (d *relayed) mergeVotes(now clock.Now, voted protocol.MemberSet) {
	if d.voted.Covers(voted) || d.isOver() || d.state.Level > 0 || d.isSettling {
		return
	}
	d.voted |= voted
	d.reportToPeers(now)
	d.reportToMembers(now, d.served)
}

// finish passes a group result to every member and relay, and ends the exchange of levels.
func (d *relayed) finish(now clock.Now, result wire.Update) {
	if d.isOver() {
		return
	}
	d.result = result
	d.relay.activeCount--
	isFinal := result.Kind == wire.UpdateVeto || d.offer.Spec.Test
	if !isFinal {
		d.endAt += gatherTime
	}
	if result.Kind != wire.UpdateResults {
		d.broadcast(now, result, isFinal)
	}
	d.setTimer()
}

// mergeResults passes the known results on.
func (d *relayed) mergeResults(now clock.Now, update wire.Update) {
	d.finish(now, wire.Update{Kind: wire.UpdateResults})
	merged := wire.Update{Kind: wire.UpdateResults, Members: d.results.Members | update.Members, Failed: d.results.Failed | update.Failed}
	if merged != d.results {
		d.results = merged
		d.broadcast(now, merged, (merged.Members | merged.Failed).Covers(d.all))
	}
}

func (d *relayed) broadcast(now clock.Now, update wire.Update, isFinal bool) {
	interval, send := d.pace.GetResultInterval(update), (*link.Stream).Set
	if isFinal {
		send = (*link.Stream).Finish
		d.closeInbounds()
	}
	for index := range d.served.Indexes() {
		send(d.members[index].stream, now, update, interval)
	}
	for index := range d.peers {
		send(d.peers[index].stream, now, update, interval)
	}
}

func (d *relayed) closeInbounds() {
	for _, inbound := range d.inbounds {
		inbound.Close()
	}
	d.inbounds = nil
}

func (d *relayed) setTimer() {
	at := d.endAt
	if !d.isOver() {
		at = min(at, d.checkAt, d.orphanedAt)
		if !d.isSettling {
			at = min(at, d.settleAt)
		}
	}
	d.relay.timers.Set(&d.timer, at)
}

func (d *relayed) runTimer(now clock.Now) {
	if now.Mono >= d.endAt && d.offer != nil && !d.isOver() && d.state.Level > 0 && !d.offer.Spec.Test {
		d.finish(now, wire.Update{Kind: wire.UpdateResults})
		return
	}
	if now.Mono >= d.endAt {
		d.free()
		return
	}
	if !d.isSettling && now.Mono >= d.settleAt {
		d.isSettling = true
		d.reportToMembers(now, d.served)
	}
	if now.Mono >= d.checkAt {
		d.resendOffers(now)
	}
	d.checkCoverage(now)
}

func (d *relayed) free() {
	if d.offer != nil && !d.isOver() {
		d.relay.activeCount--
	}
	for index := range d.members {
		d.members[index].stream.Close()
		d.members[index].releasing.Close()
	}
	for index := range d.peers {
		d.peers[index].stream.Close()
	}
	d.closeInbounds()
	delete(d.relay.decisions, d.id)
}

func (d *relayed) getStateUpdate() wire.Update {
	return wire.Update{Kind: wire.UpdateState, Level: d.state.Level, Members: d.state.Seen}
}
