package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// startSlowFleet returns a fleet in which a round trip to a field relay takes about 1.5 s, and one to a wired relay 0.75 s.
func startSlowFleet(t *testing.T, wiredRelayCount int) (f *testFleet, members []int) {
	const keys = "stations: 12, towers: 3, wired_relays: %d, links: [{class: a, share: 1, delay: 300ms, jitter: 140ms, rate: 1Mbit}]"
	f = startFleetFrom(t, fmt.Sprintf(keys, wiredRelayCount), fixThreshold(1))
	f.advance(time.Minute)
	return f, listIndexes(12)
}

// countDatagrams advances by duration.
func (f *testFleet) countDatagrams(duration time.Duration) (count int) {
	f.hooks.OnSend = func(time.Duration, sim.Datagram) sim.Verdict {
		count++
		return sim.Verdict{}
	}
	f.advance(duration)
	f.hooks.OnSend = nil
	return count
}

func TestSlowLinksAreNoSignOfAPause(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, wiredRelayCount := range []int{0, 2} {
		t.Run(fmt.Sprint("wired_relays=", wiredRelayCount), func(t *testing.T) {
			t.Parallel()
			f, members := startSlowFleet(t, wiredRelayCount)
			trial := f.openOrder("close Q1", 5*time.Minute, members...)
			f.advanceToDeadline(trial.id, -70*time.Second)
			idleCount := f.countDatagrams(time.Minute)
			executionCount := f.countDatagrams(time.Minute)
			f.requireExecuted(trial.id, members...)
			require.Less(t, executionCount-idleCount, 30*len(members), "datagrams for the probes and the results")
		})
	}
}

func TestRequestIsNotRepeatedBeforeItsReplyIsDue(t *testing.T) {
	t.Parallel()
	const unknownKind, bodyBytes = 60_000, 380
	f, _ := startSlowFleet(t, 0)
	_, others := f.splitByRole()
	caller, copyCount := others[0], 0
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		if datagram.From == caller && len(datagram.Payload) >= bodyBytes {
			copyCount++
		}
		return sim.Verdict{}
	}
	peers := []fleet.StationID{f.GetFleet().Stations()[others[len(others)-1]].ID}
	f.callEngine(caller, func(now clock.Now, e *engine.Engine) {
		_, err := e.RPC().Start(now, rpc.Call{Kind: unknownKind, Peers: peers, Body: make([]byte, bodyBytes), Timeout: time.Minute})
		require.NoError(t, err)
	})
	f.advance(time.Minute)
	require.Equal(t, 1, copyCount, "datagrams with the request")
}

// countCalls returns how many calls station has started, those of this function included.
func (f *testFleet) countCalls(station int) (count int) {
	f.callEngine(station, func(now clock.Now, e *engine.Engine) {
		id, err := e.RPC().Start(now, rpc.Call{})
		require.NoError(f.t, err)
		e.RPC().Cancel(id)
		count = int(id)
	})
	return count
}

func TestLateResultsAloneMakeAMemberAskFewPeers(t *testing.T) {
	t.Parallel()
	f := startFleetFrom(t, "stations: 24, towers: 2", fixThreshold(1))
	f.advance(10 * time.Second)
	_, members := f.splitByRole()
	trial := f.openOrder("close Q1", 50*time.Second, members...)
	f.advanceToDeadline(trial.id, -500*time.Millisecond)
	f.cutTower(f.world.Towers[1].Stations)
	f.advance(3 * time.Second)
	countBefore := f.countCalls(members[0])
	f.advance(4500 * time.Millisecond)
	require.LessOrEqual(t, f.countCalls(members[0])-countBefore, 15, "calls while the remote results are overdue, those of recovery included")
	f.hooks.OnSend = nil
	f.advance(time.Minute)
	f.requireExecuted(trial.id, members...)
	require.Zero(t, f.countTimeAlarms(members[0], trial.id))
}
