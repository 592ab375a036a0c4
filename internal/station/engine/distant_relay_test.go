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
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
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

func TestKnownIssueFirstRequestAcrossManyNATsWithoutACentreIsBusy(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const towerCount = 80
	var line *fleet.Fleet
	f := startScenario(t, fmt.Sprintf("network: {loss: 0}\nfleet: {stations: %[1]d, towers: %[1]d, "+
		"links: [{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 32kbit, nat_timeout: 30s}]}", towerCount), func(_ int, config *engine.Config) {
		if line == nil {
			line = editFleet(t, config.Fleet, func(rows []fleet.Station) []fleet.Station {
				for index := range rows {
					rows[index].Location.X, rows[index].Location.Y = float64(index), 0
				}
				return rows
			})
		}
		config.Fleet = line
	})
	f.advance(30 * time.Second)
	request := f.buildRequest(0, towerCount-1)
	request.Deadline = 0
	violation := f.waitForAnswer(f.open(0, request))
	if violation != nil {
		requireCode(t, "the first request", violation, decision.CodeBusy)
	}
	f.advance(5 * time.Second)
	id := f.open(0, request)
	f.advanceToDeadline(id, decision.ExecuteWindow)
	f.requireExecuted(id, 0, towerCount-1)
	testutil.RequireKnownIssue(t, violation)
}
