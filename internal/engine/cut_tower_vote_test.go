package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestTowerThatIsCutUntilItsSlowClocksCatchUpNeverVotesAgain(t *testing.T) {
	for seed := 1; seed <= 20; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: 0}", seed, multiTowerFleets[0]), nil)
		f.advance(5 * time.Second)
		tower, initiator := f.world.Towers[0].Stations, f.world.Towers[1].Stations[0]
		lost := tower[seed%len(tower)]
		request := f.buildRequest(initiator, lost)
		request.Deadline, request.VoteTime = time.Minute, 20*time.Second
		id := f.open(initiator, request)
		for timeoutAt := f.Now() + time.Second; f.countEvents(lost, id, decision.EventProposed) == 0 && f.Now() < timeoutAt; {
			f.advance(time.Millisecond)
		}
		f.dropDatagrams(func(d sim.Datagram) bool { return slices.Contains(tower, d.From) != slices.Contains(tower, d.To) })
		f.advance(time.Second)
		f.stepClocks(-5*time.Second, tower...)
		for _, station := range tower {
			f.Kill(station, time.Second, scenario.DiskEmpty)
		}
		f.advance(6 * time.Second)
		f.hooks.OnSend = nil
		f.advance(time.Minute)
		require.Equal(t, fmt.Sprint("proposed events with seed ", seed), f.countEvents(lost, id, decision.EventProposed), 1)
	}
}
