package dissemination

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// origin is the initiator of one decision. It hands the offer to its own relay, the distributor, and
// waits for the route's answer. Relays keep nothing on disk, so it keeps the offer for as long as it is a member,
// and repeats it after each restart of the distributor. It becomes a relay itself only if no other replaces a lost one.
type origin struct {
	node    *Node
	offer   *wire.Offer
	pacer   pacer
	link    *transport.Link
	channel *transport.Channel
	// isAnswered means that the engine has its answer, and isDelivered that the distributor has accepted.
	isAnswered, isDelivered bool
	// distributor is the initiator's relay in the route, until a secondary relay replaces it.
	distributor fleet.StationID
	// isForced means that the offer on channel was marked as confirmed.
	isForced bool
	// lostAt is when the distributor was found to be unreachable or the helpers' attempts end, and routeHeardAt
	// when another station first answered after that. Both are clock.Never until then.
	lostAt, routeHeardAt time.Duration
	timer                clock.Timer
}

// Originate distributes a decision that this station has opened and saved. A NoticeAnswer follows
// within answerTime of its creation.
func (n *Node) Originate(now clock.Now, offer *wire.Offer, answerTime time.Duration) {
	o := &origin{node: n, offer: offer, pacer: pacer{Pace: offer.Pace}, lostAt: clock.Never}
	o.pacer.setSpec(&offer.Spec, n.host.ToMono(now, offer.Spec.ID.CreatedAt()))
	o.pacer.setLevel(now.Mono, 0)
	o.distributor, o.timer.Fire = o.getRelay(), o.runTimer
	n.timers.Set(&o.timer, o.pacer.createdAt+answerTime)
	n.members[offer.Spec.ID].origin = o
	o.sendOffer(now)
}

func (o *origin) getRelay() fleet.StationID {
	return o.offer.Route[o.offer.FindRelayIndex(o.node.self)].Relay
}

// listSecondaries returns the cell nodes that can replace the initiator's relay. If the fleet file has since dropped that one, both
// of the tower's can.
func (o *origin) listSecondaries() []fleet.StationID {
	relay := o.getRelay()
	if secondary := o.node.host.FindSecondaryRelay(relay); secondary != 0 {
		return []fleet.StationID{secondary}
	}
	return slices.DeleteFunc(o.node.host.ListCellNodes(o.node.self), func(node fleet.StationID) bool { return node == relay || !relay.IsCell() })
}

// trySecondary sends the offer to the secondary relay, and reports whether there is one that has yet to be tried and may answer.
func (o *origin) trySecondary(now clock.Now) bool {
	for _, secondary := range o.listSecondaries() {
		if secondary != o.distributor && o.node.transport.EnsureLink(secondary).IsReachable() {
			o.distributor, o.lostAt = secondary, clock.Never
			o.node.timers.Set(&o.timer, o.getEndAt())
			o.sendOffer(now)
			return true
		}
	}
	return false
}

// hasOtherRelays reports whether other relays have had the offer, and so watch the distributor.
func (o *origin) hasOtherRelays() bool {
	hasPeers := len(o.offer.Route) > 1 && o.offer.Route[len(o.offer.Route)-1].Members != 0
	return o.isDelivered && (hasPeers || len(o.listSecondaries()) > 0)
}

func (o *origin) sendOffer(now clock.Now) {
	o.channel.Close()
	o.link = o.node.transport.EnsureLink(o.distributor)
	if !o.link.IsReachable() {
		o.handleReachability(now)
		return
	}
	o.isForced = o.isAnswered
	opening := wire.Opening{Role: wire.RoleInitiator, IsConfirmed: o.isForced, IsResumed: o.isDelivered, ID: o.offer.Spec.ID, Offer: o.offer}
	demand := o.pacer.limitForCaller(o.pacer.getStartDemand(1, 0))
	// The caller waits for this message, whatever the deadline.
	demand.Assurance = max(demand.Assurance, relaxedAssurance)
	if o.isForced && o.pacer.isLate(now.Mono) {
		demand.Assurance = lateAssurance
	}
	o.channel = o.node.watchChannel(o.link.Open(now, opening.Encode(), demand), o)
}

func (o *origin) answer(value wire.Value) { o.notify(Notice{Value: value}) }

// notify gives the engine its first answer.
func (o *origin) notify(notice Notice) {
	if !o.isAnswered {
		o.isAnswered, notice.Kind, notice.Offer = true, NoticeAnswer, o.offer
		o.node.notices = append(o.node.notices, notice)
	}
}

// runTimer ends the wait for an answer. Under loss silence is no sign of overload, so the decision
// goes ahead; a guarantee needs every relay's word, and so does a star.
func (o *origin) runTimer(now clock.Now) {
	switch {
	case o.lostAt != clock.Never:
		o.reviewLoss(now)
	case o.isAnswered:
		o.close()
	case !o.offer.Pace.IsLossy || o.offer.Pace.Hub != 0:
		o.answer(wire.Value{Kind: wire.KindRefused})
		o.close()
	default:
		o.acceptUnanswered(now)
		o.node.timers.Set(&o.timer, o.getEndAt())
	}
}

// acceptUnanswered admits the decision without the route's answer.
func (o *origin) acceptUnanswered(now clock.Now) {
	isHeard := func(l *transport.Link) bool { return l.GetSilence(now.Mono) < isolationSilence }
	o.notify(Notice{Value: wire.Value{Kind: wire.KindAccepted}, IsIsolated: !slices.ContainsFunc(o.node.transport.ListLinks(), isHeard)})
}

func (o *origin) getEndAt() time.Duration { return o.pacer.executeAt + confirmationTime }

func (o *origin) close() {
	o.channel.Close()
	o.node.timers.Set(&o.timer, clock.Never)
}

func (o *origin) receiveValue(now clock.Now, c *transport.Channel) {
	value := c.GetReceived()
	switch {
	case value.Kind == wire.KindRefused && o.isForced:
		o.takeOver(now)
	case value.Kind == wire.KindRefused && o.isAnswered:
		o.sendOffer(now)
	case value.Kind == wire.KindRefused:
		o.answer(value)
		o.close()
	default:
		o.answer(value)
		o.isDelivered = true
		if o.lostAt == clock.Never {
			o.node.timers.Set(&o.timer, o.getEndAt())
		}
	}
}

func (o *origin) handleReset(now clock.Now, _ *transport.Channel) { o.sendOffer(now) }

func (o *origin) handleReachability(now clock.Now) {
	if o.link.IsReachable() || o.lostAt != clock.Never {
		return
	}
	// Something has failed, so nothing is guaranteed.
	o.acceptUnanswered(now)
	// A relay answers before its secondary one has the offer, and the helpers' attempts would use up the time for the votes.
	isOfferNew := !o.pacer.isLate(now.Mono - o.link.GetSilence(now.Mono))
	if (!o.isDelivered || isOfferNew) && o.trySecondary(now) {
		return
	}
	o.lostAt, o.routeHeardAt = now.Mono, clock.Never
	if !o.isDelivered {
		o.channel.Close()
	} else if o.hasOtherRelays() {
		o.deferTakeover(now)
	}
	o.reviewLoss(now)
}

// reviewLoss waits for the distributor's return, or for proof that this station is not the one cut off.
// Otherwise each initiator of a dark tower would become a relay, and all would flood it on its return.
func (o *origin) reviewLoss(now clock.Now) {
	// The other relays go first. A takeover by every initiator of a cell would multiply the cost of a failover.
	if m := o.node.members[o.offer.Spec.ID]; o.hasOtherRelays() && (m == nil || !m.awaitsRelay(now) || m.hasReachableRelay()) {
		o.deferTakeover(now)
	}
	if o.routeHeardAt == clock.Never && now.Mono >= o.lostAt && o.mayTakeOver(now) && o.probeRoute(now) {
		o.routeHeardAt = now.Mono
	}
	switch {
	case now.Mono >= o.getEndAt() || !o.isDelivered && now.Mono > o.pacer.voteBy:
		o.close()
	case o.link.IsReachable():
		o.lostAt = clock.Never
		o.node.timers.Set(&o.timer, o.getEndAt())
		if !o.channel.IsOpen() {
			o.sendOffer(now)
		}
	case now.Mono >= o.lostAt && o.trySecondary(now):
	case o.routeHeardAt != clock.Never && hasWaitedForReturn(now, o.lostAt, o.routeHeardAt, o.pacer.getAttemptTimeout()) && o.mayTakeOver(now):
		o.takeOver(now)
	default:
		o.link.Probe(now)
		o.node.timers.Set(&o.timer, now.Mono+reviewInterval)
	}
}

// mayTakeOver keeps the initiators of all towers from becoming relays at once, when every wired relay is lost.
func (o *origin) mayTakeOver(now clock.Now) bool {
	switch relay := o.getRelay(); {
	case !relay.IsCell():
		return true
	case o.node.host.IsLost(relay) && o.node.host.IsLost(o.link.Peer().ID):
		return now.Mono+fieldTakeoverTime < o.pacer.commitAt
	default:
		return o.link.GetUnansweredTime(now.Mono) > fieldTakeoverTime
	}
}

// deferTakeover leaves each helper its attempt.
func (o *origin) deferTakeover(now clock.Now) {
	o.lostAt, o.routeHeardAt = now.Mono+(maxHelperCount+1)*o.pacer.getAttemptTimeout(), clock.Never
}

// probeRoute reports whether another relay or member answers.
func (o *origin) probeRoute(now clock.Now) (isAlive bool) {
	var stations []fleet.StationID
	for _, assignment := range o.offer.Route {
		stations = append(stations, assignment.Relay)
	}
	stations = slices.DeleteFunc(append(stations, o.offer.Spec.Members...), func(id fleet.StationID) bool {
		return id == o.node.self || o.node.transport.FindLink(id) == o.link
	})
	if len(stations) > areaProbeCount {
		// The last is a member, which answers even if every relay is down.
		stations = slices.Delete(stations, areaProbeCount-1, len(stations)-1)
	}
	return len(stations) == 0 || o.node.probeAny(now, stations, nil)
}

// takeOver distributes the offer from this station.
func (o *origin) takeOver(now clock.Now) {
	o.close()
	if r := o.node.ensureRelay(now, o.offer.Spec.ID); r != nil {
		r.takeOffer(now, o.node.self, &wire.Opening{Role: wire.RoleInitiator, IsConfirmed: true, IsResumed: o.isDelivered, Offer: o.offer}, nil)
		if r.phase == phaseVotes && now.Mono > o.pacer.voteBy {
			// Only this station's own claim can show that the decision got past the votes.
			r.members.serveMembers(now, r.getSelfMember()&^r.members.served)
			r.update(now)
		}
	}
}
