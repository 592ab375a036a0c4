package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

func TestConflictingResultWithAFullTableIsSavedOrBusy(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s := c.stations[0]
	c.stations[1].isDark = true
	var ids []decision.ID
	for range 300 {
		record := closeRecord(newOpenRecord(c.newSpec(c.stations...), 0))
		s.release(record)
		ids = append(ids, record.Spec.ID)
	}
	for range lifecycle.MaxEntries {
		spec := c.newSpec(c.stations...)
		spec.Deadline = decision.MaxDeadline // An entry keeps its slot until it is due.
		s.release(s.closeWithResult(newOpenRecord(spec, k), decision.ResultSwitched))
	}
	c.runFor(testDeadline + time.Second)
	codeCounts := map[decision.ErrorCode]int{}
	for _, id := range ids {
		code := getErrorCode(s.reportResult(id, decision.ResultSwitched))
		c.runFor(time.Second)
		require.Equal(t, code == decision.CodeConflict, s.disk.records[id].HasConflictingResult, "saved after the code "+string(code))
		codeCounts[code]++
	}
	require.Equal(t, map[decision.ErrorCode]int{decision.CodeConflict: 256, decision.CodeBusy: 44}, codeCounts, "codes")
}

func TestEveryMemberOfAFailedSplitHasTheProofForARetry(t *testing.T) {
	for _, lastResult := range []decision.Result{decision.ResultFailed, decision.ResultSwitched, decision.ResultNone} {
		c := newTestCluster(t, 6, 1)
		spec := c.newSpec(c.stations...)
		spec.CommitAt = time.Second
		c.runFor(testDeadline)
		results := []decision.Result{decision.ResultFailed, decision.ResultFailed, decision.ResultFailed, decision.ResultNone, decision.ResultNone, decision.ResultNone}
		for index, level := range []protocol.Level{k, k, k, k, k - 1, k - 1} {
			c.stations[index].release(c.stations[index].closeWithResult(newOpenRecord(spec, level), results[index]))
		}
		if c.runFor(time.Second); lastResult != decision.ResultNone {
			require.NoError(t, c.stations[3].reportResult(spec.ID, lastResult))
		}
		c.runFor(time.Minute)
		for _, s := range c.stations {
			s.assertMaySwitch(spec.ID, lastResult != decision.ResultFailed)
		}
	}
}
