package adversary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// newWideLayout returns a target with two members under each of five towers. loadRate decisions a
// second stay under the initiator's tower, so only the target causes traffic between relays.
func newWideLayout(t *testing.T, towerRate string, loadRate int, deadline time.Duration, timing decision.Timing) layout {
	const duration = 6 * time.Second
	l := layout{members: []int{0}, deadline: deadline, timing: timing, buildWorld: func(t *testing.T) *scenario.World {
		world := parseWorld(t, fmt.Sprintf("duration: %v\nfleet: {stations: 30, towers: 5, centres: 1, tower_rate: %s}\nnetwork: {loss: 0.2}\nload: {rate: 0}", duration, towerRate))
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

// recordRoutes returns a trace whose datagram counts show the target's route.
func recordRoutes(t *testing.T, l layout) *trace {
	l.skipsActionCalls = true
	return recordTrace(t, l, &disturbances[0], traceRounds, newProductionEngine, 0)
}

// hasRoot reports whether one relay sent the others over twice as much as any of them did. Without a root all send alike.
func (tr *trace) hasRoot() bool {
	sentCounts := make([]int, len(tr.relays))
	for index, from := range tr.relays {
		for _, to := range tr.relays {
			sentCounts[index] += tr.datagramCounts[[2]int{from, to}]
		}
	}
	slices.Sort(sentCounts)
	return sentCounts[len(sentCounts)-1] > 2*sentCounts[len(sentCounts)-2]
}

// findRootLayout raises the load until the planner chooses a root.
func findRootLayout(t *testing.T, timing decision.Timing) layout {
	for loadRate := 60; loadRate <= 200; loadRate += 20 {
		l := newWideLayout(t, "500kbit", loadRate, 25*time.Second, timing)
		if recordRoutes(t, l).hasRoot() {
			return l
		}
	}
	t.Fatal("the planner chose a root at no load")
	return layout{}
}

// The star of listLayouts takes over the last levels only. That of the shortest deadline takes over all but the first.
func TestRules2And14ThresholdDoesNotShowThroughRootOrWholeStar(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, timing := range timings {
		t.Run(string(timing), func(t *testing.T) {
			t.Parallel()
			for name, l := range map[string]layout{"root": findRootLayout(t, timing), "whole star": findStarLayout(t, timing, 3*time.Second, 100*time.Millisecond)} {
				// The second disturbance restarts the initiator, which is also the root.
				for _, d := range disturbances[:2] {
					if leak := findLeak(t, l, &d, newProductionEngine); leak != "" {
						t.Errorf("%s, %s: %s", name, d.name, leak)
					}
				}
			}
		})
	}
}
