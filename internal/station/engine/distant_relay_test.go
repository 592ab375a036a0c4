package engine_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestDistantFieldRelaysBehindNATsDecide(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, centreCount := range []int{0, 1} {
		t.Run(fmt.Sprint(centreCount, " centres"), func(t *testing.T) {
			t.Parallel()
			f := startScenario(t, fmt.Sprintf("network: {loss: 0}\nfleet: {stations: 80, towers: 40, centres: %d, "+
				"links: [{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 32kbit, nat_timeout: 30s}]}", centreCount), nil)
			findCorner := func(x, y float64) int {
				rows := f.GetFleet().Stations()
				return slices.MaxFunc(listIndexes(80), func(a, b int) int {
					return cmp.Compare(x*rows[a].Location.X+y*rows[a].Location.Y, x*rows[b].Location.X+y*rows[b].Location.Y)
				})
			}
			pair := []int{findCorner(-1, -1), findCorner(1, 1)}
			for _, group := range [][]int{pair, pair, {findCorner(-1, 1), findCorner(1, -1), pair[1]}} {
				f.advance(time.Minute) // The NATs forget the paths that nothing keeps open.
				request := f.buildRequest(group...)
				request.Deadline = 0
				id := f.open(group[0], request)
				require.NoError(t, f.waitForAnswer(id))
				f.advanceToDeadline(id, decision.ExecuteWindow)
				f.requireExecuted(id, group...)
			}
		})
	}
}
