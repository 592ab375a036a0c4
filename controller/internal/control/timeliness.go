package control

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// The result "switched" needs a proof for each device from inside the window: an acknowledged command, or a reading of its target.
// Only the station can say whether the last proof was inside it, since this machine may have been paused or restarted.

// executionWindow is the part of an execute by which the station's clock dates a proof. No time is inside the zero value.
type executionWindow struct {
	SentAt   *client.ClockReading `json:"sent_at,omitempty"`
	ValidFor client.Duration      `json:"valid_for,omitempty"`
	NotAfter time.Time            `json:"not_after,omitzero"`
}

// proofCollector gathers the proofs of one operation. It is safe for concurrent use.
type proofCollector struct {
	// verify takes the time of the last proof, once every device has one.
	verify       func(provenAt time.Time)
	verification sync.WaitGroup

	mutex         sync.Mutex
	unprovenNames map[string]bool
	lastProvenAt  time.Time
}

// newProofCollector returns a collector that sets IsTimely of pending if the proofs of the named devices were inside its window.
func (c *controller) newProofCollector(ctx context.Context, pending operation, names []string, logger *slog.Logger) *proofCollector {
	collector := &proofCollector{unprovenNames: map[string]bool{}, verify: func(provenAt time.Time) { c.verifyProofTime(ctx, pending, provenAt, logger) }}
	for _, name := range names {
		collector.unprovenNames[name] = !pending.IsTimely && pending.Window != executionWindow{}
	}
	return collector
}

// recordProof ignores all but the first proof of a device. It does nothing for a nil collector.
func (p *proofCollector) recordProof(name string, provenAt time.Time) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.unprovenNames[name] {
		return
	}
	if delete(p.unprovenNames, name); provenAt.After(p.lastProvenAt) {
		p.lastProvenAt = provenAt
	}
	if len(p.unprovenNames) == 0 {
		p.verification.Go(func() { p.verify(p.lastProvenAt) })
	}
}

// verifyProofTime asks the station until it answers or ctx ends.
func (c *controller) verifyProofTime(ctx context.Context, pending operation, provenAt time.Time, logger *slog.Logger) {
	execute := client.Event{SentAt: pending.Window.SentAt, ValidFor: pending.Window.ValidFor, Decision: client.Decision{ExecuteNotAfter: pending.Window.NotAfter}}
	// The commands outlast a shutdown, so the first attempt does too.
	firstCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), urgentPulseEndTime)
	defer cancel()
	isLate, err := c.station.WasLate(firstCtx, execute, provenAt)
	for err != nil && sleep(ctx, retryInterval) == nil {
		isLate, err = c.station.WasLate(ctx, execute, provenAt)
	}
	if isLate {
		logger.Warn("the equipment was first known to have its commands or positions after the execution window")
	} else if err == nil {
		c.file.updateOperation(pending.DecisionID, func(o *operation) { o.IsTimely = true })
		c.saveState(ctx)
	}
}
