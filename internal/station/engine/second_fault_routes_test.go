package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestStationWithoutWiredRelaysAndFieldRelayDecides(t *testing.T) {
	f := startCutFleet(t, "30s", func(f *routeFleet) []int {
		f.Kill(scenario.ToIndex(f.getFieldCell(f.target).Relay.ID), time.Hour, scenario.DiskKeep)
		return []int{f.target}
	})
	require.NoError(t, f.tryDecide(f.target, f.peer))
	require.NoError(t, f.tryDecide(f.peer, f.target))
}

// Such a field relay serves its tower, or finds no witness that it is not dark itself. Its plans then name no route that the NATs admit.
func TestKnownIssueFieldRelayBehindANATLosesBothWiredRelays(t *testing.T) {
	for name, memberIndex := range map[string]int{"it opens": 0, "a member that has lost them too opens": 2} {
		t.Run(name, func(t *testing.T) {
			f := startCutFleet(t, "30s", func(f *routeFleet) []int {
				cell := f.getFieldCell(f.target)
				f.target = scenario.ToIndex(cell.Members[memberIndex].ID)
				return []int{f.target, scenario.ToIndex(cell.Relay.ID)}
			})
			testutil.RequireKnownIssue(t, f.tryDecide(f.target, f.peer))
		})
	}
}

func TestCentreReachesATowerThatOnlyOtherTowersReach(t *testing.T) {
	const unknownKind = 60_000
	f := startCutFleet(t, "0s", func(f *routeFleet) []int {
		f.cutBothWays(f.listTower(f.target), []int{f.centre})
		return f.listTower(f.target)
	})
	id := f.decide(f.target, f.peer)
	f.advance(30 * time.Second)
	require.Contains(t, f.listReporters(id), f.target)
	f.callEngine(f.centre, func(now clock.Now, e *engine.Engine) {
		_, err := e.RPC().Start(now, rpc.Call{Kind: unknownKind, Peers: []fleet.StationID{f.getID(f.target)}, Priority: rpc.PriorityUrgent, Timeout: 4 * time.Second})
		require.NoError(t, err)
	})
	f.advance(5 * time.Second)
	replyCount := 0
	for _, event := range f.centreEvents[f.centre] {
		if event.Kind == unknownKind && event.Type == rpc.EventReply {
			replyCount++
		}
	}
	require.Equal(t, 1, replyCount)
}
