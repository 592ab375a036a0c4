package engine

import (
	"math/bits"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/dissemination"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
)

// routeState is the network's part of a live decision.
type routeState struct {
	member *dissemination.Member
	// unsentOffer waits for the initiator's first sync. Members rely on the initiator's disk to know
	// every decision that exists, and so does its idempotency key.
	unsentOffer *wire.Offer
	// syncTime is how long that sync took. waitedTime is how long the caller had waited before it.
	syncTime, waitedTime time.Duration
	wait                 network.RouteWait
}

func (m *liveDecision) openRoute(now clock.Now) {
	m.route.member = m.engine.network.AddMember(now, &m.Latest.Spec, m.CreatedAt, m)
}

// sendOffer follows each sync.
func (m *liveDecision) sendOffer(now clock.Now) {
	if offer := m.route.unsentOffer; offer != nil && m.GetSaved() != nil {
		m.route.unsentOffer = nil
		m.route.syncTime = now.Mono - m.CreatedAt - m.start.PlannedAt
		m.route.wait = m.engine.network.Originate(now, offer, m.start, m.route.waitedTime, m.route.syncTime)
	}
}

// newRouteRefusal returns the error of an opening call whose route has not accepted it.
func (m *liveDecision) newRouteRefusal(now clock.Now) *decision.Error {
	if m.route.wait.IsSyncLate {
		return decision.NewRetryError(decision.CodeUnavailable, "the station's disk took %v to save the decision, and the route did not accept it after that", m.route.syncTime.Round(time.Millisecond))
	}
	if now.Mono >= m.route.wait.ExtendedUntil {
		return decision.NewRetryError(decision.CodeUnavailable, "the route has not answered after %v, and its links are slower than the fleet file states", (now.Mono - m.CreatedAt).Round(time.Millisecond))
	}
	return decision.NewRetryError(decision.CodeBusy, "a relay of the group has no capacity for another decision now")
}

func (m *liveDecision) closeRoute(now clock.Now) {
	if offer := m.route.unsentOffer; offer != nil {
		m.route.unsentOffer = nil
		m.engine.network.Withdraw(now, offer)
	}
	m.route.member.Close(now)
}

// publishClaim sends the member's claim to each of its relays.
func (m *liveDecision) publishClaim(now clock.Now) {
	var value wire.Value
	self, route := m.Self, m.route.member
	claim := m.getClaim()
	switch {
	case claim.Result == decision.ResultSwitched:
		value.Kind = wire.KindSwitched
	case claim.Result == decision.ResultFailed:
		value = wire.Value{Kind: wire.KindResults, Failed: self}
	case claim.Kind == protocol.ClaimVoted:
		value.Kind = wire.KindVoted
	case claim.Kind == protocol.ClaimLevel:
		value = wire.Value{Kind: wire.KindLevel, Level: claim.Level}.WithFirstCutoff(m.Latest.FirstCutoff)
	case claim.Kind == protocol.ClaimAllGo:
		value.Kind = wire.KindAllGo
	case claim.Kind == protocol.ClaimVeto && route.GetClaim().Kind != wire.KindVeto:
		value = wire.Value{Kind: wire.KindVeto, Members: self, Veto: new(claim.Veto)}
	default:
		return
	}
	value.IsAllGo = value.Kind.IsResult() && claim.Kind == protocol.ClaimAllGo && m.member.GetSchedule().MaxSkew > 0
	route.SetClaim(now, value)
}

// takeValue takes what a relay knows of the group.
func (m *liveDecision) takeValue(now clock.Now, value wire.Value) {
	all := protocol.AllMembers(len(m.Latest.Spec.Members))
	if value.ShowsAllGo() {
		m.learnAllGo(now)
	}
	switch value.Kind {
	case wire.KindVoted:
		m.learnVotes(now, all, 0)
	case wire.KindVotes:
		m.learnVotes(now, value.Members&all, value.Failed&all)
	case wire.KindLevel, wire.KindState:
		m.learnState(now, protocol.State{Level: value.Level, Seen: value.Members & all}, value.FirstCutoff)
	case wire.KindVeto:
		if value.Members&all != 0 {
			m.learnVeto(now, bits.TrailingZeros64(uint64(value.Members)), *value.Veto)
		}
	case wire.KindSwitched:
		m.learnResults(now, all, 0)
	case wire.KindResults:
		m.learnResults(now, value.Members&all, value.Failed&all)
	}
}

// pollNetwork handles what the network has for the engine, and what follows from that on this station.
func (e *Engine) pollNetwork(now clock.Now) {
	for notices, found := e.network.Poll(now); found; notices, found = e.network.Poll(now) {
		for index := range notices {
			e.handleNotice(now, &notices[index])
		}
	}
	e.pollRPC(now)
}

func (e *Engine) handleNotice(now clock.Now, notice *dissemination.Notice) {
	switch notice.Kind {
	case dissemination.NoticeInvited:
		if e.live[notice.Invitation.Spec.ID] == nil {
			e.join(now, notice.Invitation, notice.MayBeMisdated)
		}
	case dissemination.NoticeValue:
		if m, isLive := notice.Member.Owner.(*liveDecision); isLive {
			m.takeValue(now, notice.Value)
		}
	case dissemination.NoticeAnswer:
		if m := e.live[notice.Offer.Spec.ID]; m != nil && (notice.Value.Kind == wire.KindRefused || m.start != nil && !e.network.MeetsMinGo(m.start)) {
			m.refuseReservation(now, m.newRouteRefusal(now))
		} else if m != nil {
			m.unreachable = notice.Value.Failed & m.getMissingVotes()
			if notice.IsIsolated {
				// The view names the other members, but they are not to blame for a NO-GO.
				m.plannedUnreachable = m.getMissingVotes() &^ m.Self
			}
			m.confirmReservation(now)
		}
	}
}
