package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestTowerThatIsCutUntilItsSlowClocksCatchUpNeverVotesAgain(t *testing.T) {
	testutil.SkipIfShort(t)
	requireOneProposalInCutTower(t, 0)
}

// A relay of the other tower, which has its disk, takes the member over.
func TestCutTowerWhoseRelaysStayDownNeverVotesAgain(t *testing.T) {
	testutil.SkipIfShort(t)
	requireOneProposalInCutTower(t, 1)
	requireOneProposalInCutTower(t, 2)
}

// requireOneProposalInCutTower restarts a tower with empty disks and slow clocks, except for its first downCount stations.
func requireOneProposalInCutTower(t *testing.T, downCount int) {
	for seed := 1; seed <= 20; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: 0}", seed, multiTowerFleets[0]), nil)
		f.advance(5 * time.Second)
		tower, initiator := f.world.Towers[0].Stations, f.world.Towers[1].Stations[0]
		lost := tower[downCount+seed%(len(tower)-downCount)]
		request := f.buildRequest(initiator, lost)
		request.Deadline, request.VoteTime = time.Minute, 20*time.Second
		id := f.open(initiator, request)
		for timeoutAt := f.Now() + time.Second; f.countEvents(lost, id, decision.EventProposed) == 0 && f.Now() < timeoutAt; {
			f.advance(time.Millisecond)
		}
		f.dropDatagrams(func(d sim.Datagram) bool { return slices.Contains(tower, d.From) != slices.Contains(tower, d.To) })
		f.advance(time.Second)
		f.stepClocks(-5*time.Second, tower...)
		for index, station := range tower {
			downtime := time.Second
			if index < downCount {
				downtime = time.Hour
			}
			f.Kill(station, downtime, scenario.DiskEmpty)
		}
		f.advance(6 * time.Second)
		f.hooks.OnSend = nil
		f.advance(time.Minute)
		require.Equal(t, 1, f.countEvents(lost, id, decision.EventProposed), fmt.Sprint("proposed events with seed ", seed))
	}
}

// With right clocks the same takeover must end in GO.
func TestNewStationJoinsThroughARelayOfAnotherTower(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := 1; seed <= 10; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: 0}", seed, multiTowerFleets[0]), nil)
		f.advance(5 * time.Second)
		tower, initiator := f.world.Towers[0].Stations, f.world.Towers[1].Stations[0]
		member := tower[2+seed%(len(tower)-2)]
		f.cutTower(tower)
		f.Kill(tower[0], time.Hour, scenario.DiskEmpty)
		for _, station := range tower[1:] {
			f.Kill(station, time.Second, scenario.DiskEmpty)
		}
		f.advance(2 * time.Second)
		request := f.buildRequest(initiator, member)
		request.Deadline, request.VoteTime = time.Minute, 20*time.Second
		id := f.open(initiator, request)
		f.advance(5 * time.Second)
		f.hooks.OnSend = nil
		f.advance(time.Minute)
		f.requireExecuted(id, initiator, member)
	}
}
