package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/feed"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// Datagram is one UDP payload to send.
type Datagram = link.Datagram

// PeerStatus is the measured state of the path to one peer.
type PeerStatus = link.PeerStatus

// TrafficCounters is the transport's part of Counters.
type TrafficCounters = link.Counters

// handoverTime is how long a draining relay announces its exit, so that other relays take its members over.
const handoverTime = 3 * time.Second

// drainNetwork starts to hand relaying over, and returns how long that needs.
func (e *Engine) drainNetwork(clock.Now) time.Duration {
	e.transport.Drain()
	if e.relay.CountActive() == 0 {
		return 0
	}
	return handoverTime
}

func (e *Engine) addNetworkStatus(now clock.Now, status *Status) {
	status.IsRelay = planner.GetPlacement(e.fleet).IsRelay(e.self.ID)
	status.Utilization, status.RelayedDecisions = e.planner.GetUtilization(now), e.relay.CountActive()
	status.Peers, status.Counters.TrafficCounters = e.transport.ListPeers(now), e.transport.GetCounters()
}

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
	if feed.IsMessage(message) {
		(*Engine)(h).receiveCentreMessage(peer, message)
		return
	}
	h.reconciler.Receive((*Engine)(h).correctClock(now), peer, message)
}

func (h *host) NotePeerReturned(now clock.Now, peer fleet.StationID) {
	h.reconciler.ResetBackoff(now, peer)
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

func (h *host) HasStation(station fleet.StationID) bool { return h.fleet.FindByID(station) != nil }

func (h *host) ListStations() []fleet.StationID {
	return planner.GetPlacement(h.fleet).ListNeighbors(h.self, len(h.fleet.Stations()))
}

func (h *host) GetLiveRecord(id decision.ID) (decision.Record, bool) {
	return (*Engine)(h).getLiveRecord(id)
}

func (h *host) LearnLiveResults(id decision.ID, switched, failed protocol.MemberSet) {
	(*Engine)(h).deferAdvance(id, func(m *membership) { m.mergeResults(switched, failed) })
}

func (h *host) RequestHandOver(id decision.ID) {
	(*Engine)(h).deferAdvance(id, func(m *membership) { m.isHandOverRequested = true })
}
