package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func newLossFault(loss float64, duration time.Duration) scenario.Fault {
	return scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLoss, For: duration, Loss: loss}}
}

// listRelayAndMemberOfEachTower returns members that are neither a relay nor a secondary relay.
func (f *testFleet) listRelayAndMemberOfEachTower() (relays, members []int) {
	f.waitUntilReady(listIndexes(len(f.world.Stations))...)
	p := placement.Get(f.GetFleet())
	for index, station := range f.GetFleet().Stations() {
		cell := p.FindAreaCell(station.ID)
		if relay := scenario.ToIndex(cell.Relay.ID); index != relay && station.ID != cell.SecondaryRelay.ID && !slices.Contains(relays, relay) {
			relays, members = append(relays, relay), append(members, index)
		}
	}
	return relays, members
}

func TestDecisionSurvivesRestartOfAllRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	offsets := []time.Duration{-10 * time.Second, -time.Second}
	for offset := time.Duration(0); offset < time.Second; offset += 70 * time.Millisecond {
		offsets = append(offsets, offset)
	}
	for index, offset := range offsets {
		t.Run(fmt.Sprint(offset, " after commit_at"), func(t *testing.T) {
			f := startFleetFrom(t, fmt.Sprint("stations: 12, towers: ", 2+index%2), fixThreshold(10))
			relays, members := f.listRelayAndMemberOfEachTower()
			request := f.buildRequest(members...)
			request.Deadline, request.RideThrough = 40*time.Second, 2*time.Second
			id := f.open(members[0], request)
			f.advanceToCommit(id, offset)
			for _, relay := range relays {
				f.Kill(relay, time.Second, scenario.DiskKeep)
			}
			f.advanceToDeadline(id, decision.ExecuteWindow)
			f.requireExecuted(id, members...)
		})
	}
}

// With the shortest deadline the relays return after vote_by, in the settle period.
func TestRestartOfAllRelaysWithinRideThroughDoesNotSplit(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, threshold := range []protocol.Level{1, 2} {
		goCount := 0
		for offset := time.Duration(0); offset < 1500*time.Millisecond; offset += 40 * time.Millisecond {
			f := startFleetFrom(t, "stations: 8, towers: 2, tower_rate: 300kbit", fixThreshold(threshold))
			relays, members := f.listRelayAndMemberOfEachTower()
			request := f.buildRequest(members...)
			request.Deadline, request.RideThrough = 0, 15*time.Second
			id := f.open(members[0], request)
			require.NoError(t, f.waitForAnswer(id))
			f.advance(offset)
			for _, relay := range relays {
				f.Kill(relay, 12*time.Second, scenario.DiskKeep)
				f.advance(100 * time.Millisecond)
			}
			f.advanceToDeadline(id, decision.ExecuteWindow)
			if count := len(f.executeTimes[id]); count == 1 {
				t.Errorf("one of two members executed, with threshold %d and restarts at %v", threshold, offset)
			} else if count > 0 {
				goCount++
			}
		}
		require.True(t, goCount > 0, "whether any decision is GO")
	}
}

func TestMemberBehindNATSurvivesLossOfItsRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	const mappingLifetime = 30 * time.Second
	for _, towerCount := range []int{2, 5} {
		for _, offset := range []time.Duration{-10 * time.Second, 0, 300 * time.Millisecond, 450 * time.Millisecond} {
			for natIndex := range 2 {
				t.Run(fmt.Sprintf("%d towers, %v after commit_at, member %d", towerCount, offset, natIndex), func(t *testing.T) {
					f := startFleetFrom(t, fmt.Sprintf("stations: %d, towers: %d", 4*towerCount, towerCount), fixThreshold(10))
					relays, members := f.listRelayAndMemberOfEachTower()
					expiresAt := map[int]time.Duration{relays[natIndex]: f.Now() + mappingLifetime}
					f.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) sim.Verdict {
						if datagram.From == members[natIndex] {
							expiresAt[datagram.To] = now + mappingLifetime
						}
						return sim.Verdict{Drop: datagram.To == members[natIndex] && now >= expiresAt[datagram.From]}
					}
					request := f.buildRequest(members...)
					request.Deadline, request.RideThrough = 40*time.Second, 2*time.Second
					id := f.open(members[0], request)
					f.advanceToCommit(id, offset)
					f.Kill(relays[natIndex], time.Hour, scenario.DiskKeep)
					f.advanceToDeadline(id, decision.ExecuteWindow)
					f.requireExecuted(id, members...)
				})
			}
		}
	}
}
