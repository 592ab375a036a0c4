package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestMemberThatAwaitsResultsSavesAResolution(t *testing.T) {
	f := startFleet(t, 3, nil)
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToDeadline(id, -10*time.Millisecond)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: time.Minute}, 2)
	f.advance(3 * time.Second)
	require.Equal(t, decision.ConfirmationPending, f.getView(1, id).Confirmation, "confirmation")
	resolution := &decision.Resolution{By: "operator", Failed: 0b100, KnownSwitched: 0b011}
	// A centre repeats an unanswered call, and gives up after a refusal.
	for range 2 {
		f.callEngine(1, func(now clock.Now, e *engine.Engine) { require.NoError(t, e.ResolveAsCentre(now, id, resolution)) })
		f.advance(300 * time.Millisecond)
	}
	require.Equal(t, resolution, f.getView(1, id).Resolution, "resolution")
	f.advance(30 * time.Second)
	require.Equal(t, alarm.Counts{}, f.getStatus(1).OpenAlarms, "open alarms")
}
