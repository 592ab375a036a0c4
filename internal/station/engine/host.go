package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// Datagram is one UDP payload to send.
type Datagram = transport.Datagram

// PeerStatus is the measured state of the path to one peer.
type PeerStatus = transport.PeerStatus

// UplinkStatuses has the state of each link of a station.
type UplinkStatuses = transport.UplinkStatuses

// handoverTime is how long a draining relay announces its exit, so that other relays take its members over.
const handoverTime = 3 * time.Second

// drainNetwork starts to hand relaying over, and returns how long that needs.
func (e *Engine) drainNetwork(now clock.Now) time.Duration {
	hasBusyCells := e.node.Cells != nil && e.node.Cells.Drain(now)
	if e.node.Network.Drain(now) || hasBusyCells {
		return handoverTime
	}
	return 0
}

func (e *Engine) addNetworkStatus(now clock.Now, status *Status) {
	lower := e.node.Network.GetStatus(now)
	if e.node.Cells != nil {
		status.Cells = e.node.Cells.AddStatus(now, &lower)
	}
	status.IsRelay, status.BusyShare, status.RelayedDecisions = lower.IsRelay, lower.BusyShare, lower.RelayedDecisions
	status.Peers, status.Counters.TrafficCounters = lower.Peers, lower.Counters
	status.Uplinks, status.HasBackup = e.node.Network.GetUplinkStatuses(now.Mono), e.node.Self.HasBackup()
}
