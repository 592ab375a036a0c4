package engine_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/require"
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
				require.Near(t, "seconds left of the window", e.BeginExecuteDelivery(now, id).Seconds(), 1, 0.01)
			}
			for _, isWritten := range test.writeResults {
				e.FinishExecuteDelivery(now, id, isWritten)
			}
		})
		f.advanceToDeadline(id, decision.ExecuteWindow+time.Second)
		f.callEngine(1, func(now clock.Now, e *engine.Engine) {
			require.Equal(t, "time left after the window", e.BeginExecuteDelivery(now, id), 0)
		})
		require.Equal(t, "execution after "+name, f.getView(1, id).Execution, test.expected)
	}
}
