package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestGuaranteedPlansCoverUnusualTowerOrRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		fault                    linkFault
		seed, cellSize           int
		isRelayOnly, isFromStart bool
		// members holds pairs of a cell's index and a station's index in it. The fault is in cell 0.
		members [][2]int
	}{
		"one fast sample must not clear the relay":           {linkFault{jitter: 100 * time.Millisecond}, 8, 4, false, false, [][2]int{{1, 2}, {1, 3}, {0, 0}}},
		"one fast sample must not clear the secondary relay": {linkFault{jitter: 100 * time.Millisecond}, 5, 4, false, true, [][2]int{{1, 2}, {0, 2}, {0, 3}}},
		"a jittery secondary relay must not replace a relay": {linkFault{jitter: 100 * time.Millisecond}, 1, 4, false, false, [][2]int{{1, 2}, {0, 2}, {0, 3}}},
		"jitter on an idle cell is no congestion":            {linkFault{jitter: 250 * time.Millisecond}, 6, 4, false, false, [][2]int{{1, 2}, {0, 2}, {0, 3}}},
		"only the relay is slow":                             {linkFault{delay: 60 * time.Millisecond}, 39, 4, true, true, [][2]int{{1, 2}, {1, 3}, {0, 0}}},
		"jitter raises the pooled class":                     {linkFault{jitter: 100 * time.Millisecond}, 38, 12, true, false, [][2]int{{1, 2}, {0, 2}, {0, 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stationCount := 2 * test.cellSize
			f, cells := startUniformFleet(t, test.seed, stationCount, 2)
			faulty := cells[0]
			if test.isRelayOnly {
				faulty = faulty[:1]
			}
			f.setLinkFault(test.fault, faulty...)
			if test.isFromStart {
				f.restartAndWait(listIndexes(stationCount)...)
			}
			f.advance(35 * time.Second)
			var members []int
			for _, member := range test.members {
				members = append(members, cells[member[0]][member[1]])
			}
			goCount, admittedCount := f.countGo(20, members...)
			require.Equal(t, admittedCount, goCount, "the number of GO decisions")
		})
	}
}
