package network

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Heartbeats to two centres would be half of an idle station's traffic. So a cell node tells the centres which of its members
// answer its keepalives. For as long as every centre accepts that, its advert lets those members send their own rarely.

// livenessReporter is the state of those reports.
type livenessReporter struct {
	timer clock.Timer
	// acceptedUntil is until when the last reply of each centre counts.
	acceptedUntil map[fleet.StationID]time.Duration
}

// reportLiveness runs in each livenessInterval while the node serves a wired cell.
func (n *Network) reportLiveness(now clock.Now) {
	if n.cell == nil || !n.cell.IsWired() || len(n.cell.Members) > wire.MaxLiveMembers || len(n.config.Fleet.ListCentres()) == 0 {
		return
	}
	var liveness wire.Liveness
	towerSilence := clock.Never
	for _, member := range n.cell.Members {
		if l := n.transport.FindLink(member.ID); l.IsReachable() && l.HasSession() {
			if towerSilence = min(towerSilence, l.GetSilence(now.Mono)); !n.linkState.HasReportBacklog(member.ID) {
				liveness.Members = append(liveness.Members, member.ID)
				liveness.SilenceSeconds = append(liveness.SilenceSeconds, byte(min(l.GetSilence(now.Mono)/time.Second, math.MaxUint8)))
			}
		}
	}
	if towerSilence > maxTowerSilence {
		// Keepalives are too rare to show a dark tower as soon as its heartbeats would.
		if count := len(liveness.Members); count > 0 {
			n.transport.FindLink(liveness.Members[n.config.RPCRandom.IntN(count)]).Probe(now)
		}
		n.timers.Set(&n.liveness.timer, now.Mono+livenessRetryInterval)
		return
	}
	call := rpc.Call{Kind: rpc.KindLiveness, Body: codec.Encode(liveness.CodeFields), RetryInterval: livenessRetryInterval, Timeout: livenessInterval}
	for _, centre := range n.config.Fleet.ListCentres() {
		call.Peers = append(call.Peers, centre.ID)
	}
	_, _ = n.rpc.Start(now, call) // Without replies the members send their own heartbeats.
	n.timers.Set(&n.liveness.timer, now.Mono+livenessInterval)
}

// HandleLivenessEvent takes an event of rpc.KindLiveness at a cell node.
func (n *Network) HandleLivenessEvent(event *rpc.Event) {
	if event.Type != rpc.EventReply {
		return
	}
	var reply wire.LivenessReply
	if event.Status == rpc.StatusOK && codec.DecodePrefix(event.Body, reply.CodeFields) == nil && !reply.NeedsHeartbeats {
		n.liveness.acceptedUntil[event.Peer] = event.SentAt + livenessLifetime
	} else {
		delete(n.liveness.acceptedUntil, event.Peer)
	}
}

func (n *Network) isLivenessAccepted(now time.Duration) bool {
	centres := n.config.Fleet.ListCentres()
	for _, centre := range centres {
		if now >= n.liveness.acceptedUntil[centre.ID] {
			return false
		}
	}
	return len(centres) > 0
}

// SetReportBacklog is linkstate.Monitor.SetReportBacklog.
func (n *Network) SetReportBacklog(now clock.Now, hasBacklog bool) {
	n.linkState.SetReportBacklog(now, hasBacklog)
}

// IsLivenessReported reports whether the station's relay tells every centre that the station is alive.
func (n *Network) IsLivenessReported() bool {
	return n.home != nil && n.home.IsWired() && n.linkState.GetConditions().ReportsLiveness && n.transport.FindLink(n.home.Relay.ID).IsReachable()
}
