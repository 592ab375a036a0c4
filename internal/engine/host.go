package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// host is the Engine as link.Host, relay.Host and reconcile.Host, which keeps their methods out of its API.
type host Engine

func (h *host) Bind(now clock.Now, inbound link.Inbound, binding wire.Binding) link.Sink {
	if binding.Direction != wire.RelayToMember {
		return h.relay.Bind(now, inbound, binding)
	}
	m := h.live[binding.ID]
	if m == nil && binding.Offer != nil {
		m = (*Engine)(h).join(now, binding.Offer)
	}
	if m == nil {
		return nil
	}
	return m.attach(now, inbound)
}

func (h *host) ReceiveControl(now clock.Now, peer fleet.StationID, message []byte) {
	h.reconciler.Receive((*Engine)(h).correctClock(now), peer, message)
}

func (h *host) NotePeerReturned(now clock.Now, peer fleet.StationID) {
	h.reconciler.NotePeerHeard(now, peer)
}

func (h *host) GetAdvert(now clock.Now) (wire.Advert, bool) { return h.planner.GetAdvert(now) }

func (h *host) ToMono(now clock.Now, wall time.Time) time.Duration {
	return (*Engine)(h).toMono(now, wall)
}

func (h *host) NoteOffer(now clock.Now, offer *wire.Offer, memberCount int, age time.Duration) {
	h.planner.Reserve(now, offer, memberCount, age)
}

func (h *host) NoteLevelTime(spec *decision.Spec, elapsed time.Duration) {
	h.planner.NoteLevelTime(spec, elapsed)
}

func (h *host) Send(peer fleet.StationID, message []byte) {
	if l := h.transport.GetLink(peer); l != nil {
		l.SendControl(h.now, message)
	}
}

func (h *host) Emit(event decision.Event) { h.events = append(h.events, event) }

func (h *host) IsLive(id decision.ID) bool { return h.live[id] != nil }
