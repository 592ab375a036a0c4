package daemon

import (
	"context"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// maxPlanWait is the time for which a plan request waits behind others.
const maxPlanWait = 5 * time.Second

// requestGate lets one request of a costly kind at a time wait for the engine's mutex. However many arrive, a timer, a
// datagram or a controller's call then waits for one of them at most. The zero value is ready for use.
type requestGate struct {
	initialise sync.Once
	// holder has an element while a request is past the gate.
	holder chan struct{}
}

// acquireTurn reports whether the caller must call releaseTurn. Otherwise ctx has ended.
func (g *requestGate) acquireTurn(ctx context.Context) bool {
	g.initialise.Do(func() { g.holder = make(chan struct{}, 1) })
	select {
	case g.holder <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (g *requestGate) releaseTurn() { <-g.holder }

// queryEngineInTurn is queryEngine behind gate, which is free while the request waits for a read or for other stations.
func queryEngineInTurn[T any](ctx context.Context, d *driver, gate *requestGate, query func(now clock.Now) (T, error)) (T, error) {
	return runQuery(ctx, d, query, func(input func(clock.Now) error) error {
		if !gate.acquireTurn(ctx) {
			return ctx.Err()
		}
		defer gate.releaseTurn()
		return d.callEngine(input)
	})
}

// runPlanQuery leaves the engine free for three times as long as query has taken, since a plan costs as much as hundreds of datagrams.
func (d *driver) runPlanQuery(ctx context.Context, query func(now clock.Now) (decision.PlanTable, error)) (decision.PlanTable, error) {
	waitCtx, cancel := context.WithTimeout(ctx, maxPlanWait)
	defer cancel()
	if !d.planGate.acquireTurn(waitCtx) {
		return decision.PlanTable{}, decision.NewRetryError(decision.CodeBusy, "other plan requests have occupied the station for %v", maxPlanWait)
	}
	var duration time.Duration
	defer func() { time.AfterFunc(min(3*duration, time.Second), d.planGate.releaseTurn) }() // A pause of the process counts in duration.
	return queryEngine(ctx, d, func(now clock.Now) (decision.PlanTable, error) {
		defer func(startedAt time.Time) { duration = time.Since(startedAt) }(time.Now())
		return query(now)
	})
}
