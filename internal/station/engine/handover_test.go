package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestOnlyAWrittenExecuteCountsAsExecuted(t *testing.T) {
	for name, test := range map[string]struct {
		beginCount   int
		writeResults []bool
		expected     decision.Execution
	}{
		"a written event":             {1, []bool{true}, decision.ExecutionExecuted},
		"a failed write":              {1, []bool{false}, decision.ExecutionMissed},
		"one failed write of two":     {2, []bool{false, true}, decision.ExecutionExecuted},
		"a pause during the write":    {1, nil, decision.ExecutionUnknown},
		"a failed and a paused write": {2, []bool{false}, decision.ExecutionUnknown},
	} {
		f := startFleet(t, 3, nil)
		id := f.open(0, f.buildRequest(0, 1, 2))
		f.advanceToDeadline(id, -10*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageDisconnect, For: time.Hour}, 1)
		f.advanceToDeadline(id, time.Second)
		f.callEngine(1, func(now clock.Now, e *engine.Engine) {
			for range test.beginCount {
				require.InDelta(t, 1, e.BeginExecuteDelivery(now, id).Seconds(), 0.01, "seconds left of the window")
			}
			for _, isWritten := range test.writeResults {
				e.FinishExecuteDelivery(now, id, isWritten)
			}
		})
		f.advanceToDeadline(id, decision.ExecuteWindow+time.Second)
		f.callEngine(1, func(now clock.Now, e *engine.Engine) {
			require.Zero(t, e.BeginExecuteDelivery(now, id), "time left after the window")
		})
		require.Equal(t, test.expected, f.getView(1, id).Execution, "execution after "+name)
	}
}
