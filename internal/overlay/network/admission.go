package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// Plan returns the best plan for request, without reserving anything.
func (n *Network) Plan(now clock.Now, request planner.Request) (planner.Plan, error) {
	request.MayNeedWakeup, request.UnusedVoteTime = n.linkState.MayNeedWakeup(now.Mono), n.voteTimes.GetUnusedTime(now.Mono)
	return n.planner.PlanOrAwaitLinks(request, n.linkState.GetPlanningConditions(request.Members))
}

// MeetsMinGo reports whether the plan of start still reaches its min_go under the current conditions.
func (n *Network) MeetsMinGo(start *planner.Start) bool {
	return start.MeetsMinGo(n.linkState.GetConditions())
}

// CheckLoad returns CodeBusy for an overload that the station already knows of.
func (n *Network) CheckLoad(now clock.Now, isUrgent bool) error {
	return n.gate.CheckLoad(now.Mono, n.getBusyShare(now.Mono), isUrgent)
}

// Debit counts an offer against the offer credit, from its opening call until the route's answer.
func (n *Network) Debit(offer *wire.Offer) { n.gate.Debit(offer) }

// RouteWait describes an opening call's wait for its route.
type RouteWait struct {
	// IsSyncLate means that the initiator's sync was too slow for a prompt answer. The route still gets all its time.
	IsSyncLate bool
	// ExtendedUntil is the end of a wait that includes the delay of slow links without a queue, or else clock.Never.
	// Silence until then is no sign of overload.
	ExtendedUntil time.Duration
}

// Originate distributes an offer that was passed to Debit, once the initiator has saved it. A dissemination.NoticeAnswer
// follows. The opening call has spent lookupTime before the decision's plan, and syncTime since.
func (n *Network) Originate(now clock.Now, offer *wire.Offer, start *planner.Start, lookupTime, syncTime time.Duration) RouteWait {
	usualSyncTime := n.linkState.GetSyncTime(n.transport.FindLink(n.config.Self.ID))
	timeout := max(n.gate.GetAnswerTimeout(offer, usualSyncTime, 0), start.RouteTime)
	wait := RouteWait{IsSyncLate: syncTime > timeout/2, ExtendedUntil: clock.Never}
	if offer.Pace.IsLossy {
		timeout = max(timeout-lookupTime, 0) // Silence admits it.
	} else if extended := n.gate.GetAnswerTimeout(offer, usualSyncTime, n.gate.GetExtraDelay(offer)); extended > timeout {
		timeout, wait.ExtendedUntil = extended, (*host)(n).ToMono(now, offer.Spec.ID.CreatedAt())+min(start.PlannedAt+extended, start.AnswerBy)
	}
	if wait.IsSyncLate {
		timeout += syncTime
	}
	n.node.Originate(now, offer, min(start.PlannedAt+timeout, start.AnswerBy))
	return wait
}

// Withdraw credits an offer that was passed to Debit and will not be sent.
func (n *Network) Withdraw(now clock.Now, offer *wire.Offer) { n.gate.Settle(now.Mono, offer, false) }

func (n *Network) getBusyShare(now time.Duration) float64 {
	if n.home == nil {
		return 0
	}
	return n.getRelayBusyShare(now, n.linkState.GetConditions().ChooseRelay(n.config.Self).ID)
}

func (n *Network) getRelayBusyShare(now time.Duration, relay fleet.StationID) float64 {
	if relay == n.config.Self.ID {
		return n.gate.GetBusyShare(now)
	}
	// A relay repeats its load on every link that carries a decision, as often as its interval scale allows. An
	// older one means an idle link, which a refusal keeps idle, so it is requested again.
	l := n.transport.EnsureLink(relay)
	load, age := l.GetLoad(now)
	if load.BusyShare > 0 && age > loadLifetime/4 && l.IsReachable() {
		l.Announce(n.now)
	}
	lifetime := float64(loadLifetime) * max(load.IntervalScale/2, 1)
	return load.BusyShare * min(max(2-2*float64(age)/lifetime, 0), 1)
}

func (h *host) Reserve(now clock.Now, offer *wire.Offer, relayIndex int, isForced bool) admission.Grant {
	h.linkState.RecordRoute(now.Mono, offer.Route)
	if !isForced && (!h.gate.AllowRoute(now.Mono, offer, relayIndex, (*Network)(h).getRelayBusyShare) || !h.gate.AllowPeers(now.Mono, offer, relayIndex, h.getUnackedBytes)) {
		return admission.Grant{}
	}
	grant := h.gate.Reserve(now.Mono, h.ToMono(now, offer.Spec.ID.CreatedAt()), offer, relayIndex, isForced)
	h.timers.Set(&h.dispatchTimer, h.gate.GetDispatchAt())
	// The caller waits for the distributor's links, which leaves no time to find out whether a NAT is in the way.
	isDistributor := offer.FindRelayIndex(offer.Spec.ID.Initiator()) == relayIndex
	for _, assignment := range offer.Route {
		if l := h.transport.FindLink(assignment.Relay); grant.Reservation != nil && assignment.Members != 0 && (isDistributor || l != nil && !l.IsReachable()) {
			h.control.requestContact(now, h.transport.EnsureLink(assignment.Relay))
		}
	}
	return grant
}

// getUnackedBytes is zero for a relay that is unreachable, whose backlog is no sign of overload.
func (h *host) getUnackedBytes(relay fleet.StationID) int {
	if l := h.transport.FindLink(relay); l.IsReachable() {
		return l.GetQueuedBytes()
	}
	return 0
}

func (h *host) RecordRefusal(now clock.Now, offer *wire.Offer, relayIndex int) {
	h.gate.RecordPeerRefusal(now.Mono, offer, relayIndex)
}

func (h *host) Relax(reservation *admission.Reservation, factor float64) {
	h.gate.Relax(h.now.Mono, reservation, factor)
	h.timers.Set(&h.dispatchTimer, h.gate.GetDispatchAt())
}

func (h *host) Release(offer *wire.Offer, reservation *admission.Reservation) {
	h.gate.Release(h.now.Mono, offer, reservation)
	h.timers.Set(&h.dispatchTimer, h.gate.GetDispatchAt())
}

// dispatchInvitations starts the invitations of each decision whose dispatch is due.
func (n *Network) dispatchInvitations(now clock.Now) {
	for id, found := n.gate.DispatchNext(now.Mono); found; id, found = n.gate.DispatchNext(now.Mono) {
		n.node.StartInvitations(now, id)
	}
	n.timers.Set(&n.dispatchTimer, n.gate.GetDispatchAt())
}

func (h *host) IsQueueing() bool { return h.linkState.GetConditions().IsQueueing }

func (h *host) GetSyncTime(l *transport.Link) time.Duration { return h.linkState.GetSyncTime(l) }

func (h *host) RecordVoteTime(now clock.Now, voteTime time.Duration) {
	h.voteTimes.Add(now.Mono, voteTime)
}
