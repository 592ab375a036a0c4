package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestLaterDrainsDoNotTurnCrashIntoDrain(t *testing.T) {
	f := startFleet(t, 5, nil)
	_, members := f.splitByRole()
	missDecision := func(kind scenario.FaultKind) decision.ID {
		f.applyFault(scenario.FaultSpec{Kind: kind, For: 30 * time.Second, Disk: scenario.DiskKeep}, members[1])
		f.advance(100 * time.Millisecond)
		id := f.open(members[0], f.buildRequest(members...))
		f.advance(time.Minute)
		return id
	}
	crashed, drained := missDecision(scenario.FaultKill), missDecision(scenario.FaultDrain)
	missDecision(scenario.FaultDrain)
	for id, expected := range map[decision.ID]decision.Status{crashed: decision.StatusAbstained, drained: decision.StatusNoGo} {
		require.Equal(t, decision.StatusRecovering, f.getView(members[1], id).Status, "status at the first request")
		f.advance(5 * time.Second)
		require.Equal(t, expected, f.getView(members[1], id).Status, "status")
	}
}

func TestDecisionThatShorterRetentionDeletedIsExpired(t *testing.T) {
	id := decision.NewID(sim.Epoch.Add(-48*time.Hour), 1, [decision.IDRandomBytes]byte{})
	f := startFleet(t, 2, func(_ int, config *engine.Config) { config.Recovered.PrunedUntil = id.CreatedAt() })
	require.Equal(t, decision.StatusExpired, f.getView(1, id).Status, "status")
}
