package adversary

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// Experiment is one adversary against one protocol, at one number of rounds.
type Experiment struct {
	Adversary Adversary
	Rounds    int
	Timing    decision.Timing
	MaxSkew   time.Duration
	Topology  Topology
	// Trials is the least number of decisions to submit. Whole worlds are run.
	Trials int
	Seed   uint64
	// Workers is the number of worlds that run at once. It does not affect a simulated result.
	Workers int
	// Protocol and NewEngine are those of sim.Config.
	Protocol  history.Protocol
	NewEngine func(station int, now clock.Now, config engine.Config) (sim.Engine, error)
	// RunWorld, if set, replaces the simulator. The adversary must not be adaptive.
	RunWorld func(ctx context.Context, world *scenario.World, sink history.Sink) error
}

// Run runs the experiment. Each world has its own seed, and is judged by package check from its history.
func (e *Experiment) Run(ctx context.Context) (*Result, error) {
	if e.RunWorld != nil && e.Adversary.IsAdaptive() {
		return nil, fmt.Errorf("adversary %q reacts to single datagrams and writes, so it runs only in the simulator", e.Adversary.Name)
	}
	tally := tally{result: Result{Adversary: e.Adversary.Name, Rounds: e.Rounds, Violations: map[check.Rule]int{}}}
	terms := scenario.Terms{Rounds: e.Rounds, Deadline: getDeadline(e.Rounds), Timing: e.Timing, MaxSkew: e.MaxSkew}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(e.Workers, 1))
	for index, submitted := uint64(0), 0; submitted < e.Trials && groupContext.Err() == nil; index++ {
		world, err := e.Adversary.buildWorld(e.Topology, terms, e.getWorldSeed(index))
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		submitted += len(world.Decisions)
		group.Go(func() error {
			checked, err := e.checkWorld(groupContext, world)
			if err == nil {
				tally.addWorld(checked)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return tally.computeResult()
}

// getWorldSeed differs between adversaries and between round counts. With shared thresholds, the
// rows of a table would be copies of one sample.
func (e *Experiment) getWorldSeed(index uint64) uint64 {
	return scenario.Hash(scenario.NewSource(e.Seed, e.Adversary.Name, e.Rounds).Uint64(), index)
}

func (e *Experiment) checkWorld(ctx context.Context, world *scenario.World) (*check.Result, error) {
	var collector check.Collector
	run := e.RunWorld
	if run == nil {
		run = e.simulateWorld
	}
	if err := run(ctx, world, collector.NewPart(e.Adversary.Name)); err != nil {
		return nil, err
	}
	return collector.Check(check.Options{Tolerance: check.DefaultTolerance})
}

func (e *Experiment) simulateWorld(ctx context.Context, world *scenario.World, sink history.Sink) (err error) {
	config := sim.Config{World: world, Sink: sink, Workers: 1, Protocol: e.Protocol, NewEngine: e.NewEngine}
	state := attack{deadline: getDeadline(e.Rounds), victim: scenario.NoStation}
	if e.Adversary.IsAdaptive() {
		config.Hooks = e.Adversary.newHooks(&state)
		config.Hooks.OnEvent = state.readPlan
	}
	if state.simulation, err = sim.New(config); err != nil {
		return err
	}
	return state.simulation.Run(ctx)
}
