package cellhost_test

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/cellhost"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/pelham-grid/gonogo/internal/testbed/sweep"
)

// parallelRelay is a wired relay whose receiver, Workers and engine all run at once in each tick, as they can in the daemon.
type parallelRelay struct {
	*engine.Engine
	t         *testing.T
	config    engine.Config
	workers   []*cellhost.Worker
	arrivals  []arrival
	dueAt     time.Duration
	tickCount int
}

func (r *parallelRelay) ReceiveOn(_ clock.Now, _ fleet.UplinkID, from netip.AddrPort, payload []byte) {
	r.arrivals = append(r.arrivals, arrival{from, slices.Clone(payload)})
}

func (r *parallelRelay) Advance(now clock.Now) (output engine.Output) {
	if now.Mono < r.dueAt {
		return engine.Output{WakeAt: r.dueAt}
	}
	var group sync.WaitGroup
	group.Go(func() {
		for _, a := range r.arrivals {
			r.GetCellHost().Receive(now, a.from, a.payload, 0)
		}
	})
	for _, worker := range r.workers {
		group.Go(func() {
			for worker.RunCell(now) {
			}
		})
	}
	if r.tickCount++; r.tickCount%100 == 0 {
		r.GetStatus(now)
		require.NoError(r.t, r.SetFleet(now, r.config.Fleet, r.config.Key))
	}
	output = r.Engine.Advance(now)
	group.Wait()
	output.Datagrams = slices.Clone(output.Datagrams)
	for _, worker := range r.workers {
		output.Datagrams = append(output.Datagrams, worker.TakeDatagrams(now.Mono)...)
	}
	r.arrivals, r.dueAt = nil, now.Mono+2*tick
	output.WakeAt = r.dueAt
	return output
}

// The order of the cells' runs differs each time, so the test requires only what every order must give.
func TestCellsRunInParallel(t *testing.T) {
	parsed, err := scenario.Parse([]byte(`{duration: 4s, fleet: {stations: 24, towers: 8, wired_relays: 2},
		load: {rate: 8, group_size: {min: 4, max: 10}, rounds: 10, deadline: 12s}, faults: [{kind: kill, at: 2s, for: 1s, count: 1, select: wired_relays}]}`))
	require.NoError(t, err)
	r, err := sweep.Simulate(t.Context(), parsed, sim.Config{Workers: 1, NewEngine: func(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
		config.HasCellWorkers = true
		e, err := engine.New(now, config)
		if err != nil || e.GetCellHost() == nil {
			return e, err
		}
		host := e.GetCellHost()
		return &parallelRelay{Engine: e, t: t, config: config, workers: []*cellhost.Worker{host.NewWorker(), host.NewWorker(), host.NewWorker()}}, nil
	}})
	require.NoError(t, err)
	require.Empty(t, r.ViolationsByRule, "violations")
	require.Greater(t, *r.GoRate, 0.7, "GO rate")
}
