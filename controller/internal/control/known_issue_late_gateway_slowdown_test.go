package control

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// slowingDriver estimates reads that exceed commandBudget once isSlow is set.
type slowingDriver struct {
	equipment.Driver
	isSlow *atomic.Bool
}

func (d slowingDriver) EstimateLoad(target string) equipment.Load {
	load := d.Driver.EstimateLoad(target)
	if d.isSlow.Load() {
		load.ReadTime = 2 * commandBudget
	}
	return load
}

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueGatewayThatSlowsDuringTheLastChecksCancelsNothing(t *testing.T) {
	s := startSubstation(t, "50ms")
	s.acceptAction("close 1")
	var isSlow atomic.Bool
	s.switchgear.devices["Q1"] = equipment.Device{Driver: slowingDriver{s.switchgear.devices["Q1"].Driver, &isSlow}}
	// The second read is the first of the continuous checks.
	s.hookReads("Q1", func(_ context.Context, readNumber int64) { isSlow.Store(readNumber >= 2) })
	s.cancelIfUnsafe(s.ctx, s.getDecision("close 1"), 2*superviseInterval-1)
	require.NotContains(t, s.getDecision("close 1").Note, "can coincide", knownIssueGone)

	// A plan with that estimate refuses the action.
	isSlow.Store(true)
	require.Error(t, s.checkCapacity(s.getDecision("close 1"), s.switchgear.actions["close 1"]))
}
