package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The tests in this file restrict which datagrams the network carries.

func (f *testFleet) dropDatagrams(isDropped func(datagram sim.Datagram) bool) {
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		return sim.Verdict{Drop: isDropped(datagram)}
	}
}

func TestStationsBehindNATDecideAfterIdlePeriod(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startFleetFrom(t, "stations: 24, towers: 3, links: [{nat_timeout: 30s}]", nil)
	members := listIndexes(24)
	f.waitUntilReady(members...)
	for _, group := range [][]int{members, members[5:8], members[21:23]} {
		// With no deadline the planner may choose a route whose links were not kept open.
		for _, deadline := range []time.Duration{testDeadline, 0} {
			f.advance(5 * time.Minute)
			request := f.buildRequest(group...)
			request.Deadline = deadline
			id := f.open(group[0], request)
			f.advanceToDeadline(id, decision.ExecuteWindow)
			f.requireExecuted(id, group...)
		}
	}
}

// The largest offer and its reconciliation both need fragments.
func TestLargestDecisionFitsSmallestIPv4Path(t *testing.T) {
	const maxPacketBytes, headerBytes, restarted = 576, 28, 10
	f := startFleet(t, 80, nil)
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		if size := len(datagram.Payload) + headerBytes; size > maxPacketBytes {
			t.Fatalf("station %d sent a packet of %d bytes, expected at most %d", datagram.From, size, maxPacketBytes)
		}
		return sim.Verdict{}
	}
	members := listIndexes(protocol.MaxMembers)
	request := f.buildRequest(members...)
	request.Action, request.Deadline = strings.Repeat("a", decision.MaxActionBytes), 30*time.Second
	ids := []decision.ID{f.open(0, request), f.open(1, request), f.open(2, request)}
	f.advanceToDeadline(ids[2], 5*time.Second)
	for _, id := range ids {
		f.requireExecuted(id, members...)
	}
	f.Kill(restarted, time.Second, scenario.DiskEmpty)
	f.advance(time.Minute)
	for _, id := range ids {
		record, _ := f.ReadRecord(restarted, id)
		require.Equal(t, protocol.OutcomeGo, record.Outcome, "recovered outcome")
		require.Equal(t, request.Action, record.Spec.Action, "recovered action")
	}
}

func TestStationThatReachesOnlyItsRelayDecidesAndReconciles(t *testing.T) {
	f := startFleetFrom(t, "stations: 16, towers: 2", fixThreshold(1))
	relays, others := f.splitByRole()
	isolated := others[0]
	tower := f.world.Stations[isolated].Tower
	relay := relays[slices.IndexFunc(relays, func(station int) bool { return f.world.Stations[station].Tower == tower })]
	remote := others[slices.IndexFunc(others, func(station int) bool { return f.world.Stations[station].Tower != tower })]
	f.dropDatagrams(func(datagram sim.Datagram) bool {
		return datagram.From == isolated && datagram.To != relay || datagram.To == isolated && datagram.From != relay
	})
	executed := f.decide(isolated, remote)
	f.requireExecuted(executed, isolated, remote)
	f.requireExecuted(f.decide(remote, isolated), isolated, remote)

	// The relay is no member, so the outcome can come only from the remote station.
	f.Kill(isolated, time.Second, scenario.DiskEmpty)
	f.advance(30 * time.Second)
	f.getView(isolated, executed)
	f.advance(5 * time.Second)
	require.Equal(t, decision.StatusGo, f.getView(isolated, executed).Status, "status after the disk loss")

	// The station claims level 0 and is killed before level 1 reaches it.
	split := f.open(remote, f.buildRequest(remote, isolated))
	f.advanceToCommit(split, 15*time.Millisecond)
	f.Kill(isolated, testDeadline, scenario.DiskKeep)
	f.advance(time.Minute)
	for _, member := range []int{isolated, remote} {
		require.Equal(t, protocol.GroupSplit, f.getView(member, split).Group, "group after the restart")
	}
}
