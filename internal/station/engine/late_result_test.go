package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestSwitchedAfterMissedEndsFailed(t *testing.T) {
	for _, delay := range []time.Duration{0, 500 * time.Millisecond, 5 * time.Second, time.Minute} {
		for result, expected := range map[decision.Result]string{decision.ResultSwitched: "completed 0 1\n", decision.ResultFailed: "failed 1 1\n"} {
			f := startFleet(t, 3, nil)
			id := f.open(0, f.buildRequest(0, 1, 2))
			f.advanceToDeadline(id, -10*time.Millisecond)
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: 3 * time.Second}, 1)
			f.advance(3100*time.Millisecond + delay)
			require.Equal(t, decision.ExecutionMissed, f.getView(1, id).Execution, "execution")
			require.NoError(t, f.reportResult(1, id, result))
			f.advance(30 * time.Second)
			for member := range 3 {
				alarms := f.getStatus(member).OpenAlarms
				require.Equal(t, expected, fmt.Sprintln(f.getView(member, id).Confirmation, alarms[alarm.Failed], alarms[alarm.Missed]), fmt.Sprintf("confirmation and open failed and missed alarms at station %d, with a delay of %v", member, delay))
			}
		}
	}
}
