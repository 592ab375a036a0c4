package adversary_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// The group spans two wired relays, so its reports travel in bundles, and each of its cells has a secondary relay.
func TestRules2And14ThresholdDoesNotShowThroughSecondaryRelaysOrBackupLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	l := layout{members: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, deadline: 20 * time.Second, timing: decision.TimingEarliest, maxSkew: maxSkew}
	l.buildWorld = func(t *testing.T) *scenario.World {
		world := parseWorld(t, `
duration: 8s
fleet: {stations: 14, towers: 2, centres: 1, wired_relays: 2, backup_links: [{class: cellular, share: 1}]}
network: {loss: 0.2, duplicate: 0.02}
load: {rate: 2, group_size: {min: 3, max: 6}, no_vote: 0.2, rounds: 10, deadline: 8s}`)
		for _, tower := range world.Towers[:2] {
			require.Less(t, tower.Stations[0], len(l.members), "first station of a tower")
		}
		return world
	}
	for _, d := range []disturbance{
		disturbances[1],
		{"loss of one wired relay", func(r *run, _, _ []int) {
			r.Kill(slices.IndexFunc(r.GetFleet().Stations(), func(station fleet.Station) bool { return station.RelayOnly }), longFault, scenario.DiskKeep)
		}},
		{"loss of a primary link", func(r *run, plainMembers, _ []int) {
			r.ApplyFault(scenario.Fault{Stations: plainMembers[:1], FaultSpec: scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: longFault, IsPrimaryOnly: true}})
		}},
	} {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			require.Empty(t, findLeak(t, l, &d, newProductionEngine))
		})
	}
	t.Run("an engine that leaks", func(t *testing.T) {
		t.Parallel()
		require.NotEmpty(t, findLeak(t, l, &disturbances[1], newEarlyTimeEngine))
	})
}
