package cellhost

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
)

// Counters are those of the whole process, and only increase.
type Counters struct {
	DatagramsSent, BytesSent, DatagramsReceived, BytesReceived uint64
	// FramesInMemory went to another node of this process, and FramesBundled to another wired relay.
	FramesInMemory, FramesBundled uint64
	// FramesDropped found the inbox of their node full, or were not allowed to start their cell.
	FramesDropped uint64
}

// Status is what a wired relay reports beyond any station.
type Status struct {
	CellCount int
	Counters  Counters
}

// IsMeasured reports whether every cell has measured its links, or has timed out.
func (h *Host) IsMeasured(now clock.Now) bool {
	isMeasured := true
	h.visitCells(now, false, func(now clock.Now, n *network.Network) { isMeasured = isMeasured && n.IsMeasured(now.Mono) })
	return isMeasured
}

// AddStatus extends the status of the root node to the whole process. It lists each other process once, and takes the
// highest busy share.
func (h *Host) AddStatus(now clock.Now, total *network.Status) Status {
	var peers []transport.PeerStatus
	indexes := map[fleet.StationID]int{}
	addPeers := func(links []transport.PeerStatus) {
		for _, link := range links {
			link.Station = link.Station.GetProcess()
			if index, found := indexes[link.Station]; !found && link.Station != h.config.Self.ID {
				indexes[link.Station], peers = len(peers), append(peers, link)
			} else if found && link.Reachable != peers[index].Reachable && link.Reachable == h.sessions.HasHeardSince(link.Station, now.Mono-maxPeerSilence) {
				// An idle link keeps its last state, so the links to one process can disagree.
				peers[index] = link
			}
		}
	}
	addPeers(total.Peers)
	h.visitCells(now, false, func(now clock.Now, n *network.Network) {
		status := n.GetStatus(now)
		total.IsRelay, total.BusyShare = total.IsRelay || status.IsRelay, max(total.BusyShare, status.BusyShare)
		total.RelayedDecisions += status.RelayedDecisions
		total.Counters.DatagramsInvalid += status.Counters.DatagramsInvalid
		addPeers(status.Peers)
	})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	total.Peers, total.Counters.DatagramsReceived = peers, h.counters.DatagramsReceived
	total.Counters.DatagramsSent, total.Counters.BytesSent = h.counters.DatagramsSent, h.counters.BytesSent
	total.Counters.Uplinks[fleet.Primary] = transport.UplinkCounters{BytesSent: h.counters.BytesSent, BytesReceived: h.counters.BytesReceived}
	return Status{CellCount: len(h.cells), Counters: h.counters}
}
