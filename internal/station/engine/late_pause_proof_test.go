package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// One member gives the age before a clock sample shows it its own pause. It is a relay, or was paused without its relay.
func TestRandomMemberThatLearnsOfItsPauseLateCorrectsTheOthers(t *testing.T) {
	runFewSeeds(t, []string{"stations: 9, towers: 3", "stations: 18, towers: 3"}, func(f *testFleet, random *rand.Rand) {
		f.advance(drawDuration(random, 5*time.Second, 15*time.Second))
		relays, _ := f.splitByRole()
		var towers [3][]int // Each has its relay first.
		for index, tower := range f.world.Towers {
			relayIndex := slices.IndexFunc(tower.Stations, func(station int) bool { return slices.Contains(relays, station) })
			towers[index] = slices.Concat(tower.Stations[relayIndex:], tower.Stations[:relayIndex])
		}
		slow, slowPaused, source := towers[2][0], towers[2], towers[0][0]
		if random.IntN(3) == 0 {
			slow, slowPaused, source = towers[2][1], towers[2][1:2], towers[2][0]
		}
		trial := f.openOrder("close Q1", 50*time.Second, append(slices.Clone(towers[1][1:]), slow)...)
		trial.executeAt -= f.waitForLead(trial.id)
		f.advanceToDeadline(trial.id, -22*time.Second)
		f.dropDatagrams(func(datagram sim.Datagram) bool {
			return datagram.From == source && datagram.To == slow || datagram.From == slow && datagram.To == source
		})
		f.pauseMachines(random, 5*time.Second, slices.Concat(towers[1], slowPaused)...)
		f.advance(drawDuration(random, 0, 4*time.Second))
		f.hooks.OnSend = nil
		f.advance(40 * time.Second)
		f.requireExecutedTogether(trial)
	})
}
