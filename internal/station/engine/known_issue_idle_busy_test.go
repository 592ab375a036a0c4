package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// An advert lists four slow paths, and the relay refuses the first offer across any other.
func TestKnownIssueIdleFleetIsBusyAcrossAFifthSlowPath(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 26, 13)
	pairs := [][2]int{{0, 8}, {0, 9}, {0, 10}, {0, 11}, {0, 12}}
	f.delayTowerPairs(100*time.Millisecond, cells, pairs...)
	f.advance(40 * time.Second)
	var violation error
	for _, pair := range pairs {
		id, err := f.tryOpen(cells[0][1], f.buildShortestRequest(cells[0][1], cells[pair[1]][1]))
		if err == nil {
			err = f.waitForAnswer(id)
		}
		if err != nil {
			requireCode(t, "the request", err, decision.CodeBusy)
			violation = fmt.Errorf("the only request of the fleet, across the path %v: %w", pair, err)
		}
		f.advance(15 * time.Second)
	}
	testutil.RequireKnownIssue(t, violation)
}
