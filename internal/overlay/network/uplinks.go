package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// GetUplinkStatuses returns the states of the station's own links. One that has failed after failedAfter still counts as up.
// Both are unknown for a station without a backup link.
func (n *Network) GetUplinkStatuses(failedAfter time.Duration) transport.UplinkStatuses {
	return n.transport.GetUplinkStatuses(n.config.Self, failedAfter)
}

// AnnounceBackupAddress is transport.Transport.AnnounceBackupAddress.
func (n *Network) AnnounceBackupAddress(now clock.Now) { n.transport.AnnounceBackupAddress(now) }

// GetFirstCutoff is planner.Start.GetFirstCutoff under the current conditions.
func (n *Network) GetFirstCutoff(start *planner.Start, spec *decision.Spec, claimedAt time.Duration) time.Duration {
	return start.GetFirstCutoff(claimedAt, spec, n.linkState.GetConditions())
}
