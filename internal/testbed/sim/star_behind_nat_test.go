package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Only a star meets this deadline, and on these links its slack covers no stall for a first contact.
func TestStarReachesMembersBehindNATInTime(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	r := report.New(checkRun(t, Config{World: expandScenario(t, `{duration: 40s, network: {loss: 0},
		fleet: {stations: 200, towers: 5, tower_rate: 6Mbit, links: [{class: a, share: 1, delay: 43ms, jitter: 114ms, rate: 592kbit, sync_time: 30ms, nat_timeout: 3m}]},
		load: {rate: 1, group_size: {min: 30, max: 34}, vote_time: 300ms, rounds: 30, deadline: 30s}}`)}))
	require.Empty(t, r.ViolationsByRule)
	require.Greater(t, *r.GoRate, 0.8)
}
