package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestIdleFleetPlansAcrossAFifthSlowPath(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 26, 13)
	pairs := [][2]int{{0, 8}, {0, 9}, {0, 10}, {0, 11}, {0, 12}}
	f.delayTowerPairs(100*time.Millisecond, cells, pairs...)
	f.advance(40 * time.Second)
	fastDeadline := f.plan(cells[0][1], f.buildShortestRequest(cells[0][1], cells[1][1])).Deadline
	for _, pair := range pairs {
		group := []int{cells[0][1], cells[pair[1]][1]}
		request := f.buildShortestRequest(group...)
		require.Greater(t, f.plan(group[0], request).Deadline, fastDeadline*5/4, "the shortest deadline across the path %v", pair)
		id := f.open(group[0], request)
		require.NoError(t, f.waitForAnswer(id), "the request across the path %v", pair)
		f.advanceToDeadline(id, decision.ExecuteWindow)
		f.requireExecuted(id, group...)
	}
}
