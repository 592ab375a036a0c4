package live

import (
	"math/bits"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/dissemination"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// route is the network's part of a live decision.
type route struct {
	*participant
	link *dissemination.Member
	// unsentOffer waits for the initiator's first sync. Members rely on the initiator's disk to know
	// every decision that exists, and so does its idempotency key.
	unsentOffer *wire.Offer
	// syncTime is how long that sync took. waitedTime is how long the caller had waited before it.
	syncTime, waitedTime time.Duration
	wait                 network.RouteWait
}

// sendOffer follows each sync.
func (r *route) sendOffer(now clock.Now, start *planner.Start) {
	if offer := r.unsentOffer; offer != nil && r.GetSaved() != nil {
		r.unsentOffer = nil
		r.syncTime = now.Mono - r.CreatedAt - start.PlannedAt
		r.wait = r.node.Network.Originate(now, offer, start, r.waitedTime, r.syncTime)
	}
}

// newRefusal returns the error of an opening call whose route has not accepted it.
func (r *route) newRefusal(now clock.Now) *decision.Error {
	if r.wait.IsSyncLate {
		return decision.NewRetryError(decision.CodeUnavailable, "the station's disk took %v to save the decision, and the route did not accept it after that", r.syncTime.Round(time.Millisecond))
	}
	if now.Mono >= r.wait.ExtendedUntil {
		return decision.NewRetryError(decision.CodeUnavailable, "the route has not answered after %v, and its links are slower than the fleet file states", (now.Mono - r.CreatedAt).Round(time.Millisecond))
	}
	return decision.NewRetryError(decision.CodeBusy, "a relay of the group has no capacity for another decision now")
}

func (r *route) close(now clock.Now) {
	if offer := r.unsentOffer; offer != nil {
		r.unsentOffer = nil
		r.node.Network.Withdraw(now, offer)
	}
	r.link.Close(now)
}

// publishClaim sends the member's claim to each of its relays.
func (r *route) publishClaim(now clock.Now, claim claim) {
	var value wire.Value
	switch {
	case claim.Result == decision.ResultSwitched:
		value.Kind = wire.KindSwitched
	case claim.Result == decision.ResultFailed:
		value = wire.Value{Kind: wire.KindResults, Failed: r.Self}
	case claim.Kind == protocol.ClaimVoted:
		value.Kind = wire.KindVoted
	case claim.Kind == protocol.ClaimLevel:
		value = wire.Value{Kind: wire.KindLevel, Level: claim.Level}.WithFirstCutoff(r.Latest.FirstCutoff)
	case claim.Kind == protocol.ClaimAllGo:
		value.Kind = wire.KindAllGo
	case claim.Kind == protocol.ClaimVeto && r.link.GetClaim().Kind != wire.KindVeto:
		value = wire.Value{Kind: wire.KindVeto, Members: r.Self, Veto: new(claim.Veto)}
	default:
		return
	}
	value.IsAllGo = value.Kind.IsResult() && claim.Kind == protocol.ClaimAllGo && r.member.GetSchedule().MaxSkew > 0
	r.link.SetClaim(now, value)
}

// GetUnsentOffer returns the offer that waits for the initiator's first sync, or nil.
func (m *Decision) GetUnsentOffer() *wire.Offer { return m.route.unsentOffer }

// TakeValue takes what a relay knows of the group.
func (m *Decision) TakeValue(now clock.Now, value wire.Value) {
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
			m.LearnVeto(now, bits.TrailingZeros64(uint64(value.Members)), *value.Veto)
		}
	case wire.KindSwitched:
		m.learnResults(now, all, 0)
	case wire.KindResults:
		m.learnResults(now, value.Members&all, value.Failed&all)
	}
}

// HandleNotice takes what the network has for a member or an initiator.
func (s *Set) HandleNotice(now clock.Now, notice *dissemination.Notice) {
	switch notice.Kind {
	case dissemination.NoticeInvited:
		if s.decisions[notice.Invitation.Spec.ID] == nil {
			s.join(now, notice.Invitation, notice.MayBeMisdated)
		}
	case dissemination.NoticeValue:
		if m, isLive := notice.Member.Owner.(*Decision); isLive {
			m.TakeValue(now, notice.Value)
		}
	case dissemination.NoticeAnswer:
		if m := s.decisions[notice.Offer.Spec.ID]; m != nil && (notice.Value.Kind == wire.KindRefused || m.start != nil && !s.Network.MeetsMinGo(m.start)) {
			m.RefuseReservation(now, m.route.newRefusal(now))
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
