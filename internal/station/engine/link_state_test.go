package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestOnlyStationOfATowerTestsItsLinks(t *testing.T) {
	t.Parallel()
	for _, wiredRelays := range []string{"0", "1"} {
		f := startFleetFrom(t, "stations: 3, towers: 3, wired_relays: "+wiredRelays+", links: [{class: a, share: 1, delay: 5ms, jitter: 1ms, rate: 1Mbit}], "+
			"backup_links: [{class: b, share: 1}], backup_towers: separate", nil)
		f.advance(30 * time.Second)
		require.True(t, f.getStatus(0).IsRelay)
		require.Equal(t, transport.UplinkStatuses{transport.UplinkUp, transport.UplinkUp}, f.getStatus(0).Uplinks)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: time.Hour, IsPrimaryOnly: true}, 0)
		f.advance(30 * time.Second)
		require.Equal(t, transport.UplinkStatuses{transport.UplinkDown, transport.UplinkUp}, f.getStatus(0).Uplinks)
	}
}

func TestStatusShowsAStoppedWiredRelayAsUnreachable(t *testing.T) {
	t.Parallel()
	f := startRouteFleet(t, "stations: 12, towers: 2, wired_relays: 2")
	stopped := f.listWiredRelays(f.target)[0]
	f.Kill(stopped, time.Hour, scenario.DiskKeep)
	f.advance(time.Minute)
	peers := slices.DeleteFunc(f.getStatus(f.target).Peers, func(peer transport.PeerStatus) bool { return peer.Station.GetProcess() != f.getID(stopped) })
	require.Len(t, peers, 2, "the process and its cell node")
	require.False(t, peers[0].Reachable || peers[1].Reachable, "%+v", peers)
}

func TestReloadAppliesALinkRateToTheLedger(t *testing.T) {
	t.Parallel()
	const upgraded = 3
	f := startFleetFrom(t, "stations: 4, towers: 1, wired_relays: 1, links: [{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 1Mbit}]", nil)
	narrow := editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station {
		stations[upgraded].Link.Rate = 16 * fleet.Kbit
		return stations
	})
	f.setFleet(narrow, listIndexes(5)...)
	f.advance(10 * time.Second)
	f.requireExecuted(f.decide(0, upgraded), 0, upgraded)
	f.setFleet(f.GetFleet(), listIndexes(5)...)
	f.advance(10 * time.Second)
	id := f.open(0, f.buildShortestRequest(0, upgraded))
	require.NoError(t, f.waitForAnswer(id))
	f.advanceToDeadline(id, decision.ExecuteWindow)
	f.requireExecuted(id, 0, upgraded)
}
