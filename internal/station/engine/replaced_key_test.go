package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// reviseFleet is editFleet with the lineage that gonogo fleet build records.
func reviseFleet(t *testing.T, original *fleet.Fleet, edit func([]fleet.Station) []fleet.Station) *fleet.Fleet {
	revised, err := original.Revise(edit(slices.Clone(original.Stations())))
	require.NoError(t, err)
	return revised
}

// isQueryAnswered asks member for a kind of message that it rejects, which takes the same path as any other query.
func (f *testFleet) isQueryAnswered(asker, member int) bool {
	const timeout = 5 * time.Second
	var call rpc.CallID
	f.callEngine(asker, func(now clock.Now, e *engine.Engine) {
		var err error
		call, err = e.RPC().Start(now, rpc.Call{Kind: 99, Peers: []fleet.StationID{f.world.Stations[member].ID}, Priority: rpc.PriorityUrgent, Timeout: timeout})
		require.NoError(f.t, err)
	})
	f.advance(timeout + time.Second)
	return slices.ContainsFunc(f.centreEvents[asker], func(event rpc.Event) bool { return event.Call == call && event.Type == rpc.EventReply })
}

// The centre reaches the member only through a relay.
func TestReplacedKeyGetsNoAnswerThroughALaggingRelay(t *testing.T) {
	for _, wiredCount := range []int{0, 2} {
		t.Run(fmt.Sprint("wired relays: ", wiredCount), func(t *testing.T) {
			f := startFleetFrom(t, fmt.Sprint("stations: 6, towers: 1, centres: 1, wired_relays: ", wiredCount), nil)
			_, others := f.splitByRole()
			member, centre := others[2], len(f.world.Stations)-1
			f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
				return sim.Verdict{Drop: datagram.From == centre && datagram.To == member || datagram.From == member && datagram.To == centre}
			}
			require.True(t, f.isQueryAnswered(centre, member), "before the revision")
			revised := reviseFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revocations["re-keyed"](stations, centre) })
			f.setFleet(revised, member)
			require.False(t, f.isQueryAnswered(centre, member), "with the previous key")

			f.world.Stations[centre].Key = fleet.PrivateKey{8: 1}
			f.setFleet(revised, listIndexes(len(f.world.Stations))...)
			f.advance(10 * time.Second)
			require.True(t, f.isQueryAnswered(centre, member), "with the new key")
		})
	}
}

func TestGroupWithAReplacedKeyHasGoOnceItsRelaysHaveTheRevision(t *testing.T) {
	for _, wiredCount := range []int{0, 2} {
		t.Run(fmt.Sprint("wired relays: ", wiredCount), func(t *testing.T) {
			f := startFleetFrom(t, fmt.Sprint("stations: 12, towers: 2, wired_relays: ", wiredCount), nil)
			revised := reviseFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revocations["re-keyed"](stations, 1) })
			f.world.Stations[1].Key = fleet.PrivateKey{8: 1}
			f.setFleet(revised, listIndexes(len(f.world.Stations))...)
			f.advance(30 * time.Second)
			f.requireExecuted(f.decide(listIndexes(12)...), listIndexes(12)...)
		})
	}
}
