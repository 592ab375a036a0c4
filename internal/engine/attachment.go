package engine

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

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
	if index := slices.IndexFunc(m.relays, func(a *attachment) bool { return a.inbound.Link == inbound.Link }); index >= 0 {
		if m.relays[index].inbound.IsNewerThan(inbound) {
			return nil
		}
		m.relays[index].detach()
	}
	if len(m.relays) > wire.MaxRelays {
		return nil
	}
	a := &attachment{membership: m, inbound: inbound}
	m.relays = append(m.relays, a)
	m.advertise(now)
	return a
}

func (a *attachment) detach() {
	a.inbound.Close()
	a.stream.Close()
	a.membership.relays = slices.DeleteFunc(a.membership.relays, func(other *attachment) bool { return other == a })
}

func (m *membership) detachAll() {
	for len(m.relays) > 0 {
		m.relays[0].detach()
	}
}

// advertise sends the member's claim, which derives from saved state alone, to each of its relays.
func (m *membership) advertise(now clock.Now) {
	claim := m.member.Advertise()
	update := wire.Update{Kind: wire.UpdateLevel, Level: claim.Level}
	switch claim.Kind {
	case protocol.ClaimNone:
		return
	case protocol.ClaimAllGo:
		update.Kind = wire.UpdateAllGo
	case protocol.ClaimVeto:
		selfIndex, _ := m.record.Spec.FindMember(m.engine.self.ID)
		update.Kind, update.Members = wire.UpdateVeto, protocol.OnlyMember(selfIndex)
	}
	for _, a := range m.relays {
		interval := m.pace.GetMemberInterval(now, a.inbound.Link, m.engine.self)
		if a.stream == nil {
			binding := wire.Binding{Direction: wire.MemberToRelay, ID: m.record.Spec.ID}
			a.stream = a.inbound.Link.Open(now, binding.Encode(), interval, nil)
		}
		if update.Kind == wire.UpdateLevel {
			a.stream.Set(now, update, interval)
		} else {
			a.stream.Finish(now, update, m.pace.GetResultInterval(update))
		}
	}
}

// Deliver takes what the relay knows.
func (a *attachment) Deliver(now clock.Now, update wire.Update) {
	m := a.membership
	m.closeIfDue(now)
	before := m.member
	switch update.Kind {
	case wire.UpdateLevel, wire.UpdateState:
		if update.Level > m.progress.Level {
			m.pace.Update(now.Mono, update.Level)
		}
		m.progress = m.progress.Merge(protocol.State{Level: update.Level, Seen: update.Members})
		m.member.Adopt(update.Level)
	case wire.UpdateAllGo:
		a.detach()
		m.member.LearnAllGo()
	case wire.UpdateVeto:
		a.detach()
		m.vetoer = update.Members
		m.member.LearnVeto()
	case wire.UpdateRelease:
		a.detach()
	}
	if m.member != before {
		m.advance(now)
	}
}
