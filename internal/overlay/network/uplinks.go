package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// GetUplinkStatuses returns the states of the station's own links. One that has failed after failedAfter still counts as up.
// Both are unknown for a station without a backup link.
func (n *Network) GetUplinkStatuses(failedAfter time.Duration) transport.UplinkStatuses {
	return n.transport.GetUplinkStatuses(n.config.Self, failedAfter)
}
