package engine

import "github.com/pelham-grid/gonogo/internal/base/clock"

// AnnounceBackupAddress takes in that the backup link may have a new address.
func (e *Engine) AnnounceBackupAddress(now clock.Now) { e.node.Network.AnnounceBackupAddress(now) }
