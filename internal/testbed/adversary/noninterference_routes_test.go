package adversary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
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

func TestRules2And14ThresholdDoesNotShowThroughRoot(t *testing.T) {
	for _, timing := range timings {
		t.Run(string(timing), func(t *testing.T) {
			t.Parallel()
			l := findRootLayout(t, timing)
			// The second disturbance restarts the initiator, which is also the root.
			for _, d := range disturbances[:2] {
				if leak := findLeak(t, l, &d, newProductionEngine); leak != "" {
					t.Errorf("%s: %s", d.name, leak)
				}
			}
		})
	}
}

// hasHub reports whether one station that is no relay sent to every member.
func (tr *trace) hasHub(members []int) bool {
	return slices.ContainsFunc(members, func(hub int) bool {
		return !slices.Contains(tr.relays, hub) && !slices.ContainsFunc(members, func(member int) bool {
			return member != hub && tr.datagramCounts[[2]int{hub, member}] == 0
		})
	})
}

// findBackupLayout lengthens the deadline until a plan of the area route starts a backup hub. The load
// rules out a star for all levels.
func findBackupLayout(t *testing.T, timing decision.Timing) layout {
	for deadline := 5 * time.Second; deadline <= 8*time.Second; deadline += 100 * time.Millisecond {
		l, isArea := newWideLayout(t, "2Mbit", 40, deadline, timing), false
		r, request := l.startRun(t, traceRounds, nil)
		r.callEngine(r.target.Initiator, func(now clock.Now, e sim.Engine) {
			plans, err := e.(fullEngine).Plan(now, request)
			isArea = err == nil && plans.Chosen.Topology == wire.TopologyArea.String()
		})
		if isArea && recordRoutes(t, l).hasHub(l.members) {
			return l
		}
	}
	t.Fatal("no deadline started a backup hub")
	return layout{}
}

func TestRules2And14ThresholdDoesNotShowThroughBackupHub(t *testing.T) {
	for _, timing := range timings {
		t.Run(string(timing), func(t *testing.T) {
			t.Parallel()
			l := findBackupLayout(t, timing)
			for _, d := range disturbances[:2] {
				if leak := findLeak(t, l, &d, newProductionEngine); leak != "" {
					t.Errorf("%s: %s", d.name, leak)
				}
			}
		})
	}
}
