package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// Read is a batch of reads of the archive. The engine makes none itself, so a stalled disk cannot stop it.
type Read = lifecycle.Read

// CompleteRead says that Run of the outstanding Output.Read has returned.
func (e *Engine) CompleteRead(now clock.Now) {
	e.node.Records.Reader.CompleteRead(now)
}
