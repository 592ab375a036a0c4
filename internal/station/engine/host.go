package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// Datagram is one UDP payload to send.
type Datagram = transport.Datagram

// PeerStatus is the measured state of the path to one peer.
type PeerStatus = transport.PeerStatus

// UplinkStatuses has the state of each link of a station.
type UplinkStatuses = transport.UplinkStatuses

// TrafficCounters is the transport's part of Counters.
type TrafficCounters = transport.Counters

// handoverTime is how long a draining relay announces its exit, so that other relays take its members over.
const handoverTime = 3 * time.Second

// drainNetwork starts to hand relaying over, and returns how long that needs.
func (e *Engine) drainNetwork(now clock.Now) time.Duration {
	hasBusyCells := e.wired.host != nil && e.wired.host.Drain(now)
	if e.network.Drain(now) || hasBusyCells {
		return handoverTime
	}
	return 0
}

func (e *Engine) addNetworkStatus(now clock.Now, status *Status) {
	lower := e.network.GetStatus(now)
	if e.wired.host != nil {
		status.Cells = e.wired.host.AddStatus(now, &lower)
	}
	status.IsRelay, status.BusyShare, status.RelayedDecisions = lower.IsRelay, lower.BusyShare, lower.RelayedDecisions
	status.Peers, status.Counters.TrafficCounters = lower.Peers, lower.Counters
	status.Uplinks, status.HasBackup = e.network.GetUplinkStatuses(now.Mono), e.self.HasBackup()
}

// host is the Engine as recovery.Host, which keeps its methods out of the API.
type host Engine

func (h *host) Emit(event decision.Event) { h.events = append(h.events, event) }

func (h *host) EstimateCreationTime(now clock.Now, spec *decision.Spec) time.Duration {
	return h.timing.EstimateCreationTime(now, spec)
}

func (h *host) IsLive(id decision.ID) bool { return h.live[id] != nil }

func (h *host) HasStation(station fleet.StationID) bool { return h.fleet.FindByID(station) != nil }

func (h *host) ListStations() []fleet.StationID {
	return h.network.ListNeighbors(len(h.fleet.Stations()))
}

func (h *host) GetLiveRecord(id decision.ID) (decision.Record, bool) {
	return (*Engine)(h).getLiveRecord(id)
}

func (h *host) LearnLiveResults(id decision.ID, switched, failed protocol.MemberSet) {
	(*Engine)(h).deferAdvance(id, func(m *liveDecision) { m.mergeResults(switched, failed) })
}

func (h *host) RequestHandOver(id decision.ID) {
	(*Engine)(h).deferAdvance(id, func(m *liveDecision) { m.isHandOverRequested = true })
}

func (h *host) LearnLiveFirstCutoff(id decision.ID, firstCutoff time.Duration) {
	(*Engine)(h).deferAdvance(id, func(m *liveDecision) { m.learnFirstCutoff(firstCutoff) })
}
