package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueTowerWithEmptyDisksAndSlowClocksVotesAgain(t *testing.T) {
	var violation error
	for seed := uint64(1); seed <= 400 && violation == nil; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: 0.1}", seed, multiTowerFleets[0]), nil)
		if count := f.countProposalsAcrossDiskLoss(rand.New(rand.NewPCG(seed, 0)), true); count > 1 {
			violation = fmt.Errorf("with seed %d, a member was asked to vote %d times", seed, count)
		}
	}
	require.KnownIssue(t, violation)
}

func TestKnownIssueRollbackInsideWindowRepeatsExecute(t *testing.T) {
	var snapshot []decision.Record
	f := startFleet(t, 3, func(_ int, config *engine.Config) { config.Recovered.Unfinished = snapshot })
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToDeadline(id, -10*time.Millisecond)
	record, _ := f.ReadRecord(1, id)
	snapshot = append(snapshot, record)
	f.advanceToDeadline(id, 500*time.Millisecond)
	f.requireExecuted(id, 0, 1, 2)
	f.restartStations(100*time.Millisecond, 1)
	var violation error
	if count := f.countEvents(1, id, decision.EventExecute); count > 1 {
		violation = fmt.Errorf("a member issued execute %d times", count)
	}
	require.KnownIssue(t, violation)
}
