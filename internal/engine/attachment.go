package engine

import (
	"math/bits"
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// routeState is the network's part of a membership.
type routeState struct {
	pace   planner.Pace
	relays []*attachment
	// unsentOffer waits for the initiator's first sync. Members rely on the initiator's disk to know
	// every decision that exists, and so does its idempotency key.
	unsentOffer *wire.Offer
}

func (m *membership) openRoute(now clock.Now) {
	m.route.pace = planner.NewPace(&m.record.Spec, m.engine.fleet, m.createdAt)
	if !m.isRestored {
		m.engine.planner.NoteMembership(now)
	}
}

func (m *membership) handleSpecSaved(now clock.Now) {
	if offer := m.route.unsentOffer; offer != nil {
		m.route.unsentOffer = nil
		m.engine.relay.Originate(now, offer)
		m.confirmReservation(now)
	}
}

// attachment is a member's exchange with one relay. A member is passive: it answers every relay that
// offers it the decision, so it needs to know neither the route nor who has failed.
type attachment struct {
	membership *membership
	inbound    link.Inbound
	// stream opens with the first claim.
	stream *link.Stream
}

func (m *membership) attach(now clock.Now, inbound link.Inbound) link.Sink {
	// A relay has one stream to a member, so a new one replaces the last.
	if index := slices.IndexFunc(m.route.relays, func(a *attachment) bool { return a.inbound.Link == inbound.Link }); index >= 0 {
		if m.route.relays[index].inbound.IsNewerThan(inbound) {
			return nil
		}
		m.route.relays[index].detach()
	}
	if len(m.route.relays) > wire.MaxRelays {
		return nil
	}
	a := &attachment{membership: m, inbound: inbound}
	m.route.relays = append(m.route.relays, a)
	m.publishClaim(now)
	return a
}

func (a *attachment) detach() {
	a.inbound.Close()
	a.stream.Close()
	a.membership.route.relays = slices.DeleteFunc(a.membership.route.relays, func(other *attachment) bool { return other == a })
}

func (m *membership) closeRoute(clock.Now) {
	for len(m.route.relays) > 0 {
		m.route.relays[0].detach()
	}
}

// publishClaim sends the member's claim to each of its relays.
func (m *membership) publishClaim(now clock.Now) {
	var update wire.Update
	self := protocol.OnlyMember(m.selfIndex)
	switch claim := m.getClaim(); {
	case claim.Result != decision.ResultNone:
		update = wire.Update{Kind: wire.UpdateResults, Members: m.record.Switched & self, Failed: m.record.Failed & self}
	case claim.Kind == protocol.ClaimNone:
		return
	case claim.Kind == protocol.ClaimVoted:
		update = wire.Update{Kind: wire.UpdateVoted, Members: self}
	case claim.Kind == protocol.ClaimLevel:
		update = wire.Update{Kind: wire.UpdateLevel, Level: claim.Level}
	case claim.Kind == protocol.ClaimAllGo:
		update = wire.Update{Kind: wire.UpdateAllGo}
	case claim.Kind == protocol.ClaimVeto:
		update = wire.Update{Kind: wire.UpdateVeto, Members: self, Veto: claim.Veto}
	}
	for _, a := range m.route.relays {
		interval := m.route.pace.GetMemberInterval(now, a.inbound.Link, m.engine.self)
		if a.stream == nil {
			binding := wire.Binding{Direction: wire.MemberToRelay, ID: m.record.Spec.ID}
			a.stream = a.inbound.Link.Open(now, binding.Encode(), interval, nil)
		}
		switch update.Kind {
		case wire.UpdateVeto:
			a.stream.Finish(now, update, m.route.pace.GetResultInterval(update))
		case wire.UpdateAllGo, wire.UpdateResults:
			a.stream.Set(now, update, m.route.pace.GetResultInterval(update))
		default:
			a.stream.Set(now, update, interval)
		}
	}
}

// Deliver takes what the relay knows.
func (a *attachment) Deliver(now clock.Now, update wire.Update) {
	m := a.membership
	switch update.Kind {
	case wire.UpdateVoted:
		m.learnVotes(update.Members)
	case wire.UpdateLevel, wire.UpdateState:
		if update.Level > m.progress.Level {
			m.route.pace.Update(now.Mono, update.Level)
		}
		m.learnState(now, protocol.State{Level: update.Level, Seen: update.Members})
	case wire.UpdateAllGo:
		m.learnAllGo(now)
	case wire.UpdateVeto:
		a.detach()
		m.learnVeto(now, bits.TrailingZeros64(uint64(update.Members)), update.Veto)
	case wire.UpdateResults:
		m.learnResults(now, update.Members, update.Failed)
	case wire.UpdateRelease:
		a.detach()
	}
}
