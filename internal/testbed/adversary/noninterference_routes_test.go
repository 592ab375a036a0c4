package adversary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// newWideLayout returns a target with two members under each of five towers. loadRate decisions a
// second stay under the initiator's tower, so only the target causes traffic between relays.
func newWideLayout(t *testing.T, timing decision.Timing) layout {
	const duration, loadRate = 6 * time.Second, 60
	l := layout{members: []int{0}, deadline: 25 * time.Second, timing: timing, buildWorld: func(t *testing.T) *scenario.World {
		world := parseWorld(t, fmt.Sprintf("duration: %v\nfleet: {stations: 30, towers: 5, centres: 1, tower_rate: 500kbit}\nnetwork: {loss: 0.2}\nload: {rate: 0}", duration))
		local := world.Towers[world.Stations[0].Tower].Stations
		for index := range loadRate * int(duration/time.Second) {
			world.AddDecision(time.Duration(index)*time.Second/time.Duration(loadRate), local[index%len(local)], local, scenario.Terms{Rounds: 10, Deadline: time.Minute})
		}
		return world
	}}
	for _, tower := range l.buildWorld(t).Towers[:5] {
		l.members = append(l.members, tower.Stations[max(len(tower.Stations)-2, 0):]...)
	}
	slices.Sort(l.members)
	l.members = slices.Compact(l.members)
	return l
}

func TestRules2And14ThresholdDoesNotShowOnALongBusyRoute(t *testing.T) {
	for _, timing := range timings {
		t.Run(string(timing), func(t *testing.T) {
			t.Parallel()
			l := newWideLayout(t, timing)
			// The second disturbance restarts the initiator.
			for _, d := range disturbances[:2] {
				if leak := findLeak(t, l, &d, newProductionEngine); leak != "" {
					t.Errorf("%s: %s", d.name, leak)
				}
			}
		})
	}
}
